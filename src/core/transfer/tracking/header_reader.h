// Reads one holder's header pages in order, with several replies in flight.
//
// Requests go a reply's worth of heights apart, at the link's pace. Replies come in order, so a gap
// below a page that has come is asked for at once, or in a short read after a moment. The number
// under way grows by one with each reply, and halves when nothing comes in time.
//
// A thin line drops part of every reply. So a timeout counts from the request, if no more pages
// are coming, and only a holder that sends none is asked ever more rarely.
#pragma once

#include <functional>

#include "transfer/tracking/holder.h"

namespace tessera::transfer {

class HeaderReader {
 public:
  using Ask = std::function<void(wire::Cursor from)>;

  // It goes on until the holder has no more, but asks ahead only below `expected_end`.
  HeaderReader(wire::Cursor from, ledger::Height expected_end)
      : cursor_(from), expected_end_(expected_end) {}

  // The first reply is on its way unasked.
  void expect_reply(Instant now);
  void on_page(const wire::Headers& page);
  // The next page in order, if it has come. It may repeat some headers.
  std::optional<wire::Headers> take(Instant now);
  bool ended() const { return ended_; }
  // Since the last page was taken.
  uint32_t timeouts() const { return timeouts_; }
  Instant advance(const Holder& holder, Instant now, const Ask& ask);

 private:
  std::optional<wire::Cursor> next_request() const;
  Instant overdue_at(const Holder& holder, Instant now) const;

  wire::Cursor cursor_;
  ledger::Height expected_end_;
  std::map<wire::Cursor, wire::Headers> pages_;  // beyond the cursor
  ledger::Height asked_to_ = 0;                  // Replies should cover the heights below this,
  ledger::Height mended_to_ = 0;                 // and gaps below this have been asked for again.
  uint32_t under_way_ = 0;
  uint32_t window_ = 1;
  uint32_t timeouts_ = 0;
  Retry retry_;
  Instant asked_ = kLongAgo;
  Instant taken_ = kLongAgo;
  Instant gap_seen_ = kNever;
  bool page_came_ = false;  // since the last timeout
  bool ended_ = false;
};

}  // namespace tessera::transfer
