// What a download spends so that one mishap costs it no round trip. A hedge covers what is at risk,
// in the cheapest way that can.
//
//   At risk                          Hedge
//   A request that goes far          The same datagram again, which its supplier drops
//   A datagram of the last reply     A *spare*: repair data, or the same bytes if they are few. It
//                                    hardly queues, and is not kept track of.
//   A far sketch that may give       The body is asked for behind it, while the line would idle.
//   little: no mempool, or a hijack
//   A supplier that is late, or at   Its rest goes to a second holder, within the line's credit.
//   the end far later than another   The first is not told, and its bytes count if they come.
//
// Behind a queue a hedge would add to the load that makes others late, so there is next to none.
#include "transfer/coding/repair.h"
#include "transfer/fetch/download.h"
#include "transfer/serve/request_table.h"

namespace tessera::transfer {
namespace {

// A spare takes no more than a train of its supplier's port, and this much of the line.
constexpr Duration kLongestSpare = 12ms;
constexpr Duration kFar = 50ms;
// All of a block's requests go to a relay, so only the few who are this far from it send two.
constexpr Duration kFarthest = 150ms;
// Few stranded clients lack a head or a push and have no nearer supplier.
constexpr Duration kIdleLine = 100ms;
// Behind a queue a lost datagram costs half a second, and what reports a loss passes the queue.
constexpr uint32_t kMostSparedMend = 2;
// It still waits for a reply that has begun, and for other mends.
constexpr Duration kMendsPatience = 250ms;
// Longer than a server takes for a train to each of a dozen others.
constexpr Duration kLate = 40ms;
constexpr Duration kWorthTheBytes = 60ms;
// If more are late, the cause is no one supplier.
constexpr uint32_t kMostHedges = 8;

}  // namespace

// Its silence is neither a cut nor a queue, and so no reason to ask less.
bool Download::loses_by_chance(const Source& source, Instant now) {
  return source.link->is_lossy() && source.wait <= kAtOnce && now < source.replied + kRetryLimit;
}

// The first spare of a body is repair data, if that is less than what is lacking. Behind a queue,
// only the mending of a small loss has one.
std::optional<wire::Request> Download::spare_for(const Flight& flight, wire::Request request,
                                                 Instant now) {
  const Feed& feed = feeds_[flight.feed];
  const Source& source = *feed.source;
  const bool queued = source.wait > kShortQueue;
  const bool mends = flight.lost > 0 && flight.datagrams <= kMostSparedMend;
  if (!unasked_.empty() || source.channel.to_client || source.by_stream() || feed.archive ||
      unanswered() || (queued && !mends) || source.channel.outbox->takes_request_at() > now)
    return std::nullopt;
  // All who lack a few transactions share a relay's port, and this would double their bytes. But
  // few are far from it.
  const bool far =
      flight.part == wire::Part::body && failed_checks_ == 0 && source.path.rtt() > kFar;
  const bool eager = urgent_ && (source.neighbour || far);
  const uint32_t repair = RepairCode(info_.body_bytes).requestable_symbols() * wire::kPieceBytes;
  if (flight.part == wire::Part::body && (eager || needs_whole_body()) && !queued && repair > 0 &&
      repair < missing().bytes() && !repair_asked_) {
    request.part = wire::Part::body_repair;
    request.ranges = {{0, repair}};
  } else if (!(eager || lost_some_) || flight.datagrams > wire::kTrainPieces ||
             source.link->time_for(flight.bytes) + source.time_for(flight.bytes) > kLongestSpare) {
    return std::nullopt;
  }
  if (!queued) request.lost = 0;
  request.patience_ms = wire::to_wire_ms(queued ? kMendsPatience : kShortQueue);
  return request;
}

bool Download::asks_ahead() const {
  const auto is_far = [&](const Flight& flight) {
    const Source& source = *feeds_[flight.feed].source;
    return flight.part == wire::Part::sketch && !flight.pushed() && !source.by_stream() &&
           source.path.rtt() > kIdleLine && source.wait <= kShortQueue && !source.seems_cut();
  };
  return urgent_ && (suppliers_.stranded || !expects_most_) && wants_sketch() && !feeds_.in_herd &&
         !met_a_liar() && std::ranges::any_of(flights_, is_far);
}

bool Download::goes_twice(const Flight& flight, bool is_spared) const {
  const Source& source = *feeds_[flight.feed].source;
  if (source.by_stream()) return false;
  if (loses_by_chance(source, flight.sent)) return true;
  if (!urgent_ || unanswered() || is_spared) return false;
  if (source.neighbour) return source.path.rtt() > kFar;
  return !suppliers_.first_in_line && source.path.best_rtt() > kFarthest &&
         source.wait <= kAtOnce && flight.datagrams >= wire::kTrainPieces;
}

// Relays that are late are probably all busy, so one is the second holder only behind a carrier.
Instant Download::hedge_at(const Flight& flight, Instant now) {
  const Feed& feed = feeds_[flight.feed];
  const Source& source = *feed.source;
  // A relay that has promised may die, and a neighbour hardly feels a few gaps.
  const bool queued = !source.neighbour && source.wait > kShortQueue;
  if (flight.pushed() || source.by_stream() ||
      (queued && (flight.datagrams > wire::kTrainPieces || flight.acknowledged == kNever)))
    return kNever;
  const bool mends = flight.lost > 0 && flight.datagrams <= kMostSparedMend;
  Duration second = Duration::max();
  for (const Feed& each : feeds_) {
    const Source& other = *each.source;
    if (&each != &feed && (other.neighbour || (source.neighbour && suppliers_.stranded)) &&
        other.usable && !other.seems_cut() && !other.by_stream() &&
        each.state == Feed::State::holds && now >= each.rested && other.path.misses() == 0 &&
        other.backoff.failed < started_ && other.expected_wait(now) <= kShortQueue)
      second = std::min(
          second, std::max(other.cost(now) - (mends ? other.handicap : 0s), other.present_rtt()) +
                      other.time_for(flight.bytes_due));
  }
  if (second == Duration::max() || undelivered(flight) == 0) return kNever;
  if (queued && flight.retry.times() > 1) return now;
  const Line& line = *source.link;
  const Instant comes = flight.waits()
                            ? std::max(flight.sent + source.present_rtt(), flight.promised)
                            : flight.train.last;
  if (!queued && flight.waits() && unasked().empty() && now + second + kWorthTheBytes < comes)
    return now;
  // It may wait in the line's queue behind other replies, but behind only one once it has begun.
  // Nor is one waited for that has just failed.
  const Instant behind = flight.waits() && source.backoff.failed < started_
                             ? kNever
                             : comes + line.time_for(line.request_bytes());
  return std::clamp(last_progress_, comes, behind) + kLate + line.reordering() +
         source.time_for(std::min<uint32_t>(flight.bytes, wire::kTrainPieces * wire::kPieceBytes));
}

// Returns `now` if it has given up a request, whose ranges are then asked for like any others.
Instant Download::hedge(Instant now) {
  if (!urgent_ || feeds_.in_herd || met_a_liar() || hedges_ >= kMostHedges) return kNever;
  Instant next = kNever;
  for (size_t index = 0; index < flights_.size(); ++index) {
    Flight& flight = flights_[index];
    const Instant due = hedge_at(flight, now);
    next = std::min(next, due);
    if (due > now) continue;
    Feed& feed = feeds_[flight.feed];
    Source& source = *feed.source;
    if (now > flight.sent + source.present_rtt() && undelivered(flight) > flight.bytes / 2 &&
        flight.train.received < wire::kTrainPieces) {
      source.backoff.on_failure(flight.sent, now);
      source.backoff.wasted += flight.deadline - now;  // without a hedge
    }
    feed.rested = now + source.path.margin();
    flight.datagrams = flight.train.received;  // The rest may only be late.
    ++hedges_;
    end_flight(index, now);
    return now;
  }
  return next;
}

}  // namespace tessera::transfer
