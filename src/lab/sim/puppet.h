// An admitted client that follows no rules: it offers whatever it is told to, serves as much of it
// as it likes, and asks for blocks that it should never get.
#pragma once

#include "adversary/false_offer.h"
#include "sim/blocks.h"
#include "sim/network.h"
#include "wire/channel.h"

namespace tessera::sim {

class World;

using adversary::FalseOffer;
using adversary::mutant_of;

class Puppet {
 public:
  // It holds a ticket for every relay, or else speaks with a pool's key. It must outlive the run.
  explicit Puppet(World& world, std::optional<size_t> pool_key = std::nullopt);
  Puppet(const Puppet&) = delete;
  Puppet& operator=(const Puppet&) = delete;

  // Repeats the offer for `duration`.
  void offer(const FalseOffer& offered, Hosts relays, Duration duration = 3s);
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

  World& world_;
  HostId host_;
  Port port_;
  std::vector<wire::Channel> channels_;
  std::map<ledger::Hash, FalseOffer> offers_;
  std::map<ledger::Hash, wire::OfferStatus::State> verdicts_;
  uint64_t requests_received_ = 0;
  uint64_t data_received_ = 0;
};

}  // namespace tessera::sim
