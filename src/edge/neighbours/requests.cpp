#include "neighbours/requests.h"

namespace tessera::neighbours {
namespace {

// So many for new blocks, and as many behind those for old ones.
constexpr size_t kSteps = 13;
constexpr size_t kLanes = 2 * kSteps;
// A block that lies this far below the tip is old.
constexpr ledger::Height kOldDepth = 16;
// The first lane is for a network that has lately asked for under two stripes of the usual block.
constexpr double kFirstLaneBytes = 400'000;
constexpr Duration kMemory = 10s;
// Blocks just below the tip go behind two usual tips for each network, but ahead of a greedy one's.
constexpr size_t kStepsBehindTip = 4;
// A host beside a busy node wakes this late.
constexpr Duration kMostBurst = 50ms;
// No owner of a stripe is asked to hold a request for longer.
constexpr Duration kUsualHold = 2s;

}  // namespace

Requests::Requests(const Setup& setup, ServingPort& port, Stock& stock)
    : setup_(setup),
      port_(port),
      cap_(port.cap()),
      stock_(stock),
      queue_(cap_, {.lead = transfer::Transmission::kBurst,
                    .lanes = kLanes,
                    .capacity = kMostRequests,
                    .most_burst = kMostBurst}),
      asked_bytes_(kMemory),
      asked_passed_bytes_(kMemory),
      asked_old_bytes_(kMemory) {}

// An asker may hear of a block before this client does.
bool Requests::may_come(const wire::Request& request) const {
  const ledger::Entry* entry = setup_.tree.find(request.block);
  return request.part <= wire::Part::sketch && !stock_.holds(request.block) &&
         transfer::ranges_fit(request.range_span(), setup_.roster->chain.max_block_bytes) &&
         (entry == nullptr || setup_.host.lacks(*entry) || stock_.wants(*entry));
}

void Requests::on_request(wire::Channel& asker, wire::Request request, Instant now) {
  using State = wire::RequestStatus::State;
  if (request.withdraws()) {
    uplink_.on_withdrawal(asker, request.token);
    return queue_.withdraw(asker, request.token);
  }
  const wire::Network network = wire::network_of(asker.path.remote);
  const ledger::Entry* entry = setup_.tree.find(request.block);
  const bool old = entry != nullptr && entry->height + kOldDepth <= setup_.host.tip().height;
  const bool passed = !old && entry != nullptr && entry->height < setup_.host.tip().height;
  Usage& asked_bytes = old ? asked_old_bytes_ : passed ? asked_passed_bytes_ : asked_bytes_;
  const auto steps = static_cast<uint64_t>(asked_bytes.of(network, now) / kFirstLaneBytes);
  const size_t first =
      (uplink_.is_repair(asker, request, now) ? 0 : kFirstLane) + (passed ? kStepsBehindTip : 0);
  const auto lane = static_cast<transfer::Lane>(
      (old ? kSteps : 0) + std::min<size_t>(std::bit_width(steps) + first, kSteps - 1));

  const bool held = !stock_.bytes(request.block, request.part, request.range_span());
  if (held && !may_come(request))
    return asker.send(wire::RequestStatus{request.token, State::uncached});
  if (const Duration wait = queue_.backlog(lane); held && wait > request.patience_ms * 1ms / 2)
    return asker.send(wire::RequestStatus{request.token, State::busy, wire::to_wire_ms(wait)});

  const double promised = to_seconds(queue_.backlog(kLanes - 1)) * cap_.rate();
  if (!port_.budget().has_data_for(network, promised, now)) {
    return asker.send(
        wire::RequestStatus{request.token, State::busy, wire::to_wire_ms(wire::kRequestLife)});
  }

  holds_.remove_if([](const Hold& hold) { return hold.standing.expired(); });
  if (queue_.size() == kMostRequests) {
    if (const auto hold = holds_.displace_for(network)) queue_.withdraw(hold->channel, hold->token);
  }
  wire::Channel data = asker;
  data.outbox = &port_.data_outbox();
  const auto standing = std::make_shared<const wire::Request>(request);
  const auto lookup = [this, standing] {
    return stock_.bytes(standing->block, standing->part, standing->range_span());
  };
  transfer::Transmission reply(data, request, lookup);
  reply.bytes_per_s = uplink_.rate_for(network, now);
  const bool entered = queue_.on_request(asker, request, lane, std::move(reply), now);
  const double bytes = transfer::count_datagrams(request.range_span()) * wire::kPieceBytes;
  if (entry == nullptr) {
    const Duration hold =
        std::clamp<Duration>(request.patience_ms * 1ms, kUsualHold, wire::kRequestLife);
    asked_bytes.charge(network, bytes * to_seconds(hold) / to_seconds(kUsualHold), now);
  } else if (entered) {
    asked_bytes.charge(network, bytes, now);
  }
  if (!entered) return;
  uplink_.on_request(asker, standing, now);
  if (!held) return;
  const wire::Range span{request.ranges.front().begin, request.ranges.back().end};
  holds_.add({asker, request.token, request.block,
              request.part == wire::Part::body ? std::optional(span) : std::nullopt, standing});
}

Instant Requests::advance(Instant now) {
  Instant next = kNever;
  for (const transfer::Fetcher::Job& job : setup_.fetcher.jobs()) {
    transfer::Download& download = *job.download;
    const uint32_t size = download.info().body_bytes;
    for (Hold& hold : holds_) {
      if (!hold.unpulled || hold.block != download.hash() || hold.standing.expired()) continue;
      const wire::Range span = *std::exchange(hold.unpulled, std::nullopt);
      if (span.end <= size && download.pull(transfer::segments_of(size, span), now)) next = now;
    }
  }
  const uint64_t sent_before = queue_.datagrams_sent();
  next = std::min(next, queue_.advance(now));
  uplink_.on_sent(static_cast<uint32_t>(queue_.datagrams_sent() - sent_before), now);
  const Instant review_at = cap_.review(now);
  return queue_.idle() ? next : std::min(next, review_at);
}

}  // namespace tessera::neighbours
