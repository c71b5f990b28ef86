// Progress: what must have happened by now, given who has been live and reachable.
#include <utility>

#include "sim/world.h"
#include "transfer/pacer.h"

namespace tessera::sim {
namespace {

// No promise names these two. They keep "never" from passing for "not yet".
constexpr Duration kSavedDeadline = 5s;
constexpr Duration kFreshDeadline = 6s;

// The client's own timer fires at the deadline, and its process needs a turn.
constexpr Duration kTimerSlack = 1ms;

}  // namespace

void Checker::review() {
  if (!world_.options.has_deadlines) return;
  if (violation_) return;
  for (const Block& block : world_.blocks.all()) {
    if (!block.valid) continue;
    check_relays_hold(block);
    for (const ClientHost& client : world_.clients) check_client_holds(client, block);
  }
  for (const Submission& submission : submissions_) check_submission(submission);
  for (const ClientHost& client : world_.clients) check_staleness(client);
  liveness_.update();
  update_sources();
  for (const RelayHost& relay : world_.relays) check_advertising(relay);
  for (const ClientHost& client : world_.clients) check_freshness(client);
}

bool Checker::overdue(Time since, Duration allowed) const {
  return world_.now() > since + allowed + liveness_.catch_up;
}

void Checker::update_sources() {
  if (!world_.options.has_deadlines) return;
  for (Liveness::Relay& relay : liveness_.relays) relay.intact = {};
  for (const Block& block : world_.blocks.all()) {
    BlockState& self = state(block);
    for (size_t relay = 0; relay < world_.relays.size(); ++relay) {
      const bool rooted = block.parent == nullptr || state(*block.parent).source[relay];
      self.source[relay].update(
          rooted && ((self.held[relay] && !self.rotten[relay]) || self.given[relay]), world_.now());
      ledger::Work& intact = liveness_.relays[relay].intact;
      if (self.source[relay] && self.held[relay]) intact = std::max(intact, block.work);
    }
  }
}

// Whether it is on a best chain that any relay was given, or leaves each within the window.
bool Checker::in_fork_window(const Block& block) const {
  for (const Block& rival : world_.blocks.all()) {
    if (rival.index >= blocks_.size() || rival.work < block.work) continue;
    if (blocks_[rival.index].released == kForever || rival.descends_from(block)) continue;
    const Block* fork = &block;
    while (fork->parent != nullptr && !rival.descends_from(*fork)) fork = fork->parent;
    if (rival.height >= fork->height + wire::kForkWindow) return false;
  }
  return true;
}

// When the clock of this block started at this relay: since when a live relay that it can reach
// has had the block and its ancestors.
Time Checker::owed_since(const Block& block, size_t relay) {
  Time earliest = kForever;
  for (size_t source = 0; source < world_.relays.size(); ++source) {
    earliest = std::min(earliest, std::max(state(block).source[source].time(),
                                           liveness_.relays[relay].connected[source].time()));
  }
  return earliest;
}

// P1, and with it the last clause of P3.
void Checker::check_relays_hold(const Block& block) {
  for (size_t relay = 0; relay < world_.relays.size(); ++relay) {
    if (state(block).held[relay]) continue;
    const Time since = owed_since(block, relay);
    if (!overdue(since, kMeshDeadline) || !in_fork_window(block)) continue;
    fail("P1", "r{} lacks {}, owed since {:.3f} s", relay, brief(block.hash), to_seconds(since));
  }
}

// P2. A client is owed the tip, and every block that was new after it had its first one. A chain
// owes it the tip too, and the blocks that were new to every server on it since that last started.
void Checker::check_client_holds(const ClientHost& client, const Block& block) {
  const bool is_new = state(block).released != kForever &&
                      state(block).released > clients_[client.index()].first_tip;
  const bool lacks_block = is_new && !client.holds(block);
  const bool lacks_work = client.tip() == nullptr || client.tip()->work < block.work;
  if (!lacks_block && !lacks_work) return;
  const PerRelay<Time> chains = liveness_.chains(client.index(), [&](size_t server) {
    const Time following = std::max(clients_[server].started, clients_[server].first_tip);
    return lacks_work || state(block).released > following ? Time{} : kForever;
  });
  for (size_t relay = 0; relay < world_.relays.size(); ++relay) {
    const Time path = liveness_.clients[client.index()].path[relay].time();
    const Time since = std::max(owed_since(block, relay), std::min(path, chains[relay]));
    if (!overdue(since, kClientDeadline) || !in_fork_window(block)) continue;
    fail("P2", "{} lacks {}{}, owed through {}r{} since {:.3f} s", name(client),
         lacks_work ? "the work of " : "", brief(block.hash),
         chains[relay] < path ? "a chain to " : "", relay, to_seconds(since));
  }
}

// A pool with a path gets its block to a live relay in 2 s, and the time that its uplink needs for
// all that it is submitting.
void Checker::check_submission(const Submission& submission) {
  const Block& block = *submission.block;
  const ClientHost& client = *submission.client;
  if (!block.valid || liars_[client.host()]) return;
  const bool arrived = std::ranges::any_of(world_.relays, [&](const RelayHost& relay) {
    return state(block).held[relay.id()] || state(block).given[relay.id()];
  });
  if (arrived) state(block).arrived = world_.now();
  double bytes = 0;
  for (const Submission& each : submissions_) {
    if (each.client == &client) bytes += static_cast<double>(each.block->bytes.size());
  }
  const Duration uplink =
      from_seconds(bytes / transfer::mbit_to_bytes_per_s(client.spec().line.up_mbit));

  for (size_t relay = 0; relay < world_.relays.size(); ++relay) {
    const auto& first = submission.how.first;
    if (submission.how.only_first && std::ranges::find(first, relay) == first.end()) continue;
    const Time since = std::max({submission.time, liveness_.relays[relay].live.time(),
                                 liveness_.clients[client.index()].path[relay].time(),
                                 state(*block.parent).source[relay].time()});
    if (!overdue(since, kMeshDeadline + uplink)) continue;
    // If the only relay that had it has died, the pool must first find that out.
    if (world_.now() > state(block).arrived + kSavedDeadline && in_fork_window(block)) {
      fail("P1", "no relay was given {}, though {} could give it to r{} since {:.3f} s",
           brief(block.hash), name(client), relay, to_seconds(since));
    }
    check_saved(submission, relay, since + uplink);
  }
  if (!submission.how.only_first) check_carried(submission, uplink);
}

// A server takes a block only if it can check the work. Finding the way, and getting the block
// along it, may take as long as getting one down.
void Checker::check_carried(const Submission& submission, Duration uplink) {
  const Block& parent = *submission.block->parent;
  const PerRelay<Time> chains = liveness_.chains(submission.client->index(), [&](size_t server) {
    return world_.clients[server].knows_header_since(parent);
  });
  for (size_t relay = 0; relay < world_.relays.size(); ++relay) {
    const Liveness::Relay& model = liveness_.relays[relay];
    const Time since = std::max({submission.time, chains[relay], model.live.time(),
                                 model.hears_half.time(), state(parent).source[relay].time()});
    if (!overdue(since, kClientDeadline + uplink) || !in_fork_window(*submission.block)) continue;
    if (world_.now() > state(*submission.block).arrived + kSavedDeadline) {
      fail("P1", "no relay was given {}, though {} has had a chain to r{} since {:.3f} s",
           brief(submission.block->hash), name(*submission.client), relay, to_seconds(since));
    }
    check_saved(submission, relay, since + uplink);
  }
}

void Checker::check_saved(const Submission& submission, size_t relay, Time path_since) {
  const Block& block = *submission.block;
  for (size_t peer = 0; peer < world_.relays.size(); ++peer) {
    const Time since = std::max({path_since, liveness_.relays[relay].hears[peer].time(),
                                 owed_since(block, relay), owed_since(block, peer)});
    if (peer == relay || !overdue(since, kSavedDeadline) || !in_fork_window(block)) continue;
    fail("P3", "{} has not been told that {} is saved, which r{} and r{} could say since {:.3f} s",
         name(*submission.client), brief(block.hash), relay, peer, to_seconds(since));
  }
}

void Checker::check_advertising(const RelayHost& relay) {
  const Since& live = liveness_.relays[relay.id()].live;
  Time& checked = relays_[relay.id()].checked_live_since;
  if (!live || std::exchange(checked, live.time()) == live.time()) return;
  if (!relay.advertising()) {
    fail("P4", "r{} should be live, but is silent: {}", relay.id(), relay.report().silent_because);
  }
  ++tally_["relays that became live"];
}

// P8.
void Checker::check_staleness(const ClientHost& client) {
  const Liveness::Client& model = liveness_.clients[client.index()];
  const Time now = world_.now() - kTimerSlack;
  if (now > model.cut_off_since + kStaleDeadline && client.status() != client::Status::stale) {
    fail("P8", "{} is cut off since {:.3f} s and does not say stale", name(client),
         to_seconds(model.cut_off_since));
  }
  if (client.status() != client::Status::fresh) return;
  if (liars_.none() && now > model.isolated_since + kStaleDeadline) {
    fail("P8", "{} says fresh, but reaches no relay that hears half of the roster", name(client));
  }
  // A client that was paused gets one turn to notice.
  if (model.running.time() > now) return;
  for (const auto& [tip, heard] : clients_[client.index()].announced) {
    // Until its header connects, a tip is only one relay's claim.
    if (now <= heard + kStaleDeadline || now <= client.knows_header_since(*tip->parent)) continue;
    fail("P8", "{} says fresh, but lacks a tip announced at {:.3f} s", name(client),
         to_seconds(heard));
  }
}

// It recovers by itself, and a quiet spell is not stale.
void Checker::check_freshness(const ClientHost& client) {
  if (client.status() == client::Status::fresh || liars_.any()) return;
  const ClientState& self = clients_[client.index()];
  if (!self.announced.empty() || world_.now() <= last_release_ + kFreshDeadline) return;
  if (self.told > (client.tip() != nullptr ? client.tip()->work : ledger::Work{})) return;
  const PerRelay<Time> chains = liveness_.chains(client.index(), [](size_t) { return Time{}; });
  for (const RelayHost& relay : world_.relays) {
    const Liveness::Relay& model = liveness_.relays[relay.id()];
    const bool behind = self.seen[relay.id()].work > model.held ||
                        std::ranges::any_of(self.seen, [&](const Seen& seen) {
                          return client.tip() == nullptr || seen.work > client.tip()->work;
                        });
    const Time way =
        std::min(liveness_.clients[client.index()].path[relay.id()].time(), chains[relay.id()]);
    const Time since = std::max({model.live.time(), model.hears_half.time(), way});
    if (behind || !overdue(since, kFreshDeadline)) continue;
    fail("P8", "{} does not say fresh, though r{} could serve it since {:.3f} s", name(client),
         relay.id(), to_seconds(since));
  }
}

}  // namespace tessera::sim
