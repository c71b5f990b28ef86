// What the lab sees of a block's way to one client, for the table of where the time went.
#pragma once

#include <optional>
#include <string>

#include "base/time.h"

namespace tessera::model {

// How a client came to hold a block.
struct Arrival {
  std::optional<uint32_t> relay;  // The first whose announcement named it as the tip.
  Duration known_for{};           // From having its header to having all of it.
  Duration repair{};              // So much of that it waited for data that it asked for again.
  uint64_t packet_bytes = 0;      // That it got meanwhile, of any kind.

  bool operator==(const Arrival&) const = default;
};

// Datagrams of one kind that a client sent or received while it lacked a block.
struct Exchange {
  Duration first{};
  Duration last{};
  bool sent = false;
  std::string what;  // Such as "have", or "data (sketch, again)".
  std::string peer;  // Such as "relay 3", "client 17" or "client 17 and others".
  uint32_t datagrams = 0;

  bool operator==(const Exchange&) const = default;
};

}  // namespace tessera::model
