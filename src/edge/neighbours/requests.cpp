#include "neighbours/requests.h"

#include "wire/by_stream.h"

namespace tessera::neighbours {
namespace {

// So many for new blocks, and as many behind those for old ones and again for pages.
constexpr size_t kSteps = 13;
constexpr size_t kLanes = 3 * kSteps;
// A block that lies this far below the tip is old.
constexpr ledger::Height kOldDepth = 16;
// The first lane is for a network that has lately asked for under two stripes of the usual block.
constexpr double kFirstLaneBytes = 400'000;
constexpr Duration kMemory = 10s;
// Blocks just below the tip go behind two usual tips for each network, but ahead of a greedy one's.
constexpr size_t kStepsBehindTip = 4;
// A host beside a busy node wakes this late.
constexpr Duration kMostBurst = 50ms;

// Among the kSteps of its kind.
transfer::Lane lane_for(double asked_bytes, size_t first) {
  const auto steps = static_cast<uint64_t>(asked_bytes / kFirstLaneBytes);
  return static_cast<transfer::Lane>(std::min<size_t>(std::bit_width(steps) + first, kSteps - 1));
}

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
      asked_old_bytes_(kMemory),
      asked_page_bytes_(kMemory) {}

void Requests::drop_unstocked() {
  queue_.cancel_if([&](transfer::Lane, const auto& reply) { return !stock_.holds(reply.block()); });
}

void Requests::push(wire::Channel& to, const transfer::SendPlanPtr& plan,
                    transfer::Transmission::Opening opening, Instant now) {
  wire::Outbox* const own = std::exchange(to.outbox, &port_.data_outbox());
  transfer::Transmission push(to, plan, transfer::push_token(to.session, plan->prepared().hash()),
                              std::move(opening));
  to.outbox = own;
  push.bytes_per_s = uplink_.rate_for(to.path, now);
  const wire::Network network = wire::network_of(to.path.remote);
  queue_.push(std::move(push), lane_for(asked_bytes_.of(network, now), kFirstLane));
  asked_bytes_.charge(network, plan->datagrams() * wire::kPieceBytes, now);
}

void Requests::on_request(wire::Channel& asker, const wire::Request& request,
                          const transfer::PreparedBlockPtr& page, Instant now) {
  using State = wire::RequestStatus::State;
  if (request.withdraws()) {
    uplink_.on_withdrawal(asker, request.token);
    return queue_.withdraw(asker, request.token);
  }
  const wire::Network network = wire::network_of(asker.path.remote);
  const ledger::Entry* entry = setup_.tree.find(request.block);
  const bool old = entry != nullptr && entry->height + kOldDepth <= setup_.host.tip().height;
  const bool passed = !old && entry != nullptr && entry->height < setup_.host.tip().height;
  Usage& asked_bytes = page     ? asked_page_bytes_
                       : old    ? asked_old_bytes_
                       : passed ? asked_passed_bytes_
                                : asked_bytes_;
  const size_t first =
      (uplink_.is_repair(asker, request, now) ? 0 : kFirstLane) + (passed ? kStepsBehindTip : 0);
  const size_t behind = page ? 2 * kSteps : old ? kSteps : 0;
  const auto lane =
      static_cast<transfer::Lane>(behind + lane_for(asked_bytes.of(network, now), first));

  transfer::PreparedBlockPtr block = page ? page : stock_.find(request.block);
  if (!block || !transfer::ranges_fit(request.range_span(), block->bytes(request.part).size()))
    return asker.send(wire::RequestStatus{request.token, State::uncached});

  const double promised = to_seconds(queue_.backlog(kLanes - 1)) * cap_.rate();
  if (!port_.budget().has_data_for(network, promised, now)) {
    return asker.send(
        wire::RequestStatus{request.token, State::busy, wire::to_wire_ms(wire::kRequestLife)});
  }

  wire::Channel data = asker;
  data.outbox = &port_.data_outbox();
  if ((page || old || passed) && data.path.source == wire::kByStream)
    data.path.source = wire::kByStreamLast;
  const auto standing = std::make_shared<const wire::Request>(request);
  transfer::Transmission reply(data, request, block);
  reply.keepsake = standing;
  reply.bytes_per_s = uplink_.rate_for(asker.path, now);
  if (!queue_.on_request(asker, request, lane, std::move(reply), now)) return;
  asked_bytes.charge(network, transfer::count_datagrams(request.range_span()) * wire::kPieceBytes,
                     now);
  uplink_.on_request(asker, standing, now);
}

Instant Requests::advance(Instant now) {
  const uint64_t sent_before = queue_.datagrams_sent();
  const Instant next = queue_.advance(now);
  uplink_.on_sent(static_cast<uint32_t>(queue_.datagrams_sent() - sent_before), now);
  const Instant review_at = cap_.review(now);
  return queue_.idle() ? next : std::min(next, review_at);
}

}  // namespace tessera::neighbours
