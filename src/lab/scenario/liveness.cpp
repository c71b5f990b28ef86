#include "scenario/liveness.h"

#include <algorithm>

namespace tessera::scenario {
namespace {

// A signal lands a little after its time, so what is recorded meanwhile is lost as well.
Duration next_of(const std::vector<Span>& kills, Duration moment) {
  Duration next = kForever;
  for (const Span& kill : kills) {
    if (kill.end > moment) next = std::min(next, std::max(moment, kill.begin));
  }
  return next;
}

}  // namespace

Duration RelayConditions::next_crash(Duration moment) const { return next_of(crashes, moment); }

Duration RelayConditions::next_disk_loss(Duration moment) const {
  return next_of(disk_losses, moment);
}

Duration RelayConditions::backlog_at(Duration moment) const {
  Duration total{};
  for (const Lack& lack : lacks) {
    if (lack.when.contains(moment)) total += lack.replay_time;
  }
  return total;
}

Liveness::Liveness(std::vector<RelayConditions> relays, Duration resync_time, Duration backlog)
    : relays_(std::move(relays)),
      able_(relays_.size()),
      live_(relays_.size()),
      overdue_(relays_.size()) {
  const auto count = static_cast<uint32_t>(relays_.size());
  std::vector<Spans> slow_running;
  for (const RelayConditions& relay : relays_) {
    slow_running.push_back(relay.slow_running);
    running_.push_back(relay.slow_running & relay.fast_running);
  }
  // Questions and answers go round a dead link.
  const Matrix answers = routes(0s, slow_running);
  const Duration restart_time = kRestartGrace + backlog;
  // One relay's return can let another's resync finish. Each round only adds live moments.
  for (std::vector<Spans> before; before != live_;) {
    before = live_;
    for (uint32_t relay = 0; relay < count; ++relay) {
      live_[relay] |= running_[relay].settled(restart_time) &
                      resynced(relay, answers[relay], resync_time + backlog, restart_time);
    }
  }
  connected_ = routes(kHealGrace, live_);
  const Matrix by_any_route = routes(0s, live_);
  for (uint32_t a = 0; a < count; ++a) {
    for (uint32_t b = 0; b < count; ++b) {
      connected_[a][b] =
          (connected_[a][b] | by_any_route[a][b].settled(kHealGrace)) & live_[a] & live_[b];
    }
  }
}

// The transitive closure of the links. The two ends need not pass anything on.
Liveness::Matrix Liveness::routes(Duration heal_grace, const std::vector<Spans>& passes_on) const {
  Matrix ways;
  for (const RelayConditions& relay : relays_) {
    std::vector<Spans>& from = ways.emplace_back();
    for (const Connection& link : relay.mesh) from.push_back(link.whole.settled(heal_grace));
  }
  for (size_t through = 0; through < ways.size(); ++through) {
    for (std::vector<Spans>& from : ways) {
      const Spans first_leg = from[through] & passes_on[through];
      for (size_t to = 0; to < ways.size(); ++to) from[to] |= first_leg & ways[through][to];
    }
  }
  return ways;
}

Spans Liveness::hears_half(uint32_t relay, bool surely) const {
  std::vector<Spans> heard;
  for (const Connection& link : relays_[relay].mesh) {
    heard.push_back((surely ? link.whole : link.passable()) & relays_[heard.size()].slow_running);
  }
  return at_least((relays_.size() + 1) / 2, heard);
}

// The restart rule: all peers answer; or the disk is trusted, and a live peer or half of the roster
// answers.
Spans Liveness::resynced(uint32_t relay, const std::vector<Spans>& routes, Duration resync_time,
                         Duration restart_time) {
  const RelayConditions& self = relays_[relay];
  std::vector<Spans> answers;
  Spans live_peer;
  for (uint32_t peer = 0; peer < relays_.size(); ++peer) {
    if (peer == relay) continue;
    answers.push_back(routes[peer] & relays_[peer].slow_running);
    live_peer |= routes[peer] & live_[peer];
  }
  const Spans all = at_least(answers.size(), answers);
  const Spans enough = all | live_peer | at_least(std::max<size_t>(1, answers.size() / 2), answers);

  Spans trusted;
  const auto trust_from = [&](Duration moment) {
    trusted |= Span{moment, self.next_disk_loss(moment)};
  };
  trust_from(-kForever);
  std::ranges::for_each(self.recoveries, trust_from);
  Spans spans;
  for (const Span& life : self.slow_running & ~self.unfit) {
    if (life.begin == kAlways.begin) {
      spans |= life;
      continue;
    }
    const Spans able = ((all & ~self.work_lost) | (enough & trusted)) & life & ~self.misled;
    able_[relay] |= able;
    Spans done = able.settled(resync_time) & Span{life.begin + restart_time, life.end};
    Spans overdue;
    for (const Span& spell : able) {
      const Duration backlog = self.backlog_at(spell.begin);
      if (backlog <= kLongBacklog) continue;
      const Spans silent = self.yet_to_advertise & spell;
      const Span late{spell.begin + kRestartGrace + backlog, spell.end};
      done = done & (~silent | late);
      overdue |= silent & late;
    }
    if (done.empty()) continue;
    overdue_[relay] |= overdue;
    trust_from(done.begin()->begin);
    spans |= Span{done.begin()->begin, life.end};
  }
  return spans;
}

}  // namespace tessera::scenario
