#include "neighbours/send_queue.h"

#include "transfer/coding/packer.h"

namespace tessera::neighbours {
namespace {

using State = wire::RequestStatus::State;

// How far ahead of the cap sending may run: a full train at the default cap. A host that wakes late
// runs further ahead, or its uplink would stand idle meanwhile.
constexpr Duration kLead = 3ms;
constexpr Duration kMostLead = 50ms;
// A request that will start sooner gets no word.
constexpr Duration kAtOnce = 10ms;

}  // namespace

Duration SendQueue::wait(Instant now) const {
  return std::max(port_.cap().free_at(), now) - now +
         port_.cap().time_for(datagrams_ * transfer::kWireBytesPerDatagram);
}

void SendQueue::add(wire::Channel& asker, const wire::Request& request, Instant now) {
  const auto tell = [&](State state, Duration wait) {
    if (!transfer::is_push_token(request.token)) {
      asker.send(wire::RequestStatus{request.token, state, wire::to_wire_ms(wait)});
    }
  };
  if (!stock_.bytes(request.block, request.part, {request.ranges.data(), request.ranges.size()})) {
    return tell(State::uncached, {});
  }
  const Duration ahead = wait(now);
  const auto same_network = [network = wire::network_of(asker.path.remote)](const Job& job) {
    return wire::network_of(job.channel.path.remote) == network;
  };
  if (ahead > std::max<Duration>(request.patience_ms * 1ms, kAtOnce) ||
      jobs_.size() == kMostRequests ||
      (ahead > transfer::kShortQueue && std::ranges::any_of(jobs_, same_network))) {
    return tell(State::busy, ahead);
  }
  if (ahead > kAtOnce) tell(State::queued, ahead);
  Job& job = jobs_.emplace_back(Job{asker, request.block, request.token, request.part});
  for (const wire::Range& range : request.ranges) job.rest.add(range);
  job.datagrams = transfer::count_datagrams(job.rest.ranges());
  datagrams_ += job.datagrams;
}

void SendQueue::send_train(Job& job, Instant now) {
  const double in_the_lead =
      port_.cap().rate() * to_seconds(kLead) / transfer::kWireBytesPerDatagram;
  const auto pieces = static_cast<uint32_t>(std::clamp<double>(in_the_lead, 1, wire::kTrainPieces));
  const std::vector<wire::Range> ranges = job.rest.take_front(pieces * wire::kPieceBytes, SIZE_MAX);
  const std::optional<ByteView> part = stock_.bytes(job.block, job.part, ranges);
  datagrams_ -= job.datagrams;
  job.datagrams = part ? transfer::count_datagrams(job.rest.ranges()) : 0;
  datagrams_ += job.datagrams;
  if (!part) return;
  transfer::Packer packer(
      {.part = job.part, .wait_ms = wire::to_wire_ms(wait(now)), .token = job.token}, *part, ranges,
      job.datagrams);
  thread_local transfer::TrainBuffer buffer;
  while (!packer.done()) packer.send_train(job.channel, buffer);
}

Instant SendQueue::advance(Instant now) {
  if (const Instant due = std::exchange(wake_at_, kNever); due <= now)
    lead_ = std::min(std::max(4 * (now - due), lead_ * 7 / 8), kMostLead);
  const Duration lead = std::max(lead_, kLead);
  while (!jobs_.empty()) {
    if (port_.cap().free_at() > now + lead) return wake_at_ = port_.cap().free_at() - lead / 2;
    send_train(jobs_.front(), now);
    if (jobs_.front().datagrams == 0) jobs_.pop_front();
  }
  return kNever;
}

}  // namespace tessera::neighbours
