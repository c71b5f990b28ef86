// Reads a stretch of one holder's best chain into a tree of its own: an anchor that the holder
// claims, and every header from there up to a given one. It proves that those headers obey the
// rules if the anchor is true, and that the work between the two was done in any case.
#pragma once

#include "transfer/tracking/header_reader.h"
#include "wire/chain_messages.h"

namespace tessera::transfer {

class Stretch {
 public:
  enum class State : uint8_t { running, done, failed };

  // The anchor is at height `from`, or higher if the holder has no older headers.
  Stretch(const ledger::ChainParams& chain, ledger::Height from, const ledger::Hash& end,
          ledger::Height end_height, Instant now);

  // Its tree is then only the last few headers, and its memory is fixed.
  void discard_headers() { keeps_headers_ = false; }

  void on_anchor(const wire::ChainAnchor& message, Instant now);
  void on_page(const wire::Headers& page) { reader_.on_page(page); }
  // It fails if the headers do not lead to the end, or none has come for kSilenceLimit.
  Instant advance(const Holder& holder, Instant now, WallTime wall);
  // Call this instead of advance() to leave the link to others.
  void pause(Instant now) { last_progress_ = now; }

  ledger::Height from() const { return from_; }
  State state() const { return state_; }
  // When done. The tree's best entry is the end.
  const ledger::Anchor& anchor() const { return anchor_; }
  ledger::HeaderTree& tree() { return *tree_; }

 private:
  void take_pages(Instant now, WallTime wall);

  std::reference_wrapper<const ledger::ChainParams> chain_;
  ledger::Height from_;
  ledger::Hash end_;
  ledger::Height end_height_;
  HeaderReader reader_;
  std::optional<ledger::HeaderTree> tree_;
  ledger::Anchor anchor_;
  bool keeps_headers_ = true;
  Instant last_progress_;
  State state_ = State::running;
};

}  // namespace tessera::transfer
