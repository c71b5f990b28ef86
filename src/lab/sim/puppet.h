// An admitted client that follows no rules: it offers whatever it is told to, serves as much of it
// as it likes, and asks for blocks that it should never get.
#pragma once

#include "sim/blocks.h"
#include "sim/network.h"
#include "wire/channel.h"

namespace tessera::sim {

class World;

// What a puppet offers and serves under one header.
struct Goods {
  enum class Manner : uint8_t {
    willing,
    half,    // it serves the first half of the body and no more
    silent,  // it serves nothing
    vandal,  // it answers with repeated, oversized and misplaced pieces
  };

  // Any bytes that start with a header, described truthfully.
  static Goods of(Bytes body, Manner manner = Manner::willing, Bytes sketch = {});

  wire::BlockInfo info;
  Bytes body;
  Bytes sketch;
  Manner manner = Manner::willing;
};

// The block's header with a body that is not its own: one of the classic tricks where the block
// allows it, and otherwise one wrong byte.
Bytes mutant_of(const Block& block, miner::Mutation mutation);

class Puppet {
 public:
  // It holds a ticket for every relay, or else speaks with a pool's key. It must outlive the run.
  explicit Puppet(World& world, std::optional<size_t> pool_key = std::nullopt);
  Puppet(const Puppet&) = delete;
  Puppet& operator=(const Puppet&) = delete;

  // Repeats the offer for `duration`.
  void offer(const Goods& goods, Hosts relays, Duration duration = 3s);
  // Asks every relay for the block in every way that there is, again and again for `duration`.
  void pry(const Block& block, Duration duration = 3s);

  template <class Message>
  void send(wire::RelayId relay, const Message& message, wire::Type type = Message::kType) {
    channels_[relay].send(message, type);
  }

  HostId host() const { return host_; }
  uint64_t requests_received() const { return requests_received_; }
  uint64_t data_received() const { return data_received_; }
  // What the relays last said to the offer of this block.
  std::optional<wire::OfferStatus::State> verdict(const ledger::Hash& block) const;

 private:
  void receive(const Packet& packet);
  void serve(wire::Channel& channel, const wire::Request& request);
  void vandalise(wire::Channel& channel, const wire::Request& request, ByteView part);

  World& world_;
  HostId host_;
  Port port_;
  std::vector<wire::Channel> channels_;
  std::map<ledger::Hash, Goods> goods_;
  std::map<ledger::Hash, wire::OfferStatus::State> verdicts_;
  uint64_t requests_received_ = 0;
  uint64_t data_received_ = 0;
};

}  // namespace tessera::sim
