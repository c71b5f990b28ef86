// The yardstick of the transport: whole blocks over one client's line, which a seed draws.
//
// A block's *floor* is one round trip, plus the time of its datagrams at the rate that the line
// leaves after its loss and a rival's half, plus the longest that the line holds a datagram. Beside
// a throttled way it is that of the sound one. A download is timed from when a relay holds the
// block, and an upload until one does.
#pragma once

#include "sim/shaped_way.h"

namespace tessera::sim {

struct LineCase {
  enum class Throttled : uint8_t { nothing, nearest_relay, all_relays };

  uint64_t seed = 1;
  bool upload = false;
  size_t block_bytes = 1'500'000;
  size_t blocks = 3;
  Duration pause = 3s;  // before each
  Duration rtt = 20ms;  // to the nearest relay
  WayShape way{};       // that the blocks take
  WayShape way_back{};
  // The sound way is then by the other relays or by a neighbour, and so much further.
  Throttled throttled = Throttled::nothing;
  double throttled_mbit = 1;
  Duration further = 30ms;

  static LineCase draw(uint64_t seed);
  Duration sound_rtt() const { return rtt + (throttled != Throttled::nothing ? further : 0s); }
  Duration floor() const;
  // P1's or P2's.
  Duration deadline() const;
};

struct LineResult {
  LineCase line;
  std::vector<Duration> took;  // of each block; kLinesPatience if it never came
  double copies = 0;           // the bytes that were sent into the line, over those of the blocks

  Duration worst() const { return std::ranges::max(took); }
};
inline constexpr Duration kLinesPatience = 40s;

LineResult run_line(const LineCase& line, const TraceOptions& trace = {});

// One line of text.
std::string summary(const LineResult& result);
// A table, by kind of line.
std::string summary(std::span<const LineResult> results);

}  // namespace tessera::sim
