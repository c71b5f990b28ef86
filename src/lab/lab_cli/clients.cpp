#include "lab_cli/clients.h"

#include <numeric>

#include "lab_cli/relay_records.h"
#include "model/type_names.h"

namespace tessera::lab {
namespace {

using Kind = check::Record::Kind;

constexpr Duration kCollectPeriod = 250ms;
// A pool that has not sent its mempool by then is on a link that cannot carry it.
constexpr Duration kMempoolPatience = 10s;
constexpr uint64_t kIpAndUdpHeaderBytes = 28;

check::Json counted(const swarm::Counters& all) {
  const client::Counters& own = all.clients;
  return {{"datagrams_in", all.datagrams_in},
          {"bytes_in", all.bytes_in},
          {"datagrams_out", all.datagrams_out},
          {"neighbour_datagrams", all.neighbour_datagrams},
          {"lost", all.lost},
          {"queue_drops", all.queue_drops},
          {"socket_drops", all.socket_drops},
          {"compared_bytes", all.compared_bytes},
          {"private_copies", all.private_copies},
          {"dropped", own.dropped},
          {"requests", own.requests},
          {"timeouts", own.timeouts},
          {"refusals", own.refusals},
          {"data_bytes", own.data_bytes},
          {"duplicate_bytes", own.duplicate_bytes},
          {"forecast_bytes", own.forecast_bytes},
          {"failed_checks", own.failed_checks},
          {"cpu_ms", all.cpu / 1ms}};
}

std::vector<swarm::ClientId> members_of(const scenario::ClientClass& group) {
  std::vector<swarm::ClientId> members(group.count);
  std::iota(members.begin(), members.end(), group.first);
  return members;
}

}  // namespace

Clients::Clients(const scenario::Plan& plan, Blocks& blocks, const RunClock& clock, Part& part,
                 const ClientOptions& options)
    : plan_(plan),
      blocks_(blocks),
      clock_(clock),
      part_(part),
      chain_(options.roster->chain),
      rogues_(plan, blocks, clock, *options.roster),
      swarm_(
          part.connect(plan.scenario, swarm_setup(plan, blocks, rogues_, options, clock.venue()))),
      transactions_(plan, blocks, swarm_) {
  for (size_t index = 0; index < plan.blocks.size(); ++index)
    index_[blocks.planned(index).hash] = index;
  swarm_.start();
}

scenario::Chains Clients::chains(const scenario::Reach& reach) {
  std::ranges::move(swarm_.take_records(), std::back_inserter(early_));
  // By client and address: 0 for its public ones, and then the hidden ones.
  std::map<std::pair<uint32_t, uint32_t>, std::vector<uint32_t>> latest;
  for (const swarm::Record& seen : early_) {
    if (seen.kind == swarm::Record::Kind::neighbours) latest[{seen.client, 0}] = seen.servers;
    if (seen.kind == swarm::Record::Kind::hidden_neighbours)
      latest[{seen.client, seen.seq + 1}] = seen.servers;
  }
  for (const check::Json& theirs : part_.share(latest))
    latest.merge(theirs.get<decltype(latest)>());
  std::vector<scenario::KnownServers> known(plan_.clients.size());
  scenario::HiddenOutcomes hidden;
  for (const auto& [whose, servers] : latest) {
    const auto [client, address] = whose;
    scenario::KnownServers& own =
        address > 0 ? hidden[{client, address - 1}].known : known.at(client);
    for (const uint32_t server : servers) own[server] = scenario::kAlways;
  }
  return {plan_, reach, known, hidden};
}

size_t Clients::settle(Instant limit, const std::function<void()>& meanwhile) {
  size_t waiting = 0;
  do {
    waiting = part_.sum(swarm_.wait_for_admission(kCollectPeriod));
    meanwhile();
  } while (waiting > 0 && part_.sum(clock_.venue().now() < limit ? 0 : 1) == 0);
  if (blocks_.other_transactions().empty()) return waiting;
  swarm_.send_others_ahead();
  const Instant patience = std::min(limit, clock_.venue().now() + kMempoolPatience);
  do {
    clock_.venue().sleep_for(50ms);
  } while (swarm_.unsent_transactions() > 0 && clock_.venue().now() < patience);
  part_.wait_for_all();
  return waiting;
}

void Clients::schedule_faults(Timeline& timeline) {
  const std::vector<scenario::Event>& events = plan_.scenario.events;
  for (size_t index = 0; index < events.size(); ++index) {
    const scenario::Event& event = events[index];
    if (event.as<scenario::Hijack>()) {
      timeline.add(event.when, [this](Duration at) { apply_hijacks(at); });
    } else if (const auto* cut = event.as<scenario::Cut>()) {
      timeline.add(event.when, [this, cut](Duration at) { apply_cut(cut->client_class, at); });
    } else if (event.as<scenario::Rebind>()) {
      timeline.add(event.when.begin,
                   [this, moved = plan_.rebound(index)] { swarm_.rebind(moved); });
    }
  }
  for (const scenario::ClientClass& group : plan_.scenario.classes) {
    if (group.join_at)
      timeline.add(*group.join_at, [this, ids = members_of(group)] { swarm_.join(ids); });
  }
}

void Clients::apply_hijacks(Duration at) {
  std::vector<std::pair<const routing::Hijack*, swarm::Fate>> active;
  for (const auto& [index, hijack] : plan_.hijacks) {
    const scenario::Event& event = plan_.scenario.events[index];
    if (event.when.contains(at)) active.emplace_back(&hijack, event.as<scenario::Hijack>()->mode);
  }
  if (active.empty()) return swarm_.set_fates({});
  swarm_.set_fates([this, active](swarm::ClientId client, uint32_t address, swarm::Peer peer,
                                  swarm::Direction way) {
    const auto takes = [&](const routing::Hijack& hijack) {
      if (peer.kind == swarm::Peer::Kind::outsider) return false;
      if (peer.kind == swarm::Peer::Kind::client)
        return hijack.takes_between(peer.index, client, peer.address, address);
      // Each front has an address in each prefix.
      const uint32_t prefix = peer.address % plan_.scenario.prefixes_per_relay;
      return way == swarm::Direction::from_client
                 ? hijack.takes_to_relay(client, address, peer.index, prefix)
                 : hijack.takes_to_client(client, address, peer.index, prefix);
    };
    for (const auto& [hijack, fate] : active) {
      if (takes(*hijack)) return fate;
    }
    return swarm::Fate::pass;
  });
}

void Clients::apply_cut(uint32_t client_class, Duration at) {
  swarm::Cut state = swarm::Cut::none;
  for (const scenario::Event& event : plan_.scenario.events) {
    const auto* cut = event.as<scenario::Cut>();
    if (!cut || cut->client_class != client_class || !event.when.contains(at)) continue;
    state = cut->replay ? swarm::Cut::replay : swarm::Cut::drop;
  }
  swarm_.cut(members_of(plan_.scenario.classes[client_class]), state);
}

void Clients::schedule_blocks(Timeline& timeline, const scenario::Reach& reach,
                              const scenario::Chains& chains) {
  transactions_.schedule(timeline, reach, chains);
  std::vector<scenario::Spans> ways = chains.ways();
  size_t here = 0;
  for (uint32_t client = 0; client < ways.size(); ++client) {
    ways[client] = part_.runs(client) ? ways[client] & ~chains.rogue(client) : scenario::Spans{};
    here += part_.runs(client) ? 1 : 0;
  }
  if (here == 0) return;
  progress_.emplace(plan_, std::move(ways), here);
  // A little early, because reading the counters takes a few milliseconds.
  timeline.add(-kCollectPeriod, [this] {
    at_first_block_ = swarm_.counters();
    swarm_.take_lag();
  });
  for (size_t index = 0; index < plan_.blocks.size(); ++index) {
    const scenario::PlannedBlock& planned = plan_.blocks[index];
    const uint32_t pool = plan_.scenario.client_of_pool(planned.pool);
    if (part_.runs(pool)) timeline.add(planned.at, [this, index, pool] { submit(index, pool); });
  }
  timeline.repeat({kCollectPeriod / 2, plan_.run.end}, kCollectPeriod, [this] {
    collect();
    progress_->show(clock_.now());
  });
}

void Clients::submit(size_t index, swarm::ClientId pool) {
  const miner::Mined& mined = blocks_.planned(index);
  if (!mined.block) {
    // No honest client can hold a body that does not match its header. An attacker sends it.
    record({.kind = swarm::Record::Kind::submit,
            .at = clock_.venue().now(),
            .client = pool,
            .block = mined.hash});
    return;
  }
  const scenario::PlannedBlock& planned = plan_.blocks[index];
  swarm_.submit(pool, mined.block,
                {.first = {planned.via.begin(), planned.via.end()},
                 .timeout = plan_.run.end - planned.at + 1s});
}

void Clients::collect() {
  for (const swarm::Record& seen : std::exchange(early_, {})) record(seen);
  for (const swarm::Record& seen : swarm_.take_records()) record(seen);
}

void Clients::record(const swarm::Record& seen) {
  // In the order of swarm::Record::Kind.
  constexpr std::array kKinds{Kind::submit,
                              Kind::saved,
                              Kind::unsaved,
                              Kind::announce,
                              Kind::have,
                              Kind::tip,
                              Kind::status,
                              Kind::neighbours,
                              Kind::serves,
                              Kind::roster,
                              Kind::hidden_neighbours,
                              Kind::left_hidden,
                              Kind::exposed,
                              Kind::hold};
  check::Record record{.kind = kKinds.at(static_cast<size_t>(seen.kind)),
                       .state = seen.status,
                       .who = seen.client,
                       .at = clock_.at(seen.at),
                       .block = seen.block,
                       .work = seen.work,
                       .time_ms = seen.time_ms,
                       .seq = seen.seq,
                       .arrival = seen.arrival,
                       .servers = seen.servers,
                       .reason = seen.reason};
  for (const wire::RelayId relay : seen.receipts) record.relays |= scenario::only(relay);
  for (const wire::Endpoint& port : seen.ports) record.ports.push_back(to_string(port));
  if (record.kind == Kind::announce) record.who = seen.relay;
  const auto planned = index_.find(seen.block);
  if (record.kind == Kind::submit) {
    const miner::Mined& mined = blocks_.planned(planned->second);
    record.who -= plan_.scenario.nodes;
    record.parent = mined.header.parent;
    record.work = mined.work;
    record.valid = mined.valid;
    record.amount = mined.bytes.size();

  } else if (record.kind == Kind::have && planned != index_.end()) {
    progress_->count(planned->second, record.who, record.at);
  }
  history_.push_back(std::move(record));
}

void Clients::record_setting(check::History& history) const {
  const WallTime start = clock_.venue().wall() - clock_.now() / 1ms * 1ms;
  history.push_back({.kind = Kind::start, .time_ms = start.time_since_epoch().count()});
  // A relay announces the genesis block until it is given another.
  const ledger::Anchor genesis = ledger::Anchor::genesis(chain_);
  ledger::Work work = genesis.work;
  const bool replays_prefix =
      std::ranges::any_of(plan_.scenario.events, &scenario::Event::empties_disk);
  history.push_back({.kind = Kind::prefix, .block = genesis.header.hash(), .work = work});
  for (size_t left = blocks_.prefix().size(); const ledger::BlockPtr& block : blocks_.prefix()) {
    work = work + ledger::work_of(block->header().bits);
    if (left-- > kRecordedBlocks && !replays_prefix) continue;
    history.push_back({.kind = Kind::prefix,
                       .block = block->hash(),
                       .parent = block->header().parent,
                       .work = work,
                       .amount = block->bytes().size()});
  }
  for (swarm::ClientId id = 0; id < plan_.clients.size(); ++id) {
    if (swarm_.is_process(id)) history.push_back({.kind = Kind::process, .who = id});
  }
  for (const scenario::PlannedRogue& rogue : plan_.rogues) {
    history.push_back({.kind = Kind::rogue, .who = rogue.client, .at = rogue.when.begin});
  }
}

void Clients::stop(check::History& history, check::Measurements& measured) {
  const swarm::Lag lag = swarm_.take_lag();
  const swarm::Counters totals = swarm_.counters();
  swarm_.stop();
  collect();

  if (part_.leads()) record_setting(history);
  history.push_back(lag_record(plan_.run.end, check::kSwarmPart, lag.worst_own));
  std::ranges::move(std::exchange(history_, {}), std::back_inserter(history));

  check::Json counts = counted(totals);
  const check::Json earlier = counted(at_first_block_);
  for (const auto& [name, count] : counts.items())
    count = count.get<int64_t>() - earlier[name].get<int64_t>();
  history.push_back({.kind = Kind::egress,
                     .at = plan_.run.end,
                     .amount = totals.bytes_in + kIpAndUdpHeaderBytes * totals.datagrams_in});
  history.push_back(
      {.kind = Kind::neighbour_traffic,
       .at = plan_.run.end,
       .amount = totals.neighbour_bytes + kIpAndUdpHeaderBytes * totals.neighbour_datagrams});
  for (size_t type = 0; type < totals.sends.size(); ++type) {
    const uint64_t sends = totals.sends[type] - at_first_block_.sends[type];
    if (sends == 0) continue;
    const std::string name = model::type_name(static_cast<wire::Type>(type));
    counts["sends_by_type"][name] = sends;
    history.push_back({.kind = Kind::sends, .at = plan_.run.end, .amount = sends, .reason = name});
  }
  counts["lag_median_us"] = lag.median / 1us;
  counts["lag_p99_us"] = lag.p99 / 1us;
  counts["lag_worst_us"] = lag.worst / 1us;
  measured.details["swarm"] = std::move(counts);
  measured.exchanges = [this](uint32_t client) {
    return swarm_.exchanges(client, clock_.instant({}));
  };
}

}  // namespace tessera::lab
