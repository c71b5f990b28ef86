#include "transfer/fetch/window.h"

#include <cmath>

#include "transfer/coding/packer.h"

namespace tessera::transfer {
namespace {

// A home line. A faster link is measured within a round trip; a slower one loses part of a flight.
constexpr double kAssumedRate = mbit_to_bytes_per_s(50);
constexpr double kLeastRate = mbit_to_bytes_per_s(0.25);
constexpr double kMostRate = mbit_to_bytes_per_s(10'000);
constexpr double kPayloadShare = double{wire::kPieceBytes} / kWireBytesPerDatagram;
// Ask a little faster than the link runs, so that it never idles. The window bounds the queue.
constexpr double kPacingGain = 1.1;

// A request is this much of the link's time: two fit in a queue of 100 ms.
constexpr double kRequestSeconds = 0.04;

// What is outstanding beyond a round trip's worth rides out a delay at the sender. It stands in the
// link's queue, which is taken to hold 100 ms.
constexpr Duration kWindowMargin = 70ms;

// An overflowing queue loses more of a burst than this; a poor line loses less.
constexpr double kCongestedLoss = 0.35;
// The slowest link spaces datagrams 40 ms apart. Separate pushes share a token, but not a train.
constexpr Duration kLongestTrainGap = 100ms;
// Long enough that a shaper's credit is a small part of what comes in it.
constexpr Duration kPeriod = 250ms;
constexpr Duration kCeilingDoubles = 3s;
constexpr uint32_t kLeastCutReplies = 4;
// Below the 3 Mbit/s that a client needs.
constexpr double kLeastShapedRate = mbit_to_bytes_per_s(2);

}  // namespace

Link::Link(double bytes_per_s) : pacer_(kAssumedRate) { start_over(bytes_per_s); }

void Link::start_over(double bytes_per_s) {
  measured_ = bytes_per_s > 0 ? std::clamp(bytes_per_s, kLeastRate, kMostRate) : kAssumedRate;
  samples_ = {};
  samples_taken_ = 0;
  if (bytes_per_s > 0) samples_[samples_taken_++] = static_cast<float>(measured_);
  backoff_ = 1;
  ceiling_ = kMostRate;
  period_ = {.datagrams = datagrams_};
  update_rate();
}

void Link::update_rate() {
  pacer_.set_rate(std::max(std::min(measured_ * backoff_, ceiling_), kLeastRate) * kPayloadShare);
  double pieces = pacer_.rate() * kRequestSeconds / wire::kPieceBytes;
  // On a slow link, smaller requests keep its queue more even.
  pieces = pieces > wire::kTrainPieces
               ? std::round(pieces / wire::kTrainPieces) * wire::kTrainPieces
               : pieces / 2;
  least_train_ =
      static_cast<uint32_t>(std::clamp<double>(2 * pieces, kLeastTrain / 2.0, kLeastTrain));
  request_bytes_ =
      std::min(std::max(static_cast<uint32_t>(pieces), least_train_) * wire::kPieceBytes,
               wire::kMaxRequestBytes);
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

void Link::review_period(Instant now) {
  if (now < period_.began + kPeriod) return;
  const Period past = std::exchange(period_, {now, datagrams_});
  const Duration span = now - std::max(past.began, now - 1min);
  const auto arrived = static_cast<double>((datagrams_ - past.datagrams) * kWireBytesPerDatagram);
  const double rate = arrived / to_seconds(span);
  // A relay's full port loses replies too, but leaves each client only a few. After a pause it is
  // not known over what time they came. And the first requests flood any slow link, which their
  // spacing then shows.
  const bool flooded =
      past.cut_replies >= kLeastCutReplies && 3 * arrived < static_cast<double>(past.asked_bytes);
  const bool shaped = flooded && rate > kLeastShapedRate && measured_ > 16 * rate;
  // Once a shaper is known, less shows that the ceiling has risen too far.
  const bool too_high = ceiling_ < kMostRate && past.cut_replies > 1 &&
                        2 * arrived < static_cast<double>(past.asked_bytes) && measured_ > 4 * rate;
  if ((shaped || too_high) && span < 3 * kPeriod) {
    ceiling_ = std::clamp(rate, kLeastRate, kMostRate);
    backoff_ = 1;
  } else {
    ceiling_ =
        std::min(ceiling_ * std::exp2(to_seconds(span) / to_seconds(kCeilingDoubles)), kMostRate);
  }
  update_rate();
}

void Link::on_request(uint32_t bytes, Instant now) {
  review_period(now);
  period_.asked_bytes += bytes;
  in_flight_ += bytes;
  pacer_.charge(static_cast<size_t>(bytes / kPacingGain), now);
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
  ++datagrams_;
  // A longer reply is several bursts, and other clients' may come between them.
  const uint32_t burst = position.value_or(train.received) / wire::kTrainPieces;
  if (train.received++ == 0) train.burst = burst;
  if (burst != train.burst) return;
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

void Link::on_train_ended(const Train& train, uint32_t expected, Instant now) {
  if (train.received == 0) return;
  if (train.timed >= kLeastTrain / 2 && std::max(expected, train.received) >= least_train_) {
    take_sample(train);
  }
  if (expected >= least_train_ && train.received < (1 - kCongestedLoss) * expected) {
    ++period_.cut_replies;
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
  if (samples_taken_ == 0 || train.rate() >= pacer_.rate() / 2)
    on_train_ended(train, expected, now);
}

}  // namespace tessera::transfer
