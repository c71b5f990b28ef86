// One relay's settings: relay.toml, with the roster and the keys that it names.
#pragma once

#include <filesystem>
#include <map>

#include "base/time.h"
#include "wire/roster.h"

namespace tessera::settings {

inline constexpr std::string_view kDefaultMonitor = "127.0.0.1:8402";
// For `expected_clients`. The gate's memory, which is fixed when it is built, is enough for so
// many.
inline constexpr uint32_t kMostClients = 400'000;

// A full node that validates in place of the built-in rules, over JSON-RPC.
struct ValidatorSettings {
  std::string url;
  std::filesystem::path credentials_file;  // Holds "USER:PASSWORD". Empty: no credentials.

  bool operator==(const ValidatorSettings&) const = default;
};

// For rehearsals only.
struct LabSettings {
  std::filesystem::path trace;  // Milestones are appended to it as JSON lines. Empty: none.
  Duration clock_skew{};        // Added to the wall clock.
  bool allow_no_gate = false;   // Run on even if the kernel gate cannot be loaded.
};

// Every path is absolute.
struct RelayConfig {
  std::filesystem::path file;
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
  std::filesystem::path control_socket;

  // Never empty: the roster's addresses unless the file names others. See settings/ports.h.
  std::vector<wire::Endpoint> listen;
  std::vector<wire::Endpoint> mesh_listen;
  std::vector<wire::Endpoint> mesh_sources;  // Only in a running slow path: one for each socket.
  std::optional<wire::Endpoint> monitor;     // HTTP: metrics and health.

  std::optional<double> uplink_mbit;         // 0: uncapped. Nothing: the interface's speed.
  std::optional<uint32_t> expected_clients;  // of the whole network
  unsigned serving_threads = 1;     // At least 1. The default depends on the machine's cores.
  unsigned validation_threads = 1;  // Likewise.
  // The gate also runs in their drivers, which should spare a flooded relay the IP layer. Off since
  // it loses on veth, the only device measured (journal/gate.md). Try it if floods fill the cores.
  std::vector<std::string> xdp_interfaces;
  uint32_t retain_blocks = 0;  // 0: every block.
  // CAIDA prefix-to-AS files, for the directory. They are too large to be among `sources`.
  std::vector<std::filesystem::path> prefix_to_as;
  std::string on_incident;  // A command for /bin/sh. Empty: none.
  // Percent of the mining power by pool, which counts until the relays have seen a day of blocks.
  std::map<std::string, double> pool_percent;
  std::optional<ValidatorSettings> validator;
  LabSettings lab;

  // The text of each file that all this was read from, secret keys included.
  std::map<std::filesystem::path, std::string> sources;

  std::filesystem::path copy_of(std::string_view name, const ledger::ChainParams& chain) const;
  bool awaits_key() const { return !awaits_key_because.empty(); }
  bool listens_as(const RelayConfig& other) const {
    return listen == other.listen && mesh_listen == other.mesh_listen;
  }
};

// Throws InputError or std::system_error, naming the file, the line and the fix.
RelayConfig load_relay_config(const std::filesystem::path& file);

// Reads the file of a running relay again. It also throws if a setting changed that needs a
// restart: anything but the roster's members and snapshot, the addresses, the keys, and
// lab.clock_skew_s; or if the roster file has new changes that a later edition would override.
RelayConfig reload_relay_config(const RelayConfig& running);
// Takes what config::keep_roster() gave. It reads no file, so that no edit is applied, and neither
// an edit nor a full disk is in the way.
RelayConfig with_editions(const RelayConfig& running, ByteView editions);

// Hand accepted settings to a child process through a memory file. A child that is restarted thus
// gets the settings in force, whatever has since been done to the files. Either may run at any
// time.
void share_config(int memory_file, const RelayConfig& config);
RelayConfig read_shared_config(int memory_file);

// A line for the operator: which edition is in force. Empty for a roster without signers.
std::string describe_edition(const RelayConfig& config);

// Reads only what is needed to reach a running relay, so it works while the rest is wrong.
std::filesystem::path control_socket_of(const std::filesystem::path& file);

}  // namespace tessera::settings
