#include "sim/draw.h"

#include <ranges>

#include "model/type_names.h"

namespace tessera::sim {
namespace {

// After the last fault, a relay resyncs, the mesh heals and the clients catch up.
constexpr Duration kSettleTime = kResyncTime + scenario::kHealGrace + kClientDeadline + 500ms;

WorldOptions draw_options(uint64_t seed, const TraceOptions& trace, Family family) {
  Dice random(~seed);
  WorldOptions options{.seed = seed,
                       .relays = random.one_of<size_t>({2, 3, 3, 3, 3, 4, 4, 5}),
                       .ipv6 = random.chance(0.3),
                       .block_bytes = random.one_of<size_t>({1500, 4000, 4000, 8000, 25'000}),
                       .trace = trace};
  if (random.chance(0.02)) options.relays = random.one_of<size_t>({1, 8});
  // Larger than one request, and a sketch of several datagrams.
  if (random.chance(0.01)) options.block_bytes = wire::kMaxRequestBytes + 50'000;
  if (family != Family::relays) options.addresses_per_relay = random.one_of<size_t>({1, 1, 2, 8});
  // Long enough for a new client to start from a checkpoint.
  if (family == Family::impostors) options.prefix_blocks = 1200;
  return options;
}

void draw_client(World& world, ClientSpec spec) {
  Dice& random = world.random;
  // The slowest line carries all the blocks of a run in about a second.
  const double least_mbit = std::max(1.0, static_cast<double>(world.options.block_bytes) / 10'000);
  spec.line = {least_mbit * random.one_of({1, 4, 20, 400}),
               least_mbit * random.one_of({1, 4, 20, 400})};
  spec.addresses = random.one_of<size_t>({1, 1, 1, 2});
  spec.knows_prefix = random.chance(0.5);
  if (spec.serves_mbit) {
    // A server's uplink does so for each of the others, within a cap that is set truly.
    spec.serves_mbit = least_mbit * random.one_of({10, 200});
    spec.line.up_mbit += *spec.serves_mbit;
  }
  ClientHost& client = world.add_client(spec);
  for (const RelayHost& relay : world.relays) {
    world.network.link(client.host(), relay.host()) = draw_link(random, 150ms, 0.05);
    for (const HiddenLine& line : client.hidden)
      world.network.link(line.host(), relay.host()) = draw_link(random, 150ms, 0.05);
  }
  const bool joins_late = client.index() > 0 && random.chance(0.15);
  world.scheduler.at(random.between(0s, joins_late ? kLastEvent : 1s),
                     [&client] { client.start(); });
}

void draw_machines(World& world, Family family) {
  Dice& random = world.random;
  for (RelayHost& relay : world.relays) {
    for (HostId peer = 0; peer < relay.host(); ++peer) {
      world.network.link(peer, relay.host()) = draw_link(random, 100ms, 0.03);
    }
    relay.job_time = random.one_of<Duration>({200us, 2ms, 20ms});
    if (random.chance(0.3)) relay.store_options.checkpoint_blocks = 1;
    // Damage to an older segment is found only when the block is read.
    if (random.chance(0.3)) relay.store_options.segment_bytes = 1000;
    world.scheduler.at(random.between(0ms, 300ms), [&relay] { relay.start(); });
  }
  for (size_t pool = 0, pools = random.between(1, 2); pool < pools; ++pool) {
    const size_t hidden = family == Family::pools ? random.one_of<size_t>({1, 1, 1, 2}) : 0;
    draw_client(world, {.pool_key = pool, .hidden_addresses = hidden});
  }
  for (size_t nodes = random.between(1, 3); nodes > 0; --nodes) draw_client(world, {});
}

// Clients find the servers through the relays, or are given their names.
void draw_servers(World& world) {
  Dice& random = world.random;
  const size_t first = world.clients.size();
  const bool shared_as = random.chance(0.4);
  for (size_t servers = random.between(2, 6); servers > 0; --servers) {
    draw_client(world, {.serves_mbit = 0, .shared_as = shared_as});
  }
  for (ClientHost& client : world.clients) {
    const bool by_name = random.chance(0.5);
    for (const ClientHost& server : world.clients | std::views::drop(first)) {
      if (&server == &client) continue;
      world.network.link(client.host(), server.host()) = draw_link(random, 60ms, 0.02);
      for (const HiddenLine& line : client.hidden)
        world.network.link(line.host(), server.host()) = draw_link(random, 60ms, 0.02);
      if (by_name) client.name_neighbour(server);
    }
  }
}

// A slow relay that has lost a long prefix is late, and the run shows whether it ever catches up.
void await_replays(World& world) {
  const auto has_prefix = [&](const RelayHost& relay) {
    return !relay.slow_running() || relay.holds(world.blocks.prefix_tip());
  };
  const auto all_have_it = [&] { return std::ranges::all_of(world.relays, has_prefix); };
  if (world.options.prefix_blocks == 0 || all_have_it()) return;
  const Duration slowest =
      std::ranges::max_element(world.relays, {}, &RelayHost::job_time)->job_time;
  world.run_until(all_have_it, 2 * slowest * world.options.prefix_blocks);
  world.run_for(kSettleTime);
}

}  // namespace

Link draw_link(Dice& random, Duration longest_delay, double most_loss) {
  Link link{.delay = random.between(200us, longest_delay)};
  if (random.chance(0.5)) link.jitter = random.between(0ms, 5ms);
  if (random.chance(0.4)) link.loss = most_loss * random.one_of({0.1, 0.4, 1.0});
  if (random.chance(0.2)) link.duplication = random.one_of({0.01, 0.2});
  if (random.chance(0.2)) link.reordering = random.one_of({0.01, 0.2});
  return link;
}

Outcome outcome_of(World& world) {
  Outcome outcome{world.observer.violations(), world.trace.hash(), world.observer.tally()};
  outcome.loose = world.send_bounds == kLooseSendBounds;
  const auto judge_sends = [&](const SendMeter& meter, HostId host) {
    outcome.depths.merge(meter.needed());
    const auto& excess = meter.excess();
    if (!excess) return;
    const auto sender = static_cast<size_t>(excess->sender);
    outcome.violations.push_back(
        {"sends", excess->time,
         fmt::format("{}, as a {}, sent {:.0f} datagrams beyond {} a second, and may send {}; "
                     "the last was {}",
                     world.network.name(host), kSenderNames.at(sender), excess->depth,
                     world.send_bounds.at(sender).per_s, world.send_bounds.at(sender).depth,
                     model::type_name(excess->last)),
         1, Severity::too_many_sends});
  };
  for (const ClientHost& client : world.clients) {
    judge_sends(client.meter(), client.host());
    for (const HiddenLine& line : client.hidden) judge_sends(line.meter(), line.host());
  }
  std::ranges::stable_sort(outcome.violations, {}, &Violation::time);
  return outcome;
}

std::vector<Violation> first_of_each_severity(std::vector<Violation> violations) {
  std::ranges::stable_sort(violations, {}, &Violation::severity);
  const auto repeats = std::ranges::unique(violations, {}, &Violation::severity);
  violations.erase(repeats.begin(), repeats.end());
  return violations;
}

Outcome run_seed(uint64_t seed, const TraceOptions& trace, Family family) {
  if (family == Family::deposits) return run_deposits(seed, trace);
  World world(draw_options(seed, trace, family));
  if (family != Family::relays) world.send_bounds = kLooseSendBounds;
  if (family == Family::pools) world.observer.expect_unknowable_saves();
  std::deque<Puppet> puppets;
  Tally drawn;
  try {
    draw_machines(world, family);
    if (family != Family::relays) draw_servers(world);
    const std::vector<Time> block_times = draw_blocks(world, puppets, drawn);
    world.run_for(std::max(draw_faults(world, block_times, family, drawn), kLastEvent) +
                  kSettleTime +
                  (family == Family::pools ? scenario::kHiddenWait + kClientDeadline : 0s) +
                  2 * world.observer.backlog());
    await_replays(world);
  } catch (const std::exception& error) {
    world.observer.fail("crash", "{}", error.what());
  }
  Outcome outcome = outcome_of(world);
  outcome.tally.merge(drawn);
  return outcome;
}

}  // namespace tessera::sim
