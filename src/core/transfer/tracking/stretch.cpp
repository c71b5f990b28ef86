#include "transfer/tracking/stretch.h"

#include "transfer/tracking/header_pages.h"

namespace tessera::transfer {

using ledger::HeaderTree;
using ledger::Height;

// The first few are shorter than kRetryLimit.
constexpr uint32_t kMostTimeouts = kSilenceLimit / kRetryLimit + 4;

HeaderTree graft(HeaderTree base, const HeaderTree& tree) {
  for (const ledger::Entry* entry : tree.entries_from(base.root()->height + 1)) {
    base.add_checked(entry->header, entry->hash);
  }
  return base;
}

HeaderTree cut_below(const HeaderTree& tree, const ledger::Entry& tip, Height height) {
  return graft(HeaderTree(tree.params(), tree.anchor_at(HeaderTree::ancestor(&tip, height))), tree);
}

Stretch::Stretch(const ledger::ChainParams& chain, Height from, Height end)
    : chain_(chain), from_(from), end_(end), reader_({from + 1, wire::kBestChain}, end) {}

Stretch::Stretch(const ledger::ChainParams& chain, const ledger::Anchor& anchor, Height end,
                 Height kept)
    : Stretch(chain, anchor.height, end) {
  kept_ = kept;
  tree_.emplace(chain, anchor);
}

void Stretch::on_anchor(const wire::ChainAnchor& message) {
  if (tree_ || message.from != from_ + 1) return;
  const ledger::Anchor& anchor = message.anchor;
  // Neither the height nor the work of what follows may come near wrapping round.
  const bool sound = anchor.height >= from_ && anchor.height <= end_ && end_ < INT32_MAX &&
                     anchor.work.words.back() < INT64_MAX && ledger::target_of(anchor.header.bits);
  if (!sound) {
    state_ = State::failed;
    return;
  }
  tree_.emplace(chain_, anchor);
}

void Stretch::take_pages(Instant now, WallTime wall) {
  while (tree_->best()->height < end_) {
    if (kept_ && tree_->size() > *kept_ + 2 * kHeadersPerReply) {
      tree_ = cut_below(*tree_, *tree_->best(), tree_->best()->height - *kept_);
    }
    const std::optional<wire::Headers> page = reader_.take(now);
    if (!page && !reader_.ended()) return;
    if (!page) break;
    for (const ledger::Header& header : page->headers) {
      const ledger::Entry& best = *tree_->best();
      if (best.height < end_ && header.parent == best.hash) tree_->add(header, wall);
    }
    // Each page must lead to a greater height, or a liar could go on for ever.
    if (page->next.skip != wire::kBestChain) break;
    if (tree_->best()->height < std::min(page->next.height - 1, end_)) break;
  }
  state_ = tree_->best()->height == end_ ? State::done : State::failed;
}

bool Stretch::has_timed_out() const { return reader_.timeouts() >= kMostTimeouts; }

Instant Stretch::advance(HolderId id, Questions& questions, Instant now, WallTime wall) {
  if (state_ == State::running && tree_) take_pages(now, wall);
  if (state_ == State::running && has_timed_out()) state_ = State::failed;
  if (state_ != State::running) return kNever;
  return reader_.advance(questions.holders().at(id), now, [&](wire::Cursor cursor) {
    questions.ask(id, wire::GetChain{cursor.height, !tree_}, now);
  });
}

}  // namespace tessera::transfer
