#include "slowpath/mesh/loss_meter.h"

#include "slowpath/mesh/trickle.h"
#include "transfer/coding/packer.h"
#include "wire/messages.h"

namespace tessera::slowpath {
namespace {

// Heartbeats alone make up a sample in about 10 s. Tallies with each would cost a port that counts
// packets as much again.
constexpr uint32_t kLeastSample = 16 * wire::kDataBytes;
// A path that drops so little drops some heartbeats too.
constexpr size_t kSmallDatagram = 400;
// The port's own rules remove a lighter loss.
constexpr double kHeavyLoss = 0.25;
// Had the port been at fault, cuts this deep would let at least so much more through.
constexpr double kTrialDepth = 4;
constexpr double kLeastGain = 1.25;
// So the deepest cut is always deep enough.
constexpr double kLeastLoad = 2 * kTrialDepth / transfer::Port::kDeepestCut;
// By then the samples of a burst are in.
constexpr Duration kSettling = 1s;
constexpr Duration kSampleLife = 60s;
constexpr double kLeastArrived = 1 / transfer::Port::kDeepestCut;

constexpr Duration kTwoBeats = kBeatPeriod * 9 / 4;
constexpr double kDeafeningLoss = 0.5;
// A port that is only a little slower than believed drops heartbeats too, but only when it is full,
// and at a rate that needs no deep cut.
constexpr double kFullLoad = 0.75;
constexpr double kDeepCut = 3;

size_t most_of(size_t peers) { return std::max<size_t>(peers / 2 + 1, 2); }

// What flows all the time, through no paced queue.
bool is_upkeep(std::optional<wire::Type> type) {
  using enum wire::Type;
  return type == heartbeat || type == usage || type == tally || type == tally_answer;
}

}  // namespace

void LossMeter::send_train(const wire::Path& path, ByteView train, size_t stride) {
  const std::optional<wire::Type> type = wire::type_of(train);
  for (auto& [id, line] : lines_) {
    if (line.path.remote != path.remote || type == wire::Type::path_probe) continue;
    line.sent += train.size();
    line.sent_data |= stride > kSmallDatagram && type != wire::Type::heartbeat;
  }
  port_.on_other(train.size());
  if (is_upkeep(type)) port_.on_upkeep(transfer::wire_bytes(path, train, stride));
  outbox_.send_train(path, train, stride);
}

void LossMeter::on_received(wire::RelayId peer, ByteView datagram) {
  if (wire::type_of(datagram) != wire::Type::path_probe) lines_[peer].received += datagram.size();
}

void LossMeter::tally(wire::RelayId peer, wire::Channel& channel, bool judged) {
  Line& line = lines_[peer];
  if (std::exchange(line.path, channel.path) != line.path) {
    line.sent_before = line.sent;
    line.answer.reset();
  }
  const uint32_t untold = line.sent - (line.answer ? line.answer->sent : line.sent_before);
  if (untold >= kLeastSample || (judged && !line.answer)) channel.send(wire::Tally{line.sent});
}

void LossMeter::on_tally(wire::RelayId peer, wire::Channel& channel, const wire::Tally& tally) {
  channel.send(wire::TallyAnswer{tally.sent, lines_[peer].received});
}

std::optional<double> LossMeter::loss_since(Instant since, size_t peers) const {
  std::vector<double> losses;
  for (const auto& [id, line] : lines_) {
    const auto& [earlier, later] = line.samples;
    if (earlier.began >= since) losses.push_back(std::min(earlier.loss, later.loss));
  }
  const size_t witnesses = most_of(std::max(peers, losses.size()));
  if (losses.size() < witnesses) return std::nullopt;
  std::ranges::sort(losses, std::greater());
  return losses[witnesses - 1];
}

std::optional<LossMeter::PathLoss> LossMeter::on_answer(wire::RelayId peer,
                                                        const wire::TallyAnswer& answer,
                                                        size_t peers, Instant now) {
  Line& line = lines_[peer];
  const uint32_t base = line.answer ? line.answer->sent : line.sent_before;
  const uint32_t sent = answer.sent - base;
  if ((line.answer && sent < kLeastSample) || sent > line.sent - base) return std::nullopt;
  const auto before = std::exchange(line.answer, answer);
  const Instant began = std::exchange(line.answered, now);
  if (!before) return std::nullopt;
  const uint32_t lost = sent - std::min(answer.received - before->received, sent);
  line.samples = {line.samples.back(), {began, static_cast<double>(lost) / sent}};
  const Instant since =
      std::max({cut_at_, now - kSampleLife, is_idle(now) ? port_.used_at() : kLongAgo});
  if (const std::optional<double> loss = loss_since(since, peers)) review_port(*loss, now);
  return PathLoss{line.path, line.samples.back().loss, sent};
}

void LossMeter::on_beat(Instant now) {
  if (now > std::exchange(beaten_, now) + kBeatPeriod * 9 / 8) steady_since_ = now;
}

void LossMeter::on_echo(wire::RelayId peer, Instant echoed, Duration held, bool starves,
                        size_t peers, Instant now) {
  const bool counts =
      starves || port_.load() < kFullLoad || port_.rate() < port_.ceiling() / kDeepCut;
  lines_[peer].deaf_since = counts && held > kTwoBeats ? echoed + held - kTwoBeats : kLongAgo;
  const Instant since = std::max({cut_at_, steady_since_, now - kSettling});
  const size_t deaf = std::ranges::count_if(
      lines_, [&](const auto& line) { return line.second.deaf_since >= since; });
  if (deaf >= most_of(peers) && now < beaten_ + kBeatPeriod * 9 / 8 && !is_idle(now))
    review_port(kDeafeningLoss, now);
}

bool LossMeter::is_idle(Instant now) const { return now > port_.used_at() + kSettling; }

void LossMeter::review_port(double loss, Instant now) {
  const bool idle = is_idle(now);
  if (uncut_ && uncut_->sent > kTrialDepth * port_.rate() &&
      1 - loss < kLeastGain * (1 - uncut_->loss)) {
    paths_loss_ = loss;
    return port_.cut(port_.rate() / std::exchange(uncut_, {})->rate);
  }
  paths_loss_ = idle ? loss : std::min(paths_loss_, loss);
  const double arrived = (1 - loss) / std::max(1 - paths_loss_, kLeastArrived);
  if (idle || arrived > 1 - kHeavyLoss) return uncut_.reset();
  if (port_.rate() * arrived > port_.least_rate()) return;
  if (!uncut_) uncut_ = {port_.rate(), port_.rate() * std::max(port_.load(), kLeastLoad), loss};
  // A rate that was not used up did not bind. But a burst is no measure of a port either.
  port_.cut_for_now(1 / std::max(arrived * std::clamp(port_.load(), 0.5, 1.0), kLeastArrived), now);
  port_.set_knee(uncut_->rate / 2);
  port_.on_strain(now);
  cut_at_ = now;
}

}  // namespace tessera::slowpath
