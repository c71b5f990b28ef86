// Miners whose real power is known, and exchanges that are judged by it and not by the relays'
// rules: sites with four fifths of that power must have been on each block that is called safe.
#pragma once

#include "client/risk.h"
#include "sim/world.h"

namespace tessera::sim {

// A pool's site: a node on which its miners build, and a client that speaks for that as a bridge
// does. The node mines on while the client is down.
class MiningSite {
 public:
  MiningSite(World& world, ClientHost& host, int percent)
      : world_(world), host_(host), percent_(percent) {
    move_to(world.blocks.prefix_tip());
  }

  // Its node takes the client's tip if that has more work, and the client what is not yet saved.
  void advance();
  const Block& mine();
  bool has_been_on(const Block& block) const { return been_on_.contains(&block); }
  void stop(bool keep_state);

  ClientHost& host() const { return host_; }
  int percent() const { return percent_; }
  const Block& top() const { return *top_; }

  // It claims every block that it hears of, and signs none.
  bool lies = false;

 private:
  void move_to(const Block& block);

  World& world_;
  ClientHost& host_;
  int percent_;
  const Block* top_ = nullptr;
  std::set<const Block*> been_on_;
  std::map<size_t, bool> unsaved_;  // by Block::index: whether the client has been given it
};

class Exchange {
 public:
  Exchange(World& world, ClientHost& host) : world_(world), host_(host) {}

  // It fails the run if a block is safe that should not be.
  void review(const std::deque<MiningSite>& sites);
  void stop(bool keep_state);

  ClientHost& host() const { return host_; }
  bool counts(const Block& block) const { return safe_ != nullptr && safe_->descends_from(block); }
  const client::Risk& risk() const { return risk_; }

 private:
  World& world_;
  ClientHost& host_;
  std::optional<client::RiskWatch> watch_{std::in_place, client::Risk::Limits{},
                                          client::RiskWatch::Memory{}};
  client::Risk risk_;
  const Block* safe_ = nullptr;
};

}  // namespace tessera::sim
