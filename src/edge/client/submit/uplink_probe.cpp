#include "client/submit/uplink_probe.h"

#include "client/timers.h"
#include "transfer/coding/packer.h"

namespace tessera::client {
namespace {

// Eight first pushes of 125 KB are 100 ms at this rate.
constexpr double kWideRate = transfer::mbit_to_bytes_per_s(80);
// 80 ms at 1 Mbit/s, and 8 ms at the wide rate.
constexpr uint32_t kLeastTrain = 8;
constexpr uint32_t kMostTrain = 64;
// A train should outlast a path's jitter several times.
constexpr Duration kLeastSpacing = 20ms;
constexpr Duration kWantedSpacing = 40ms;

constexpr Duration kReplyWait = 200ms;  // beyond the round trip
constexpr uint32_t kQuickProbes = 4;
// No path has these numbers, so a contact does not take the replies for its own.
constexpr uint8_t kFirstTag = 0xfe;

void send_filler(wire::Channel& channel) {
  static constexpr std::array<uint8_t, wire::kMaxPayload> kZeros{};
  channel.send(wire::Filler{kZeros});
}

}  // namespace

std::optional<double> UplinkProbe::rate(Duration error) const {
  if (samples_taken_ == 0) return std::nullopt;
  const double most = std::ranges::max(samples_);
  return most / (1 + most * to_seconds(error) / (kMostTrain * transfer::kWireBytesPerDatagram));
}

bool UplinkProbe::wide() const { return rate() >= kWideRate; }

Instant UplinkProbe::advance(const std::deque<Contact>& contacts, Context& context, Instant now) {
  if (now < probe_at_) return probe_at_;
  if (std::exchange(awaited_, false)) {
    train_ = 0;  // It may have overflowed the queue.
    if (futile_probes_ >= kQuickProbes) return probe_at_ = now + kProbePeriod;
  }
  // Each try goes to another relay, in case one's path is at fault.
  for (size_t i = 0; i < contacts.size(); ++i) {
    const Contact& contact = contacts[(i + futile_probes_ + samples_taken_) % contacts.size()];
    // Filler is too long to be carried.
    if (transfer::Source* source = contact.best_source(now);
        source != nullptr && !contact.carrier_of(*source)) {
      probe(contact, *source, context, now);
      return probe_at_;
    }
  }
  return kNever;
}

void UplinkProbe::probe(const Contact& contact, transfer::Source& source, Context& context,
                        Instant now) {
  marks_ = {{{context.stamps.make(now, kFirstTag)}, {context.stamps.make(now, kFirstTag + 1)}}};
  train_ = std::max(train_, kLeastTrain);
  source.channel.send(contact.poll_with(marks_[0].nonce));
  for (uint32_t i = 0; i < train_; ++i) send_filler(source.channel);
  source.channel.send(contact.poll_with(marks_[1].nonce));
  awaited_ = true;
  ++futile_probes_;  // until it gives a sample
  probe_at_ = now + source.path.rtt() + kReplyWait;
}

void UplinkProbe::on_poll_reply(uint64_t nonce, Instant arrived) {
  const auto mark = std::ranges::find(marks_, nonce, &Mark::nonce);
  if (!awaited_ || mark == marks_.end()) return;
  mark->replied = std::min(mark->replied, arrived);
  if (marks_[0].replied == kNever || marks_[1].replied == kNever) return;
  awaited_ = false;
  take_sample(std::max<Duration>(marks_[1].replied - marks_[0].replied, 1us), arrived);
}

void UplinkProbe::take_sample(Duration spacing, Instant now) {
  const double datagrams_per_s = train_ / to_seconds(spacing);
  const bool too_short = spacing < kLeastSpacing && train_ < kMostTrain;
  train_ = static_cast<uint32_t>(
      std::min<double>(datagrams_per_s * to_seconds(kWantedSpacing), kMostTrain));
  probe_at_ = now;
  if (too_short) return;
  samples_[samples_taken_++ % samples_.size()] = datagrams_per_s * transfer::kWireBytesPerDatagram;
  futile_probes_ = 0;
  probe_at_ += wide() || samples_taken_ >= samples_.size() ? kProbePeriod : kProbeGap;
}

}  // namespace tessera::client
