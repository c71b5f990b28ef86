#include "transfer/tracking/header_reader.h"

#include <ranges>

#include "transfer/tracking/header_pages.h"

namespace tessera::transfer {
namespace {

using Then = wire::Headers::Then;

// Heights between requests. Replies overlap, unless over a twentieth of all blocks are side blocks.
constexpr uint32_t kStride = kHeadersPerReply - kHeadersPerReply / 20;
constexpr uint32_t kHeadersPerPage = kHeadersPerReply / kPagesPerReply;
constexpr uint32_t kHeaderBytes = kPagesPerReply * wire::kPieceBytes / kHeadersPerReply;
// 1.9 MB: 75 Mbit/s at a round trip of 200 ms.
constexpr uint32_t kMostAhead = 64;
// Twice what a sound line queues. Two replies stay under way, so that the line never idles.
constexpr Duration kMostQueue = 200ms;
constexpr uint32_t kLeastAhead = 2;
// The page before a gap may only have been overtaken, by its own reply or by an earlier read's.
constexpr Duration kOvertaking = 15ms;
// In half of a reply. Loss by chance seldom makes so many.
constexpr uint32_t kGapsOfAThinLine = 4;
// Between the pages of a reply. One takes so long at 200 kbit/s.
constexpr Duration kLongestPause = 50ms;
// A shaper may hold a reply for as long as it would take, and then pass it at once: 1 Mbit/s.
constexpr Duration kPauseOfAShaper = 300ms;
// Pages that bring a long read no further put its timeout off, for so long at most. A shorter one
// fills no long queue, and a new tip may wait for it.
constexpr Duration kLongestQueue = 2s;
constexpr uint32_t kLongRead = 1500;
// A new tip may wait for the first page, and no data has yet shown what the line loses. At 45% each
// way, one read in 300 needs more tries than these.
constexpr uint32_t kEagerTries = 16;
constexpr Duration kEagerWait = 200ms;

uint32_t count_gaps(wire::Cursor reached, const std::map<wire::Cursor, wire::Headers>& pages) {
  uint32_t gaps = 0;
  for (const auto& [from, page] : pages | std::views::take(kPagesPerReply / 2))
    gaps += std::exchange(reached, page.next) < from ? 1 : 0;
  return gaps;
}

}  // namespace

void HeaderReader::expect_reply(Instant now) {
  under_way_ = 1;
  asked_to_ = cursor_.height + kStride;
  asked_ = asked_in_full_ = now;
  retry_.on_asked(now);
}

void HeaderReader::on_page(wire::Headers page) {
  if (page.from.skip > wire::GetHeaders::kSkipAll && page.from.skip != wire::kBestChain)
    page.from = {page.from.height + 1, 0};
  if (page.then != Then::more_follow && under_way_ > 0) --under_way_;
  if (thin_ && under_way_ == 0) mends_.clear();
  just_heard_ = true;
  if (asked_at_.contains(page.from.height)) begun_ = page.from.height;
  if (page.from < cursor_ && page.next <= cursor_) return;
  page_came_ = true;
  if (pages_.try_emplace(page.from, page).second && thin_) gap_seen_ = kNever;
  if (pages_.size() > size_t{window_ + 2} * kPagesPerReply) pages_.erase(std::prev(pages_.end()));
}

std::optional<wire::Headers> HeaderReader::take(Instant now) {
  while (!ended_ && !pages_.empty() && pages_.begin()->first <= cursor_) {
    wire::Headers page = std::move(pages_.extract(pages_.begin()).mapped());
    if (page.from < cursor_ && page.next <= cursor_) continue;
    ended_ = page.then == Then::done || page.next <= cursor_;
    if (page.next.height / kStride > cursor_.height / kStride)
      window_ =
          std::clamp(queue_ > kMostQueue ? window_ - 1 : window_ + 1, kLeastAhead, kMostAhead);
    cursor_ = page.next;
    timeouts_ = 0;
    retry_ = {};
    retry_.on_asked(asked_);
    taken_ = now;
    return page;
  }
  return std::nullopt;
}

// A repeated request is timed from the repeat, so that loss does not pass for a queue.
void HeaderReader::time_reply(Instant now) {
  if (const auto asked = asked_at_.extract(std::exchange(begun_, 0))) {
    least_wait_ = std::min(least_wait_, now - asked.mapped());
    queue_ = std::min(now - asked.mapped() - least_wait_, kLongestQueue);
  }
  const ledger::Height passed = cursor_.height - std::min(cursor_.height, kStride);
  asked_at_.erase(asked_at_.begin(), asked_at_.lower_bound(passed));
}

HeaderReader::Request HeaderReader::request_from(wire::Cursor from) const {
  return {from, from.height, from.height + std::min(kStride, UINT32_MAX - from.height),
          std::min(expected_end_ - std::min(expected_end_, from.height), kHeadersPerReply)};
}

// A request for some pages begins with a height's first header, and cannot be of the best chain.
// On a line that is not thin, a whole reply also reads on.
HeaderReader::Request HeaderReader::request_for_gap(wire::Cursor from, wire::Cursor to) const {
  Request request = request_from(from);
  if (!thin_ || from.height == 0 || from.skip >= kHeadersPerPage || to.height >= request.end)
    return request;
  const uint32_t headers = to.height - from.height + std::min(to.skip, kHeadersPerPage);
  const uint32_t pages = (headers + kHeadersPerPage - 1) / kHeadersPerPage;
  request.from = wire::GetHeaders::of_pages(pages, from.height).from;
  request.end = std::max(to.height, from.height + 1);
  request.headers = pages * kHeadersPerPage;
  return request;
}

std::optional<HeaderReader::Request> HeaderReader::next_request() const {
  wire::Cursor reached = cursor_;
  const auto covers = [&](const auto& mend) {
    if (!thin_) return reached.height < mend.first.end || mend.first.end == UINT32_MAX;
    return mend.first.begin == reached.height ||
           (mend.first.begin < reached.height && reached.height < mend.first.end);
  };
  for (const auto& [from, page] : pages_) {
    if (from > reached && std::ranges::none_of(mends_, covers))
      return request_for_gap(reached, from);
    reached = std::max(reached, page.next);
  }
  if (under_way_ == 0) return request_from(cursor_);
  const bool room = asked_to_ < std::min(expected_end_, cursor_.height + window_ * kStride);
  return room ? std::optional(request_from(std::max(reached, {asked_to_, 0}))) : std::nullopt;
}

Instant HeaderReader::overdue_at(const Holder& holder, Instant now) const {
  const Duration timeout = holder.timeout(now);
  const bool eager =
      taken_ == kLongAgo && pages_.empty() && timeouts_ < kEagerTries && timeout < kEagerWait;
  const bool is_long = expected_end_ - std::min(expected_end_, cursor_.height) >= kLongRead;
  const Instant moved = is_long ? std::clamp(heard_, taken_, taken_ + kLongestQueue) : taken_;
  // A gap shows loss. Without one, the next reply may only be queued.
  Duration pause = std::min(timeout, kLongestPause);
  if (pages_.empty()) pause = (is_long ? kPauseOfAShaper : pause) + queue_;
  return std::max(retry_.due(timeout, eager ? kEagerWait : kRetryLimit), moved + pause);
}

Instant HeaderReader::advance(const Holder& holder, Instant now, const Ask& ask) {
  if (std::exchange(just_heard_, false)) heard_ = now;
  time_reply(now);
  if (now >= overdue_at(holder, now)) {
    if (std::exchange(page_came_, false)) retry_ = {};
    ++timeouts_;
    window_ = std::max(window_ / 2, 1U);
    under_way_ = asked_to_ = 0;
    asked_at_.clear();
    if (!thin_) mends_.clear();
    retry_.on_asked(now);
  }
  const auto mend_lost_at = [&] {
    return mends_.empty() || !thin_ ? kNever : mends_.front().second + holder.timeout(now);
  };
  std::erase_if(mends_, [&](const auto& mend) {
    return mend.first.begin < cursor_.height && mend.first.end <= cursor_.height;
  });
  while (now >= mend_lost_at()) mends_.pop_front();
  Source* path = holder.path(now);
  gap_seen_ = pages_.empty() ? kNever : std::min(gap_seen_, now);
  const Instant gap_is_loss_at =
      path != nullptr && window_ == 1 && gap_seen_ != kNever
          ? std::max(gap_seen_, asked_in_full_ + path->path.rtt()) + kOvertaking
          : kLongAgo;
  // A thin line's first gap is asked for in full before its other pages have come. That reply will
  // have gaps too, so it is not waited for.
  if (!thin_ && window_ == 1 && (now >= gap_is_loss_at || !mends_.empty()) &&
      count_gaps(cursor_, pages_) >= kGapsOfAThinLine) {
    thin_ = true;
    mends_.clear();
  }
  while (path != nullptr && next_request()) {
    // A short read waits for nothing, since a new tip may depend on it.
    if (window_ > 1 && now < path->link->free_at()) return path->link->free_at();
    if (now < gap_is_loss_at) return gap_is_loss_at;
    const Request request = next_request().value();
    ask(request.from);
    asked_ = now;
    if (request.begin >= asked_to_ || asked_at_.contains(request.begin))
      asked_at_[request.begin] = now;
    if (request.from.height == request.begin) asked_in_full_ = now;
    ++under_way_;
    path->link->on_overhead(request.headers * kHeaderBytes, now);
    if (request.begin == cursor_.height) retry_.on_asked(now);
    // Both only grow, so the loop ends whatever heights the holder has put on its pages.
    asked_to_ = std::max(asked_to_, request.end);
    if (!pages_.empty() && request.from < pages_.rbegin()->first) mends_.emplace_back(request, now);
  }
  return std::min(overdue_at(holder, now), mend_lost_at());
}

}  // namespace tessera::transfer
