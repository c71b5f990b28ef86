#include "daemon/host_check.h"

#include <fcntl.h>
#include <net/if.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <thread>

#include "base/error.h"
#include "daemon/forget_verdicts.h"
#include "directory/as_map.h"
#include "fastpath/keyring.h"
#include "net/interfaces.h"
#include "net/udp.h"
#include "rpc/credentials.h"
#include "store/records.h"
#include "validator/rpc_validator.h"

namespace tessera::daemon {
namespace {

namespace fs = std::filesystem;

// What a socket address leaves for the name, once its folder is given as a descriptor.
constexpr size_t kLongestSocketName = 80;
// A killed relay's children hold its ports until a busy host has given each the time to end.
constexpr Duration kLongestExit = 2s;

// 0, or why not.
int try_to_bind(const wire::Endpoint& address, int type) {
  const net::SocketAddress local = net::SocketAddress::of(address);
  const Descriptor socket(::socket(local.any.sa_family, type | SOCK_CLOEXEC, 0));
  if (socket.get() < 0) return errno;
  // As the monitor does, to get past connections that have just closed.
  const int reuse = type == SOCK_STREAM;
  setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &reuse, sizeof reuse);
  return bind(socket.get(), &local.any, local.size()) == 0 ? 0 : errno;
}

// The relay makes a folder that is missing, but not the target of a link.
fs::path nearest_existing(fs::path folder) {
  for (struct stat status{}; lstat(folder.c_str(), &status) != 0 && errno == ENOENT;)
    folder = folder.parent_path();
  return folder;
}

bool has_several_of_each_family(const std::vector<wire::Endpoint>& addresses) {
  const auto ipv4 = std::ranges::count_if(addresses, wire::is_ipv4);
  return ipv4 != 1 && std::ssize(addresses) - ipv4 != 1;
}

class HostCheck {
 public:
  HostCheck(const settings::MachineConfig& config, fs::path data_dir, const MayHold& may_hold)
      : config_(config), data_dir_(std::move(data_dir)), may_hold_(may_hold) {}

  void address(std::string_view key, const wire::Endpoint& address, int type) {
    int error = try_to_bind(address, type);
    for (const Instant limit = monotonic_now() + kLongestExit;
         error == EADDRINUSE && !may_hold_(address) && monotonic_now() < limit;) {
      std::this_thread::sleep_for(20ms);
      error = try_to_bind(address, type);
    }
    if (error == 0 && !net::is_own_address(address)) {
      remarks.push_back(
          fmt::format("{} is not an address of this host now, so {} hears nothing there",
                      to_string(address), key));
    }
    if (error == 0 || (error == EADDRINUSE && may_hold_(address))) return;
    if (error != EACCES) refuse(key, to_string(address), std::strerror(error));
    remarks.push_back(fmt::format("{} needs CAP_NET_BIND_SERVICE, which the systemd unit grants",
                                  to_string(address)));
  }

  void folder(std::string_view key, const fs::path& folder) const {
    std::error_code error;
    const bool is_folder = fs::is_directory(folder, error);
    if (is_folder && access(folder.c_str(), W_OK | X_OK) == 0) return;
    const int cause = error ? error.value() : is_folder ? errno : ENOTDIR;
    if (key == "data_dir" && store::may_pass(cause)) return;  // The slow path tries again.
    refuse(key, folder.string(),
           fmt::format("{}{}", std::strerror(cause),
                       cause == EROFS ? " (under systemd, add it to ReadWritePaths=)" : ""));
  }

  void data_dir() const { folder("data_dir", nearest_existing(data_dir_)); }

  void floor_copies(const settings::RelayConfig& relay) const {
    for (const char* suffix : {"", "-block"}) {
      const fs::path copy = relay.copy_of("floor", relay.roster->chain) += suffix;
      if (access(copy.c_str(), R_OK) != 0 && errno == EACCES)
        refuse("floor_dir", copy.string(), std::strerror(errno));
    }
  }

  // To try the driver would reset the interface.
  void xdp_interface(const std::string& name) {
    if (if_nametoindex(name.c_str()) == 0) refuse("xdp_interfaces", name, std::strerror(errno));
    remarks.push_back(fmt::format("only a start shows whether the driver of {} has XDP", name));
  }

  void new_file(std::string_view key, const fs::path& file) const {
    if (file.parent_path() / "" != data_dir_ / "") folder(key, file.parent_path());
  }

  void control_socket() const {
    const fs::path& file = config_.control_socket;
    new_file("control_socket", file);
    std::error_code ignored;
    if (fs::exists(file, ignored) && !fs::is_socket(file, ignored)) {
      refuse("control_socket", file.string(), "it exists, and is not a socket");
    }
    if (file.filename().native().size() > kLongestSocketName) {
      refuse("control_socket", file.string(), "its name is too long");
    }
  }

