// Judges the line of a tunnel's connection by the blocks that it brings. No I/O.
//
// A line is *slow* if, for a whole spell in which a block is overdue, it brings some and less than
// a client needs. The connection then moves to a line that has not been slow lately, or else to one
// that was twice as fast. So a client whose lines are all slow tries each once for each block.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "base/time.h"
#include "wire/endpoint.h"

namespace tessera::tcp {

class Lines {
 public:
  // P2 asks for 3 Mbit/s, of which a stream's framing and TCP's take some.
  static constexpr double kNeededBytesPerS = 300'000;
  static constexpr Duration kSpell = 500ms;
  static constexpr Duration kMemory = 1min;

  struct Standing {
    wire::Endpoint line;
    Duration rtt{};
    uint64_t bulk = 0;  // the bytes that the connection has brought
    bool in_want = false;
  };

  // The one of `lines` to move to, if any.
  std::optional<wire::Endpoint> judge(const Standing& standing,
                                      std::span<const wire::Endpoint> lines, Instant now);

 private:
  struct Slow {
    double bytes_per_s = 0;
    Instant when;
  };

  double rate_of(const wire::Endpoint& line, Instant now) const;

  std::map<wire::HostAddress, Slow> slow_;
  Standing before_;  // the spell
  Instant began_ = kLongAgo;
};

}  // namespace tessera::tcp
