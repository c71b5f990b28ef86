#include "client/submit/upload_queue.h"

namespace tessera::client {
namespace {

Duration time_for(double bytes, const UploadQueue::Job& job) {
  return from_seconds(bytes / job.bytes_per_s);
}

auto place_of(const UploadQueue::Job& job) { return std::pair(job.kind, job.rank); }

}  // namespace

void UploadQueue::add(Job job) {
  const auto place = std::ranges::upper_bound(jobs_, place_of(job), {}, place_of);
  jobs_.insert(place, std::move(job));
}

Duration UploadQueue::backlog(Class kind, uint32_t rank) const {
  Duration total{};
  for (const Job& job : jobs_) {
    if (place_of(job) > std::pair(kind, rank)) break;
    if (job.kind == Class::burst) continue;
    total += time_for(
        std::max(job.transmission.datagrams_left(), 1U) * transfer::kWireBytesPerDatagram, job);
  }
  return total;
}

// What the uplink's queue cannot hold is dropped there, or the uplink is faster than it seems.
void UploadQueue::charge(size_t wire_bytes, double bytes_per_s, Instant now) {
  const Instant idle_at =
      std::max(idle_at_, now) + from_seconds(static_cast<double>(wire_bytes) / bytes_per_s);
  idle_at_ = std::max(idle_at_, std::min(idle_at, now + kUplinkQueue));
}

Instant UploadQueue::advance(Instant now) {
  constexpr Duration kBurst = transfer::Transmission::kBurst;
  while (!jobs_.empty()) {
    Job& job = jobs_.front();
    const bool burst = job.kind == Class::burst;
    const Duration lead = std::max(job.lead, kBurst);
    if (!burst && idle_at_ > now + lead) return idle_at_ - lead + kBurst / 2;
    const size_t bytes = job.transmission.send_train(burst ? HUGE_VAL : job.bytes_per_s);
    if (burst) {
      charge(bytes, job.bytes_per_s, now);
    } else {
      paced_until_ = idle_at_ = std::max(idle_at_, now) + time_for(static_cast<double>(bytes), job);
    }
    if (job.transmission.datagrams_left() == 0) jobs_.pop_front();
  }
  return kNever;
}

}  // namespace tessera::client
