#include "deployment/deployment.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <random>

#include "base/files.h"
#include "config/key_file.h"
#include "config/roster_file.h"
#include "config/roster_signing.h"
#include "config/toml.h"

namespace tessera::deployment {

using namespace config;
namespace {

namespace fs = std::filesystem;

// Finds loopback ports that are free for UDP and TCP, and holds them until it is destroyed.
class PortFinder {
 public:
  std::vector<wire::Endpoint> next() {
    // Below the ports that Linux hands to unbound sockets, which could take ours while a relay is
    // down.
    std::uniform_int_distribution<uint16_t> ports(10'000, 32'767);
    for (int attempt = 0; attempt < kAttempts; ++attempt) {
      std::vector<wire::Endpoint> addresses = hosts_;
      bool free = true;
      const uint16_t port = ports(random_);
      for (wire::Endpoint& address : addresses) {
        address.port = port;
        free = free && hold(address, SOCK_DGRAM) && hold(address, SOCK_STREAM);
      }
      if (free) return addresses;
    }
    throw_errno("cannot find a free loopback port");
  }

 private:
  static constexpr int kAttempts = 100;

  bool hold(const wire::Endpoint& address, int type) {
    const bool ipv4 = wire::is_ipv4(address);
    const sockaddr_in v4{AF_INET, htons(address.port), {htonl(INADDR_LOOPBACK)}};
    const sockaddr_in6 v6{AF_INET6, htons(address.port), 0, in6addr_loopback};
    const int fd =
        held_.emplace_back(socket(ipv4 ? AF_INET : AF_INET6, type | SOCK_CLOEXEC, 0)).get();
    return (ipv4 ? bind(fd, reinterpret_cast<const sockaddr*>(&v4), sizeof v4)
                 : bind(fd, reinterpret_cast<const sockaddr*>(&v6), sizeof v6)) == 0;
  }

  std::vector<wire::Endpoint> find_hosts() {
    std::vector hosts{*wire::parse_endpoint("127.0.0.1"), *wire::parse_endpoint("::1")};
    if (!hold(hosts.back(), SOCK_DGRAM)) hosts.pop_back();
    return hosts;
  }

  std::vector<Descriptor> held_;
  std::vector<wire::Endpoint> hosts_ = find_hosts();
  std::random_device random_;
};

std::vector<RelaySpec> with_addresses(std::vector<RelaySpec> relays) {
  PortFinder ports;
  for (RelaySpec& relay : relays) {
    if (!relay.addresses.empty()) continue;
    relay.addresses = ports.next();
    relay.mesh_addresses = ports.next();
    relay.monitor = ports.next().front();
  }
  return relays;
}

void refuse_existing(const Deployment& deployment, const DeploymentSpec& spec) {
  std::vector paths{deployment.roster_file()};
  for (size_t i = 0; i < spec.relays.size(); ++i) paths.push_back(deployment.relay_dir(i));
  for (size_t i = 0; i < spec.pools; ++i) paths.push_back(deployment.pool_key_file(i));
  for (const fs::path& path : paths) {
    if (fs::exists(path)) throw InputError("{} exists already; choose a new folder", path.string());
  }
}

std::string relay_text(size_t id, const RelaySpec& relay) {
  return fmt::format(
      "id = {}\nroster = \"../roster.toml\"\nkeys = [\"relay.key\"]\ndata_dir = \"data\"\n"
      "control_socket = \"control.sock\"\nmonitor = \"{}\"\n{}",
      id, relay.monitor ? wire::to_string(*relay.monitor) : "off", relay.settings);
}

}  // namespace

fs::path Deployment::relay_dir(size_t relay) const { return dir / fmt::format("relay-{}", relay); }

fs::path Deployment::pool_key_file(size_t pool) const {
  return dir / (pool == 0 ? "pool.key" : fmt::format("pool-{}.key", pool));
}

Deployment create_deployment(const fs::path& dir, const DeploymentSpec& spec) {
  if (spec.relays.empty() || spec.relays.size() > wire::kMaxRelays) {
    throw InputError("there must be 1 to {} relays, not {}", wire::kMaxRelays, spec.relays.size());
  }
  Deployment deployment{.dir = fs::absolute(dir), .new_secret = spec.new_secret};
  refuse_existing(deployment, spec);
  wire::Roster roster{.chain = spec.chain};
  for (const RelaySpec& relay : with_addresses(spec.relays)) {
    const size_t id = roster.relays.size();
    fs::create_directories(deployment.data_dir(id));
    const wire::SecretKey key =
        create_key(deployment.relay_dir(id) / "relay.key", deployment.new_secret());
    write_file(deployment.relay_file(id), bytes_of_text(relay_text(id, relay)));
    roster.relays.push_back({static_cast<wire::RelayId>(id),
                             {key.public_key()},
                             relay.addresses,
                             relay.mesh_addresses});
  }
  for (size_t pool = 0; pool < spec.pools; ++pool) {
    deployment.pool_keys.push_back(
        create_key(deployment.pool_key_file(pool), deployment.new_secret()));
    roster.pools.push_back(
        {fmt::format("pool-{}", pool), {deployment.pool_keys.back().public_key()}});
  }
  if (spec.signed_roster) {
    const wire::SecretKey signer = create_key(deployment.signer_file(), deployment.new_secret());
    roster.signers.keys = {signer.public_key()};
    sign_roster(roster, signer);
  }
  save_roster(deployment.roster_file(), roster);
  deployment.roster = std::make_shared<const wire::Roster>(std::move(roster));
  return deployment;
}

void replace_keys(const Deployment& deployment, const std::vector<uint32_t>& relays) {
  wire::Roster roster = *load_roster(deployment.roster_file());
  for (const uint32_t relay : relays) {
    const fs::path file = deployment.relay_dir(relay) / "relay.key";
    fs::remove(file);
    roster.relays.at(relay).keys = {create_key(file, deployment.new_secret()).public_key()};
  }
  sign_roster(roster, load_key(deployment.signer_file()));
  save_roster(deployment.roster_file(), roster);
}

}  // namespace tessera::deployment
