// `tessera-client follow`: prints what the client learns, as JSON lines.
#pragma once

#include "runner/runner.h"

namespace tessera::client_cli {

struct FollowOptions {
  bool announcements = false;
  bool block_events = false;
  std::filesystem::path mempool;
  std::string on_tip;
  std::string on_stale;
};

// Returns after SIGINT or SIGTERM.
void follow(runner::Options options, const FollowOptions& follow);

}  // namespace tessera::client_cli
