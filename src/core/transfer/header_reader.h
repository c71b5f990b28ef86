// Reads one holder's headers upwards from a height, and hands them over in
// order.
//
// A long read keeps several replies in flight: one more with each that arrives, up to what the link
// carries in a round trip, and half as many after a loss. Pages that overtake others wait, in
// bounded memory. What is missing is asked for again by the rule of retry.h.
#pragma once

#include <functional>

#include "transfer/holder.h"

namespace tessera::transfer {

class HeaderReader {
 public:
  using Ask = std::function<void(Source& path, wire::Cursor from)>;

  // It goes on until the holder has no more, but asks ahead only below `expected_end`.
  HeaderReader(wire::Cursor from, ledger::Height expected_end);

  void on_page(const wire::Headers& page);
  // The next page in order, if it has come. It may repeat some headers.
  std::optional<wire::Headers> take(Instant now);
  bool ended() const { return ended_; }
  Instant advance(const Holder& holder, Instant now, const Ask& ask);

 private:
  Instant due(const Holder& holder, Instant now) const;
  void ask_for_gaps(Source& path, const Ask& ask) const;

  wire::Cursor cursor_;
  ledger::Height expected_end_;
  std::map<wire::Cursor, wire::Headers> pages_;
  // Requests beyond the reply at the cursor start at these heights.
  ledger::Height first_ahead_;
  ledger::Height end_ahead_;
  uint32_t window_ = 0;  // of such requests
  Retry retry_;
  bool asked_ = false;      // A reply that covers the cursor is on its way.
  bool mid_reply_ = false;  // It has begun to arrive.
  bool ended_ = false;
};

}  // namespace tessera::transfer
