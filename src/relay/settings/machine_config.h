// The settings that a relay and a front have in common: those of a machine that serves clients.
#pragma once

#include <filesystem>
#include <map>

#include "wire/endpoint.h"
#include "wire/keys.h"

namespace tessera::config {
class Table;
class Value;
}  // namespace tessera::config

namespace tessera::settings {

inline constexpr std::string_view kDefaultMonitor = "127.0.0.1:8402";
// For `expected_clients`. The gate's memory, which is fixed when it is built, is enough for so
// many.
inline constexpr uint32_t kMostClients = 400'000;
inline constexpr unsigned kMaxThreads = 256;

// For rehearsals only.
struct LabSettings {
  std::filesystem::path trace;  // Milestones are appended to it as JSON lines. Empty: none.
  Duration clock_skew{};        // Added to the wall clock.
  bool allow_no_gate = false;   // Run on even if the kernel gate cannot be loaded.
};

// Every path is absolute.
struct MachineConfig {
  std::filesystem::path file;
  std::filesystem::path control_socket;
  std::vector<wire::Endpoint> listen;     // Never empty. See settings/ports.h.
  std::optional<wire::Endpoint> monitor;  // HTTP: metrics and health.

  std::optional<double> uplink_mbit;         // 0: uncapped. Nothing: the interface's speed.
  std::optional<uint32_t> expected_clients;  // of the whole network
  unsigned serving_threads = 1;  // At least 1. The default depends on the machine's cores.
  // The gate also runs in their drivers, which should spare a flooded relay the IP layer. Off since
  // it loses on veth, the only device measured (journal/gate.md). Try it if floods fill the cores.
  std::vector<std::string> xdp_interfaces;
  LabSettings lab;

  // The text of each file that all this was read from, secret keys included.
  std::map<std::filesystem::path, std::string> sources;
};

// Hands accepted settings to a child process through a memory file. A child that is restarted thus
// gets the settings in force, whatever has since been done to the files. Either may run at any
// time. The second gives only `file` and `sources`.
void share_config(int memory_file, const MachineConfig& config);
MachineConfig read_shared_sources(int memory_file);

// The rest is for the readers of the two kinds of file.

unsigned usable_cores();
// Both read the file only if the settings do not have its text yet.
const std::string& source(MachineConfig& config, const std::filesystem::path& file,
                          std::string (*read)(const std::filesystem::path&) = nullptr);
wire::SecretKey read_key(MachineConfig& config, const config::Value& file);
wire::PublicKey read_public_key(const config::Value& value);
std::vector<wire::Endpoint> read_addresses(const config::Value& list);
// From `monitor` to `xdp_interfaces`.
void read_serving(const config::Table& top, MachineConfig& config);

}  // namespace tessera::settings
