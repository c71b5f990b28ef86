// How well the relays' ports were used when a hijack or a cut ended, and its victims lacked blocks.
#pragma once

#include "check/planned.h"

namespace tessera::check {

struct Backlog {
  Duration begin{};         // The last hijack or cut ended.
  size_t clients = 0;       // that were cut off until then, and lacked a block
  Duration end = kForever;  // The last of them had the last of those blocks.
  // The bytes that anyone lacked of the blocks that they completed meanwhile, over the block data
  // that the ports can carry. Nothing if a port has no limit. Neighbours can take it above 100.
  std::optional<double> useful_percent;
};

// Nothing if no client was left with one.
std::optional<Backlog> backlog_of(const PlannedDuties& duties);

}  // namespace tessera::check
