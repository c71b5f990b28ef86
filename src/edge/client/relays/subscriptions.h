// Which relays should tell a client of a new tip unasked, and what they should send with it.
#pragma once

#include <deque>

#include "client/relays/contact.h"
#include "transfer/fetch/suppliers.h"

namespace tessera::client {

class Subscriptions {
 public:
  Subscriptions(Context& context, const transfer::Suppliers& suppliers)
      : context_(context), suppliers_(suppliers), lot_(context.entropy.word()) {}

  // A sketch left these parts of a block unknown. The next block will be much the same.
  void on_gaps(const transfer::RangeSet& unknown);
  // That relay would need this long to push a block to all who have it as first or second.
  void on_wave(wire::RelayId relay, Duration wave) { waves_[relay] = wave; }
  // Tells the relays whose part changes, or `all`.
  void renew(std::deque<Contact>& contacts, Instant now, bool all = false);
  // The relay that pushes first; null until there is one.
  Contact* nearest() const { return nearest_; }
  // That relay is failing, so renew() is due with each piece of news.
  bool adrift(Instant now) const { return nearest_ != nullptr && nearest_->failing(now); }
  // How long after that relay has a block its push may leave.
  Duration wait_for_push(Instant now) const;

 private:
  // The round trips that count as equal.
  struct Span {
    Duration least_rtt;
    Duration width;
  };

  void spare_small_ports(std::deque<Contact>& contacts, Instant now) const;
  Span span_of(const std::deque<Contact>& contacts, Instant now) const;
  Duration distance_to(const Contact& contact, Duration rtt, const Span& span) const;
  bool stays(const Contact& best, Instant now);
  wire::Subscribe pushed_terms(Duration rtt, bool pool, bool nearest) const;

  Context& context_;
  const transfer::Suppliers& suppliers_;
  uint64_t lot_;
  double damaged_pieces_ = 0;
  std::map<wire::RelayId, Duration> waves_;
  Contact* nearest_ = nullptr;
  Instant changed_ = kLongAgo;   // to that one
  Instant challenged_ = kNever;  // Since then another has seemed better.
};

}  // namespace tessera::client
