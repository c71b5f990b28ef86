#include "transfer/tracking/stretch.h"

#include "transfer/tracking/header_pages.h"

namespace tessera::transfer {

Stretch::Stretch(const ledger::ChainParams& chain, ledger::Height from, const ledger::Hash& end,
                 ledger::Height end_height, Instant now)
    : chain_(chain),
      from_(from),
      end_(end),
      end_height_(end_height),
      reader_({from + 1, wire::kBestChain}, end_height),
      last_progress_(now) {}

void Stretch::on_anchor(const wire::ChainAnchor& message, Instant now) {
  if (tree_ || message.from != from_ + 1) return;
  const ledger::Anchor& anchor = message.anchor;
  // Neither the height nor the work of what follows may come near wrapping round.
  const bool sound = anchor.height >= from_ && anchor.height <= end_height_ &&
                     end_height_ < INT32_MAX && anchor.work.words.back() < INT64_MAX &&
                     ledger::target_of(anchor.header.bits);
  if (!sound) {
    state_ = State::failed;
    return;
  }
  anchor_ = anchor;
  tree_.emplace(chain_, anchor);
  last_progress_ = now;
}

void Stretch::take_pages(Instant now, WallTime wall) {
  while (tree_->best()->height < end_height_) {
    if (!keeps_headers_ && tree_->size() > kHeadersPerReply) {
      tree_ = ledger::HeaderTree(chain_, tree_->anchor_at(tree_->best()));
    }
    const std::optional<wire::Headers> page = reader_.take(now);
    if (!page && !reader_.ended()) return;
    if (!page) break;
    for (const ledger::Header& header : page->headers) {
      const ledger::Entry& best = *tree_->best();
      if (best.height == end_height_ || header.parent != best.hash) continue;
      if (tree_->add(header, wall) == ledger::HeaderVerdict::ok) last_progress_ = now;
    }
    if (tree_->best()->height < std::min(page->next.height - 1, end_height_) &&
        page->then != wire::Headers::Then::done) {
      break;
    }
  }
  const bool reached = tree_->best()->hash == end_ && tree_->best()->height == end_height_;
  state_ = reached ? State::done : State::failed;
}

Instant Stretch::advance(const Holder& holder, Instant now, WallTime wall) {
  if (state_ == State::running && tree_) take_pages(now, wall);
  if (state_ == State::running && now >= last_progress_ + kSilenceLimit) state_ = State::failed;
  if (state_ != State::running) return kNever;
  return reader_.advance(holder, now, [&](Source& path, wire::Cursor cursor) {
    path.channel.send(wire::GetChain{cursor.height, !tree_});
  });
}

}  // namespace tessera::transfer
