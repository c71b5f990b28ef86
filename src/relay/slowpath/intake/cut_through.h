// Passes a pool's push on to the peers as it comes, so that all relays rebuild the block at once.
// It only saves time: the relay still offers the whole block to its peers as soon as it has it.
//
// 1. Only a roster pool's push is passed on, of a block whose header has joined the chain. Each
//    block is passed once, and not if a peer has passed it first.
// 2. A push that is long, or that the port has no time for, is not passed at all.
// 3. A peer collects what is passed in a download of its own, and asks nobody for the rest. So
//    wrong or missing bytes hold up no other download, and count against no relay.
//
// It remembers kBlocks blocks, and keeps at most kMostDatagrams of each until the next advance().
#pragma once

#include <boost/circular_buffer.hpp>

#include "slowpath/mesh/mesh.h"
#include "transfer/coding/named_splits.h"
#include "transfer/fetch/fetcher.h"
#include "wire/passed_offer.h"

namespace tessera::slowpath {

class CutThrough final : wire::Outbox {
 public:
  // A race of three, and a block on top.
  static constexpr size_t kBlocks = 4;
  // A push says how many are left only below this. It is a sketch and a sixth of a typical block,
  // and to seal it for seven peers takes the relay as long as to rebuild the block.
  static constexpr size_t kMostDatagrams = UINT8_MAX;
  // Of the port. The offer of the whole block follows after about so long.
  static constexpr Duration kMostTime = 2ms;

  CutThrough(Context& context, Mesh& mesh, transfer::Fetcher& fetcher);

  // The relay has begun to collect this push.
  void on_pool_offer(const wire::Session& pool, const wire::BlockInfo& info);
  void on_pool_upload(const wire::Session& pool, ByteView payload);
  // Returns whether it has sent anything. That should leave before the relay's own work begins.
  bool advance(Instant now);

  // Whether a push of it has been passed, by this relay or to it.
  bool knows(const ledger::Hash& block) const;
  // The block must be one that the relay would fetch.
  void on_passed_offer(const wire::PassedOffer& offer, wire::RelayId peer, Instant now);
  // False unless it is of a passed push. A split in that is the pool's word, and not the peer's.
  bool on_peer_upload(ByteView payload, transfer::NamedSplits& of_pools, Instant now);
  std::optional<wire::RelayId> passer_of(const ledger::Hash& block) const;
  bool owns(const transfer::Fetcher::Job& job) const { return job.offerer == nobody_; }

 private:
  struct Outgoing {
    ledger::Hash block;
    wire::PassedOffer offer;
    uint64_t pools_token = 0;
    std::vector<Bytes> waiting;
    size_t room = kMostDatagrams;
    bool has_data = false;
    bool offered = false;
  };
  struct Incoming {
    ledger::Hash block;
    wire::RelayId peer = 0;
    uint64_t token = 0;
  };

  void send_train(const wire::Path& /*path*/, ByteView /*train*/, size_t /*stride*/) override {}
  void send(const Outgoing& push, Peer& peer, Instant now);

  Context& context_;
  Mesh& mesh_;
  transfer::Fetcher& fetcher_;
  const transfer::SourcePtr nobody_;
  // Of those downloads. It is never sent, so no client's upload can reach them.
  const uint64_t own_token_;
  boost::circular_buffer<Outgoing> outgoing_{kBlocks};
  boost::circular_buffer<Incoming> incoming_{kBlocks};
};

}  // namespace tessera::slowpath
