#include "transfer/dispatcher.h"

#include "transfer/link.h"
#include "transfer/packer.h"
#include "transfer/repair.h"

namespace tessera::transfer {
namespace {

// About a millisecond of system calls.
constexpr int kSendsPerAdvance = 96;
// How far ahead of the rate it may run, since hosts wake about once a millisecond.
constexpr Duration kBurst = 2ms;

}  // namespace

void SendPlan::add_stretch(wire::Part part, ByteView bytes, std::vector<Range> ranges) {
  const uint32_t datagrams = count_datagrams(ranges);
  if (datagrams == 0) return;
  datagrams_ += datagrams;
  stretches_.push_back({part, bytes, std::move(ranges), datagrams});
}

SendPlan& SendPlan::add(wire::Part part, std::vector<Range> ranges) {
  add_stretch(part, prepared_->bytes(part), std::move(ranges));
  return *this;
}

SendPlan& SendPlan::add_repair(wire::Part part, uint32_t symbols) {
  if (symbols == 0) return *this;
  const ByteView bytes = prepared_->repair(part, symbols);
  add_stretch(part == wire::Part::body ? wire::Part::body_repair : wire::Part::sketch_repair, bytes,
              {{0, static_cast<uint32_t>(bytes.size())}});
  return *this;
}

SendPlan& SendPlan::add_protected(wire::Part part, std::vector<Range> ranges, double loss) {
  // A lost datagram damages a piece for each range that it carried.
  const double damaged = loss * static_cast<double>(count_datagrams(ranges) + ranges.size());
  const uint32_t symbols = RepairCode(prepared_->bytes(part).size()).symbols_for(damaged);
  return add(part, std::move(ranges)).add_repair(part, symbols);
}

SendPlanPtr plan_for(const wire::Request& request, PreparedBlockPtr prepared) {
  std::vector<Range> ranges(request.ranges.begin(), request.ranges.end());
  if (!ranges_fit(ranges, prepared->bytes(request.part).size())) return nullptr;
  auto plan = std::make_shared<SendPlan>(std::move(prepared));
  plan->add(request.part, std::move(ranges));
  return plan;
}

struct Dispatcher::Job {
  wire::Channel channel;
  SendPlanPtr plan;
  uint64_t token = 0;
  std::function<void(wire::Channel&)> opening;
  Instant expires;
  uint32_t datagrams_left = 0;
  size_t next_stretch = 0;
  std::optional<Packer> packer;
};

Dispatcher::Dispatcher(double bytes_per_s, Pacer* port) : pacer_(bytes_per_s), port_(port) {}
Dispatcher::~Dispatcher() = default;

void Dispatcher::enqueue(wire::Channel& channel, SendPlanPtr plan, uint64_t token,
                         std::function<void(wire::Channel&)> opening, Instant expires) {
  const uint32_t datagrams = plan ? plan->datagrams() : 0;
  jobs_.push_back({channel, std::move(plan), token, std::move(opening), expires, datagrams});
  datagrams_waiting_ += datagrams;
  channel.counter += datagrams + 4;  // The job's copy uses these.
}

void Dispatcher::cancel_if(
    const std::function<bool(const wire::Channel&, const PreparedBlock&)>& predicate) {
  jobs_.remove_if([&](const Job& job) {
    const bool cancelled = job.plan && predicate(job.channel, job.plan->prepared());
    if (cancelled) datagrams_waiting_ -= job.datagrams_left;
    return cancelled;
  });
}

void Dispatcher::drop_expired(Instant now) {
  for (; !idle() && jobs_.front().expires <= now; jobs_.pop_front()) {
    datagrams_waiting_ -= jobs_.front().datagrams_left;
  }
}

void Dispatcher::clear() {
  jobs_.clear();
  datagrams_waiting_ = 0;
}

Duration Dispatcher::backlog() const {
  return pacer_.time_for(datagrams_waiting_ * kWireBytesPerDatagram);
}

size_t Dispatcher::send_some(Job& job) {
  wire::Outbox* const outbox = job.channel.outbox;
  TrainJoiner joiner(*outbox, job.channel.path);
  job.channel.outbox = &joiner;
  if (job.opening) std::exchange(job.opening, nullptr)(job.channel);
  const double in_a_burst = pacer_.rate() * to_seconds(kBurst) / kWireBytesPerDatagram;
  const auto full_train = static_cast<uint32_t>(wire::kMaxTrainBytes / stride_of(job.channel));
  auto room = static_cast<uint32_t>(std::clamp<double>(in_a_burst, Link::kLeastTrain, full_train));
  thread_local TrainBuffer buffer;
  while (room > 0 && job.datagrams_left > 0) {
    if (!job.packer || job.packer->done()) {
      const SendPlan::Stretch& stretch = job.plan->stretches()[job.next_stretch++];
      job.packer.emplace(wire::DataHeader{.part = stretch.part, .token = job.token}, stretch.bytes,
                         stretch.ranges, job.datagrams_left - stretch.datagrams);
    }
    const uint32_t sent = job.packer->send_train(job.channel, buffer, room);
    room -= sent;
    job.datagrams_left -= sent;
    datagrams_waiting_ -= sent;
  }
  job.channel.outbox = outbox;
  return joiner.wire_bytes();
}

Instant Dispatcher::advance(Instant now) {
  for (int sends = 0; sends < kSendsPerAdvance && !idle(); ++sends) {
    if (pacer_.free_at() > now + kBurst) return pacer_.free_at() - kBurst / 2;
    Job& job = jobs_.front();
    const size_t bytes = send_some(job);
    pacer_.charge(bytes, now);
    if (port_ != nullptr) port_->charge(bytes, now);
    if (job.datagrams_left == 0) jobs_.pop_front();
  }
  return idle() ? kNever : now;
}

}  // namespace tessera::transfer
