#include "slowpath/forecast/candidates.h"

#include <cmath>

#include "wire/forecast.h"

namespace tessera::slowpath {
namespace {

constexpr size_t kLeastCapacity = 2'250'000;
constexpr size_t kMostCapacity = wire::kMostForecastBytes / 3;
constexpr Duration kHeadStart = 1s;
// Rates are in 128ths of a unit for each byte. Fees are whole units, so transactions that were
// meant to pay alike can differ by nearly that much.
constexpr double kRateSteps = 128;

template <class T>
T at_share(std::vector<T>& values, double share) {
  const auto place = values.begin() + std::lround(share * static_cast<double>(values.size() - 1));
  std::ranges::nth_element(values, place);
  return *place;
}

// A quarter of its weight.
size_t virtual_size(const ledger::Transaction& transaction) {
  Reader in(transaction.bytes());
  ledger::TxFields fields;
  const ledger::TxEncoding encoding = ledger::read_transaction(in, fields);
  return (encoding.whole.size() + 3 * encoding.stripped_size()) / 4;
}

}  // namespace

size_t Candidates::capacity() const {
  return std::clamp(largest_block_ * 3 / 2, kLeastCapacity, kMostCapacity);
}

Candidates::Rank Candidates::Candidate::rank() const {
  return {rate.value_or(0), came + (ever_chosen ? kHeadStart : 0s), ~serial};
}

template <class Predicate>
void Candidates::remove_if(Predicate predicate) {
  boost::unordered::erase_if(candidates_, [&](const auto& entry) {
    if (!predicate(entry.first, entry.second)) return false;
    ranked_.erase(entry.second.rank());
    return true;
  });
}

void Candidates::add(const ledger::Transaction& transaction, Instant now) {
  const uint64_t id = transfer::brief_id(transaction.wtxid());
  candidates_.try_emplace(
      id, Candidate{transaction.wtxid(), transaction.bytes().size(), next_serial_++, now});
  if (candidates_.size() > mempool_.size() + mempool_.size() / 8)
    remove_if([&](uint64_t each, const Candidate&) { return !mempool_.find(each); });
}

size_t Candidates::rank_if_ready(uint64_t id, const Candidate& candidate) {
  if (!candidate.rate || !candidate.seconded) return 0;
  ranked_.emplace(candidate.rank(), id);
  return candidate.bytes;
}

size_t Candidates::on_checked(const ledger::Transaction& transaction, ledger::Amount fee) {
  const auto found = candidates_.find(transfer::brief_id(transaction.wtxid()));
  if (found == candidates_.end() || found->second.rate ||
      found->second.wtxid != transaction.wtxid()) {
    return 0;
  }
  const size_t size = by_weight_ ? virtual_size(transaction) : transaction.bytes().size();
  found->second.rate =
      std::llround(kRateSteps * (static_cast<double>(fee) + 0.5) / static_cast<double>(size));
  return rank_if_ready(found->first, found->second);
}

size_t Candidates::on_seconded(uint64_t id) {
  const auto found = candidates_.find(id);
  if (found == candidates_.end() || std::exchange(found->second.seconded, true)) return 0;
  return rank_if_ready(id, found->second);
}

void Candidates::on_block(const ledger::Block& block) {
  largest_block_ = std::max(block.bytes().size(), largest_block_ / 8 * 7);
  std::vector<int64_t> rates;
  std::vector<uint64_t> serials;
  for (const ledger::BlockTx& transaction : block.transactions()) {
    const auto found = candidates_.find(transfer::brief_id(transaction.wtxid));
    if (found == candidates_.end()) continue;
    const Candidate& mined = found->second;
    if (mined.rate) rates.push_back(*mined.rate);
    serials.push_back(mined.serial);
    ranked_.erase(mined.rank());
    candidates_.erase(found);
  }
  if (rates.empty()) return;
  // Not the very least, since a child may have paid for its parent.
  const int64_t low_rate = at_share(rates, 0.1);
  const uint64_t middle_serial = at_share(serials, 0.5);
  remove_if([&](uint64_t, const Candidate& candidate) {
    return candidate.rate >= low_rate && candidate.serial < middle_serial;
  });
}

std::vector<ledger::TxPtr> Candidates::choose() {
  const auto transaction_of = [&](const Candidate* candidate) {
    ledger::TxPtr held = mempool_.find(transfer::brief_id(candidate->wtxid));
    return held && held->wtxid() == candidate->wtxid ? held : nullptr;
  };
  std::vector<Candidate*> chosen;
  size_t bytes = 0;
  for (auto next = ranked_.begin(); next != ranked_.end() && bytes < capacity();) {
    const auto place = next++;
    Candidate& candidate = candidates_.at(place->second);
    if (!candidate.chosen && !transaction_of(&candidate)) {
      candidates_.erase(ranked_.extract(place).mapped());
      continue;
    }
    bytes += candidate.bytes;
    if (!std::exchange(candidate.chosen, true)) chosen.push_back(&candidate);
    if (std::exchange(candidate.ever_chosen, true)) continue;
    auto node = ranked_.extract(place);
    node.key() = candidate.rank();  // It moves up, among those already passed.
    ranked_.insert(std::move(node));
  }
  // A recipe then refers to them in runs.
  std::ranges::sort(chosen, {}, [](const Candidate* candidate) {
    return std::pair(-candidate->rate.value_or(0), candidate->serial);
  });
  std::vector<ledger::TxPtr> transactions(chosen.size());
  std::ranges::transform(chosen, transactions.begin(), transaction_of);
  return transactions;
}

void Candidates::release(const ledger::Hash& wtxid) {
  const auto found = candidates_.find(transfer::brief_id(wtxid));
  if (found != candidates_.end()) found->second.chosen = false;
}

}  // namespace tessera::slowpath
