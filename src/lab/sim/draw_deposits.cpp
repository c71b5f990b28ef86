// Draws a run for deposits.h: a history from which the relays know the shares, a minute of faults
// in which all go on mining, and a calm in which blocks must be safe in time again.
#include "sim/deposits.h"
#include "sim/draw.h"
#include "sim/forger.h"
#include "sim/taps.h"

namespace tessera::sim {
namespace {

// Each site has a multiple of this. So one that is too much to do without still has over a fifth
// of the window, if all later blocks are others'.
constexpr int kStepPercent = 10;
constexpr Duration kFaultTime = 60s;
constexpr Duration kBlockGap = 4s;
constexpr Duration kReviewGap = 100ms;
// For restarts, for the branches to meet, and for a site that was dark to count again.
constexpr Duration kRecovery = 40s;
constexpr Duration kSafeWithin = 10s;
// A listed pool that never runs. It is the first, so that all others move when it is removed.
constexpr size_t kIdlePool = 0;

class DepositRun {
 public:
  DepositRun(uint64_t seed, const TraceOptions& trace)
      : world_({.seed = seed,
                .relays = Dice(~seed).one_of<size_t>({3, 3, 4, 5, 8}),
                .pool_keys = 1 + 100 / kStepPercent,
                .block_bytes = 3000,
                .trace = trace,
                .has_deadlines = false}) {}

  Outcome run();

 private:
  void draw_machines();
  void draw_liar();
  void draw_fault(Time begin, Time end);
  std::vector<Tap> draw_cut();
  void draw_restart(Time begin, Time end);
  void change_roster(Time begin);
  void mine_history();
  void expect_next_block_safe();

  MiningSite& draw_by_power() { return *random_.one_of(turns_); }
  template <class Party>
  Party& any_of(std::deque<Party>& parties) {
    return parties[random_.roll() % parties.size()];
  }
  Hosts some_of(Hosts hosts) {
    for (HostId host = 0; host < world_.network.hosts(); ++host)
      hosts[host] = hosts[host] && random_.chance(0.5);
    return hosts;
  }
  Hosts everyone() const { return world_.relay_hosts() | world_.client_hosts(); }
  void note(std::string_view what) { world_.observer.count(what); }

