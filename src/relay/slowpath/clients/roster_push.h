// Sends a new edition of the roster to the clients that cannot ask for it. When every relay's
// prefix is taken, no question arrives, but the relays can still send.
//
// 1. It remembers where each client last asked from, and which edition it had, for kMemory. That is
//    kept on disk, since a move restarts the process. It has no secret of a session.
// 2. After a new edition, or a start, it makes kPasses over those that are behind, at growing gaps.
//    So a stranger who has since been given a client's address gets a few dozen datagrams at most.
// 3. A client's NAT lets in only what comes from the address that it polls, so that is the source.
//
// A client takes 100 bytes. A node that finds the table full is left to its neighbours.
#pragma once

#include <map>

#include "slowpath/context.h"
#include "wire/roster_messages.h"

namespace tessera::slowpath {

class RosterPush {
 public:
  // The signers may need hours.
  static constexpr Duration kMemory = 24h;
  static constexpr int kPasses = 7;

  RosterPush(Context& context, Instant now);

  // The client has the edition with this serial.
  void on_ask(const wire::Channel& client, uint32_t serial, Instant now);
  Instant advance(Instant now);
  Bytes record(Instant now) const;

 private:
  struct Client {
    wire::Credential credential{};
    wire::Endpoint remote{};
    uint16_t local = 0;
    wire::HostAddress source{};
    wire::Endpoint polled{};  // If the relay listens on the roster's addresses, it is `local`'s.
    uint16_t unused = 0;
    uint32_t serial = 0;
    uint32_t age_s = 0;  // in a record
  };
  struct Entry {
    Client client;
    Instant asked;
  };

  static uint64_t key_of(const Client& client);
  void restore(ByteView record, Instant now);
  void push(const Client& client) const;
  void keep(Instant now);

  Context& context_;
  std::map<uint64_t, Entry> clients_;
  uint32_t serial_ = 0;  // that the passes are for
  int passes_ = 0;
  uint64_t next_key_ = 0;  // of this pass
  Instant push_at_ = kNever;
  Instant keep_at_;
  bool has_news_ = false;  // for the disk
};

}  // namespace tessera::slowpath
