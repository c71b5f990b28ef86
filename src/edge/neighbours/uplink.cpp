#include "neighbours/uplink.h"

#include "transfer/coding/packer.h"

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
constexpr wire::Network kAnyone = 0;

}  // namespace

Uplink::Repeats Uplink::take_repeats(const wire::Channel& asker, const wire::Request& request,
                                     Instant now) {
  replies_.remove_if([&](const Reply& reply) { return reply.ended < now - kRepeatTime; });
  Repeats repeats;
  for (Reply& reply : replies_) {
    if (!reply.precedes(asker, request)) continue;
    const uint32_t before = reply.ranges.bytes();
    for (const wire::Range& range : request.ranges) reply.ranges.remove(range);
    const uint32_t datagrams =
        (before - reply.ranges.bytes() + wire::kPieceBytes / 2) / wire::kPieceBytes;
    repeats.all += datagrams;
    repeats.at_present_rate += reply.tests_rate ? datagrams : 0;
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
  const wire::Network network = wire::network_of(asker.path.remote);
  const Repeats lost = take_repeats(asker, *request, now);
  asked_.charge(network, transfer::count_datagrams(request->range_span()), now);
  lost_.charge(network, lost.all, now);
  Reply reply{asker, request, request->block, request->part, request->token};
  for (const wire::Range& range : request->ranges) reply.ranges.add(range);
  reply.tests_rate = rate_for(network, now).value_or(0) < 2 * cap_.rate();
  replies_.add(std::move(reply));

  cap_.on_lost(lost.at_present_rate);
  cut_if_heavy(kAnyone, lost.at_present_rate, now);
}

void Uplink::on_pushed(wire::Network network, uint32_t datagrams, Instant now) {
  sent_since_cut_.charge(network, datagrams, now);
}

void Uplink::on_push_lost(wire::Network network, uint32_t datagrams, Instant now) {
  lost_.charge(network, datagrams, now);
  const double most = sent_since_cut_.of(network, now) - lost_since_cut_.of(network, now);
  // A first push overruns thin lines at the far end as well. Requests adapt to those, so only they
  // take the search further.
  if (most > 0 && cap_.rate() > cap_.ceiling() / 2)
    cut_if_heavy(network, std::min<double>(datagrams, most), now);
}

void Uplink::cut_if_heavy(wire::Network network, double lost, Instant now) {
  lost_since_cut_.charge(network, lost, now);
  if (lost_since_cut_.total(now) <
      std::max(kLeastHeavyDatagrams, kHeavyLoss * sent_since_cut_.total(now))) {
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
    if (reply.ended == kNever && reply.standing.expired()) reply.ended = now;
  }
}

std::optional<double> Uplink::rate_for(wire::Network network, Instant now) const {
  if (lost_.of(network, now) > kOwnLoss * asked_.of(network, now)) return std::nullopt;
  return cap_.ceiling();
}

}  // namespace tessera::neighbours