  World world_;
  Dice& random_ = world_.random;
  Forger forger_{world_};
  std::deque<MiningSite> sites_;
  std::vector<MiningSite*> turns_;  // each once for every step of its share
  std::deque<Exchange> exchanges_;
  std::deque<std::optional<Interference>> cuts_;
  Recording recording_;
  bool has_stated_shares_ = random_.chance(0.5);
  bool disk_was_emptied_ = false;
};

void DepositRun::draw_machines() {
  const ClientHost& server = world_.add_client({.serves_mbit = 200});
  overview::PoolPercent stated{{world_.roster->pools[kIdlePool].name, 0}};
  size_t pool = kIdlePool;
  for (int left = 100; left > 0;) {
    const int percent = std::min(left, kStepPercent * random_.one_of({1, 1, 2, 3, 4, 6}));
    left -= percent;
    // The first has a key of its own, since it may lie or be unlisted.
    const bool is_further_site = sites_.size() > 1 && random_.chance(0.3);
    pool += is_further_site ? 0 : 1;
    if (is_further_site) note("further sites");
    const bool is_listed = !sites_.empty() || percent > kStepPercent || random_.chance(0.6);
    if (!is_listed) note("unlisted miners");
    ClientHost& host = world_.add_client(
        {.pool_key = is_listed ? std::optional(pool) : std::nullopt, .site = std::to_string(left)});
    turns_.insert(turns_.end(), percent / kStepPercent,
                  &sites_.emplace_back(world_, host, percent));
    if (has_stated_shares_ && is_listed) stated[world_.roster->pools[pool].name] += percent;
  }
  exchanges_.emplace_back(world_, world_.add_client());
  ClientHost& behind = exchanges_.emplace_back(world_, world_.add_client()).host();
  behind.name_neighbour(server);
  for (const Tap& tap : both_ways(cut(only(behind.host()), world_.relay_hosts())))
    world_.network.add_tap(tap);
  for (RelayHost& relay : world_.relays) relay.pool_percent = stated;
  for (HostId one = 0; one < world_.network.hosts(); ++one) {
    for (HostId other = 0; other < one; ++other)
      world_.network.link(one, other) = draw_link(random_, 60ms, 0.02);
  }
}

void DepositRun::draw_liar() {
  if (MiningSite& first = sites_.front(); first.percent() == kStepPercent && random_.chance(0.5)) {
    note("lying pools");
    first.lies = true;
    return;
  }
  if (random_.chance(0.5)) return;
  const bool vouches = random_.chance(0.6);
  note(vouches ? "relays that vouch for all" : "relays that make up a rival");
  const wire::RelayId liar = any_of(world_.relays).id();
  const auto falsify = [=, this](Packet& packet) {
    auto survey = sealed_message<wire::Survey>(packet);
    if (!survey) return true;
    for (wire::SignedFinding& own : survey->findings) {
      if (own.relay != liar) continue;
      const uint8_t against = vouches ? 0 : 100;
      const wire::Finding lie{liar,
                              wire::root_of(survey->nonce, survey->branch),
                              {own.count.tip, {wire::Count::Step{0, against}}, against, 0},
                              vouches ? wire::Forks{} : wire::Forks{{{1, UINT32_MAX}}}};
      own = wire::SignedFinding::of(wire::sign(lie, world_.roster->chain, world_.relay_keys[liar]));
    }
    return forger_.reseal(packet, wire::Type::survey, encoded(*survey));
  };
  world_.network.add_tap({only(liar), everyone(), Harm::none, falsify});
}

std::vector<Tap> DepositRun::draw_cut() {
  Hosts inside = only(draw_by_power().host().host());
  if (random_.chance(0.5)) inside |= some_of(everyone());
  const Hosts outside = (random_.chance(0.8) ? everyone() : some_of(everyone())) & ~inside;
  const std::array<std::pair<std::string_view, Tap>, 5> kinds{
      {{"cuts", cut(inside, outside)},
       {"cuts of bodies", block_bodies(inside, outside)},
       {"delays", delay(world_, inside, outside, random_.between(2s, 15s))},
       {"replays", replay(world_, inside, outside, recording_, true)},
       {"heavy losses", heavy_loss(world_, inside, outside, 0.8)}}};
  const auto& [name, tap] = kinds.at(random_.roll() % kinds.size());
  note(name);
  if (random_.chance(0.6)) return both_ways(tap);
  note("faults of one way");
  return {random_.chance(0.5) ? tap : reversed(tap)};
}

void DepositRun::draw_restart(Time begin, Time end) {
  Scheduler& clock = world_.scheduler;
  const bool keeps_state = random_.chance(0.6);
  const auto restart = [&](auto& party) {
    clock.at(begin, [&party, keeps_state] { party.stop(keeps_state); });
    clock.at(end, [&party] { party.host().start(); });
  };
  const auto restart_relay = [&](RelayHost& relay, bool empties) {
    clock.at(begin, [&relay, empties] {
      relay.cut_power();
      if (empties) relay.harm_disk(DiskFault::empty);
    });
    clock.at(end, [&relay] { relay.start(); });
  };
  switch (random_.roll() % 4) {
    case 0:
      note("restarts of a site");
      return restart(draw_by_power());
    case 1:
      note("restarts of an exchange");
      return restart(any_of(exchanges_));
    case 2:
      note("restarts of all relays");
      for (RelayHost& relay : world_.relays) restart_relay(relay, false);
      return;
    default:
      // Two may hold the only copies of a block.
      const bool empties = !keeps_state && !std::exchange(disk_was_emptied_, true);
      note(empties ? "emptied disks" : "restarts of a relay");
      return restart_relay(any_of(world_.relays), empties);
  }
}

// The idle pool moves to the roster's other end, and the relays take that in turn.
void DepositRun::change_roster(Time begin) {
  note("changes of roster");
  world_.scheduler.at(begin, [this] {
    auto changed = std::make_shared<wire::Roster>(*world_.roster);
    std::ranges::rotate(changed->pools, changed->pools.begin() + 1);
    world_.roster = changed;
  });
  for (RelayHost& relay : world_.relays) {
    world_.scheduler.at(begin + relay.id() * 1s, [&relay] {
      relay.kill();
      relay.start();
    });
  }
}

void DepositRun::draw_fault(Time begin, Time end) {
  const uint64_t kind = random_.roll() % 10;
  if (kind < 5) {
    std::optional<Interference>& held = cuts_.emplace_back();
    world_.scheduler.at(begin, [&held, this] { held.emplace(world_.network, draw_cut()); });
    world_.scheduler.at(end, [&held] { held.reset(); });
  } else if (kind < 8) {
    draw_restart(begin, std::min(end, begin + random_.one_of<Duration>({100ms, 3s, 30s})));
  } else if (kind < 9) {
    note("wrong clocks");
    ClientHost& host = any_of(world_.clients);
    const auto skew = random_.one_of<Duration>({-1h, -10min, 10min, 25h});
    world_.scheduler.at(begin, [&host, skew] { host.set_skew(skew); });
  } else {
    change_roster(begin);
  }
}

// Stated shares say nothing of a pool's sites, so each has mined at least one block.
void DepositRun::mine_history() {
  for (int round = has_stated_shares_ ? 1 : 10; round > 0; --round) {
    for (MiningSite* site : turns_) {
      const Block& last = world_.blocks.best();
      const auto has_last = [&] { return &site->top() == &last; };
      if (!world_.run_until(has_last, 10s)) return;
      site->mine();
    }
  }
}

void DepositRun::expect_next_block_safe() {
  const Block& block = draw_by_power().mine();
  const auto counts = [&](const Exchange& exchange) { return exchange.counts(block); };
  if (world_.run_until([&] { return std::ranges::all_of(exchanges_, counts); }, kSafeWithin))
    return note("blocks that were safe in time");
  const Exchange& late = *std::ranges::find_if_not(exchanges_, counts);
  world_.observer.fail("deposits_held", "with nothing wrong, {} counts up to {} of {}: {}",
                       world_.network.name(late.host().host()), late.risk().safe_height,
                       block.height, to_string(late.risk().hold));
}

Outcome DepositRun::run() {
  draw_machines();
  world_.start_all();
  world_.scheduler.every(kReviewGap, kForever, [this] {
    for (MiningSite& site : sites_) site.advance();
    for (Exchange& exchange : exchanges_) exchange.review(sites_);
  });
  world_.run_for(kResyncTime + 2s);
  mine_history();
  draw_liar();
  recording_ = record(world_, everyone(), everyone());
  world_.run_for(kClientDeadline);
  expect_next_block_safe();

  const Time end = world_.now() + kFaultTime;
  for (uint64_t faults = random_.between(2, 6); faults > 0; --faults) {
    const Time begin = random_.between(world_.now(), end - 10s);
    draw_fault(begin, std::min(end, begin + random_.between(1s, kFaultTime)));
  }
  world_.scheduler.every(kBlockGap, end, [this] { draw_by_power().mine(); });
  world_.run_for(kFaultTime + kRecovery / 2);
  // One site leaves every rival behind.
  MiningSite& leader = *std::ranges::max_element(sites_, {}, [](const MiningSite& site) {
    return std::pair(site.top().work, site.percent());
  });
  for (uint32_t i = 0; i <= client::Risk::Limits{}.rival_within + 1; ++i) leader.mine();
  world_.run_for(kRecovery / 2);
  expect_next_block_safe();

  // The other families judge deadlines and sends.
  Outcome outcome = outcome_of(world_);
  std::erase_if(outcome.violations,
                [](const Violation& each) { return each.severity != Severity::wrong_answer; });
  return outcome;
}

}  // namespace

Outcome run_deposits(uint64_t seed, const TraceOptions& trace) {
  return DepositRun(seed, trace).run();
}

}  // namespace tessera::sim
