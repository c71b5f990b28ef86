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

void note_have(const Record& have, BlockFacts& block) {
  if (block.have[have.who] <= have.at) return;
  block.have[have.who] = have.at;
  if (have.arrival) block.arrivals[have.who] = &have;
}

bool releases(Record::Kind kind) {
  using enum Record::Kind;
  return kind == submit || kind == given || kind == held;
}

void note_status(const Record& record, ClientFacts& facts) {
  set_from(record.at, record.state == client::Status::stale, facts.stale);
  set_from(record.at, record.state == client::Status::fresh, facts.fresh);
  if (record.state != client::Status::stale) facts.admitted = std::min(facts.admitted, record.at);
}

}  // namespace

Duration ClientFacts::reached(const ledger::Work& work) const {
  const auto tip = std::ranges::find_if(tips, [&](const Record* t) { return t->work >= work; });
  return tip == tips.end() ? kForever : (*tip)->at;
}

Duration ClientFacts::knew_header(std::optional<size_t> block) const {
  if (!block) return -kForever;
  const auto found = headers.find(*block);
  return found != headers.end() ? found->second : kForever;
}

Facts::Facts(const History& history, uint32_t relays, uint32_t client_count, uint32_t first_pool)
    : clients(client_count), known(client_count), statements(relays), first_pool_(first_pool) {
  index_blocks(history);
  for (const Record& record : history) {
    if (record.kind == Kind::serves && !record.ports.empty())
      server_at_[record.ports[0]] = record.who;
  }
  for (const Record& record : history) note(record);
}

void Facts::index_blocks(const History& history) {
  std::vector<const Record*> chain;
  for (const Record& record : history) {
    if (record.kind == Kind::submit || record.kind == Kind::mined || record.kind == Kind::prefix)
      chain.push_back(&record);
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
      BlockFacts& block = blocks.emplace_back(BlockFacts{.hash = record->block,
                                                         .work = record->work,
                                                         .valid = record->valid,
                                                         .bytes = record->amount,
                                                         .height = height});
      if (index_.contains(record->parent)) block.parent = index_.at(record->parent);
      block.given = block.held = block.damaged = decltype(block.held)(statements.size());
      block.have.assign(clients.size(), kForever);
      block.arrivals.resize(clients.size());
    }
  }
}

void Facts::note(const Record& record) {
  const auto found = index_.find(record.block);
  BlockFacts* block = found == index_.end() ? nullptr : &blocks[found->second];
  const auto client = [&]() -> ClientFacts& { return member(clients, record.who, "client"); };
  const auto earliest = [&](Duration& time) { time = std::min(time, record.at); };
  if (block && releases(record.kind) && block->released == kForever) {
    block->released = record.at;
    block->number = released_++;
  }
  switch (record.kind) {
    case Kind::submit:
      if (block) note_submission(record, *block);
      break;
    case Kind::given:
      if (block) member(block->given, record.who, "relay").push_back(record.at);
      if (block) earliest(block->first_given);
      break;
    case Kind::held:
      if (block) member(block->held, record.who, "relay").push_back(record.at);
      break;
    case Kind::damaged:
      if (block) member(block->damaged, record.who, "relay").push_back(record.at);
      break;
    case Kind::saved:
    case Kind::refused:
    case Kind::withdrawn:
    case Kind::unconfirmed:
      if (block) note_result(record, *block);
      break;
    case Kind::heard:
    case Kind::attested:
      client().news.push_back(&record);
      break;
    case Kind::header:
      if (block) client().headers.try_emplace(found->second, record.at);
      break;
    case Kind::announce:
      if (block) earliest(block->announced);
      [[fallthrough]];
    case Kind::sign:
      member(statements, record.who, "relay").push_back(&record);
      break;
    case Kind::have:
      earliest(client().admitted);
      if (block) note_have(record, *block);
      break;
    case Kind::tip:
      client().tips.push_back(&record);
      break;
    case Kind::status:
      note_status(record, client());
      break;
    case Kind::neighbours:
    case Kind::hidden_neighbours:
      note_neighbours(record);
      break;
    case Kind::left_hidden:
      earliest(hidden[{record.who, record.seq}].exposed);
      left_hidden[record.block].insert(record.seq);
      break;
    case Kind::hold:
      holders[record.reason].insert(record.who);
      break;
    case Kind::neighbour_traffic:
      neighbour_bytes += record.amount;
      break;
    case Kind::sends:
      sends[record.reason] += record.amount;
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

void Facts::note_submission(const Record& submit, BlockFacts& block) {
  const uint64_t client = uint64_t{first_pool_} + submit.who;
  if (client >= clients.size()) throw InputError("there is no pool {}", submit.who);
  if (block.submit == nullptr) block.submit = &submit;
  block.submissions.push_back({&submit, static_cast<uint32_t>(client)});
}

// A `saved` need not name its submitter if there is only one.
void Facts::note_result(const Record& result, BlockFacts& block) {
  const bool saved = result.kind == Kind::saved;
  if (saved) block.saved = std::min(block.saved, result.at);
  const auto open = std::ranges::find_if(block.submissions, [&](const Submission& each) {
    return (block.submissions.size() == 1 || each.client == result.who) &&
           std::min(each.saved, each.withdrawn) == kForever;
  });
  if (open == block.submissions.end()) return stray_results.push_back(&result);
  Duration& other = result.kind == Kind::unconfirmed ? open->unconfirmed : open->withdrawn;
  (saved ? open->saved : other) = result.at;
}

Duration Facts::first_statement(uint32_t relay, Duration moment) const {
  const auto first = std::ranges::lower_bound(statements[relay], moment, {}, &Record::at);
  return first != statements[relay].end() ? (*first)->at : kForever;
}

// A port that no client has is an attacker's.
void Facts::note_neighbours(const Record& record) {
  std::vector<uint32_t> servers = record.servers;
  for (const std::string& port : record.ports) {
    if (const auto found = server_at_.find(port); found != server_at_.end())
      servers.push_back(found->second);
  }
  for (const uint32_t server : servers) member(clients, server, "client");
  scenario::KnownServers& in_public = member(known, record.who, "client");
  scenario::replace_known(
      record.kind == Record::Kind::neighbours ? in_public : hidden[{record.who, record.seq}].known,
      record.at, servers);
}

const BlockFacts* Facts::find(const ledger::Hash& hash) const {
  const auto found = index_.find(hash);
  return found == index_.end() ? nullptr : &blocks[found->second];
}

std::optional<ledger::Work> Facts::valid_work(const ledger::Hash& hash) const {
  if (const BlockFacts* block = find(hash); block && block->valid) return block->work;
  if (const auto found = prefix.find(hash); found != prefix.end()) return found->second->work;
  return std::nullopt;
}

std::string Facts::name(const ledger::Hash& hash) const {
  const std::string digits = hash.hex().substr(0, 12);
  const BlockFacts* block = find(hash);
  if (!block || block->released == kForever) return fmt::format("block {}", digits);
  return fmt::format("block {} ({})", block->number, digits);
}

}  // namespace tessera::check
