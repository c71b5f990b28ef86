#include "sim/process.h"

#include <utility>

#include "store/memory_disk.h"

namespace tessera::sim {
namespace {

constexpr size_t kSocketBufferDatagrams = 2000;
// Asking for another turn at once this often in a row (0.2 s) is a busy loop.
constexpr uint32_t kMaxSpins = 10'000;

}  // namespace

Process::Process(Scheduler& scheduler, const Clock& clock, std::function<Instant()> advance,
                 Action on_power_cut)
    : scheduler_(scheduler),
      clock_(clock),
      advance_(std::move(advance)),
      on_power_cut_(std::move(on_power_cut)) {}

void Process::start() {
  alive_ = true;
  wake_at(scheduler_.now());
}

void Process::kill() {
  alive_ = paused_ = false;
  ++life_;
  wake_ = kForever;
  waiting_.clear();
}

void Process::resume() {
  if (!std::exchange(paused_, false)) return;
  for (const Action& action : std::exchange(waiting_, {})) post(action);
  if (alive_) wake_at(scheduler_.now());
}

void Process::post(const Action& action) {
  if (!alive_) return;
  if (paused_) return waiting_.push_back(action);
  wake_at(scheduler_.now() + batch_time);
  run(action);
}

void Process::post_after(Duration delay, Action action) {
  scheduler_.after(delay, [this, life = life_, action = std::move(action)] {
    if (life == life_) post(action);
  });
}

void Process::post_datagram(const Action& action) {
  if (waiting_.size() < kSocketBufferDatagrams) post(action);
}

void Process::wake_at(Time time) {
  if (time >= wake_) return;
  wake_ = time;
  scheduler_.at(time, [this, time] {
    if (time != wake_) return;
    wake_ = kForever;
    if (!running()) return;
    run([this] {
      const Instant due = advance_();
      spins_ = due <= clock_.now() ? spins_ + 1 : 0;
      if (spins_ > kMaxSpins) throw std::logic_error("a process is in a busy loop");
      const Duration wait = std::min(due, clock_.now() + kForever) - clock_.now();
      wake_at(scheduler_.now() + std::max(wait, kTurn));
    });
  });
}

void Process::run(const Action& action) {
  try {
    action();
  } catch (const store::PowerCut&) {
    on_power_cut_();
  }
}

}  // namespace tessera::sim
