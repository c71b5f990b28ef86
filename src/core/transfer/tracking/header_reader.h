// Reads one holder's header pages in order, with several replies in flight.
//
// Requests go a reply's worth of heights apart, at the link's pace. Replies come in order, so a gap
// below a page that has come is asked for at once, or in a short read after a moment. The number
// under way grows by one with each reply, and halves when nothing comes in time. While any pages
// come, the next may be queued behind them, and asking again would only lengthen that queue.
//
// A shaper passes whole replies, so their spacing does not show its rate. The number also shrinks
// by one with each reply while they wait in a queue, which would delay and drop all else.
//
// A thin line drops part of every reply. So each gap is asked for by itself, all side by side. A
// timeout counts from the request, if no more pages are coming, and only a holder that sends none
// is asked ever more rarely.
#pragma once

#include <deque>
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
  void on_page(wire::Headers page);
  // The next page in order, if it has come. It may repeat some headers.
  std::optional<wire::Headers> take(Instant now);
  bool ended() const { return ended_; }
  // Since the last page was taken.
  uint32_t timeouts() const { return timeouts_; }
  Instant advance(const Holder& holder, Instant now, const Ask& ask);

 private:
  struct Request {
    wire::Cursor from;     // as it is sent
    ledger::Height begin;  // The reply should cover the heights from this
    ledger::Height end;    // to below this.
    uint32_t headers;      // at most
  };

  void time_reply(Instant now);
  Request request_from(wire::Cursor from) const;
  Request request_for_gap(wire::Cursor from, wire::Cursor to) const;
  std::optional<Request> next_request() const;
  Instant overdue_at(const Holder& holder, Instant now) const;

  wire::Cursor cursor_;
  ledger::Height expected_end_;
  std::map<wire::Cursor, wire::Headers> pages_;    // beyond the cursor
  ledger::Height asked_to_ = 0;                    // Replies should cover the heights below this.
  std::deque<std::pair<Request, Instant>> mends_;  // with when they were sent
  std::map<ledger::Height, Instant> asked_at_;     // of the replies that have not begun
  ledger::Height begun_ = 0;                       // since the last advance()
  Duration least_wait_ = Duration::max();          // for a reply to begin
  Duration queue_{};                               // The last took so much longer.
  uint32_t under_way_ = 0;
  uint32_t window_ = 1;
  uint32_t timeouts_ = 0;
  Retry retry_;
  Instant asked_ = kLongAgo;
  Instant taken_ = kLongAgo;
  Instant heard_ = kLongAgo;  // any page, even a repeated one
  Instant asked_in_full_ = kLongAgo;
  Instant gap_seen_ = kNever;  // since the last new page
  bool page_came_ = false;     // since the last timeout
  bool just_heard_ = false;    // since the last advance()
  bool thin_ = false;
  bool ended_ = false;
};

}  // namespace tessera::transfer
