#include "sim/shaped_way.h"

#include "sim/world.h"
#include "transfer/coding/packer.h"

namespace tessera::sim {
namespace {

constexpr double kWireMbit = 1000;
constexpr Duration kRivalsRoundTrip = 30ms;
// A fast rival's packets are larger than real ones, so that a run has fewer events.
constexpr double kMostRivalPacketsPerS = 4000;
constexpr size_t kRivalsPacketBytes = 1500;

Duration time_for(size_t bytes, double mbit) {
  return from_seconds(static_cast<double>(bytes) * 8e-6 / mbit);
}

}  // namespace

// The tap stays for the rest of the run.
ShapedWay::ShapedWay(World& world, Hosts from, Hosts to, const WayShape& shape, bool at_sender)
    : world_(world), shape_(shape), dice_(world.random.roll()) {
  const auto take = [this, at_sender](const Packet& packet) {
    offered_bytes_ += packet.bytes.size();
    const Duration delay = world_.network.link(packet.from, packet.to).delay;
    world_.scheduler.after(at_sender ? 0s : delay, [=, this, copy = packet]() mutable {
      carry(std::move(copy), at_sender ? delay : 0s);
    });
    return false;
  };
  world.network.add_tap({from, to, Harm::none, take});
  if (shape.rival) run_rival();
}

// As `tc qdisc add tbf` does, whose queue holds the burst as well.
std::optional<Time> ShapedWay::admit(size_t bytes) {
  const Time now = world_.now();
  if (shape_.mbit == 0) return now;
  const Duration credit = time_for(shape_.burst_bytes, shape_.mbit);
  if (free_at_ > now + (shape_.queue > 0s ? credit + shape_.queue : 0s)) return std::nullopt;
  free_at_ = std::max(free_at_, now - credit) + time_for(bytes, shape_.mbit);
  wire_free_at_ = std::max(wire_free_at_, now) + time_for(bytes, kWireMbit);
  return shape_.queue > 0s ? std::max(free_at_, wire_free_at_) : wire_free_at_;
}

// Gilbert's model of two states.
bool ShapedWay::loses() {
  if (shape_.loss_run <= 1) return dice_.chance(shape_.loss);
  const double ends = 1 / shape_.loss_run;
  return losing_ = dice_.chance(losing_ ? 1 - ends : ends * shape_.loss / (1 - shape_.loss));
}

void ShapedWay::carry(Packet packet, Duration rest) {
  std::optional<Time> out =
      admit(packet.bytes.size() + transfer::framing_bytes({packet.destination}));
  if (!out || loses()) return;
  if (shape_.growth > 0s) {
    *out += std::clamp<Duration>(world_.now() - growth_began, 0s, shape_.growth);
    *out = last_grown_ = std::max(*out, last_grown_);
  }
  *out += dice_.between(0ns, shape_.reordering);
  world_.network.inject(std::move(packet), *out + rest - world_.now());
}

void ShapedWay::run_rival() {
  const size_t bytes = std::max(
      kRivalsPacketBytes,
      static_cast<size_t>(transfer::mbit_to_bytes_per_s(shape_.mbit) / kMostRivalPacketsPerS));
  for (; rival_.in_flight < rival_.window; ++rival_.in_flight) {
    const Time sent = world_.now();
    const std::optional<Time> out = admit(bytes);
    const Time known = out.value_or(std::max(free_at_, sent)) + kRivalsRoundTrip;
    world_.scheduler.at(known, [this, sent, lost = !out] {
      --rival_.in_flight;
      if (!lost) {
        rival_.window += rival_.window < rival_.threshold ? 1 : 1 / rival_.window;
      } else if (sent > rival_.cut) {
        rival_.window = rival_.threshold = std::max(rival_.window / 2, 2.0);
        rival_.cut = world_.now();
      }
      run_rival();
    });
  }
}

}  // namespace tessera::sim
