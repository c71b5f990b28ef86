// The operator's commands that look at the whole network, through one running relay. Each returns
// its exit code, or throws.
#pragma once

#include <filesystem>
#include <string>

#include "base/time.h"

namespace tessera::daemon {

struct Looking {
  std::filesystem::path config_file;
  bool as_json = false;
};

// Reads a span such as 90s, 15m, 12h or 7d. One that is longer than the history is that.
Duration parse_since(const std::string& text);

int show_incidents(const Looking& looking, Duration span);
int show_paths(const Looking& looking);
int show_block(const Looking& looking, const std::string& hash);
// Also writes `page`, unless that is empty.
int show_report(const Looking& looking, Duration span, const std::filesystem::path& page);
int show_watchlist(const std::filesystem::path& config_file, size_t most_of_nodes);

}  // namespace tessera::daemon
