// Sends a pool's transactions ahead to its nearest relay, and remembers which ones got there.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>

#include "client/contact.h"
#include "transfer/gossip.h"

namespace tessera::client {

class Forwarder {
 public:
  void add(std::span<const ledger::TxPtr> transactions, Instant now);
  void on_want(const wire::TxWant& want, transfer::Source& source, Instant now);
  Instant advance(const std::deque<Contact>& contacts, Instant now);

  size_t waiting() const { return sender_.waiting(); }
  // The parts of the block that the relays are not known to have.
  transfer::RangeSet unconfirmed(const ledger::Block& block) const;

 private:
  transfer::GossipSender sender_{8};
  // When the newer set is full it replaces the older.
  boost::unordered_flat_set<uint64_t> confirmed_;
  boost::unordered_flat_set<uint64_t> confirmed_earlier_;
};

}  // namespace tessera::client
