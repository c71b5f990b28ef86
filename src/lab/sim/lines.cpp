#include "sim/lines.h"

#include "sim/world.h"
#include "transfer/coding/packer.h"

namespace tessera::sim {
namespace {

using Throttled = LineCase::Throttled;

// A growing delay has this start on each block.
constexpr Duration kGrowthsLead = 500ms;

double spread_between(Dice& dice, double least, double most) {
  return least * std::pow(most / least, dice.unit());
}

Duration time_on(const WayShape& way, size_t block_bytes) {
  const double bytes =
      static_cast<double>(block_bytes) * transfer::kWireBytesPerDatagram / wire::kPieceBytes;
  const double rate = transfer::mbit_to_bytes_per_s(way.mbit) * (1 - way.loss);
  return from_seconds(bytes / (way.rival ? rate / 2 : rate));
}

}  // namespace

// About one line in five is clean, and two in five have several faults.
LineCase LineCase::draw(uint64_t seed) {
  Dice dice(model::scramble(seed));
  LineCase line{.seed = seed, .upload = dice.chance(0.5)};
  line.block_bytes = dice.one_of<size_t>({50'000, 1'500'000, 4'000'000});
  line.pause = dice.one_of<Duration>({3s, 10s, 30s});
  line.rtt = from_seconds(spread_between(dice, 0.01, 0.3));
  WayShape& way = line.way;
  way.mbit = spread_between(dice, 3, 1000);
  way.queue = dice.one_of<Duration>({50ms, 100ms, 100ms, 300ms});
  if (dice.chance(0.35)) {
    way.loss = line.way_back.loss = spread_between(dice, 0.005, 0.1);
    way.loss_run = dice.one_of({1, 1, 4, 16});
  }
  if (dice.chance(0.25)) way.reordering = dice.between(5ms, 80ms);
  if (dice.chance(0.3)) {
    way.burst_bytes = static_cast<size_t>(spread_between(dice, 4000, 256'000));
    if (dice.chance(0.4)) way.queue = 0s;
  }
  if (dice.chance(0.12))
    (dice.chance(0.5) ? way : line.way_back).growth = dice.between(100ms, 800ms);
  way.rival = way.queue > 0s && dice.chance(0.15);
  line.further = dice.between(5ms, 130ms);
  if (dice.chance(0.15)) {
    line.throttled = dice.one_of({Throttled::nearest_relay, Throttled::all_relays});
    line.throttled_mbit = spread_between(dice, 0.5, 2);
  }
  return line;
}

Duration LineCase::floor() const {
  return sound_rtt() + time_on(way, block_bytes) + way.reordering + way.growth + way_back.growth;
}

Duration LineCase::deadline() const {
  return upload ? kMeshDeadline + time_on(way, block_bytes) : kClientDeadline;
}

LineResult run_line(const LineCase& line, const TraceOptions& trace) {
  // The blocks are padded, so the miner needs few coins. Each relay's cache holds three.
  WorldOptions options{.seed = line.seed, .trace = trace, .has_deadlines = false};
  options.cached_blocks += 3 * line.block_bytes / options.block_bytes;
  World world(options);
  constexpr Line kNoCap{0, 0};
  ClientHost& user = world.add_client(
      {.pool_key = line.upload ? std::optional<size_t>(0) : std::nullopt, .line = kNoCap});
  ClientHost& miner = line.upload ? user : world.add_client({.pool_key = 0});
  Hosts throttled = line.throttled == Throttled::nearest_relay ? only(0) : Hosts();
  if (line.throttled == Throttled::all_relays) {
    user.name_neighbour(world.add_client({.serves_mbit = 1000}));
    throttled = world.relay_hosts();
  }
  const Hosts own = only(user.host());
  for (HostId host = 0; host < world.network.hosts(); ++host) {
    const bool near = host == 0 || throttled[host];
    world.network.link(user.host(), host).delay = (line.rtt + (near ? 0s : line.further)) / 2;
  }
  const auto lay = [&](Hosts others, const WayShape& shape, bool up) {
    return ShapedWay(world, up ? own : others, up ? others : own, shape, up);
  };
  const ShapedWay thin = lay(throttled, {.mbit = line.throttled_mbit}, line.upload);
  ShapedWay way = lay(~throttled, line.way, line.upload);
  ShapedWay way_back = lay(~Hosts(), line.way_back, !line.upload);
  world.start_all();
  world.run_for(kResyncTime + 2s);

  LineResult result{line};
  const auto offered = [&] { return thin.offered_bytes() + way.offered_bytes(); };
  const auto time_until = [&](const auto& done) {
    const Time began = world.now();
    while (!done() && world.now() < began + kLinesPatience) world.run_for(500us);
    return world.now() - began;
  };
  for (size_t count = 0; count < line.blocks; ++count) {
    way.growth_began = way_back.growth_began = world.now() + line.pause - kGrowthsLead;
    world.run_for(line.pause);
    const Block& block = world.blocks.mine(
        {.bytes = line.block_bytes, .time = block_time(world.now()), .padded = true});
    const size_t before = offered();
    miner.submit(block);
    const Duration up = time_until([&] {
      return std::ranges::any_of(world.relays, [&](auto& relay) { return relay.holds(block); });
    });
    result.took.push_back(line.upload ? up : time_until([&] { return user.holds(block); }));
    world.run_for(line.rtt + line.further);  // What is under way counts too.
    result.copies += static_cast<double>(offered() - before) /
                     static_cast<double>(line.blocks * line.block_bytes);
  }
  return result;
}

}  // namespace tessera::sim
