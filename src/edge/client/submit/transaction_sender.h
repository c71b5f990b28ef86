// Sends a pool's transactions ahead to its nearest relay, and remembers which ones got there.
// On a thin uplink they are paced.
//
// One timer sends: the GossipSender's. While no relay answers there is none, since a relay's next
// answer wakes the client.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>

#include "client/submit/uplink_probe.h"
#include "transfer/gossip.h"

namespace tessera::client {

class TransactionSender {
 public:
  void add(std::span<const ledger::TxPtr> transactions, Audience audience, Instant now);
  void on_want(const wire::TxWant& want, Instant now);
  Instant advance(const std::deque<Contact>& contacts, const UplinkProbe& uplink, Instant now);

  size_t waiting() const { return sender_.waiting(); }
  // The parts of the block that the relays are not known to have.
  transfer::RangeSet unconfirmed(const ledger::Block& block) const;

 private:
  static constexpr size_t kBatchesAtOnce = 8;
  static constexpr double kUnpaced = std::numeric_limits<double>::infinity();

  transfer::GossipSender sender_{kBatchesAtOnce};
  transfer::Pacer pacer_{kUnpaced};
  // When the newer set is full it replaces the older.
  boost::unordered_flat_set<uint64_t> confirmed_;
  boost::unordered_flat_set<uint64_t> confirmed_earlier_;
};

}  // namespace tessera::client
