// The operator's commands that run a relay or look at one. Each returns its exit code, or throws.
#pragma once

#include <filesystem>
#include <optional>

#include "base/time.h"
#include "monitor/http.h"
#include "wire/roster.h"

namespace tessera::daemon {

inline constexpr int kExitSilent = 1;
inline constexpr int kExitNotRunning = 3;

// Call either before any thread is started.
int run_relay(const std::filesystem::path& config_file);
int run_front(const std::filesystem::path& config_file);

// Reads every file that `run` would, tries the host, and changes nothing.
int check(const std::filesystem::path& config_file);

// Passes the body of the relay's answer to `use`, whose result is the exit code.
int ask_relay(const std::filesystem::path& config_file, const monitor::Request& request,
              Duration timeout, const std::function<int(const std::string&)>& use);

// These ask the running relay through its control socket. The first gives it `wait` to get ready.
// With `all` it shows every relay.
int show_status(const std::filesystem::path& config_file, bool as_json, bool all, Duration wait);
int reload(const std::filesystem::path& config_file);
int export_roster(const std::filesystem::path& config_file);

struct SnapshotOrder {
  std::optional<ledger::Hash> block;  // Otherwise the one `depth` below the tip.
  uint32_t depth = 0;
  bool update_roster = false;
};
int make_snapshot(const std::filesystem::path& config_file, const SnapshotOrder& order);

}  // namespace tessera::daemon
