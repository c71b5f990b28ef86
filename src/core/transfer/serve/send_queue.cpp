#include "transfer/serve/send_queue.h"

#include <cmath>

namespace tessera::transfer {
namespace {

// About a millisecond of system calls.
constexpr int kSendsPerAdvance = 96;

}  // namespace

uint64_t SendQueue::push(Transmission transmission, Lane lane) {
  const uint32_t datagrams = transmission.datagrams_left();
  ++pushes_;
  if (!table_.full())
    table_.push(
        {.key = pushes_, .lane = lane, .datagrams = datagrams, .job = std::move(transmission)});
  return pushes_;
}

bool SendQueue::on_request(wire::Channel& asker, const wire::Request& request, Lane lane,
                           Transmission reply, Instant now) {
  const uint32_t datagrams = reply.datagrams_left();
  Pace current = pace();
  current.lead = std::max({free_at_, port_.free_at() - terms_.lead, now}) - now;
  const uint64_t key = key_of(asker.session, asker.path.remote, request.token);
  Table::Admission admission =
      table_.admit(request, {key, lane, datagrams, now, {}, std::move(reply)}, current);
  if (admission.entered && begun_ == key) begun_ = 0;
  if (admission.status) asker.send(*admission.status);
  if (admission.entered && admission.removed) admission.removed->job->refuse();
  return admission.entered;
}

void SendQueue::cancel(uint64_t key) {
  if (Entry* entry = table_.find(key)) table_.remove(*entry);
}

// Null if there is none.
SendQueue::Entry* SendQueue::next(Instant now) {
  // A reply that paused would be taken for lost.
  if (Entry* begun = table_.find(begun_); begun != nullptr) return begun;
  for (;;) {
    Entry* entry = table_.first();
    if (entry == nullptr || now < entry->expires) return entry;
    table_.remove(*entry);
  }
}

void SendQueue::send_train(Entry& entry, Instant now) {
  Transmission& transmission = *entry.job;
  const double own_rate = transmission.bytes_per_s.value_or(rate());
  const size_t bytes = transmission.send_train(own_rate, backlog(entry.lane));
  bytes_sent_ += bytes;
  datagrams_sent_ += entry.datagrams - transmission.datagrams_left();
  const double weighted = static_cast<double>(bytes) * rate() / own_rate;
  free_at_ = std::max(free_at_, now) + from_seconds(weighted / rate());
  port_.charge(static_cast<size_t>(std::llround(weighted)), now);
  table_.shrink(entry, transmission.datagrams_left());
  if (entry.expires != kNever) begun_ = entry.key;
  if (entry.datagrams == 0) table_.remove(entry);
}

Instant SendQueue::advance(Instant now) {
  if (const Instant due = std::exchange(wake_at_, kNever); due <= now)
    burst_ = std::min(std::max(4 * (now - due), burst_ * 7 / 8), terms_.most_burst);
  const Duration burst = std::max(burst_, Transmission::kBurst);
  const Duration lead = terms_.lead + burst - Transmission::kBurst;
  // Whoever else waits for the port keeps it further ahead than this.
  if (terms_.fills && port_.free_at() < now + Transmission::kBurst / 2)
    free_at_ = std::min(free_at_, now);
  for (int sends = 0; sends < kSendsPerAdvance; ++sends) {
    Entry* entry = next(now);
    if (entry == nullptr) return kNever;
    if (const Instant ready = std::max(free_at_ - burst, port_.free_at() - lead); ready > now)
      return wake_at_ = ready + burst / 2;
    send_train(*entry, now);
  }
  return now;
}

}  // namespace tessera::transfer
