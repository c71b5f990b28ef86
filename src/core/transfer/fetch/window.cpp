#include "transfer/fetch/window.h"

#include <cmath>

#include "transfer/coding/packer.h"

namespace tessera::transfer {
namespace {

// A home line. A faster link is measured within a round trip; a slower one loses part of a flight.
constexpr double kAssumedRate = mbit_to_bytes_per_s(50);
constexpr double kLeastRate = mbit_to_bytes_per_s(0.25);
constexpr double kMostRate = mbit_to_bytes_per_s(10'000);
// Sealed datagrams are longer, so fewer make a burst.
constexpr uint32_t kSealedTrainPieces = wire::kMaxTrainBytes / wire::kMaxDatagram;
constexpr double kPayloadShare = double{wire::kPieceBytes} / kWireBytesPerDatagram;
// Ask a little faster than the link runs, so that it never idles. The window bounds the queue.
constexpr double kPacingGain = 1.1;

// A request is this much of the link's time: two fit in a queue of 100 ms.
constexpr double kRequestSeconds = 0.04;

// What is outstanding beyond a round trip's worth rides out a delay at the sender. It stands in the
// link's queue, which is taken to hold 100 ms.
constexpr Duration kWindowMargin = 70ms;

// Longer than any queue of the link.
constexpr Duration kLongestDebt = 500ms;

// An overflowing queue loses more than this of what the path would have passed.
constexpr double kCongestedLoss = 0.35;
// The start of a reply, and how much of each is remembered at the next.
constexpr uint32_t kStartDatagrams = Link::kLeastTrain / 2;
constexpr double kStartsMemory = 15.0 / 16;
constexpr double kHeavyLoss = 0.2;
// With more, it is no path.
constexpr double kMostOwnLoss = 0.5;
// The slowest link spaces datagrams 40 ms apart. Separate pushes share a token, but not a train.
constexpr Duration kLongestTrainGap = 100ms;
// A few requests, even on a slow link.
constexpr Duration kPeriod = 125ms;
// Its window fits the queue of the slowest line that a client needs.
constexpr double kFirstCeiling = mbit_to_bytes_per_s(8);
constexpr double kLeastCeiling = mbit_to_bytes_per_s(3);
constexpr double kCeilingGain = 2;
// Of what the path would have passed.
constexpr double kOverflowLoss = 0.2;

}  // namespace

Link::Link(double bytes_per_s) : pacer_(kAssumedRate) { start_over(bytes_per_s); }

void Link::start_over(double bytes_per_s) {
  measured_ = bytes_per_s > 0 ? std::clamp(bytes_per_s, kLeastRate, kMostRate) : kAssumedRate;
  samples_ = {};
  samples_taken_ = 0;
  if (bytes_per_s > 0) samples_[samples_taken_++] = static_cast<float>(measured_);
  backoff_ = 1;
  starts_ = {};
  scatter_ = {};
  bucket_ = {};
  ceiling_ = kFirstCeiling;
  period_ = {.datagrams = datagrams_};
  update_rate();
}

void Link::update_rate() {
  pacer_.set_rate(std::clamp(std::min(measured_ * backoff_, bucket_.rate()), kLeastRate,
                             bulk_ ? ceiling_ : kMostRate) *
                  kPayloadShare);
  double pieces = pacer_.rate() * kRequestSeconds / wire::kPieceBytes;
  // On a slow link, smaller requests keep its queue more even.
  pieces = pieces > wire::kTrainPieces
               ? std::round(pieces / wire::kTrainPieces) * wire::kTrainPieces
               : pieces / 2;
  least_train_ =
      static_cast<uint32_t>(std::clamp<double>(2 * pieces, kLeastTrain / 2.0, kLeastTrain));
  request_bytes_ =
      std::min(std::min(std::max(static_cast<uint32_t>(pieces), least_train_), bucket_.burst()) *
                   wire::kPieceBytes,
               wire::kMaxRequestBytes);
}

double Link::passing() const { return 1 - std::min(starts_.lost / starts_.sent, kMostOwnLoss); }

// If chance loses a share p, then p of the datagrams that come follow a hole.
bool Link::is_lossy() const {
  const double share = scatter_.lost / (scatter_.lost + scatter_.received);
  return share > kHeavyLoss && share < kHeavyLoss + kMostOwnLoss &&
         scatter_.holes > 0.75 * share * scatter_.received;
}

double Link::window(Duration rtt) const {
  return pacer_.rate() * to_seconds(rtt + std::max(kWindowMargin, time_for(request_bytes())));
}

// When the rate falls, far more than a window is in flight. No queue holds that: the excess is
// either lost or comes faster than the new rate says.
Duration Link::drain_time(Duration rtt) const {
  return time_for(std::min<size_t>(in_flight_, static_cast<size_t>(2 * window(rtt))));
}

// A queue at the source makes the round trip longer. Only one full request's worth waits there,
// since what has waited may all come at once.
bool Link::has_room(uint32_t bytes, Duration rtt, Duration wait) const {
  const double most =
      std::max(window(rtt), std::min<double>(window(rtt + wait), wire::kMaxRequestBytes));
  return in_flight_ == 0 || in_flight_ + bytes <= most;
}

void Link::set_backlog(Backlog backlog, Instant now) {
  backlog_ = backlog;
  overflowed_ &= backlog != Backlog::none;
  const bool bulk = backlog == Backlog::fetched || overflowed_;
  if (std::exchange(bulk_, bulk) == bulk) return;
  period_ = {now, datagrams_};
  update_rate();
}

// Without a loss, a quiet period may only mean that little was asked.
void Link::review_period(Instant now) {
  if (!bulk_ || now < period_.began + kPeriod) return;
  const Period past = std::exchange(period_, {now, datagrams_});
  const auto arrived = static_cast<double>((datagrams_ - past.datagrams) * kWireBytesPerDatagram);
  // Requests are lost as well as data.
  const double but_for_own_loss = arrived / passing() / passing();
  const bool overflow =
      but_for_own_loss < (1 - kOverflowLoss) * (arrived + static_cast<double>(past.lost_bytes));
  const double rate =
      (overflow ? arrived / passing() : but_for_own_loss) / to_seconds(now - past.began);
  overflowed_ |= overflow;
  // A backlog lets the queue drain, and a new block keeps the link full.
  const double gain = backlog_ == Backlog::fetched ? 0.75 : 1.25;
  ceiling_ = overflow ? std::max({gain * rate, ceiling_ / 4, kLeastCeiling})
                      : std::max(kCeilingGain * rate, ceiling_);
  update_rate();
}

// Where relays prune, most requests for old blocks may be denied.
void Link::on_denied(uint32_t bytes) {
  if (bulk_) pacer_.refund(static_cast<size_t>(bytes / kPacingGain));
}

// Thousands of answers may come far faster than a rate that a liar has lowered. They have passed,
// so requests must not wait for them.
void Link::on_overhead(uint32_t bytes, Instant now) {
  if (free_at() < now + kLongestDebt) pacer_.charge(bytes, now);
}

void Link::turn_to(Bucket::Supplier supplier) {
  supplier_ = supplier;
  if (bucket_.turn_to(supplier)) update_rate();
}

Link::Train Link::on_request(uint32_t bytes, Instant now) {
  in_flight_ += bytes;
  pacer_.charge(static_cast<size_t>(bytes / kPacingGain), now);
  return {.asked = now, .supplier = supplier_, .asked_rate = pacer_.rate() / kPayloadShare};
}

uint32_t Link::request_bytes(double bytes_per_s) const {
  const double pieces =
      std::max<double>(bytes_per_s * kRequestSeconds / wire::kPieceBytes, kLeastTrain);
  return static_cast<uint32_t>(std::min<double>(
      std::floor(pieces) * wire::kPieceBytes, std::min(oversize_bytes(), wire::kMaxRequestBytes)));
}

double Link::Train::rate() const {
  if (timed < kLeastTrain / 2 || last <= first) return 0;
  return (timed - 1) * wire::kPieceBytes / to_seconds(last - first);
}

void Link::take_sample(const Train& train) {
  const auto bytes =
      static_cast<double>((train.count_at_last - train.count_at_first) * kWireBytesPerDatagram);
  const double seconds = to_seconds(train.last - train.first);
  const double sample =
      seconds > 0 ? std::clamp(bytes / seconds, kLeastRate, kMostRate) : kMostRate;
  samples_[samples_taken_++ % samples_.size()] = static_cast<float>(sample);
  // A pause on the way stretches a train, and a busy hop bunches it up. The median minds neither.
  auto sorted = samples_;
  std::ranges::sort(sorted, std::greater());
  measured_ = sorted[std::min<size_t>(samples_taken_, sorted.size()) / 2];
  update_rate();
}

void Link::on_datagram(Train& train, Instant arrived, std::optional<uint32_t> position) {
  review_period(arrived);
  ++datagrams_;
  // A longer reply is several bursts, and other clients' may come between them.
  const uint32_t place = position.value_or(train.received);
  const uint32_t burst = place / wire::kTrainPieces;
  train.places += place;
  train.holes += place > std::exchange(train.next_place, place + 1) ? 1 : 0;
  if (train.received++ == 0) train.burst = burst;
  if (position) train.of_start = train.of_start.value_or(0) + (place < kStartDatagrams ? 1 : 0);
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

void Link::on_late_datagram(const wire::DataHeader& header, Instant arrived) {
  if (samples_taken_ > 0) return;
  if (std::exchange(late_token_, header.token) != header.token ||
      arrived > late_.last + kLongestTrainGap)
    late_ = {};
  on_datagram(late_, arrived);
  if (header.left == 0) on_train_ended(late_, 0, arrived);
}

void Link::on_reply(const Train& train, uint32_t expected, Instant now) {
  bucket_.on_reply(
      {train.supplier, train.asked, train.asked_rate, expected, train.received, train.places}, now);
  update_rate();
}

void Link::on_train_ended(const Train& train, uint32_t expected, Instant now) {
  if (train.received == 0) return;
  if (train.timed >= kLeastTrain / 2 && std::max(expected, train.received) >= least_train_) {
    take_sample(train);
  }
  if (train.of_start && expected >= kStartDatagrams) {
    starts_ = {starts_.sent * kStartsMemory + kStartDatagrams,
               starts_.lost * kStartsMemory + kStartDatagrams -
                   std::min(*train.of_start, kStartDatagrams)};
    scatter_ = {scatter_.received * kStartsMemory + train.received,
                scatter_.lost * kStartsMemory + (expected - std::min(train.received, expected)),
                scatter_.holes * kStartsMemory + train.holes};
  }
  if (expected >= least_train_ && train.received < (1 - kCongestedLoss) * passing() * expected) {
    // The loss of an oversize reply says nothing against the rate that has since been measured.
    if (now - backed_off_ > 50ms && expected * wire::kPieceBytes <= oversize_bytes()) {
      backoff_ = std::max(backoff_ * 0.7, 1.0 / 256);
      backed_off_ = now;
    }
  } else {
    backoff_ = std::min(backoff_ * 1.2, 1.0);
  }
  update_rate();
}

void Link::on_slowed_train(const Train& train, uint32_t expected, Instant now) {
  const bool at_once = train.timed >= kLeastTrain && train.last <= train.first;
  if (samples_taken_ > 0 && !at_once && train.rate() < pacer_.rate() / 2) return;
  // A sender's pause is as long as the burst before it, so that burst counts too.
  Train whole = train;
  whole.count_at_first = std::min(train.count_at_first, train.count_at_last + 1 - train.timed);
  on_train_ended(whole, expected, now);
}

}  // namespace tessera::transfer
