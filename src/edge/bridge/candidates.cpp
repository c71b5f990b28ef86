#include "bridge/candidates.h"

#include <fmt/format.h>

#include <ranges>

#include "base/hex.h"
#include "base/meanwhile.h"
#include "bridge/templates.h"

namespace tessera::bridge {
namespace {

// Of a transaction's parents and signature operations in a template, as a rule.
constexpr size_t kTailBytes = 32;
constexpr size_t kRestBytes = 4096;
// The texts lie scattered, and are cold when a block comes.
constexpr size_t kFetchedAhead = 3;
constexpr size_t kMostFetchedAhead = 1024;
constexpr size_t kLineBytes = 64;

struct Ranked {
  CandidatePtr candidate;
  std::vector<size_t> parents;
  std::vector<size_t> children;
  // With its ancestors. One that is reached in two ways counts twice, which only blurs the order.
  double worth = 0;
  double weight = 0;
  double rate = 0;
};

// Parents before their children.
std::vector<size_t> link(std::vector<Ranked>& all) {
  boost::unordered_flat_map<ledger::Hash, size_t, std::hash<ledger::Hash>> by_txid;
  for (size_t i = 0; i < all.size(); ++i) by_txid[all[i].candidate->transaction->txid()] = i;
  std::vector<size_t> order;
  std::vector<size_t> waits_for(all.size());
  for (size_t i = 0; i < all.size(); ++i) {
    for (const ledger::TxInput& input : all[i].candidate->fields.inputs) {
      const auto parent = by_txid.find(input.spends.txid);
      if (parent == by_txid.end() || std::ranges::count(all[i].parents, parent->second) > 0)
        continue;
      all[i].parents.push_back(parent->second);
      all[parent->second].children.push_back(i);
    }
    waits_for[i] = all[i].parents.size();
    if (waits_for[i] == 0) order.push_back(i);
  }
  for (size_t next = 0; next < order.size(); ++next) {
    for (const size_t child : all[order[next]].children) {
      if (--waits_for[child] == 0) order.push_back(child);
    }
  }
  return order;
}

// A child pays for its ancestors, and each of those is as good as its best descendant.
std::vector<CandidatePtr> best_first(std::vector<CandidatePtr> known) {
  std::vector<Ranked> all;
  all.reserve(known.size());
  for (CandidatePtr& candidate : known) all.push_back({std::move(candidate)});
  std::vector<size_t> order = link(all);
  for (const size_t i : order) {
    Ranked& each = all[i];
    each.worth = static_cast<double>(each.candidate->worth);
    each.weight = static_cast<double>(each.candidate->takes.weight);
    const double own_rate = each.worth / each.weight;
    for (const size_t parent : each.parents) {
      each.worth += all[parent].worth;
      each.weight += all[parent].weight;
    }
    each.rate = std::min(own_rate, each.worth / each.weight);
  }
  for (const size_t i : std::views::reverse(order)) {
    for (const size_t parent : all[i].parents)
      all[parent].rate = std::max(all[parent].rate, all[i].rate);
  }
  std::ranges::stable_sort(order, std::greater{}, [&](size_t i) { return all[i].rate; });
  std::vector<CandidatePtr> sorted;
  sorted.reserve(order.size());
  for (const size_t i : order) sorted.push_back(std::move(all[i].candidate));
  return sorted;
}

bool take(Room& room, const Room& needed) {
  if (needed.bytes > room.bytes) return false;
  if (needed.weight > room.weight) return false;
  if (needed.sigop_cost > room.sigop_cost) return false;
  room = {room.bytes - needed.bytes, room.weight - needed.weight,
          room.sigop_cost - needed.sigop_cost};
  return true;
}

std::string& append_number(std::string& text, uint64_t number) {
  const fmt::format_int digits(number);
  return text.append(digits.data(), digits.size());
}

}  // namespace

bool Candidates::Entry::suits(const Terms& terms) const {
  return (!has_lock_time || ledger::is_final(candidate->fields, terms.context)) &&
         (terms.with_witnesses || !has_witness);
}

Candidate::Candidate(ledger::TxPtr accepted, ledger::Amount true_fee, ledger::Amount ranked_by)
    : transaction(std::move(accepted)), fee(true_fee), worth(ranked_by) {
  Reader in(transaction->bytes());
  const ledger::TxEncoding encoding = ledger::read_transaction(in, fields);
  takes = {encoding.whole.size(), 3 * encoding.stripped_size() + encoding.whole.size(),
           ledger::most_sigop_cost(fields)};
  text = hex_between(
      R"({"data":")", transaction->bytes(),
      fmt::format(R"(","txid":"{}","hash":"{}","fee":{},"weight":{},"depends":[)",
                  transaction->txid().hex(), transaction->wtxid().hex(), fee, takes.weight));
}

