// The log's lines about single blocks. Senders decide how often blocks arrive, so each kind of line
// has a limit of its own, and none can crowd out another.
#pragma once

#include <boost/circular_buffer.hpp>

#include "slowpath/slow_path.h"

namespace tessera::daemon {

class BlockLines {
 public:
  void held(const ledger::Entry& entry, Instant now);
  // An offer is repeated until it is answered, but is logged once.
  void refused(const slowpath::Refusal& refusal, Instant now);
  // Says how many lines were left out, once their second is over.
  void advance(Instant now);

 private:
  struct Limit {
    std::string_view what;
    Instant ends = kLongAgo;
    unsigned lines = 0;

    void advance(Instant now);
    bool allows(Instant now);
  };

  Limit held_{"blocks that it holds"};
  Limit invalid_{"rejected blocks"};
  Limit junk_{"nodes' rejected offers"};
  boost::circular_buffer<std::pair<ledger::Hash, std::string>> logged_{64};
};

}  // namespace tessera::daemon
