#include "check/facts.h"

#include "base/error.h"

namespace tessera::check {
namespace {

using Kind = Record::Kind;

template <class List>
auto& member(List& list, uint32_t index, std::string_view what) {
  if (index >= list.size()) {
    throw InputError("the history names {} {}, but the scenario has {}", what, index, list.size());
  }
  return list[index];
}

void set_from(Duration at, bool holds, Spans& spans) {
  spans = holds ? spans | Span{at} : spans & Span{-kForever, at};
}

}  // namespace

Duration ClientFacts::reached(const ledger::Work& work) const {
  const auto tip = std::ranges::find_if(tips, [&](const Record* t) { return t->work >= work; });
  return tip == tips.end() ? kForever : (*tip)->at;
}

Facts::Facts(const scenario::Scenario& scenario, const History& history)
    : clients(scenario.clients()), known(scenario.clients()), statements(scenario.relays) {
  index_blocks(scenario, history);
  for (const Record& record : history) {
    if (record.kind == Kind::serves && !record.ports.empty())
      server_at_[record.ports[0]] = record.who;
  }
  size_t submitted = 0;
  for (const Record& record : history) {
    if (record.kind == Kind::submit) blocks[index_.at(record.block)].number = submitted++;
    note(record);
  }
}

void Facts::index_blocks(const scenario::Scenario& scenario, const History& history) {
  std::vector<const Record*> chain;
  for (const Record& record : history) {
    if (record.kind == Kind::submit || record.kind == Kind::prefix) chain.push_back(&record);
  }
  // A block without work claims as much as its valid siblings, so this puts parents first.
  std::ranges::stable_sort(chain, {}, &Record::work);
  std::unordered_map<ledger::Hash, uint32_t> heights;
  for (const Record* record : chain) {
    const uint32_t height = heights[record->parent] + 1;
    heights[record->block] = height;
    if (record->kind == Kind::prefix) {
      prefix.emplace(record->block, record);
      prefix_work = record->work;
    } else if (index_.emplace(record->block, blocks.size()).second) {
      if (record->who >= scenario.pools) throw InputError("there is no pool {}", record->who);
      BlockFacts& block = blocks.emplace_back(BlockFacts{.submit = record, .height = height});
      if (index_.contains(record->parent)) block.parent = index_.at(record->parent);
      block.given.resize(scenario.relays);
      block.held.resize(scenario.relays);
      block.have.assign(scenario.clients(), kForever);
    }
  }
}

void Facts::note(const Record& record) {
  const auto found = index_.find(record.block);
  BlockFacts* block = found == index_.end() ? nullptr : &blocks[found->second];
  const auto client = [&]() -> ClientFacts& { return member(clients, record.who, "client"); };
  const auto earliest = [&](Duration& time) { time = std::min(time, record.at); };
  switch (record.kind) {
    case Kind::given:
      if (block) member(block->given, record.who, "relay").push_back(record.at);
      break;
    case Kind::held:
      if (block) member(block->held, record.who, "relay").push_back(record.at);
      break;
    case Kind::saved:
      if (block) earliest(block->saved);
      break;
    case Kind::announce:
      if (block) earliest(block->announced);
      [[fallthrough]];
    case Kind::sign:
      member(statements, record.who, "relay").push_back(&record);
      break;
    case Kind::have:
      earliest(client().admitted);
      if (block) earliest(block->have[record.who]);
      break;
    case Kind::tip:
      client().tips.push_back(&record);
      break;
    case Kind::status:
      set_from(record.at, record.state == client::Status::stale, client().stale);
      set_from(record.at, record.state == client::Status::fresh, client().fresh);
      if (record.state != client::Status::stale) earliest(client().admitted);
      break;
    case Kind::neighbours:
      note_neighbours(record);
      break;
    case Kind::neighbour_traffic:
      neighbour_bytes += record.amount;
      break;
    case Kind::lag:
      lags[record.reason] = std::max(
          lags[record.reason], Duration(std::min<uint64_t>(record.amount, kForever / 1us) * 1us));
      break;
    case Kind::start:
      start_ms = record.time_ms;
      break;
    case Kind::egress:
      egress_bytes += record.amount;
      break;
    case Kind::process:
      client().process = true;
      break;
    case Kind::inspected:
    case Kind::stored:
      member(statements, record.who, "relay");
      (block ? block->stored : inspected) |= scenario::only(record.who);
      break;
    default:
      break;
  }
}

// A port that no client has is an attacker's.
void Facts::note_neighbours(const Record& record) {
  std::vector<uint32_t> servers = record.servers;
  for (const std::string& port : record.ports) {
    if (const auto found = server_at_.find(port); found != server_at_.end())
      servers.push_back(found->second);
  }
  for (const uint32_t server : servers) member(clients, server, "client");
  scenario::replace_known(member(known, record.who, "client"), record.at, servers);
}

const BlockFacts* Facts::find(const ledger::Hash& hash) const {
  const auto found = index_.find(hash);
  return found == index_.end() ? nullptr : &blocks[found->second];
}

std::optional<ledger::Work> Facts::valid_work(const ledger::Hash& hash) const {
  if (const BlockFacts* block = find(hash); block && block->submit->valid)
    return block->submit->work;
  if (const auto found = prefix.find(hash); found != prefix.end()) return found->second->work;
  return std::nullopt;
}

std::string Facts::name(const ledger::Hash& hash) const {
  const std::string digits = hash.hex().substr(0, 12);
  const BlockFacts* block = find(hash);
  if (!block) return fmt::format("block {}", digits);
  return fmt::format("block {} ({})", block->number, digits);
}

}  // namespace tessera::check
