#include <fmt/ranges.h>

#include "scenario/values.h"

namespace tessera::scenario {
namespace {

using config::Table;
using config::Value;

// An event may begin this long before the first block.
constexpr double kEarliestSeconds = -600;
constexpr double kMostPacketsPerSecond = 1e9;
constexpr uint32_t kMostGreedyClients = 100'000;
constexpr uint32_t kDeepestFork = 2'000;
constexpr double kMostSkewSeconds = 10 * 365 * 86'400.0;

std::string text_of(const Table& table, std::string_view key, const std::string& fallback) {
  return table.get(key, fallback);
}

Part read_part(const Table& table) {
  return read_choice(table, "part", {"all", "fast", "slow"}, Part::all);
}

void read_flood(const Table& table, const Scenario& /*scenario*/, Event& event) {
  const Flood flood{
      .kind = read_choice(table, "kind", {"hello", "request", "garbage", "mixed", "replay"},
                          Flood::Kind::mixed),
      .packets_per_s = table.at("packets_per_s").between(1.0, kMostPacketsPerSecond),
      .spoof_clients = read_choice(table, "spoof", {"none", "clients"}, false),
      .train = table.get("train", Flood{}.train, 1U, Flood{}.train)};
  event.action = flood;
  event.details = fmt::format("{}, {:.0f} packets/s{}", text_of(table, "kind", "mixed"),
                              flood.packets_per_s, flood.spoof_clients ? " in clients' names" : "");
}

void read_greedy(const Table& table, const Scenario& /*scenario*/, Event& event) {
  Greedy greedy{table.at("clients").between(1U, kMostGreedyClients)};
  if (const auto quiet = table.find("quiet_s")) greedy.quiet = read_seconds(*quiet);
  if (const auto rate = table.find("joins_per_s")) {
    greedy.join_gap = from_seconds(1 / rate->between(0.001, 1e6));
  }
  greedy.renew = table.get("renew", false);
  greedy.modest = table.get("modest", false);
  greedy.lanes = table.get("lanes", false);
  event.action = greedy;
  event.details = fmt::format("{} clients", greedy.clients);
}

void read_poison(const Table& table, const Scenario& /*scenario*/, Event& event) {
  Poison poison{.per_s = table.get("per_s", 1.0, 0.001, 1e6), .bytes = read_block_bytes(table)};
  event.details = table.get<std::string>("kind");
  if (event.details == "mutant") {
    poison.kind = Poison::Kind::mutant;
  } else if (event.details == "stall") {
    poison.kind = Poison::Kind::stall;
  } else {
    poison.flaws = read_flaws(table.at("kind"), ", mutant, stall");
    event.details += fmt::format(", {:g} a second", poison.per_s);
  }
  event.action = poison;
}

void read_hijack(const Table& table, const Scenario& /*scenario*/, Event& event) {
  const Hijack hijack{
      {table.get<uint32_t>("prefixes"), table.get("cut_mining_percent", 0.0, 0.0, 100.0),
       read_choice(table, "aim", {"mining", "nodes", "pool-networks"}, routing::Aim::kMining)},
      read_choice(table, "mode", {"drop", "delay", "tamper", "replay"}, Hijack::Mode::drop)};
  event.action = hijack;
  event.details =
      fmt::format("{} prefixes, {}", hijack.order.prefixes, text_of(table, "mode", "drop"));
  if (table.find("aim")) event.details += ", aimed at " + table.get<std::string>("aim");
}

void read_cut(const Table& table, const Scenario& scenario, Event& event) {
  config::Keys names;
  for (const ClientClass& group : scenario.classes) names.push_back(group.name);
  const std::string name = table.at("class").one_of(names);
  const Cut cut{read_choice(table, "class", names, 0U),
                read_choice(table, "mode", {"drop", "replay"}, false)};
  event.action = cut;
  event.details = fmt::format("class {}{}", name, cut.replay ? ", replay" : "");
}

void read_front_fault(const Table& table, FrontFault::Kind kind, Event& event) {
  table.allow_only({"at_s", "for_s", "do", "relays", "fronts"});
  event.action = FrontFault{kind};
  event.details = fmt::format("fronts {}", members(event.fronts));
}

void read_cut_feed(const Table& table, const Scenario& /*scenario*/, Event& event) {
  read_front_fault(table, FrontFault::Kind::cut_feed, event);
}

void read_kill(const Table& table, const Scenario& /*scenario*/, Event& event) {
  if (table.find("fronts")) return read_front_fault(table, FrontFault::Kind::kill, event);
  const Kill kill{read_part(table),
                  read_choice(table, "disk", {"kept", "empty", "old"}, Kill::Disk::kept)};
  if (kill.part == Part::fast && kill.disk != Kill::Disk::kept) {
    table.at("disk").fail("must be \"kept\" if only the fast path is killed: it has no disk");
  }
  event.action = kill;
  event.details =
      fmt::format("{}, disk {}", text_of(table, "part", "all"), text_of(table, "disk", "kept"));
}

void read_pause(const Table& table, const Scenario& /*scenario*/, Event& event) {
  if (table.find("fronts")) return read_front_fault(table, FrontFault::Kind::pause, event);
  event.action = Pause{read_part(table)};
  event.details = text_of(table, "part", "all");
}

void read_partition(const Table& table, const Scenario& scenario, Event& event) {
  Partition partition{.one_way = table.get("one_way", false)};
  const Value sides = table.at("sides");
  std::vector<std::string> texts;
  RelaySet listed = 0;
  for (const Value& side : sides.list()) {
    if (!side.is_list()) side.fail("must be a list of lists of relays, such as [[0, 1], [2]]");
    const RelaySet set = read_relay_set(side, scenario.relays);
    if ((set & listed) != 0) side.fail("puts one relay on two sides");
    listed |= set;
    partition.sides.push_back(set);
    texts.push_back(fmt::format("{}", members(set)));
  }
  if (partition.sides.size() < 2) sides.fail("must have at least two sides");
  event.details =
      fmt::format("{}", fmt::join(texts, partition.one_way ? " cannot send to " : " from "));
  event.action = partition;
}

void read_clock(const Table& table, const Scenario& /*scenario*/, Event& event) {
  const Clock clock{table.at("skew_s").between(-kMostSkewSeconds, kMostSkewSeconds)};
  event.action = clock;
  event.details = fmt::format("{:+g} s", clock.skew_s);
}

void read_rebind(const Table& table, const Scenario& /*scenario*/, Event& event) {
  const Rebind rebind{table.get("share", 1.0, 0.0, 1.0)};
  event.action = rebind;
  event.details = fmt::format("{:g}% of the clients", 100 * rebind.share);
}

void read_fork(const Table& table, const Scenario& /*scenario*/, Event& event) {
  if (event.when.begin < 0s) table.at("at_s").fail("must not be before the first block");
  const Fork fork{table.at("depth").between(1U, kDeepestFork), read_block_bytes(table)};
  event.action = fork;
  event.details = fmt::format("{} blocks", fork.depth);
}

void read_rogue(const Table& table, const Scenario& scenario, Event& event) {
  if (!scenario.has_serving_class()) {
    table.fail("no client serves, so none can turn rogue; give a class a serving_percent");
  }
  const Rogue rogue{read_choice(table, "kind",
                                {"silent", "stall", "corrupt", "old", "invalid", "leave", "padded",
                                 "withholding", "mute", "hoarding", "asking", "mixed"},
                                Rogue::Kind::mixed),
                    table.get("share", 1.0, 0.0, 1.0)};
  event.action = rogue;
  event.details =
      fmt::format("{:g}% of the servers, {}", 100 * rogue.share, text_of(table, "kind", "mixed"));
}

void read_revoke(const Table& table, const Scenario& scenario, Event& event) {
  if (event.relays == all_of(scenario.relays)) {
    table.fail("`relays` must leave out a relay, from which the clients can get the new roster");
  }
  if (table.find("for_s")) table.at("for_s").fail("has no meaning here: a key is revoked for good");
  event.action = Revoke{};
  event.details = "a signed roster replaces the key";
}

struct Verb {
  std::string_view name;
  config::Keys keys;
  void (*read)(const Table&, const Scenario&, Event&);
};

std::vector<Verb> verbs() {
  return {{"flood", {"relays", "fronts", "kind", "packets_per_s", "spoof", "train"}, read_flood},
          {"greedy",
           {"relays", "clients", "quiet_s", "joins_per_s", "renew", "modest", "lanes"},
           read_greedy},
          {"poison", {"relays", "kind", "per_s", "bytes"}, read_poison},
          {"hijack", {"prefixes", "cut_mining_percent", "mode", "aim"}, read_hijack},
          {"cut", {"class", "mode"}, read_cut},
          {"kill", {"relays", "fronts", "part", "disk"}, read_kill},
          {"pause", {"relays", "fronts", "part"}, read_pause},
          {"cut-feed", {"relays", "fronts"}, read_cut_feed},
          {"partition", {"sides", "one_way"}, read_partition},
          {"clock", {"relays", "skew_s"}, read_clock},
          {"rebind", {"share"}, read_rebind},
          {"rogue", {"share", "kind"}, read_rogue},
          {"revoke", {"relays"}, read_revoke},
          {"fork", {"depth", "bytes"}, read_fork}};
}

}  // namespace

void read_events(const Table& top, Scenario& scenario) {
  const std::vector<Verb> known = verbs();
  const config::Keys common{"at_s", "for_s", "do"};
  config::Keys names;
  config::Keys any_key = common;
  for (const Verb& verb : known) {
    names.push_back(verb.name);
    std::ranges::copy(verb.keys, std::back_inserter(any_key));
  }
  for (const Table& table : top.tables("event", any_key)) {
    Event event{.name = table.at("do").one_of(names)};
    const Verb& verb = *std::ranges::find(known, event.name, &Verb::name);
    config::Keys keys = common;
    std::ranges::copy(verb.keys, std::back_inserter(keys));
    table.allow_only(keys);

    event.when.begin = read_seconds(table.at("at_s"), kEarliestSeconds);
    if (const auto length = table.find("for_s")) {
      // Even `for_s = 0` must kill before it restarts.
      event.when.end = event.when.begin + std::max<Duration>(read_seconds(*length), 1ms);
    }
    event.relays = read_relays(table, scenario.relays);
    const std::optional<Value> fronts = table.find("fronts");
    event.fronts = fronts ? read_relay_set(*fronts, scenario.fronts_per_relay)
                          : all_of(scenario.fronts_per_relay);
    verb.read(table, scenario, event);
    if (table.find("relays")) event.details += fmt::format("; relays {}", members(event.relays));
    scenario.events.push_back(std::move(event));
  }
}

}  // namespace tessera::scenario
