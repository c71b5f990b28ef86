// Reads a stretch of one holder's best chain into a tree of its own, from an anchor upwards. Every
// header obeys the rules, so if the anchor is true, so is each height and work in the tree.
#pragma once

#include "transfer/tracking/header_reader.h"
#include "transfer/tracking/questions.h"
#include "wire/chain_messages.h"

namespace tessera::transfer {

class Stretch {
 public:
  enum class State : uint8_t { running, done, failed };

  // From an anchor that the holder claims: at height `from`, or higher if it has no older headers.
  Stretch(const ledger::ChainParams& chain, ledger::Height from, ledger::Height end);
  // From a known one. The tree keeps only the newest headers, `kept` at least, in fixed memory.
  Stretch(const ledger::ChainParams& chain, const ledger::Anchor& anchor, ledger::Height end,
          ledger::Height kept);

  // The first reply is on its way unasked.
  void expect_reply(Instant now) { reader_.expect_reply(now); }
  void on_anchor(const wire::ChainAnchor& message);
  void on_page(const wire::Headers& page) { reader_.on_page(page); }
  // It fails if the headers stop below the end, or the holder stays silent through the timeouts of
  // about kSilenceLimit. Between calls it leaves the link to others.
  Instant advance(HolderId id, Questions& questions, Instant now, WallTime wall);

  ledger::Height from() const { return from_; }
  State state() const { return state_; }
  // Whether the holder has failed it by silence, and not by its answers.
  bool has_timed_out() const;
  // What has been read so far. A claimed anchor must have come.
  ledger::HeaderTree& tree() { return *tree_; }

 private:
  void take_pages(Instant now, WallTime wall);

  std::reference_wrapper<const ledger::ChainParams> chain_;
  ledger::Height from_;
  ledger::Height end_;
  std::optional<ledger::Height> kept_;
  HeaderReader reader_;
  std::optional<ledger::HeaderTree> tree_;
  State state_ = State::running;
};

// `base`, with every header of `tree` that descends from it.
ledger::HeaderTree graft(ledger::HeaderTree base, const ledger::HeaderTree& tree);
// The part of `tree` that begins at this height of the chain of `tip`.
ledger::HeaderTree cut_below(const ledger::HeaderTree& tree, const ledger::Entry& tip,
                             ledger::Height height);

}  // namespace tessera::transfer
