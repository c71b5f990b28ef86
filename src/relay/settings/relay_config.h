// One relay's settings: relay.toml, with the roster and the keys that it names.
#pragma once

#include "settings/machine_config.h"
#include "wire/mesh_paths.h"
#include "wire/roster.h"

namespace tessera::settings {

// On other machines. The slow path sends each every block.
inline constexpr size_t kMostFronts = 32;

// A full node that validates in place of the built-in rules, over JSON-RPC.
struct ValidatorSettings {
  std::string url;
  std::filesystem::path credentials_file;  // Holds "USER:PASSWORD". Empty: no credentials.
  // Whether one peer's word settles which witnesses a block has, if the node has pruned its copy
  // and no other peer holds it. That lets such a relay catch up, and that peer pass off a wrong
  // body. Turn it on while catching up from a peer that you trust. See journal/bugs/ledger-1303.
  bool trust_only_holder = false;

  bool operator==(const ValidatorSettings&) const = default;
};

// For fronts on other machines.
struct FeedSettings {
  struct Front {
    std::string name;
    wire::Seed secret{};  // that its key shares with `feed_key`
  };
  std::optional<wire::Endpoint> listen;
  wire::PublicKey key;
  std::vector<Front> fronts;
};

struct RelayConfig : MachineConfig {
  wire::RelayId id = 0;  // On the roster.
  std::filesystem::path roster_file;
  wire::RosterPtr roster;  // The file's, or a later edition that the data directory keeps.
  // The same with wire::note_dismissals(), if that adds any. For when it is known to be the newest.
  wire::RosterPtr with_dismissals;
  uint32_t file_serial = 0;
  std::vector<std::string> lapsed;  // These two are wire::RosterChoice's.
  std::vector<std::string> warnings;
  // One of them is the roster's current key for this relay. Their epochs differ.
  std::vector<wire::SecretKey> keys;
  // Set while the newest edition known lists another key. `roster` then has one of `keys` instead,
  // and the relay may do nothing but ask its peers for editions.
  std::string awaits_key_because;
  std::filesystem::path data_dir;
  std::filesystem::path floor_dir;  // For the copies that outlive `data_dir`.
  // If none is set: where they are while the key's folder is read-only.
  std::filesystem::path spare_floor_dir;

  // As `listen`, the roster's addresses unless the file names others.
  std::vector<wire::Endpoint> mesh_listen;
  std::vector<wire::MeshSource> mesh_sources;  // Only in a running slow path.
  FeedSettings feed;

  unsigned validation_threads = 1;  // At least 1. The default is the machine's cores.
  uint32_t retain_blocks = 0;       // 0: every block.
  // CAIDA prefix-to-AS files, for the directory. They are too large to be among `sources`.
  std::vector<std::filesystem::path> prefix_to_as;
  std::string on_incident;  // A command for /bin/sh. Empty: none.
  // Percent of the mining power by pool, which counts until the relays have seen a day of blocks.
  std::map<std::string, double> pool_percent;
  std::optional<ValidatorSettings> validator;

  std::filesystem::path copy_of(std::string_view name, const ledger::ChainParams& chain) const;
  bool awaits_key() const { return !awaits_key_because.empty(); }
  bool listens_as(const RelayConfig& other) const {
    return listen == other.listen && mesh_listen == other.mesh_listen;
  }
};

// Throws InputError or std::system_error, naming the file, the line and the fix.
RelayConfig load_relay_config(const std::filesystem::path& file);

// Reads the file of a running relay again. It also throws if a setting changed that needs a
// restart: anything but the roster's members and snapshot, the addresses, the keys, the fronts, and
// lab.clock_skew_s; or if the roster file has new changes that a later edition would override.
RelayConfig reload_relay_config(const RelayConfig& running);
// Takes what config::keep_roster() gave. It reads no file, so that no edit is applied, and neither
// an edit nor a full disk is in the way.
RelayConfig with_editions(const RelayConfig& running, ByteView editions);

// What share_config() has handed on.
RelayConfig read_shared_config(int memory_file);

// A line for the operator: which edition is in force. Empty for a roster without signers.
std::string describe_edition(const RelayConfig& config);

// Reads only what is needed to reach a running relay or front, so it works while the rest is wrong.
std::filesystem::path control_socket_of(const std::filesystem::path& file);

}  // namespace tessera::settings
