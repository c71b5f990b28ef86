#include "bridge/arrivals.h"

#include <spdlog/spdlog.h>

namespace tessera::bridge {

std::string_view to_string(Way way) {
  constexpr std::array<std::string_view, kWays.size()> kNames{"relay", "neighbours", "hidden",
                                                              "node", "pool"};
  return kNames.at(static_cast<size_t>(way));
}

Arrivals::Record* Arrivals::find(const ledger::Hash& block) {
  const auto found = std::ranges::find(records_, block, &Record::hash);
  return found == records_.end() ? nullptr : &*found;
}

Arrivals::Record& Arrivals::find_or_add(const ledger::Hash& block, Way way, WallTime wall) {
  if (Record* record = find(block)) return *record;
  if (records_.size() == kKept) records_.pop_back();
  return records_.emplace_front(Record{{.hash = block, .way = way, .came = wall}});
}

void Arrivals::on_validated(const ledger::Entry& entry, Way way, Instant now, WallTime wall,
                            bool is_news) {
  Record& record = find_or_add(entry.hash, way, wall);
  if (record.validated != kNever) return;
  record.validated = now;
  record.height = entry.height;
  record.is_news = is_news;
  ++totals_.by_way[record.way];
  spdlog::info("height {} came by {}: {}", entry.height, to_string(record.way), entry.hash.hex());
}

void Arrivals::on_local(const ledger::Hash& block, Way way, WallTime wall) {
  Record& record = find_or_add(block, way, wall);
  // Pool software may give it to the node too.
  if (record.validated == kNever && way == Way::pool) record.way = way;
}

void Arrivals::on_other_peer(const ledger::Hash& block, bool just_now, Instant now, WallTime wall) {
  Record* record = just_now ? &find_or_add(block, Way::node, wall) : find(block);
  if (record == nullptr || record->shown != kNever) return;
  record->shown = now;
  if (just_now) record->announced = now;
}

void Arrivals::on_call(const ledger::Hash& block) {
  Record* record = find(block);
  if (record != nullptr && (record->shown == kNever || record->calls > 0)) ++record->calls;
}

void Arrivals::on_needless_call(const ledger::Hash& block) {
  if (Record* record = find(block); record != nullptr && record->calls > 0) --record->calls;
}

void Arrivals::on_had_before(const ledger::Hash& block, Instant now) {
  if (Record* record = find(block); record != nullptr && record->is_news)
    record->had_before = std::min(record->had_before, now);
}

void Arrivals::on_taken(const ledger::Hash& block, std::string node, bool by_rpc) {
  if (Record* record = find(block)) {
    record->takers.insert(std::move(node));
    record->taken_by_rpc |= by_rpc;
  }
}

void Arrivals::count_first(Record& record, const Nodes& nodes, Instant now) {
  const auto took = [&](const std::vector<std::string>& some) {
    return std::ranges::all_of(some,
                               [&](const auto& node) { return record.takers.contains(node); });
  };
  // A node that is reached in both ways takes a block in either.
  const bool rest_took =
      (took(nodes.peers) && nodes.peers.size() >= nodes.rpc_of_peers.size()) ||
      (took(nodes.rpc_of_peers) && nodes.rpc_of_peers.size() >= nodes.peers.size());
  const Instant elsewhere = std::min(record.had_before, record.calls > 0 ? kNever : record.shown);
  const bool is_settled = elsewhere <= now - kSettling;
  if (record.way == Way::node || (is_settled && record.takers.empty())) {
    record.bridge_first = false;
    ++totals_.other_peer_first;
  } else if (!record.takers.empty() && took(nodes.rpc_only) && rest_took) {
    record.bridge_first = true;
    ++totals_.bridge_first;
  } else if (is_settled) {
    ++totals_.unknown_first;
  } else {
    return;
  }
  record.is_counted = true;
  if (record.bridge_first) on_first_(record);
}

void Arrivals::advance(const Nodes& nodes, Instant now) {
  for (Record& record : records_) {
    if (record.validated == kNever || record.way == Way::pool) continue;
    const bool node_first = record.way == Way::node;
    if (!record.is_counted) count_first(record, nodes, now);
    if (record.lead || record.announced > now - kSettling) continue;
    if ((record.taken_by_rpc || record.calls > 0) && !node_first) continue;
    record.lead = record.announced - record.validated;
    ++totals_.leads;
    totals_.lead_sum += *record.lead;
    on_lead_(*record.lead);
    spdlog::info("height {} came from the relays {:.3f} s {} a node had it elsewhere",
                 record.height, std::abs(to_seconds(*record.lead)),
                 record.lead > 0s ? "before" : "after");
  }
}

std::vector<Arrivals::Block> Arrivals::recent(size_t most) const {
  std::vector<Block> blocks;
  for (const Record& record : records_) {
    if (record.validated != kNever && blocks.size() < most) blocks.push_back(record);
  }
  return blocks;
}

}  // namespace tessera::bridge
