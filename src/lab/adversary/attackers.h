// Attackers with real addresses, who get admitted by each target as any client does, and keep
// their tickets and passes fresh. What they then do is up to a Tactic. They share one thread.
#pragma once

#include "adversary/scope.h"
#include "model/dice.h"
#include "swarm/log.h"

namespace tessera::adversary {

// One attacker's dealings with one relay.
struct Contact {
  uint32_t index = 0;  // member * targets + target
  wire::Channel channel;
  bool admitted = false;
  std::optional<wire::BlockInfo> tip;
  uint32_t edition = 0;
  std::optional<wire::JoinSecret> join;
  Instant next_poll = kLongAgo;
};

// Called on their thread, and only with admitted contacts.
class Tactic {
 public:
  virtual ~Tactic() = default;
  // For each contact in turn, every Attackers::kVisitGap if the thread keeps up.
  virtual void visit(Contact& contact, Instant now) = 0;
  // Whether a member starts again with a new port and new tickets. Asked before each round of
  // visits to its contacts.
  virtual bool starts_again(uint32_t /*member*/, Instant /*now*/) { return false; }
  virtual void on_sealed(Contact& /*contact*/, const wire::Sealed& /*sealed*/, Instant /*now*/) {}
  // The last datagram of a reply has come.
  virtual void on_served(Contact& /*contact*/, uint64_t /*token*/, Instant /*now*/) {}
};

class Attackers final : wire::Outbox {
 public:
  static constexpr Duration kVisitGap = 100ms;

  // Its members have the scope's addresses from number `first` on, and the one with
  // number N joins after N `join_gap`s. `tactic` must outlive it.
  Attackers(const Scope& scope, uint32_t first, uint32_t members, Tactic& tactic,
            Duration join_gap = {});
  ~Attackers() override { worker_->stop(); }

  void post(std::function<void()> order) { worker_->post(std::move(order)); }
  Instant now() const { return scope_.venue->now(); }
  void add_to(Tally& tally) const;

  // For their thread only.
  std::span<Contact> contacts_of(uint32_t member);
  const wire::Endpoint& address_of(const Contact& contact) const;

 private:
  void send_train(const wire::Path& path, ByteView train, size_t stride) override;
  Instant step();
  void visit(Contact& contact, Instant now);
  void start_again(uint32_t member);
  void receive(swarm::Packet& packet);
  void join(Contact& contact, const wire::Cookie& cookie);
  void on_sealed(Contact& contact, const wire::Sealed& sealed);

  Scope scope_;
  Tactic& tactic_;
  model::SmallDice dice_;
  swarm::Log log_;
  std::unique_ptr<swarm::Worker> worker_;
  swarm::Ports& ports_;
  std::vector<swarm::Port> members_;
  std::vector<Contact> contacts_;
  size_t next_visit_ = 0;
  Instant visit_due_ = now();
  std::atomic<uint64_t> sent_ = 0;
  std::atomic<uint64_t> received_bytes_ = 0;
  std::atomic<uint64_t> admitted_ = 0;
};

// A request for as much of a block as one may ask, from a random place, with every lie that might
// get it served sooner.
wire::Request grasping_request(const ledger::Hash& block, uint32_t body_bytes, uint64_t token);

}  // namespace tessera::adversary
