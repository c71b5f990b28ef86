// A serving client's side toward those that it serves: it takes what comes to the serving port, and
// hands each message to the part that deals with it.
#pragma once

#include "neighbours/backorders.h"
#include "neighbours/carrier.h"
#include "neighbours/chain.h"
#include "neighbours/depository.h"
#include "neighbours/enlister.h"
#include "neighbours/offers.h"
#include "neighbours/page_desk.h"
#include "neighbours/surveyor.h"
#include "neighbours/watchers.h"
#include "neighbours/word_desk.h"
#include "transfer/push/pusher.h"
#include "transfer/roll_call.h"
#include "wire/chain_messages.h"

namespace tessera::neighbours {

class Server final : transfer::Pusher::Owner {
 public:
  Server(const Setup& setup, Chain& chain, transfer::RollCall& roll, Surveyor& surveyor,
         WaysUp ways_up, const Bodies& bodies, const wire::Endpoint& address, double mbit,
         DailyBudget budget, PassUp pass_up);

  // False if it is dropped.
  bool receive(const wire::Path& path, ByteView datagram, Instant arrived);
  // It is the client's own now, on a relay's word.
  void on_block(const ledger::BlockPtr& block, const ledger::Entry& entry, Instant now);
  // It pushes too, but only push() says when that is next due.
  Instant advance(Instant now, WallTime wall);
  Instant push(Instant now);
  // Charges what the client would send from another port to carry this block on. False if it must
  // not.
  bool admit_carrying(const ledger::Header& header, size_t bytes) {
    return port.admit_carrying(carrier_.is_new(header), bytes);
  }
  // Those whose way to the relays is this port, in both directions or in one.
  std::vector<wire::Endpoint> dependents(Instant now) const;

  ServingPort port;
  Stock stock;
  Backorders backorders;
  Requests requests;
  transfer::Pusher pusher{{port.cap(), *this, wire::kWatchLife, transfer::Transmission::kBurst, 1,
                           &port.data_outbox(), true}};
  Watchers watchers;
  Offers offers;
  Enlister enlister;
  WordDesk words;
  PageDesk pages;

 private:
  bool may_push(const wire::Channel& to, Instant now) const override {
    return port.budget().has_data_for(wire::network_of(to.path.remote), 0, now);
  }
  void on_pushed(const wire::Channel& to, const transfer::Cargo& /*cargo*/, uint32_t datagrams,
                 Instant now) override {
    requests.uplink().on_pushed(wire::network_of(to.path.remote), datagrams, now);
  }
  bool answer(wire::Channel& channel, const wire::Sealed& sealed, Instant now);
  void on_request(wire::Channel& channel, const wire::Request& request, Instant now);
  void send_chain(wire::Channel& channel, const wire::GetChain& request);

  const Setup& setup_;
  Chain& chain_;
  transfer::RollCall& roll_;
  Surveyor& surveyor_;
  Carrier carrier_{setup_, port};
  Depository depository_{port, offers};
};

}  // namespace tessera::neighbours
