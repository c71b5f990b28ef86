// Sends a pool's transactions ahead to its nearest relay, and remembers which ones got there.
// On a thin uplink they leave one batch at a time, paced.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>

#include "client/submit/uplink_probe.h"
#include "transfer/gossip.h"

namespace tessera::client {

class TransactionSender final : wire::Outbox {
 public:
  void add(std::span<const ledger::TxPtr> transactions, Audience audience, Instant now);
  void on_want(const wire::TxWant& want, transfer::Source& source);
  Instant advance(const std::deque<Contact>& contacts, const UplinkProbe& uplink, Instant now);

  size_t waiting() const { return sender_.waiting(); }
  // The parts of the block that the relays are not known to have.
  transfer::RangeSet unconfirmed(const ledger::Block& block) const;

 private:
  static constexpr size_t kBatchesAtOnce = 8;
  static constexpr double kUnpaced = std::numeric_limits<double>::infinity();
  struct Train {
    wire::Path path;
    Bytes bytes;
    size_t stride = 0;
  };

  // Holds back what is sent in answer to a relay.
  void send_train(const wire::Path& path, ByteView train, size_t stride) override;
  void answer(const wire::TxWant& want, transfer::Source& source, Instant now);
  Instant send_held(Instant now);

  transfer::GossipSender sender_{kBatchesAtOnce};
  wire::List<std::pair<wire::TxWant, transfer::Source*>, kBatchesAtOnce> wants_;
  std::list<Train> held_;
  wire::Outbox* outbox_ = nullptr;  // that they were meant for
  transfer::Pacer pacer_{kUnpaced};
  // When the newer set is full it replaces the older.
  boost::unordered_flat_set<uint64_t> confirmed_;
  boost::unordered_flat_set<uint64_t> confirmed_earlier_;
};

}  // namespace tessera::client
