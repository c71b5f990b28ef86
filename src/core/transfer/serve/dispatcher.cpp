#include "transfer/serve/dispatcher.h"

namespace tessera::transfer {
namespace {

// About a millisecond of system calls.
constexpr int kSendsPerAdvance = 96;

}  // namespace

uint64_t Dispatcher::enqueue(wire::Channel& channel, SendPlanPtr plan, uint64_t token,
                             Transmission::Opening opening, Instant expires) {
  jobs_.push_back({Transmission(channel, std::move(plan), token, std::move(opening)), expires});
  datagrams_waiting_ += jobs_.back().transmission->datagrams_left();
  return first_job_ + jobs_.size() - 1;
}

void Dispatcher::cancel(uint64_t job) {
  if (job - first_job_ >= jobs_.size()) return;
  if (auto& transmission = jobs_[job - first_job_].transmission) {
    datagrams_waiting_ -= transmission->datagrams_left();
    transmission.reset();
  }
  for (; !idle() && !jobs_.front().transmission; ++first_job_) jobs_.pop_front();
}

void Dispatcher::drop_expired(Instant now) {
  while (!idle() && jobs_.front().expires <= now) cancel(first_job_);
}

Duration Dispatcher::backlog() const {
  return pacer_.time_for(datagrams_waiting_ * kWireBytesPerDatagram);
}

Instant Dispatcher::advance(Instant now) {
  constexpr Duration kBurst = Transmission::kBurst;
  for (int sends = 0; sends < kSendsPerAdvance && !idle(); ++sends) {
    if (pacer_.free_at() > now + kBurst) return pacer_.free_at() - kBurst / 2;
    Transmission& transmission = *jobs_.front().transmission;
    const uint32_t before = transmission.datagrams_left();
    const size_t bytes = transmission.send_train(pacer_.rate());
    datagrams_waiting_ -= before - transmission.datagrams_left();
    pacer_.charge(bytes, now);
    if (port_ != nullptr) port_->charge(bytes, now);
    if (transmission.datagrams_left() == 0) cancel(first_job_);
  }
  return idle() ? kNever : now;
}

}  // namespace tessera::transfer
