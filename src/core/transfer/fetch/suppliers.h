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
  // A pool or a relay. Its requests never queue for long, so it asks upstream for all at once.
  bool first_in_line = false;
  // It passes segments on, and takes those of its own stripe from upstream.
  bool serves = false;
  Segments stripe = 0;
  // Above 0, neighbours can carry a herd, for which the relays need this long for each byte.
  double herd_seconds_per_byte = 0;
  // If set, a download is done only once this agrees to its block. Until then it stands still.
  std::function<bool(const Download&, const ledger::Block&)> admits;
  // If set, a download asks for nothing new before then.
  std::function<Instant(Download&, Instant now)> pushed_until;

  // By way of an owner, a block is about 150 ms later than from an idle relay.
  bool is_herd(size_t lacking_bytes) const {
    return from_seconds(herd_seconds_per_byte * static_cast<double>(lacking_bytes)) > 150ms;
  }
};

}  // namespace tessera::transfer