  void machine(const settings::Ports& ports) {
    control_socket();
    for (const std::string& name : config_.xdp_interfaces) xdp_interface(name);
    if (!config_.lab.trace.empty()) new_file("lab.trace", config_.lab.trace);
    for (const wire::Endpoint& each : ports.clients) address("listen", each, SOCK_DGRAM);
    for (const wire::Endpoint& each : ports.mesh) address("mesh_listen", each, SOCK_DGRAM);
    if (!config_.monitor) return;
    if (net::is_own_address(*config_.monitor))
      return address("monitor", *config_.monitor, SOCK_STREAM);
    // A start must not wait for the link that it is on.
    remarks.push_back(fmt::format("{} is not an address of this host now, so `monitor` is off",
                                  to_string(*config_.monitor)));
  }

  void credentials(const fs::path& file) {
    if (rpc::read_cookie(file)) return;
    remarks.push_back(
        fmt::format("{} does not exist; blocks wait until the node has written it", file.string()));
  }

  std::vector<std::string> remarks;

 private:
  [[noreturn]] void refuse(std::string_view key, std::string_view what,
                           std::string_view why) const {
    throw InputError("{}: cannot use {} for {}: {}", config_.file.string(), what, key, why);
  }

  const settings::MachineConfig& config_;
  fs::path data_dir_;
  const MayHold& may_hold_;
};

}  // namespace

bool collide(const wire::Endpoint& a, const wire::Endpoint& b) {
  return a == b || (a.port == b.port && (is_wildcard(a) || is_wildcard(b)));
}

Judgement check_host(const settings::RelayConfig& config, const MayHold& may_hold) {
  if (config.validator)
    validator::RpcValidator{*config.validator, config.roster->chain.witness_time};
  std::make_unique<fastpath::Keyring>(wire::Secret{})->load(*config.roster, config.id, config.keys);
  const size_t prefixes = directory::AsMap::read(config.prefix_to_as).prefixes();
  const settings::Ports ports = settings::choose_ports(config);
  HostCheck check(config, config.data_dir, may_hold);
  if (config.validator && !config.validator->credentials_file.empty()) {
    check.credentials(config.validator->credentials_file);
  }
  if (has_notes(config)) {
    check.remarks.push_back(fmt::format(
        "side blocks in {} count as valid on the node's earlier word, also after data_dir is "
        "emptied. If the node has judged wrongly, run `tessera-relay forget-verdicts`",
        notes_of(config).string()));
  }
  if (config.roster->signers.keys.empty()) {
    check.remarks.emplace_back(
        "the roster names no signers, so a client trusts a removed relay's key until it is given "
        "the new file. See `tessera-relay roster add-signer`");
  }
  check.data_dir();
  check.floor_copies(config);
  check.machine(ports);
  if (config.feed.listen && config.monitor && collide(*config.feed.listen, *config.monitor))
    throw InputError("{}: feed_listen and monitor cannot share a port", config.file.string());
  if (!config.feed.fronts.empty() &&
      !has_several_of_each_family(config.roster->find(config.id)->addresses)) {
    check.remarks.emplace_back(
        "clients know only one address of this relay, so only a router can take them off a failed "
        "front. List several ports of that address in the roster, and they leave it by themselves");
  }
  return {ports, prefixes, std::move(check.remarks)};
}

Judgement check_host(const settings::FrontConfig& config, const MayHold& may_hold) {
  const settings::Ports ports = settings::choose_ports(config);
  HostCheck check(config, {}, may_hold);
  check.machine(ports);
  return {.ports = ports, .remarks = std::move(check.remarks)};
}

void check_floor_dir(const settings::RelayConfig& config) {
  HostCheck(config, {}, {}).folder("floor_dir", nearest_existing(config.floor_dir));
}

void check_feed_port(const settings::RelayConfig& config, const MayHold& may_hold) {
  if (config.feed.listen)
    HostCheck(config, {}, may_hold).address("feed_listen", *config.feed.listen, SOCK_STREAM);
}

void refuse_claimed_data(const settings::RelayConfig& config) {
  const Descriptor folder(open(config.data_dir.c_str(), O_RDONLY | O_CLOEXEC));
  if (flock(folder.get(), LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    throw InputError("{}: another process uses the data_dir {}", config.file.string(),
                     config.data_dir.string());
  }
}

std::optional<std::string> check_stored_data(const settings::RelayConfig& config) {
  std::error_code judged_already;
  if (!fs::exists(config.data_dir, judged_already)) return std::nullopt;
  try {
    const auto disk = store::inspect_directory(config.data_dir);
    const store::Records records(*disk, config.roster->chain, config.validator.has_value());
    if (const auto logs = disk->list("blocks-"); !logs.empty()) records.read_frame(logs.back(), 0);
  } catch (const store::AccessDenied&) {
    throw;
  } catch (const store::DiskError& error) {
    return fmt::format("{}; the relay tries again, and counts a lasting error as damage",
                       error.what());
  }
  return std::nullopt;
}

}  // namespace tessera::daemon
