// The venue of a run in virtual time. Each worker is a part of the engine, and errands run between
// its windows. No socket is opened: addresses are only names here.
#pragma once

#include <list>

#include "virtual_time/engine.h"

namespace tessera::virtual_time {

class Simulation final : public swarm::Venue {
 public:
  // `threads` are the host's, and change nothing but how long a run takes. It must outlive its
  // workers and errands.
  Simulation(Duration least_delay, unsigned threads) : engine_(least_delay, threads) {}

  Engine& engine() { return engine_; }

  bool is_virtual() const override { return true; }
  Duration least_delay() const override { return engine_.least_delay(); }
  Instant now() const override;
  WallTime wall() const override { return wall_at(now()); }
  wire::Seed secret(swarm::SmallDice& dice) const override { return dice.seed(); }
  void charge(Duration cost) override;
  Duration take_charges() override;

  unsigned cores() const override;
  void sleep_until(Instant time) override;
  std::unique_ptr<swarm::Worker> make_worker(swarm::Log& log) override;
  std::unique_ptr<swarm::Errand> start_errand(swarm::Errand::Step step) override;

  // What a right clock shows.
  static WallTime wall_at(Instant time);

 private:
  struct Appointment {
    Instant due;
    swarm::Errand::Step step;
  };
  class Errand;

  Engine engine_;
  std::list<Appointment> appointments_;
};

}  // namespace tessera::virtual_time
