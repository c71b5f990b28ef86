// The blocks that a client can give to relays, and its answers to their requests.
//
// An uplink shared by eight relays finishes late for all of them. So a large body goes to one relay
// at a time; the others are told to wait, and usually get it from that relay first.
#pragma once

#include "transfer/parcel.h"
#include "wire/channel.h"

namespace tessera::client {

// Up to this much of a body goes to every relay at once.
inline constexpr uint32_t kSharedUploadBytes = 100 * wire::kPieceBytes;

class Uploads {
 public:
  struct Item {
    ledger::BlockPtr block;
    wire::BlockInfo info;
    transfer::ParcelPtr parcel;  // made when first needed
    uint32_t submissions = 0;    // It is kept while any is under way.
    std::optional<wire::RelayId> receiver;
    uint32_t receiver_bytes = 0;
    Instant receiver_until = kLongAgo;
  };

  Item& keep(const ledger::BlockPtr& block, const wire::BlockInfo& info);
  Item* find(const ledger::Hash& hash);

  void on_request(const wire::Request& request, wire::RelayId relay, wire::Channel& channel,
                  Duration rtt, Instant now);
  // The relay is alive, so if it is the receiver it keeps its turn while it takes in the push.
  void on_first_answer(const ledger::Hash& hash, wire::RelayId relay, Instant now);
  void on_received(const ledger::Hash& hash, wire::RelayId relay);

 private:
  std::vector<Item> items_;
};

}  // namespace tessera::client
