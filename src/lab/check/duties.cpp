#include "check/duties.h"

namespace tessera::check {
namespace {

// Relays may refuse a block from when they could have been given a rival with as much work, whose
// branch leaves the block's kForkWindow or more below the rival.
Duration too_deep_from(const Facts& facts, size_t index) {
  const BlockFacts& block = facts.blocks[index];
  if (facts.blocks.back().height < wire::kForkWindow) return kForever;
  std::vector<bool> is_ancestor(facts.blocks.size());
  uint32_t root = block.height;
  for (std::optional<size_t> at = index; at; at = facts.blocks[*at].parent, --root)
    is_ancestor[*at] = true;
  std::vector<uint32_t> fork_heights;
  Duration from = kForever;
  for (const BlockFacts& rival : facts.blocks) {
    const uint32_t fork = is_ancestor[fork_heights.size()] ? rival.height
                          : rival.parent                   ? fork_heights[*rival.parent]
                                                           : std::min(root, rival.height - 1);
    fork_heights.push_back(fork);
    if (rival.valid && rival.work >= block.work && fork < block.height &&
        rival.height >= fork + wire::kForkWindow) {
      from = std::min(from, rival.released);
    }
  }
  return from;
}

Spans undamaged(const BlockFacts& block, uint32_t relay) {
  Spans damaged;
  for (const Duration at : block.damaged[relay]) {
    const auto again = std::ranges::upper_bound(block.held[relay], at);
    damaged |= Span{at, again != block.held[relay].end() ? *again : kForever};
  }
  return ~damaged;
}

// The best of its addresses', with or without the hidden ones.
Connection connection(const ClientConditions& client, uint32_t relay, bool hidden) {
  const Connection& open = client.relays[relay];
  if (!hidden || client.hidden.empty()) return open;
  return {open.whole | client.hidden[relay].whole, open.impaired | client.hidden[relay].impaired};
}

}  // namespace

Spans on_disk(const std::vector<Duration>& held, const RelayConditions& relay) {
  Spans spans;
  for (const Duration at : held) spans |= Span{at, relay.next_disk_loss(at)};
  return spans;
}

Spans Ways::through(const std::vector<Spans>& by_relay) const {
  Spans spans;
  for (size_t relay = 0; relay < to_relay.size(); ++relay)
    spans |= to_relay[relay] & by_relay[relay];
  return spans;
}

Duties::Duties(Conditions run_conditions, const Facts& run_facts)
    : conditions(std::move(run_conditions)),
      facts(run_facts),
      liveness(conditions.relays, conditions.leeway.resync, conditions.leeway.backlog) {
  for (uint32_t relay = 0; relay < conditions.relays.size(); ++relay)
    live.push_back(liveness.live(relay));
  find_sources();
  find_debts();
  form_cohorts();
}

void Duties::find_sources() {
  for (const BlockFacts& block : facts.blocks) {
    BlockDuties duties{.owed = std::vector<Spans>(relays())};
    if (block.valid) duties.wanted = Span{-kForever, too_deep_from(facts, blocks.size())};
    for (uint32_t relay = 0; relay < relays(); ++relay) {
      const RelayConditions& its = conditions.relays[relay];
      duties.on_disk.push_back(on_disk(block.held[relay], its));
      duties.intact.push_back(duties.on_disk.back() & undamaged(block, relay));
      Spans& given = duties.given.emplace_back();
      for (const Duration at : block.given[relay]) given |= Span{at, its.next_crash(at)};
      const Spans has = block.valid ? duties.intact.back() | given : Spans{};
      duties.source.push_back(has &
                              (block.parent ? blocks[*block.parent].source[relay] : live[relay]));
    }
    blocks.push_back(std::move(duties));
  }
}

// A deep branch is wanted again, whole, while a relay can give a block of it that is.
void Duties::find_debts() {
  for (size_t index = blocks.size(); index-- > 0;) {
    BlockDuties& duties = blocks[index];
    const std::optional<size_t> parent = facts.blocks[index].parent;
    for (uint32_t relay = 0; relay < relays(); ++relay) {
      const Spans source = duties.source[relay] & duties.wanted;
      if (parent) blocks[*parent].wanted |= source;
      for (uint32_t peer = 0; peer < relays(); ++peer)
        duties.owed[peer] |= source & liveness.connected(relay, peer);
    }
  }
}

Spans Duties::path(uint32_t client, uint32_t relay, bool hidden) const {
  const ClientConditions& its = conditions.clients[client];
  Spans path = connection(its, relay, hidden).whole & its.running & ~its.unfit;
  if (!its.joined) return path;
  const Span outside{-kForever, facts.clients[client].admitted};
  return path & ~(conditions.relays[relay].flooded & outside);
}

Spans Duties::by_path(uint32_t client, const std::vector<Spans>& by_relay, bool hidden) const {
  Spans spans;
  for (uint32_t relay = 0; relay < relays(); ++relay) {
    if (!by_relay[relay].empty()) spans |= path(client, relay, hidden) & by_relay[relay];
  }
  return spans;
}

std::vector<Spans> Duties::by_links(const scenario::ServerLinks& links,
                                    const std::vector<Spans>& by_relay, bool hidden) const {
  const auto own = [&](uint32_t relay) {
    std::vector<Spans> paths(conditions.clients.size());
    for (uint32_t client = 0; client < paths.size() && !by_relay[relay].empty(); ++client)
      paths[client] = path(client, relay, hidden) & by_relay[relay];
    return paths;
  };
  std::vector<Spans> ways = links.extend(own, relays(), {.hidden = hidden});
  for (size_t client = 0; const ClientConditions& its : conditions.clients) {
    ways[client] = ways[client] & its.running & ~its.unfit;
    ++client;
  }
  return ways;
}

// When a client may hear the relay: it runs, and is live or has announced since its last restart.
// One that only waits for its peers leaves its clients cut off.
Spans Duties::audible(uint32_t relay) const {
  Spans silent;
  for (const Span& crash : conditions.relays[relay].crashes)
    silent |= Span{crash.end, facts.first_statement(relay, crash.end)};
  return live[relay] | (liveness.running(relay) & ~silent);
}

std::vector<Spans> Duties::open_ways(scenario::ServerLinks::Use use) const {
  const auto own = [&](uint32_t relay) {
    std::vector<Spans> paths;
    paths.reserve(conditions.clients.size());
    for (const ClientConditions& client : conditions.clients)
      paths.push_back(connection(client, relay, use.hidden).whole & live[relay]);
    return paths;
  };
  return conditions.links.extend(own, relays(), use);
}

std::vector<Spans> Duties::deaf_to(const std::vector<Spans>& by_relay) const {
  const auto own = [&](uint32_t relay) {
    std::vector<Spans> paths;
    paths.reserve(conditions.clients.size());
    for (const ClientConditions& client : conditions.clients)
      paths.push_back(connection(client, relay, true).passable() & by_relay[relay]);
    return paths;
  };
  std::vector<Spans> hears =
      conditions.links.extend(own, relays(), {.through = scenario::ServerLinks::Through::any});
  for (size_t client = 0; client < hears.size(); ++client)
    hears[client] = conditions.clients[client].running & ~hears[client];
  return hears;
}

void Duties::form_cohorts() {
  std::vector<Spans> audibles;
  std::vector<Spans> well_linked;
  std::vector<Spans> unaware;
  std::vector<std::vector<Spans>> to_relay;
  for (uint32_t relay = 0; relay < relays(); ++relay) {
    const Spans hears_half = liveness.hears_half(relay, false);
    audibles.push_back(audible(relay));
    well_linked.push_back(audibles.back() & hears_half);
    unaware.push_back(audibles.back() & ~(~hears_half).settled(kNoticeTime));
    std::vector<Spans> only_it(relays());
    only_it[relay] = kAlways;
    to_relay.push_back(by_links(conditions.links, only_it));
  }
  std::vector<Spans> direct;
  for (const ClientConditions& client : conditions.clients) {
    Spans& own = direct.emplace_back();
    for (uint32_t relay = 0; relay < relays(); ++relay)
      own |= client.relays[relay].whole & live[relay];
  }
  const std::vector<Spans> in_public = open_ways({.hidden = false});
  const std::vector<Spans> anywhere = open_ways({});
  const std::vector<Spans> unheard = deaf_to(audibles);
  const std::vector<Spans> isolated = deaf_to(well_linked);
  const std::vector<Spans> told_isolated = deaf_to(unaware);
  std::map<Ways, uint32_t> numbers;
  for (uint32_t client = 0; client < direct.size(); ++client) {
    const Spans joined = Span{conditions.clients[client].joined.value_or(-kForever)};
    Ways ways{.no_relay_path = joined & ~direct[client],
              .hidden_only = anywhere[client] & ~in_public[client],
              .cut_off = joined & ~anywhere[client],
              .unheard = unheard[client],
              .isolated = isolated[client],
              .told_isolated = told_isolated[client]};
    for (const std::vector<Spans>& by_client : to_relay) ways.to_relay.push_back(by_client[client]);
    ways.served = ways.through(live);
    const auto [entry, is_new] = numbers.try_emplace(ways, cohorts.size());
    if (is_new) cohorts.push_back({std::move(ways)});
    cohorts[entry->second].clients.push_back(client);
    cohort_of_.push_back(entry->second);
  }
}

std::vector<Span> Duties::deadlines(const Spans& owed, Duration allowed) const {
  allowed += conditions.leeway.backlog;
  std::vector<Span> due;
  for (const Span& span : owed& conditions.run) {
    if (span.length() >= allowed) due.push_back({span.begin, span.begin + allowed});
  }
  return due;
}

bool Duties::predates(const BlockFacts& block, uint32_t client) const {
  const std::optional<Duration> join = conditions.clients[client].joined;
  if (!join) return false;
  const ClientFacts& seen = facts.clients[client];
  const bool flooded = std::ranges::any_of(conditions.relays, [&](const RelayConditions& relay) {
    return relay.flooded.contains(*join);
  });
  if (block.released < (flooded ? seen.admitted : *join)) return true;
  // A block can also be overtaken while the client is still being admitted.
  const Record* first = seen.tips.empty() ? nullptr : seen.tips.front();
  return first != nullptr && first->work > block.work && block.released < first->at &&
         first->at <= *join + scenario::kClientDeadline;
}

}  // namespace tessera::check
