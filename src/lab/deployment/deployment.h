// A whole set of relays' files in one folder, for rehearsals and tests:
//
//   roster.toml   pool.key (pool 0)   pool-1.key ...   relay-I/{relay.toml,relay.key}
#pragma once

#include <filesystem>
#include <functional>

#include "wire/roster.h"

namespace tessera::deployment {

struct RelaySpec {
  // If empty, both get free loopback ports (IPv4, and IPv6 if the host has ::1), and so does the
  // monitor.
  std::vector<wire::Endpoint> addresses;
  std::vector<wire::Endpoint> mesh_addresses;
  std::optional<wire::Endpoint> monitor;  // Otherwise off.
  // TOML that ends relay.toml, such as "uplink_mbit = 100\n[lab]\ntrace = \"trace.jsonl\"\n".
  std::string settings;
};

struct DeploymentSpec {
  ledger::ChainParams chain = ledger::ChainParams::tessera();
  std::vector<RelaySpec> relays;  // Their ids are their indexes.
  size_t pools = 1;
  bool signed_roster = false;                                             // by signer.key
  std::function<wire::Seed()> new_secret = wire::SecretKey::random_seed;  // for each key
};

struct Deployment {
  std::filesystem::path dir;
  wire::RosterPtr roster;
  std::vector<wire::SecretKey> pool_keys;
  std::function<wire::Seed()> new_secret = wire::SecretKey::random_seed;

  std::filesystem::path roster_file() const { return dir / "roster.toml"; }
  std::filesystem::path signer_file() const { return dir / "signer.key"; }
  std::filesystem::path relay_dir(size_t relay) const;
  std::filesystem::path relay_file(size_t relay) const { return relay_dir(relay) / "relay.toml"; }
  std::filesystem::path data_dir(size_t relay) const { return relay_dir(relay) / "data"; }
  std::filesystem::path pool_key_file(size_t pool = 0) const;
};

// Creates the folder if needed. Throws InputError, and writes nothing, if any of the files exists.
Deployment create_deployment(const std::filesystem::path& dir, const DeploymentSpec& spec);

// Gives these relays new keys, in the files and in the next edition of a signed roster.
void replace_keys(const Deployment& deployment, const std::vector<uint32_t>& relays);

}  // namespace tessera::deployment
