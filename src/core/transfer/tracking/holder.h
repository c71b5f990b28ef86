// Someone who can be asked about headers and blocks, over one or more paths.
#pragma once

#include <bitset>
#include <map>

#include "ledger/header_tree.h"
#include "transfer/coding/block_slices.h"
#include "transfer/fetch/source.h"
#include "transfer/tracking/retry.h"

namespace tessera::transfer {

// A relay's is its RelayId. A neighbour's is any number that no relay can have.
using HolderId = uint32_t;
constexpr bool is_relay(HolderId id) { return id < wire::kMaxRelays; }
using RelaySet = std::bitset<wire::kMaxRelays>;

struct Holder {
  std::vector<SourcePtr> paths;
  const ledger::Entry* tip = nullptr;  // the last of its tips that connected
  bool announced = false;              // It has passed on holdings, so it may know something.
  SliceReader slices;
  Instant sliced = kLongAgo;       // When it last sent a block whole.
  Instant discredited = kLongAgo;  // When a description of its own last lapsed.

  Source* path(Instant now) const { return best_path(paths, now); }
  // With a second margin, as the slow path answers after it has seen to new blocks.
  Duration timeout(Instant now) const;
  // By a path that does not stint.
  Instant last_delivery() const;
  // It has lately answered requests, but only by paths that stint.
  bool trickles(Instant now) const;
};
using Holders = std::map<HolderId, Holder>;

}  // namespace tessera::transfer
