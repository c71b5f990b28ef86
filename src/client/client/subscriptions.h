// Which relays should tell a client of a new tip unasked, and what they should send with it.
#pragma once

#include <deque>

#include "client/contact.h"

namespace tessera::client {

class Subscriptions {
 public:
  explicit Subscriptions(Context& context) : context_(context), lot_(context.entropy.word()) {}

  // A sketch left these parts of a block unknown. The next block will be much the same.
  void on_gaps(const transfer::RangeSet& unknown);
  void renew(std::deque<Contact>& contacts, Instant now);
  // The relay that pushes first; null until there is one.
  Contact* nearest() const { return nearest_; }
  // That relay is failing, so renew() is due with each piece of news.
  bool adrift(Instant now) const { return nearest_ != nullptr && nearest_->failing(now); }

 private:
  void spare_small_ports(std::deque<Contact>& contacts, Instant now) const;
  wire::Subscribe pushed_terms(Duration rtt) const;

  Context& context_;
  uint64_t lot_;
  double damaged_pieces_ = 0;
  Contact* nearest_ = nullptr;
};

}  // namespace tessera::client