Candidates::Candidates(const ledger::Hash& tip, const Txids& listed,
                       std::vector<CandidatePtr> known)
    : tip_(tip), text_bytes_(kRestBytes) {
  for (const CandidatePtr& candidate : best_first(std::move(known))) add(candidate, listed);
}

void Candidates::add(const CandidatePtr& candidate, const Txids& listed) {
  Entry entry{candidate};
  for (const ledger::TxInput& input : candidate->fields.inputs) {
    if (by_coin_.contains(input.spends)) return;
    if (!listed.contains(input.spends.txid)) continue;
    const auto parent = by_txid_.find(input.spends.txid);
    if (parent == by_txid_.end()) return;
    if (ledger::least_age(candidate->fields, input) > 0) return;
    if (std::ranges::count(entry.parents, parent->second) == 0)
      entry.parents.push_back(parent->second);
  }
  const auto index = static_cast<uint32_t>(entries_.size());
  by_txid_[candidate->transaction->txid()] = index;
  for (const ledger::TxInput& input : candidate->fields.inputs) by_coin_[input.spends] = index;
  entries_.push_back(std::move(entry));
  text_bytes_ += candidate->text.size() + kTailBytes;
}

void Candidates::strike_out(const ledger::Block& block, Places& places) const {
  ledger::TxFields fields;
  for (const ledger::BlockTx& transaction : block.transactions()) {
    if (const auto mined = by_txid_.find(transaction.txid); mined != by_txid_.end()) {
      places[mined->second] = kMined;
      continue;
    }
    Reader in(block.bytes(transaction));
    ledger::read_transaction(in, fields);
    for (const ledger::TxInput& input : fields.inputs) {
      const auto rival = by_coin_.find(input.spends);
      if (rival != by_coin_.end()) places[rival->second] = kLeftOut;
    }
  }
}

Candidates::Filling Candidates::fill(Places places, const Terms& terms, std::string opening) const {
  Filling filling{.text = std::move(opening)};
  std::vector<const Entry*> chosen;
  std::vector<ledger::Hash> wtxids(1);  // The first stands for the coinbase.
  wtxids.reserve(1 + entries_.size());
  Room room = terms.room;
  size_t reserve = filling.text.size() + kRestBytes;
  const auto is_left_out = [&](uint32_t parent) { return places[parent] == kLeftOut; };
  for (size_t i = 0; i < entries_.size(); ++i) {
    if (places[i] != kOpen) continue;
    places[i] = kLeftOut;
    const Entry& entry = entries_[i];
    if (std::ranges::any_of(entry.parents, is_left_out)) continue;
    if (!entry.suits(terms) || !take(room, entry.takes)) continue;
    chosen.push_back(&entry);
    places[i] = static_cast<Place>(chosen.size());
    wtxids.push_back(entry.wtxid);
    filling.fees += entry.fee;
    reserve += entry.text.size() + kTailBytes;
  }
  Meanwhile<std::string> commitment(
      [wtxids = std::move(wtxids)] { return commitment_script(wtxids); });

  std::string& text = filling.text;
  text.reserve(reserve);
  for (size_t i = 0; i < chosen.size(); ++i) {
    if (i + kFetchedAhead < chosen.size()) {
      const std::string_view next = chosen[i + kFetchedAhead]->text.substr(0, kMostFetchedAhead);
      for (size_t at = 0; at < next.size(); at += kLineBytes) __builtin_prefetch(&next[at]);
    }
    if (i > 0) text += ',';
    text += chosen[i]->text;
    for (const uint32_t parent : chosen[i]->parents) {
      if (places[parent] == kMined) continue;
      if (text.back() != '[') text += ',';
      append_number(text, static_cast<uint64_t>(places[parent]));
    }
    const uint64_t sigops = (chosen[i]->takes.sigop_cost + terms.sigop_unit - 1) / terms.sigop_unit;
    append_number(text.append(R"(],"sigops":)"), sigops) += '}';
  }
  filling.commitment = commitment.get();
  return filling;
}

}  // namespace tessera::bridge
