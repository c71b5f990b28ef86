// Serves what the fast path's cache does not have: blocks from the store.
//
// Old blocks pass through a few places of their own, and leave at a part of the port's rate and as
// their front's feed has room. So no one who catches up can push the tip out of the cache or make
// another client late. Clients are served by their places in the Order, so that a client that has
// missed a block or two does not wait behind one that asks without end.
#pragma once

#include <list>

#include "slowpath/intake/quarantine.h"

namespace tessera::slowpath {

class Archive {
 public:
  Archive(Context& context, Inventory& inventory, const Quarantine& quarantine,
          transfer::SendQueue& to_peers, std::function<void()> on_damage);

  // Loads the tip and the blocks around it into the fast path's cache.
  void warm_cache();
  // Keeps a block at hand that peers are about to ask for.
  void keep(transfer::PreparedBlockPtr prepared);
  // The block, if it is the last tip that was kept. Its copy on the disk may rot.
  transfer::PreparedBlockPtr copy_of_tip(const ledger::Hash& hash) const {
    return tip_ && tip_->hash() == hash ? tip_ : nullptr;
  }

  // Charges a client's share for other answers. Returns whether it is senior and within its share.
  bool charge_answers(const wire::Channel& client, uint64_t datagrams, Instant now) const {
    return charge(client, datagrams, now) <= fastpath::Order::kSeniors;
  }
  void on_request(wire::Channel& channel, const wire::Request& request, Instant now);
  Instant advance(Instant now);

 private:
  struct Waiting {
    wire::Channel channel;
    wire::Request request;
    fastpath::Place place = 0;
  };
  struct Load {
    Duration time{};
    std::vector<Waiting> requests;
  };
  // To the clients of one front.
  struct Way {
    explicit Way(transfer::Pacer* own_port);

    transfer::Pacer fronts_port{1};  // stands for it, if the way is not by this machine's
    transfer::SendQueue queue;
  };
  using Loaded = std::function<void(const store::ValidBlock&, const transfer::PreparedBlockPtr&)>;

  // In one job. `then` follows it.
  void load(const std::vector<ledger::Hash>& hashes, Loaded loaded,
            std::function<void()> then = {});
  void load_small_blocks();
  void on_loaded(const ledger::Hash& hash, const transfer::PreparedBlockPtr& prepared, Instant now);
  transfer::PreparedBlockPtr at_hand(const ledger::Hash& hash);
  fastpath::Place charge(const wire::Channel& client, uint64_t datagrams, Instant now) const;
  void serve(Waiting& asked, const transfer::PreparedBlockPtr& prepared, Instant now);
  transfer::SendQueue& queue_for(const wire::Channel& channel);

  Context& context_;
  Inventory& inventory_;
  const Quarantine& quarantine_;
  transfer::SendQueue& to_peers_;
  std::map<std::pair<size_t, bool>, Way> ways_;  // by the Outlet's `front` and `by_own_port`
  std::function<void()> on_damage_;
  std::list<transfer::PreparedBlockPtr> prepared_;  // the latest used first
  transfer::PreparedBlockPtr tip_;
  size_t prepared_bytes_ = 0;
  std::map<ledger::Hash, Load> loading_;
  // Those of them that are small and wait for the job under way, if `loads_small_`.
  std::vector<ledger::Hash> small_;
  bool loads_small_ = false;
  // Of all in loading_.
  Duration load_time_{};
  size_t waiting_ = 0;
};

}  // namespace tessera::slowpath
