#include "supervisor/child_resources.h"

#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <boost/system/system_error.hpp>
#include <cstdlib>

#include "base/error.h"
#include "base/log.h"
#include "net/udp.h"

namespace tessera::supervisor {
namespace {

Descriptors read_descriptors() {
  const char* descriptor = std::getenv(kDescriptorsVariable);
  if (descriptor == nullptr) {
    throw InputError("this program is one part of a relay; start it with `tessera-relay run`");
  }
  const Mapping descriptors(std::stoi(descriptor), Mapping::Access::read);
  if (descriptors.bytes().size() != sizeof(Descriptors) ||
      descriptors.as<Descriptors>().layout != Descriptors{}.layout) {
    throw InputError("the running supervisor is of another version; restart the relay");
  }
  return descriptors.as<Descriptors>();
}

}  // namespace

int run_child(std::string_view program, const std::function<int()>& body) {
  const auto log_if_passing = [&](const auto& error) {
    constexpr std::array kPassing{EAGAIN, ENOMEM, ENFILE, EMFILE};
    if (std::ranges::count(kPassing, error.code().value()) == 0) return false;
    log_line("{}: {}", program, error.what());
    return true;
  };
  return run_program(program, [&] {
    try {
      return body();
    } catch (const std::system_error& error) {
      if (!log_if_passing(error)) throw;
    } catch (const boost::system::system_error& error) {
      if (!log_if_passing(error)) throw;
    } catch (const std::bad_alloc&) {
      log_line("{}: there is no memory", program);
    }
    return EXIT_FAILURE;
  });
}

Mapping::Mapping(int fd, Access access) {
  struct stat status{};
  checked(fstat(fd, &status), "sizing the relay's shared memory");
  const int protection = access == Access::write ? PROT_READ | PROT_WRITE : PROT_READ;
  void* start = mmap(nullptr, status.st_size, protection, MAP_SHARED | MAP_POPULATE, fd, 0);
  if (start == MAP_FAILED) throw_errno("mapping the relay's shared memory");
  bytes_ = {static_cast<uint8_t*>(start), static_cast<size_t>(status.st_size)};
}

Mapping::~Mapping() { munmap(bytes_.data(), bytes_.size()); }

ChildResources::ChildResources(Part part)
    : descriptors_(read_descriptors()),
      door_(part == Part::slow ? descriptors_.slow_door : descriptors_.front_door),
      shared_(descriptors_.shared, Mapping::Access::write),
      accounts_(descriptors_.accounts, Mapping::Access::write),
      keyring_(
          part == Part::slow ? descriptors_.mesh_keyring : descriptors_.keyring,
          part == Part::front && !has_slow_path() ? Mapping::Access::write : Mapping::Access::read),
      cache_memory_(descriptors_.cache,
                    part == Part::front ? Mapping::Access::write : Mapping::Access::read),
      cache_(cache_memory_.bytes()) {
  for (const auto& group : descriptors_.clients) {
    client_addresses_.push_back(net::local_address(group.front()));
    if (part == Part::slow) std::ranges::for_each(group, close);
  }
  if (part == Part::slow) return;
  std::ranges::for_each(descriptors_.mesh, close);
  for (const int each : {descriptors_.mesh_keyring, descriptors_.editions, descriptors_.slow_door})
    close(each);
  if (part == Part::fast || has_slow_path()) close(descriptors_.config);
  if (part == Part::fast) close(descriptors_.front_door);
}

std::vector<int> ChildResources::client_sockets(gate::Queue queue) const {
  std::vector<int> sockets;
  for (const auto& group : descriptors_.clients)
    sockets.push_back(group[static_cast<size_t>(queue)]);
  return sockets;
}

}  // namespace tessera::supervisor
