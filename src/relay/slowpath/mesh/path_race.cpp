#include "slowpath/mesh/path_race.h"

namespace tessera::slowpath {
namespace {

// A policer that is dropping data seldom has room for so many at once.
constexpr uint8_t kProbes = 4;
constexpr uint8_t kAllProbes = (1 << kProbes) - 1;
// A stamp's tag numbers the probe.
constexpr size_t kMostRunners = 256 / kProbes;
// A block's own queue at a sound port is shorter.
constexpr Duration kMargin = 30ms;
// Over the longest round trip on earth.
constexpr Duration kLongestRace = 500ms;

}  // namespace

bool PathRace::start(wire::Channel& channel, std::span<const wire::Path> paths,
                     const wire::Stamps& stamps, Instant now) {
  if (due_ != kNever || (!runners_.empty() && now < began_ + kLongestRace)) return false;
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
  runners_[index].echoed |= 1 << number % kProbes;
  if (runners_[index].echoed != kAllProbes) return;
  if (index == 0) {
    runners_.clear();
    due_ = kNever;
  } else if (due_ == kNever) {
    winner_ = index;
    due_ = arrived + (arrived - began_) + kMargin;
  }
}

std::optional<wire::Path> PathRace::take_winner(Instant now) {
  if (now < due_) return std::nullopt;
  due_ = kNever;
  return std::exchange(runners_, {})[winner_].path;
}

}  // namespace tessera::slowpath
