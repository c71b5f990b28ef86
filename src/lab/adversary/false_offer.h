// What a submitter who follows no rules offers, and how it answers the relays' requests for that.
#pragma once

#include "miner/miner.h"
#include "model/dice.h"
#include "wire/channel.h"

namespace tessera::adversary {

struct FalseOffer {
  enum class Manner : uint8_t {
    willing,
    half,      // it serves the first half of each part and no more
    stalling,  // the same, and each reply promises the rest
    silent,    // it serves nothing
    vandal,    // it answers with repeated, oversized and misplaced pieces
  };

  // Any bytes that start with a header, described truthfully.
  static FalseOffer of(Bytes body, Manner manner = Manner::willing, Bytes sketch = {});

  void answer(wire::Channel& channel, const wire::Request& request, model::Dice& dice) const;

  wire::BlockInfo info;  // what is claimed
  Bytes body;
  Bytes sketch;
  Manner manner = Manner::willing;
};

// The block's bytes with one of them changed, after the header.
Bytes flipped(const ledger::Block& block);
// Its header with a body that is not its own: one of the classic tricks where the block allows it,
// and otherwise flipped().
Bytes mutant_of(const ledger::Block& block, miner::Mutation mutation);

}  // namespace tessera::adversary
