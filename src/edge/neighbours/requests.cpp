#include "neighbours/requests.h"

namespace tessera::neighbours {
namespace {

constexpr size_t kLanes = 8;
// The first lane is for a network that has lately asked for under two stripes of the usual block.
constexpr double kFirstLaneBytes = 400'000;
constexpr Duration kMemory = 10s;
// A host beside a busy node wakes this late.
constexpr Duration kMostBurst = 50ms;

}  // namespace

Requests::Requests(const Setup& setup, ServingPort& port, Stock& stock)
    : setup_(setup),
      cap_(port.cap()),
      stock_(stock),
      queue_(cap_, {.lead = transfer::Transmission::kBurst,
                    .lanes = kLanes,
                    .capacity = kMostRequests,
                    .most_burst = kMostBurst}),
      asked_bytes_(kMemory) {}

// An asker may hear of a block before this client does.
bool Requests::may_come(const wire::Request& request) const {
  const ledger::Entry* entry = setup_.tree.find(request.block);
  return request.part <= wire::Part::sketch && !stock_.holds(request.block) &&
         transfer::ranges_fit(request.range_span(), setup_.roster->chain.max_block_bytes) &&
         (entry == nullptr || setup_.host.lacks(*entry) || stock_.wants(*entry));
}

void Requests::on_request(wire::Channel& asker, wire::Request request, Instant now) {
  using State = wire::RequestStatus::State;
  if (request.withdraws()) return queue_.withdraw(asker, request.token);
  const wire::Network network = wire::network_of(asker.path.remote);
  const auto steps = static_cast<uint64_t>(asked_bytes_.of(network, now) / kFirstLaneBytes);
  const auto lane =
      static_cast<transfer::Lane>(std::min<size_t>(std::bit_width(steps), kLanes - 1));

  const bool held = !stock_.bytes(request.block, request.part, request.range_span());
  if (held && !may_come(request))
    return asker.send(wire::RequestStatus{request.token, State::uncached});
  if (const Duration wait = queue_.backlog(lane); held && wait > request.patience_ms * 1ms / 2)
    return asker.send(wire::RequestStatus{request.token, State::busy, wire::to_wire_ms(wait)});

  wire::Channel data = asker;
  data.outbox = &setup_.outbox;  // The queue charges the port itself.
  const auto lookup = [this, block = request.block, part = request.part,
                       ranges = std::vector(request.ranges.begin(), request.ranges.end())] {
    return stock_.bytes(block, part, ranges);
  };
  if (!queue_.on_request(asker, request, lane, {data, request, lookup}, now)) return;
  asked_bytes_.charge(network, transfer::count_datagrams(request.range_span()) * wire::kPieceBytes,
                      now);
  cap_.on_lost(transfer::lost_datagrams(request));
  if (held && request.part == wire::Part::body)
    pulls_.push_back({request.block, {request.ranges.front().begin, request.ranges.back().end}});
}

Instant Requests::advance(Instant now) {
  Instant next = kNever;
  for (const transfer::Fetcher::Job& job : setup_.fetcher.jobs()) {
    transfer::Download& download = *job.download;
    const uint32_t size = download.info().body_bytes;
    const auto pulled = std::ranges::remove_if(pulls_, [&](const Pull& pull) {
      if (pull.block != download.hash()) return false;
      if (pull.span.end <= size && download.pull(transfer::segments_of(size, pull.span), now))
        next = now;
      return true;
    });
    pulls_.erase(pulled.begin(), pulled.end());
  }
  const uint64_t sent_before = queue_.datagrams_sent();
  next = std::min(next, queue_.advance(now));
  cap_.on_sent(static_cast<uint32_t>(queue_.datagrams_sent() - sent_before));
  const Instant review_at = cap_.review(now);
  return queue_.idle() ? next : std::min(next, review_at);
}

}  // namespace tessera::neighbours
