#include "transfer/fetch/line.h"

#include <bit>

#include "transfer/coding/packer.h"

namespace tessera::transfer {
namespace {

constexpr double kLeastRate = mbit_to_bytes_per_s(0.25);
constexpr double kMostRate = mbit_to_bytes_per_s(10'000);
// Sealed datagrams are longer, so fewer make a burst.
constexpr uint32_t kSealedTrainPieces = wire::kMaxTrainBytes / wire::kMaxDatagram;
constexpr double kPayloadShare = double{wire::kPieceBytes} / kWireBytesPerDatagram;
// Ask a little faster than the line runs, so that it never idles. The window bounds the queue.
constexpr double kPacingGain = 1.1;

// A request is this much of the line's time: two fit in a queue of 100 ms.
constexpr double kRequestSeconds = 0.04;

// What is outstanding beyond a round trip's worth rides out a delay at the sender. It stands in the
// line's queue, which is taken to hold this much.
constexpr Duration kWindowMargin = 70ms;
constexpr Duration kQueue = 100ms;

// Longer than any queue of the line.
constexpr Duration kLongestDebt = 500ms;

// The start of a reply, and how much of each is remembered at the next.
constexpr uint32_t kStartDatagrams = 5;
constexpr double kStartsMemory = 15.0 / 16;
constexpr double kHeavyLoss = 0.2;
// With more, it is no path.
constexpr double kMostOwnLoss = 0.5;
// The slowest line spaces datagrams 40 ms apart. Separate pushes share a token, but not a train.
constexpr Duration kLongestTrainGap = 100ms;

// A few requests, even on a slow line. What comes in less than the second may be saved credit.
constexpr Duration kPeriod = 125ms;
constexpr Duration kShortestPeriod = 50ms;
// Its window fits the queue of the slowest line that a client needs.
constexpr double kFirstCeiling = mbit_to_bytes_per_s(8);
constexpr double kLeastCeiling = mbit_to_bytes_per_s(3);
// No pause or bunching changes the median of the samples by this factor.
constexpr double kLeap = 8;
// An overflow loses this much of what the path would have passed, and more datagrams than a fade.
constexpr double kOverflowLoss = 0.2;
constexpr double kLeastOverflow = 16;
// For a second after one, the ceiling only feels its way. Otherwise it doubles.
constexpr uint32_t kWaryPeriods = 8;
constexpr double kWaryGain = 1.25;
// One overflow may have been a rival's. A second shows how the line is built.
constexpr Duration kShortMemory = 1min;
constexpr Duration kLongMemory = 10min;
// So many requests a node's budget lets wait for their answers.
constexpr double kMostUnanswered = 12;
// Beyond this a path does not count.
constexpr Duration kLongestLag = 1s;

}  // namespace

Line::Line(double bytes_per_s, double requests_per_s)
    : pacer_(kAssumedRate), requests_per_s_(requests_per_s) {
  start_over(bytes_per_s);
}

void Line::start_over(double bytes_per_s) {
  peak_ = bytes_per_s > 0 ? std::clamp(bytes_per_s, kLeastRate, kMostRate) : kAssumedRate;
  samples_ = {};
  samples_taken_ = 0;
  if (bytes_per_s > 0) samples_[samples_taken_++] = static_cast<float>(peak_);
  starts_ = {};
  scatter_ = {};
  limit_ = {};
  bulk_ceiling_ = kFirstCeiling;
  period_ = last_period_ = {};
  lag_ = reordering_ = {};
  update_rate();
}

void Line::update_rate() {
  pacer_.set_rate(rate() * kPayloadShare);
  double pieces = pacer_.rate() * kRequestSeconds / wire::kPieceBytes;
  // On a slow line, smaller requests keep its queue more even.
  pieces = pieces > wire::kTrainPieces
               ? std::round(pieces / wire::kTrainPieces) * wire::kTrainPieces
               : pieces / 2;
  pieces = std::max(pieces, pacer_.rate() * to_seconds(lag_) / kMostUnanswered / wire::kPieceBytes);
  least_train_ =
      static_cast<uint32_t>(std::clamp<double>(2 * pieces, kLeastTrain / 2.0, kLeastTrain));
  pieces =
      std::clamp<double>(pieces, least_train_, wire::kMaxRequestBytes / double{wire::kPieceBytes});
  const double burst =
      std::max<double>(limit_.burst, rate() / kWireBytesPerDatagram / requests_per_s_);
  request_bytes_ =
      static_cast<uint32_t>(rate() < peak_ ? std::min(pieces, burst) : pieces) * wire::kPieceBytes;
}

double Line::passing() const {
  return 1 - std::min(starts_.lost / std::max(starts_.sent, 1.0), kMostOwnLoss);
}

// If chance loses a share p, then p of the datagrams that come follow a hole.
bool Line::is_lossy() const {
  const double share = scatter_.lost / (scatter_.lost + scatter_.received);
  return share > kHeavyLoss && share < kHeavyLoss + kMostOwnLoss &&
         scatter_.holes > 0.75 * share * scatter_.received;
}

double Line::window(Duration rtt) const {
  return pacer_.rate() *
         to_seconds(rtt + reordering_ / 2 + std::max(kWindowMargin, time_for(request_bytes())));
}

// When the rate falls, far more than a window is in flight. No queue holds that: the excess is
// either lost or comes faster than the new rate says.
Duration Line::drain_time(Duration rtt) const {
  return time_for(std::min<size_t>(in_flight_, static_cast<size_t>(2 * window(rtt))));
}

// A queue at the source makes the round trip longer. Only one full request's worth waits there,
// since what has waited may all come at once.
bool Line::has_room(uint32_t bytes, Duration rtt, Duration wait) const {
  const double most =
      std::max(window(rtt), std::min<double>(window(rtt + wait), wire::kMaxRequestBytes));
  return in_flight_ == 0 || in_flight_ + bytes <= most;
}

void Line::set_bulk(bool bulk) {
  if (std::exchange(bulk_, bulk) != bulk) update_rate();
}

double Line::Period::rate(Instant now) const {
  const Duration length =
      std::clamp(std::min(ended, now) - began, kShortestPeriod, kPeriod * 3 / 2);
  return datagrams * kWireBytesPerDatagram / to_seconds(length);
}

// A quiet period lowers nothing, since it may only mean that little was asked.
void Line::on_arrival(Instant arrived) {
  ++datagrams_;
  if (arrived >= period_.began + kPeriod) {
    period_.ended = arrived;
    if (period_.began > limit_.overflowed) {
      const bool wary = ++calm_periods_ <= kWaryPeriods && limit_.overflowed != kLongAgo;
      // Requests are lost as well as data.
      const double came = period_.rate(arrived) / passing() / passing();
      const double next = (wary ? kWaryGain : 2) * std::min(came, rate());
      limit_.ceiling = std::max(limit_.ceiling, next);
      if (bulk_) bulk_ceiling_ = std::max(bulk_ceiling_, next);
    }
    last_period_ = arrived < period_.began + kLongestLag ? period_ : Period{};
    period_ = {.began = arrived};
    update_rate();
  }
  ++period_.datagrams;
}

void Line::on_reply(const Train& train, uint32_t expected, Instant now) {
  period_.longest_reply = std::max(period_.longest_reply, train.received);
  // The loss of what was sent for a higher rate says nothing against the present one.
  const bool outdated = train.asked == kLongAgo ? expected * wire::kPieceBytes > oversize_bytes()
                                                : train.asked_rate > 1.2 * rate();
  if (train.received >= expected || train.leader.left == 0 || outdated) return;
  period_.lost += expected - train.received;
  // Chance seldom takes so long an end.
  period_.cut_a_reply |=
      train.received > 0 && train.leader.left >= std::min(kLeastTrain, expected / 4);
  const double came = period_.datagrams + last_period_.datagrams;
  const double due = (came + period_.lost + last_period_.lost) * passing();
  if (!(period_.cut_a_reply || last_period_.cut_a_reply) ||
      due * passing() - came < std::max(kOverflowLoss * due, kLeastOverflow))
    return;
  const Supplier former = std::exchange(suspect_, train.supplier);
  limit_.shared |= former != nullptr && former != suspect_;
  if (limit_.overflowed != kLongAgo)
    limit_.burst = std::max(period_.longest_reply, last_period_.longest_reply);
  lower_ceiling(std::max(period_.rate(now), last_period_.rate(now)) / passing(), now);
}

void Line::on_flood(double bytes_per_s, Instant now) {
  limit_.shared = true;
  lower_ceiling(bytes_per_s, now);
}

void Line::lower_ceiling(double bytes_per_s, Instant now) {
  limit_.repeated = std::exchange(limit_.overflowed, now) != kLongAgo;
  limit_.ceiling = std::max(std::min(bytes_per_s, rate() / kPacingGain), kLeastCeiling);
  // A backlog lets the queue drain.
  bulk_ceiling_ = std::max(limit_.ceiling * 0.75, kLeastCeiling);
  period_.lost = last_period_.lost = calm_periods_ = 0;
  update_rate();
}

// While the line was busy, the answer may have stood behind what was asked before it.
void Line::on_answer(const Train& train, Duration rtt, Instant arrived) {
  const Duration took = arrived - train.asked;
  const Duration busy = time_for((datagrams_ - train.count_at_asking) * wire::kPieceBytes);
  const Duration late = std::clamp<Duration>(took - rtt, 0s, kLongestLag);
  lag_ = std::min(lag_, late);
  if (to_seconds(busy) < 0.7 * passing() * to_seconds(took) && !is_lossy())
    lag_ = std::max(lag_, late - std::min(busy, kQueue));
  lag_seen_ = arrived;
  full_ = late - lag_ > kWindowMargin / 2;
  update_rate();
}

// Where relays prune, most requests for old blocks may be denied.
void Line::on_denied(uint32_t bytes) {
  if (bulk_) pacer_.refund(static_cast<size_t>(bytes / kPacingGain));
}

// Thousands of answers may come far faster than a rate that a liar has lowered. They have passed,
// so requests must not wait for them.
void Line::on_overhead(uint32_t bytes, Instant now) {
  if (free_at() < now + kLongestDebt) pacer_.charge(bytes, now);
}

// An overflow may have been of the supplier's own port.
void Line::turn_to(Supplier supplier, Instant now) {
  supplier_ = supplier;
  if (now > lag_seen_ + 2 * kLongestLag && std::exchange(lag_, {}) > 0s) update_rate();
  if (limit_.overflowed == kLongAgo) return;
  if (now < limit_.overflowed + (limit_.repeated ? kLongMemory : kShortMemory) &&
      (limit_.shared || supplier == suspect_))
    return;
  limit_ = {};
  update_rate();
}

Line::Train Line::on_request(uint32_t bytes, Instant now) {
  in_flight_ += bytes;
  pacer_.charge(static_cast<size_t>(bytes / kPacingGain), now);
  return {.asked = now, .supplier = supplier_, .asked_rate = rate(), .count_at_asking = datagrams_};
}

uint32_t Line::request_bytes(double bytes_per_s) const {
  const double pieces =
      std::max<double>(bytes_per_s * kRequestSeconds / wire::kPieceBytes, kLeastTrain);
  return static_cast<uint32_t>(std::min<double>(
      std::floor(pieces) * wire::kPieceBytes, std::min(oversize_bytes(), wire::kMaxRequestBytes)));
}

void Line::Train::note_order(uint32_t left, Instant arrived) {
  if (opener.came == kNever) opener = {left, arrived};
  if (left < leader.left) leader = {left, arrived};
  if (left > leader.left)
    overtaken = std::max(overtaken, arrived - (left > opener.left ? opener : leader).came);
}

// Its datagrams were held for up to `overtaken`, so the line needed up to that much less time.
double Line::Train::rate(double guess) const {
  if (timed < kLeastTrain / 2 || last <= first) return 0;
  const double bytes = (timed - 1) * wire::kPieceBytes;
  // A short train shows too little of that, and all of its length may be the path's reordering.
  const bool is_blurred = overtaken > 0s && timed < kLeastTrain;
  const Duration least = is_blurred ? 1ns : std::max<Duration>(last - first - overtaken, 1ns);
  return std::clamp(guess, bytes / to_seconds(last - first), bytes / to_seconds(least));
}

void Line::take_sample(const Train& train) {
  const auto bytes =
      static_cast<double>((train.count_at_last - train.count_at_first) * kWireBytesPerDatagram);
  const double seconds = to_seconds(train.last - train.first);
  const double guess = (samples_taken_ > 1 ? 2 : 1) * pacer_.rate();
  const double own = train.overtaken > 0s && !full_ ? train.rate(guess) / kPayloadShare : 0;
  const double sample =
      seconds > 0 ? std::clamp(std::max(bytes / seconds, own), kLeastRate, kMostRate) : kMostRate;
  samples_[samples_taken_++ % samples_.size()] = static_cast<float>(sample);
  // A pause on the way stretches a train, and a busy hop bunches it up. The median minds neither.
  auto sorted = samples_;
  std::ranges::sort(sorted, std::greater());
  const double former =
      std::exchange(peak_, sorted[std::min<size_t>(samples_taken_, sorted.size()) / 2]);
  // A slow line that is suddenly fast is more likely a shaper that has saved credit. So the ceiling
  // begins where the line was, as after an overflow, and grows if more does come.
  if (samples_taken_ > 2 * samples_.size() && former < kFirstCeiling && peak_ > kLeap * former &&
      limit_.overflowed == kLongAgo)
    return on_flood(former, train.last);
  update_rate();
}

void Line::on_datagram(Train& train, Instant arrived, std::optional<uint32_t> position) {
  on_arrival(arrived);
  reordering_ = std::min<Duration>(std::max(reordering_, train.overtaken), kLongestTrainGap);
  // A longer reply is several bursts, and other clients' may come between them.
  const uint32_t place = position.value_or(train.received);
  const uint32_t burst = place / wire::kTrainPieces;
  train.holes += place > std::exchange(train.next_place, place + 1) ? 1 : 0;
  if (train.received++ == 0) train.burst = burst;
  if (position && place < kStartDatagrams) train.start |= 1U << place;
  if (burst != train.burst) return;
  const bool follows_coalesced = train.last == train.first && arrived != train.first;
  if (follows_coalesced && place / kSealedTrainPieces != burst) return;
  ++train.timed;
  // Datagrams that the kernel coalesced have one time; the clock starts after all of them.
  if (train.first == kNever || arrived == train.first) {
    train.first = arrived;
    train.count_at_first = datagrams_;
  }
  train.last = arrived;
  train.count_at_last = datagrams_;
  // The assumed rate may be far too high, so the first measure does not wait for the train's end.
  if (samples_taken_ == 0 && datagrams_ >= train.count_at_first + kLeastTrain) take_sample(train);
}

void Line::on_late_datagram(const wire::DataHeader& header, Instant arrived) {
  if (samples_taken_ > 0) return on_arrival(arrived);
  if (std::exchange(late_token_, header.token) != header.token ||
      arrived > late_.last + kLongestTrainGap)
    late_ = {};
  late_.note_order(header.left, arrived);
  on_datagram(late_, arrived);
  if (header.left == 0) on_train_ended(late_, 0);
}

void Line::on_train_ended(const Train& train, uint32_t expected) {
  if (train.received == 0) return;
  reordering_ -= reordering_ / 32;
  if (train.timed >= kLeastTrain / 2 && std::max(expected, train.received) >= least_train_) {
    take_sample(train);
  }
  // A tight policer passes less than a start, so only the places before one that came are judged.
  if (train.start != 0 && expected >= kLeastTrain / 2) {
    const auto places = static_cast<int>(std::bit_width(train.start));
    starts_ = {starts_.sent * kStartsMemory + places - 1,
               starts_.lost * kStartsMemory + places - std::popcount(train.start)};
    scatter_ = {scatter_.received * kStartsMemory + train.received,
                scatter_.lost * kStartsMemory + (expected - std::min(train.received, expected)),
                scatter_.holes * kStartsMemory + train.holes};
  }
}

void Line::on_slowed_train(const Train& train, uint32_t expected) {
  const bool at_once = train.timed >= kLeastTrain && train.last <= train.first;
  if (samples_taken_ > 0 && !at_once && train.rate(pacer_.rate()) < pacer_.rate() / 2) return;
  // A sender's pause is as long as the burst before it, so that burst counts too.
  Train whole = train;
  whole.count_at_first = std::min(train.count_at_first, train.count_at_last + 1 - train.timed);
  on_train_ended(whole, expected);
}

}  // namespace tessera::transfer
