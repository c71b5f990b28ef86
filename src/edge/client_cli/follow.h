// `tessera-client follow`: prints what the client learns, as JSON lines.
#pragma once

#include "client_cli/event_lines.h"
#include "client_cli/ordered/readers_place.h"
#include "notify/notifier.h"
#include "runner/runner.h"

namespace tessera::client_cli {

struct FollowOptions {
  MoreLines more;
  std::filesystem::path mempool;
  notify::Options notify;
  bool ordered = false;
  ReadersPlace place;
  std::optional<wire::Endpoint> metrics;
  std::optional<wire::Endpoint> api;
};

// Returns after SIGINT or SIGTERM.
void follow(runner::Options options, const FollowOptions& follow);

}  // namespace tessera::client_cli
