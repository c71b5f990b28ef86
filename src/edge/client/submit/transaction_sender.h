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

// Up to this much of a body goes to every taker at once.
inline constexpr uint32_t kSharedBytes = 100 * wire::kPieceBytes;

// The parts of a block that the relays are not known to have.
struct Unconfirmed {
  // While no relay takes them from this pool, the public ones are left out if they are many: other
  // pools have sent those.
  transfer::RangeSet to_send;
  transfer::RangeSet not_public;  // No mempool has these either.
};

class TransactionSender {
 public:
  void add(std::span<const ledger::TxPtr> transactions, Audience audience, Instant now);
  void on_want(const wire::TxWant& want, Instant now);
  Instant advance(const std::deque<Contact>& contacts, const UplinkProbe& uplink, Instant now);

  size_t waiting() const { return sender_.waiting(); }
  Unconfirmed unconfirmed(const ledger::Block& block) const;

 private:
  // When the newer set is full it replaces the older.
  class Recent {
   public:
    void add(uint64_t id);
    bool has(uint64_t id) const { return newer_.contains(id) || older_.contains(id); }

   private:
    boost::unordered_flat_set<uint64_t> newer_;
    boost::unordered_flat_set<uint64_t> older_;
  };

  static constexpr size_t kBatchesAtOnce = 8;
  static constexpr double kUnpaced = std::numeric_limits<double>::infinity();

  transfer::GossipSender sender_{kBatchesAtOnce};
  transfer::Pacer pacer_{kUnpaced};
  Recent confirmed_;
  Recent public_;
  bool cut_off_ = false;
};

}  // namespace tessera::client
