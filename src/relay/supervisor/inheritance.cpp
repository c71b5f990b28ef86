#include "supervisor/inheritance.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include <cstdlib>

#include "base/error.h"

namespace tessera::supervisor {
namespace {

Will read_will() {
  const char* descriptor = std::getenv(kWillVariable);
  if (descriptor == nullptr) {
    throw InputError("this program is one half of a relay; start it with `tessera-relay run`");
  }
  const Mapping will(std::stoi(descriptor), Mapping::Access::read);
  if (will.bytes().size() != sizeof(Will) || will.as<Will>().layout != Will{}.layout) {
    throw InputError("the running supervisor is of another version; restart the relay");
  }
  return will.as<Will>();
}

}  // namespace

Mapping::Mapping(int fd, Access access) {
  struct stat status{};
  checked(fstat(fd, &status), "sizing the relay's shared memory");
  const int protection = access == Access::write ? PROT_READ | PROT_WRITE : PROT_READ;
  void* start = mmap(nullptr, status.st_size, protection, MAP_SHARED | MAP_POPULATE, fd, 0);
  if (start == MAP_FAILED) throw_errno("mapping the relay's shared memory");
  bytes_ = {static_cast<uint8_t*>(start), static_cast<size_t>(status.st_size)};
}

Mapping::~Mapping() { munmap(bytes_.data(), bytes_.size()); }

Inheritance::Inheritance(Heir heir)
    : will_(read_will()),
      board_(will_.board, Mapping::Access::write),
      keyring_(will_.keyring, Mapping::Access::read),
      cache_memory_(will_.cache,
                    heir == Heir::slow ? Mapping::Access::write : Mapping::Access::read),
      cache_(cache_memory_.bytes()) {}

std::vector<int> Inheritance::client_sockets(gate::Queue queue) const {
  std::vector<int> sockets;
  for (const auto& group : will_.clients) sockets.push_back(group[static_cast<size_t>(queue)]);
  return sockets;
}

}  // namespace tessera::supervisor
