#include "neighbours/uplink.h"

#include "transfer/coding/packer.h"
#include "wire/by_stream.h"

namespace tessera::neighbours {
namespace {

// A far asker behind a full queue has timed out by then.
constexpr Duration kRepeatTime = 1s;
// Twice what a home line loses by itself.
constexpr double kOwnLoss = 0.01;
// Most of a loss is not known yet, so this much means far more.
constexpr double kHeavyLoss = 0.15;
// More than one whole reply.
constexpr double kLeastHeavyDatagrams = 250;
// While the line's rate is being sought from above, and once it has only been overshot.
constexpr double kSearchCut = 3;
constexpr double kLaterCut = 1.5;
constexpr Duration kSearchGap = 1500ms;
// A tenth of the usual stripe.
constexpr uint32_t kMostInRepair = 16;
// In datagrams: 100 ms of the 3 Mbit/s that a client needs.
constexpr double kLeastQueue = 30;
// What a poor line loses by itself.
constexpr double kOpeningLoss = 0.05;
constexpr wire::Network kAnyone = 0;

wire::Network account_of(const wire::Path& path) {
  const wire::Network network = wire::network_of(path.remote);
  return path.source == wire::kByStream ? ~network : network;
}

// Returns how many datagrams of these the request asks for again.
uint32_t take(transfer::RangeSet& sent, const wire::Request& request) {
  const uint32_t before = sent.bytes();
  for (const wire::Range& range : request.ranges) sent.remove(range);
  return (before - sent.bytes() + wire::kPieceBytes / 2) / wire::kPieceBytes;
}

}  // namespace

// Returns how many of them its queue surely had room for: none, if it may have been half full.
uint32_t Uplink::fill_queue(wire::Network network, uint32_t datagrams, Instant now) {
  const Instant began = now - cap_.time_for(size_t{datagrams} * transfer::kWireBytesPerDatagram);
  const double room =
      std::clamp<double>(kLeastQueue - 2 * queued_.of(network, began), 0, datagrams);
  queued_.charge(network, std::clamp<double>(kLeastQueue - queued_.of(network, now), 0, datagrams),
                 now);
  return static_cast<uint32_t>(room);
}

Uplink::Repeats Uplink::take_repeats(const wire::Channel& asker, const wire::Request& request,
                                     Instant now) {
  replies_.remove_if([&](const Reply& reply) { return reply.ended < now - kRepeatTime; });
  Repeats repeats;
  for (Reply& reply : replies_) {
    if (!reply.precedes(asker, request)) continue;
    const uint32_t datagrams = take(reply.ranges, request);
    repeats.all += datagrams;
    repeats.at_present_rate += reply.tests_rate ? datagrams : 0;
    // A request that is only renewed may have crossed its reply.
    if (request.token != reply.token)
      openings_lost_.charge(kAnyone, take(reply.opening, request), now);
  }
  return repeats;
}

bool Uplink::is_repair(const wire::Channel& asker, const wire::Request& request,
                       Instant now) const {
  return transfer::count_datagrams(request.range_span()) <= kMostInRepair &&
         std::ranges::any_of(replies_, [&](const Reply& reply) {
           return reply.ended >= now - kRepeatTime && reply.precedes(asker, request);
         });
}

void Uplink::on_request(const wire::Channel& asker,
                        const std::shared_ptr<const wire::Request>& request, Instant now) {
  const wire::Network account = account_of(asker.path);
  const Repeats lost = take_repeats(asker, *request, now);
  asked_.charge(account, transfer::count_datagrams(request->range_span()), now);
  lost_.charge(account, lost.all, now);
  Reply reply{asker, request, request->block, request->part, request->token};
  for (const wire::Range& range : request->ranges) reply.ranges.add(range);
  reply.tests_rate = rate_for(asker.path, now).value_or(0) < 2 * cap_.rate();
  replies_.add(std::move(reply));

  lost_since_cut_.charge(kAnyone, lost.at_present_rate, now);
  if (openings_lost_.total(now) <= kOpeningLoss * openings_.total(now)) return;
  cap_.on_lost(lost.at_present_rate);
  cut_if_heavy(lost_since_cut_.total(now), now);
}

void Uplink::cut_if_heavy(double lost, Instant now) {
  if (lost < std::max(kLeastHeavyDatagrams, kHeavyLoss * sent_since_cut_.total(now))) {
    return;
  }
  const bool searches =
      std::exchange(cut_at_, now) > now - kSearchGap || cap_.rate() > cap_.ceiling() / 2;
  cap_.cut(searches ? kSearchCut : kLaterCut);
  sent_since_cut_.clear();
  lost_since_cut_.clear();
  for (Reply& each : replies_) each.tests_rate = false;
}

void Uplink::on_withdrawal(const wire::Channel& asker, uint64_t token) {
  replies_.remove_if([&](const Reply& reply) {
    return reply.token == token && reply.channel.path.remote == asker.path.remote;
  });
}

void Uplink::on_sent(uint32_t datagrams, Instant now) {
  if (datagrams == 0) {
    // Those have expired or been evicted.
    return replies_.remove_if(
        [](const Reply& reply) { return reply.ended == kNever && reply.standing.expired(); });
  }
  cap_.on_sent(datagrams);
  sent_since_cut_.charge(kAnyone, datagrams, now);
  for (Reply& reply : replies_) {
    if (reply.ended != kNever || !reply.standing.expired()) continue;
    reply.ended = now;
    const uint32_t opening = fill_queue(wire::network_of(reply.channel.path.remote),
                                        transfer::count_datagrams(reply.ranges.ranges()), now);
    transfer::RangeSet rest = reply.ranges;
    for (const wire::Range& range : rest.take_front(opening * wire::kPieceBytes, SIZE_MAX))
      reply.opening.add(range);
    openings_.charge(kAnyone, opening, now);
  }
}

std::optional<double> Uplink::rate_for(const wire::Path& path, Instant now) const {
  const wire::Network account = account_of(path);
  if (lost_.of(account, now) > kOwnLoss * asked_.of(account, now)) return std::nullopt;
  return cap_.ceiling();
}

}  // namespace tessera::neighbours
