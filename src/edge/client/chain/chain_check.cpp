#include "client/chain/chain_check.h"

namespace tessera::client {
namespace {

// A holder that trickles loses its turn. When 14,350 clients check at once, a stretch takes 42 s.
constexpr Duration kLongestStretch = 2min;

}  // namespace

void ChainCheck::pause(Instant now) {
  if (stretch_) stretch_->pause(now);
}

ChainCheck::Outcome ChainCheck::advance(const transfer::Holder& holder, ledger::Height stop,
                                        Instant now, WallTime wall) {
  using State = transfer::Stretch::State;
  if (!stretch_) {
    const ledger::Height from = std::max(lowest_.height - std::min(lowest_.height, kStretch),
                                         stop < lowest_.height ? stop : 0);
    stretch_.emplace(chain_, from, lowest_.header.hash(), lowest_.height, now);
    if (!keeps_headers_) stretch_->discard_headers();
    deadline_ = now + kLongestStretch;
  }
  const Instant next = stretch_->advance(holder, now, wall);
  if (stretch_->state() == State::running && now < deadline_) return {.next = next};

  Outcome outcome{.failed = true};
  if (stretch_->state() == State::done && stretch_->anchor().height < lowest_.height) {
    ledger::HeaderTree& tree = stretch_->tree();
    const ledger::Anchor reached = tree.anchor_at(tree.best());
    // Whoever stated the top may have lied in what its children's headers do not show.
    if (lowest_ == top_) top_ = lowest_ = reached;
    if (reached == lowest_) {
      lowest_ = stretch_->anchor();
      outcome = {.passed = keeps_headers_ ? std::move(tree) : ledger::HeaderTree(chain_, lowest_)};
    }
  }
  stretch_.reset();
  return outcome;
}

}  // namespace tessera::client
