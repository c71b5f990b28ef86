#include "virtual_time/simulation.h"

#include "virtual_time/worker_part.h"

namespace tessera::virtual_time {
namespace {

// The swarm makes a worker for most of them. With several parts for each thread of a large host,
// the threads end a window nearly together.
constexpr unsigned kCores = 128;
// Any date will do that is later than the lab's blocks.
constexpr WallTime kDateAtZero{std::chrono::seconds{1'800'000'000}};

}  // namespace

class Simulation::Errand final : public swarm::Errand {
 public:
  explicit Errand(Appointment& appointment) : appointment_(appointment) {}
  ~Errand() override { finish(); }
  void finish() override { appointment_.due = kNever; }

 private:
  Appointment& appointment_;
};

Instant Simulation::now() const {
  const Part* part = Part::running();
  return part != nullptr ? part->now() : engine_.now();
}

WallTime Simulation::wall_at(Instant time) {
  return kDateAtZero + std::chrono::floor<WallTime::duration>(time.time_since_epoch());
}

void Simulation::charge(Duration cost) {
  if (Part* part = Part::running()) part->charge(cost);
}

Duration Simulation::take_charges() {
  Part* part = Part::running();
  return part != nullptr ? part->take_charges() : Duration{};
}

unsigned Simulation::cores() const { return kCores; }

void Simulation::sleep_until(Instant time) {
  while (true) {
    const auto next = std::ranges::min_element(appointments_, {}, &Appointment::due);
    if (next == appointments_.end() || next->due > time) return engine_.run_until(time);
    engine_.run_until(next->due);
    next->due = next->step();
  }
}

std::unique_ptr<swarm::Worker> Simulation::make_worker(swarm::Log& /*log*/) {
  return make_worker_part(engine_);
}

std::unique_ptr<swarm::Errand> Simulation::start_errand(swarm::Errand::Step step) {
  appointments_.push_back({engine_.now(), std::move(step)});
  return std::make_unique<Errand>(appointments_.back());
}

}  // namespace tessera::virtual_time
