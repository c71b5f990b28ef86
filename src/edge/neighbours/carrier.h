// Passes sealed datagrams on toward a relay, for clients that may not hear this port.
//
// 1. It sends only to a relay of the roster or to a neighbour of its own, never back, and no more
//    bytes than came. It keeps no session, and cannot tell whether a seal is genuine. The relay
//    can, and charges whoever sealed it, never the carrier. A copy of a question stops here, or
//    it would draw a datagram at each hop. So does one that has come round a loop.
// 2. Questions and uploads each have a ration of the port's. What a neighbour only passes on is not
//    charged to what it sends for itself.
// 3. Uploads are taken only from a network that has just offered a new block with real work, or a
//    recent one off the relays' best chain, since the one that stood for it may have lost it.
// 4. A *new* block is one that no relay has stood for yet, and that has real work on top of a
//    recent block or of another new one. The first network to offer it has room for two copies of
//    it, whatever that network has had. Only work makes room, so the day's rations need not bound
//    it. The push of a block with no room shuts its network's rooms until one of theirs is offered.
// 5. A sender's sidestep stands for the same neighbour while nothing changes. It is mostly one
//    that answers. But if none of those knows a way to the relay, it is mostly one that does not.
// 6. Most polls that pile up while the client is paused stop here. Their senders have given them
// up.
//
// A flood from forged addresses can use up the allowance for the questions of networks that the
// port does not know, and those networks' shares that it names. Whoever hears of a block before
// this client does can take its room, and leave its miner to the rations.
#pragma once

#include <boost/circular_buffer.hpp>

#include "neighbours/places.h"
#include "neighbours/serving_port.h"
#include "neighbours/setup.h"
#include "wire/carried.h"

namespace tessera::neighbours {

class Carrier {
 public:
  Carrier(const Setup& setup, ServingPort& port) : setup_(setup), port_(port) {}

  // False if it is dropped.
  bool receive(const wire::Path& path, wire::Carried carried, Instant now);
  // Call it at least once a second.
  void on_running(Instant now) { ran_ = now; }
  bool is_new(const ledger::Header& header) const;
  // Those for whom it has lately carried a question. It is for people: the addresses are unproven.
  std::vector<wire::Endpoint> senders(Instant now) const;

 private:
  static constexpr size_t kMostSenders = 128;
  // A client sends through each of its 32 neighbours more often than this.
  static constexpr Duration kSenderLife = 10s;
  static constexpr Duration kMemory = 2s;

  struct Sender {
    wire::Channel channel;
    Instant expires;
  };

  struct Room {
    ledger::Hash block;
    wire::Network network = 0;
    int64_t bytes = 0;  // that are left
    bool open = true;
  };

  bool has_unheard_work(const ledger::Header& header) const;
  Room* on_question(const wire::Sealed& sealed, wire::Network network, Instant now);
  void set_open(wire::Network network, bool open);
  Room* room_of(wire::Network network);
  std::optional<Hop> next_hop(const wire::Path& from, const wire::Carried& carried,
                              Instant now) const;
  void note_sender(const wire::Path& path, Instant now);

  const Setup& setup_;
  ServingPort& port_;
  wire::RecentSeals recent_{1 << 10, {setup_.entropy.word(), setup_.entropy.word()}};
  std::optional<Instant> ran_;
  Usage offers_{kMemory};
  boost::circular_buffer<Room> rooms_{wire::kForkWindow};  // the newest first
  Places<Sender> senders_{kMostSenders};
};

}  // namespace tessera::neighbours
