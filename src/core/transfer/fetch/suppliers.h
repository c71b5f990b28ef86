// Whom the downloads of one client or relay can draw on. Its owner keeps this up to date between
// blocks, so that nothing is negotiated when one comes.
#pragma once

#include <functional>

#include "ledger/block.h"
#include "transfer/fetch/source.h"

namespace tessera::transfer {

class Download;

struct Suppliers {
  std::vector<SourcePtr> relays;
  std::vector<SourcePtr> neighbours;
  // A pool or a relay. Its requests never queue for long, so it asks for all at once.
  bool first_in_line = false;
  // It reaches no relay directly. Its node has then probably missed transactions too.
  bool stranded = false;
  // If set, a download is done only once this agrees to its block. Until then it stands still.
  std::function<bool(const Download&, const ledger::Block&)> admits;
  // If set, a download asks for nothing new before then.
  std::function<Instant(Download&, Instant now)> pushed_until;
  // Whether lanes would bring a body of this size.
  std::function<bool(uint32_t bytes)> is_pushed = [](uint32_t) { return false; };

  // It is first in line at a relay that answers.
  bool outruns_lanes() const {
    return first_in_line && std::ranges::any_of(relays, [](const SourcePtr& relay) {
             return relay->usable && relay->path.misses() == 0;
           });
  }
};

}  // namespace tessera::transfer
