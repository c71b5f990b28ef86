#include "transfer/tracking/header_reader.h"

#include "transfer/tracking/header_pages.h"

namespace tessera::transfer {
namespace {

using Then = wire::Headers::Then;

// Heights between requests. Replies overlap, unless over a twentieth of all blocks are side blocks.
constexpr uint32_t kStride = kHeadersPerReply - kHeadersPerReply / 20;
constexpr uint32_t kHeaderBytes = kPagesPerReply * wire::kPieceBytes / kHeadersPerReply;
// 1.9 MB: 75 Mbit/s at a round trip of 200 ms.
constexpr uint32_t kMostAhead = 64;
// The page before a gap may only have been overtaken, by its own reply or by an earlier read's.
// To ask for it brings all that follow it again.
constexpr Duration kOvertaking = 15ms;
// Between the pages of a reply. One takes so long at 200 kbit/s.
constexpr Duration kLongestPause = 50ms;

}  // namespace

void HeaderReader::expect_reply(Instant now) {
  under_way_ = 1;
  asked_to_ = cursor_.height + kStride;
  asked_ = now;
  retry_.on_asked(now);
}

void HeaderReader::on_page(const wire::Headers& page) {
  if (page.then != Then::more_follow && under_way_ > 0) --under_way_;
  if (page.from < cursor_ && page.next <= cursor_) return;
  page_came_ = true;
  pages_.try_emplace(page.from, page);
  if (pages_.size() > size_t{window_ + 2} * kPagesPerReply) pages_.erase(std::prev(pages_.end()));
}

std::optional<wire::Headers> HeaderReader::take(Instant now) {
  while (!ended_ && !pages_.empty() && pages_.begin()->first <= cursor_) {
    wire::Headers page = std::move(pages_.extract(pages_.begin()).mapped());
    if (page.from < cursor_ && page.next <= cursor_) continue;
    ended_ = page.then == Then::done || page.next <= cursor_;
    if (page.next.height / kStride > cursor_.height / kStride)
      window_ = std::min(window_ + 1, kMostAhead);
    cursor_ = page.next;
    timeouts_ = 0;
    retry_ = {};
    retry_.on_asked(asked_);
    taken_ = now;
    return page;
  }
  return std::nullopt;
}

std::optional<wire::Cursor> HeaderReader::next_request() const {
  wire::Cursor reached = cursor_;
  for (const auto& [from, page] : pages_) {
    if (from > reached && reached.height >= mended_to_ && mended_to_ < UINT32_MAX) return reached;
    reached = std::max(reached, page.next);
  }
  if (under_way_ == 0) return cursor_;
  const bool room = asked_to_ < std::min(expected_end_, cursor_.height + window_ * kStride);
  return room ? std::optional(std::max(reached, {asked_to_, 0})) : std::nullopt;
}

Instant HeaderReader::overdue_at(const Holder& holder, Instant now) const {
  const Duration timeout = holder.timeout(now);
  return std::max(retry_.retransmit_at(timeout), taken_ + std::min(timeout, kLongestPause));
}

Instant HeaderReader::advance(const Holder& holder, Instant now, const Ask& ask) {
  if (now >= overdue_at(holder, now)) {
    if (std::exchange(page_came_, false)) retry_ = {};
    ++timeouts_;
    window_ = std::max(window_ / 2, 1U);
    under_way_ = asked_to_ = mended_to_ = 0;
    retry_.on_asked(now);
  }
  Source* path = holder.path(now);
  gap_seen_ = pages_.empty() ? kNever : std::min(gap_seen_, now);
  while (const auto from = path != nullptr ? next_request() : std::nullopt) {
    // A short read waits for nothing, since a new tip may depend on it.
    if (window_ > 1 && now < path->link->free_at()) return path->link->free_at();
    if (window_ == 1 && gap_seen_ != kNever) {
      const Instant lost = std::max(gap_seen_, asked_ + path->path.rtt()) + kOvertaking;
      if (now < lost) return lost;
    }
    ask(*from);
    asked_ = now;
    ++under_way_;
    const uint32_t headers = expected_end_ - std::min(expected_end_, from->height);
    path->link->on_overhead(std::min(headers, kHeadersPerReply) * kHeaderBytes, now);
    if (*from == cursor_) retry_.on_asked(now);
    // Both only grow, so the loop ends whatever heights the holder has put on its pages.
    const ledger::Height covered = from->height + std::min(kStride, UINT32_MAX - from->height);
    asked_to_ = std::max(asked_to_, covered);
    if (!pages_.empty() && *from < pages_.rbegin()->first)
      mended_to_ = std::max(mended_to_, covered);
  }
  return overdue_at(holder, now);
}

}  // namespace tessera::transfer
