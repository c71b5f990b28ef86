#include "slowpath/mesh/path_race.h"

namespace tessera::slowpath {
namespace {

// A policer of bytes that is dropping data seldom has room for so many at once.
constexpr uint8_t kProbes = 4;
constexpr uint8_t kAllProbes = (1 << kProbes) - 1;
// A stamp's tag numbers the probe.
constexpr size_t kMostRunners = 256 / kProbes;
// A block's own queue at a sound port is shorter.
constexpr Duration kMargin = 30ms;
// Over the longest round trip on earth.
constexpr Duration kLongestRace = 500ms;
// Repair data and a second round make good a lighter loss.
constexpr double kHeavyLoss = 0.25;
// Longer than a block's transfer. Beyond it, an outage of one path would hold the mesh on another.
constexpr Duration kLossLife = 5s;
// Some ten blocks. A nearer path that is still policed after that costs one block a race.
constexpr Duration kProbation = 5min;
// With half of this in each heartbeat's time, a usual block passes in a second.
constexpr uint32_t kBurstBytes = 450'000;
constexpr double kMostLossOfAPath = 0.5;
// Of so many datagrams, chance alone does not lose most.
constexpr uint32_t kTellingBytes = 100'000;

}  // namespace

bool PathRace::start(wire::Channel& channel, std::span<const wire::Path> paths,
                     const wire::Stamps& stamps, Instant now) {
  const auto may_win = [&](const Runner& runner) {
    return finish_of(runners_.front(), now) == kNever || is_sounder(runner, runners_.front(), now);
  };
  if (due(now) != kNever || (now < began_ + kLongestRace && std::ranges::any_of(runners_, may_win)))
    return false;
  began_ = now;
  runners_ = {{channel.path}};
  for (const wire::Path& path : paths) {
    if (path != channel.path && runners_.size() < kMostRunners) runners_.push_back({path});
  }
  uint8_t number = 0;
  for (const Runner& runner : runners_) {
    wire::List<wire::PathProbe, kProbes> probes(kProbes);
    for (wire::PathProbe& probe : probes) probe.stamp = stamps.make(now, number++);
    channel.path = runner.path;
    channel.send_all(probes);
  }
  channel.path = runners_.front().path;
  return true;
}

void PathRace::on_echo(const wire::PathEcho& echo, const wire::Stamps& stamps, Instant arrived) {
  const uint8_t number = stamps.tag_of(echo.stamp);
  const size_t index = number / kProbes;
  if (echo.stamp != stamps.make(began_, number) || index >= runners_.size()) return;
  Runner& runner = runners_[index];
  runner.echoed |= 1 << number % kProbes;
  runner.first_echo = std::min(runner.first_echo, arrived);
  if (runner.echoed == kAllProbes) runner.finished = std::min(runner.finished, arrived);
}

void PathRace::on_loss(const wire::Path& path, double share, uint32_t bytes, Instant now) {
  Loss loss = loss_of(path, now);
  // A loss that goes on, within a quarter, is not forgotten.
  if (4 * share > 3 * loss.worst) std::tie(loss.worst, loss.worst_at) = std::pair(share, now);
  if (share > kHeavyLoss) loss.heavy_at = now;
  if (share < kMostLossOfAPath && bytes >= kBurstBytes) loss.proven_until = now + kProbation;
  if (share > kMostLossOfAPath && bytes >= kTellingBytes) loss.proven_until = kLongAgo;
  std::erase_if(losses_, [&](const Loss& kept) { return kept.path == path; });
  losses_.push_back(loss);
}

PathRace::Loss PathRace::loss_of(const wire::Path& path, Instant now) const {
  const auto found = std::ranges::find(losses_, path, &Loss::path);
  Loss loss = found != losses_.end() ? *found : Loss{path};
  if (now > loss.worst_at + kLossLife) loss.worst = 0;
  return loss;
}

bool PathRace::is_proven(const Runner& runner, Instant now) const {
  return now < loss_of(runner.path, now).proven_until;
}

bool PathRace::is_sounder(const Runner& one, const Runner& other, Instant now) const {
  return !is_proven(other, now) &&
         loss_of(one.path, now).worst + kHeavyLoss < loss_of(other.path, now).worst;
}

Instant PathRace::finish_of(const Runner& runner, Instant now) const {
  const bool one_will_do = is_proven(runner, now) || is_sounder(runner, runners_.front(), now);
  return one_will_do ? runner.first_echo : runner.finished;
}

Instant PathRace::wins_at(const Runner& runner, Instant now) const {
  const Runner& in_use = runners_.front();
  const Instant finished = finish_of(runner, now);
  // An old race says nothing of whether the path works now.
  if (finished == kNever || now > finished + 2 * kLongestRace) return kNever;
  if (is_sounder(runner, in_use, now)) return finished;
  Instant limit = finished + (finished - began_) + kMargin;
  if (now < loss_of(runner.path, now).heavy_at + kProbation && !is_proven(runner, now))
    limit = std::max(limit, began_ + kLongestRace);
  return finish_of(in_use, now) > limit ? limit : kNever;
}

Instant PathRace::due(Instant now) const {
  Instant first = kNever;
  for (const Runner& runner : runners_) first = std::min(first, wins_at(runner, now));
  return first;
}

std::optional<wire::Path> PathRace::take_winner(Instant now) {
  if (now < due(now)) return std::nullopt;
  const wire::Path winner =
      std::ranges::min(runners_, {}, [&](const Runner& each) { return wins_at(each, now); }).path;
  runners_.clear();
  return winner;
}

}  // namespace tessera::slowpath
