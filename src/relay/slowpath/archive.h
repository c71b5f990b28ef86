// Serves what the fast path's cache does not have: blocks from the store.
//
// Old blocks pass through a few places of their own and leave at a part of the port's rate, so no
// one who catches up can push the tip out of the cache or make another client late. Clients are
// served by generation, then juniors, then those over a share of bytes, so that a client that has
// missed a block or two does not wait behind one that asks without end.
#pragma once

#include <deque>
#include <list>

#include "fastpath/shares.h"
#include "slowpath/quarantine.h"

namespace tessera::slowpath {

class Archive {
 public:
  Archive(Context& context, Inventory& inventory, const Quarantine& quarantine,
          transfer::Dispatcher& to_peers, std::function<void()> on_damage);

  // Loads the tip and the blocks around it into the fast path's cache.
  void warm_cache();
  // Keeps a block at hand that peers are about to ask for.
  void keep(transfer::PreparedBlockPtr prepared);

  // Charges a client's share for other answers. Returns whether it is senior and within its share.
  bool charge_answers(const wire::Channel& client, uint64_t datagrams, Instant now) const {
    return charge(client, datagrams, now) < fastpath::State::kJunior;
  }
  void on_request(wire::Channel& channel, const wire::Request& request, Instant now);
  Instant advance(Instant now);

 private:
  // Of a client's request.
  struct Place {
    uint32_t standing = 0;
    Instant expires = kNever;
  };
  struct Waiting {
    wire::Channel channel;
    wire::Request request;
    Place place;
  };
  using Loaded = std::function<void(const store::ValidBlock&, const transfer::PreparedBlockPtr&)>;

  void load(const ledger::Hash& hash, Loaded loaded);
  void on_loaded(const ledger::Hash& hash, const transfer::PreparedBlockPtr& prepared);
  transfer::PreparedBlockPtr at_hand(const ledger::Hash& hash);
  uint32_t charge(const wire::Channel& client, uint64_t datagrams, Instant now) const;
  void serve(wire::Channel& channel, const wire::Request& request, Place place,
             transfer::PreparedBlockPtr prepared);
  Duration wait_of(uint32_t standing) const;

  Context& context_;
  Inventory& inventory_;
  const Quarantine& quarantine_;
  transfer::Dispatcher& to_peers_;
  std::deque<transfer::Dispatcher> to_clients_;  // by standing
  std::vector<fastpath::ShareLine> share_lines_;
  fastpath::Shares shares_;
  std::function<void()> on_damage_;
  std::list<transfer::PreparedBlockPtr> prepared_;  // the latest used first
  size_t prepared_bytes_ = 0;
  std::map<ledger::Hash, std::vector<Waiting>> loading_;
};

}  // namespace tessera::slowpath
