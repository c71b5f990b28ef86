#include "slowpath/forecast/candidates.h"

#include <cmath>

#include "wire/forecast.h"

namespace tessera::slowpath {
namespace {

constexpr size_t kLeastCapacity = 2'250'000;
constexpr size_t kMostCapacity = wire::kMostForecastBytes / 3;
constexpr Duration kHeadStart = 1s;

template <class T>
T at_share(std::vector<T>& values, double share) {
  const auto place = values.begin() + std::lround(share * static_cast<double>(values.size() - 1));
  std::ranges::nth_element(values, place);
  return *place;
}

}  // namespace

size_t Candidates::capacity() const {
  return std::clamp(largest_block_ * 3 / 2, kLeastCapacity, kMostCapacity);
}

void Candidates::on_named(uint64_t id, wire::PoolId pool) {
  if (const auto found = candidates_.find(id); found != candidates_.end()) {
    found->second.seconded |= found->second.pool != pool;
    return;
  }
  if (named_.size() >= kMostNamed) named_.clear();
  Naming& naming = named_.try_emplace(id, Naming{pool}).first->second;
  naming.seconded |= naming.first != pool;
}

void Candidates::add(ledger::TxPtr transaction, wire::PoolId pool, Instant now) {
  const uint64_t id = transfer::brief_id(transaction->wtxid());
  Candidate candidate{std::move(transaction), next_serial_++, now, pool};
  if (const auto naming = named_.find(id); naming != named_.end()) {
    candidate.seconded = naming->second.seconded || naming->second.first != pool;
    named_.erase(naming);
  }
  candidates_.try_emplace(id, std::move(candidate));
  if (candidates_.size() > mempool_.size() + mempool_.size() / 8) forget_evicted();
}

void Candidates::forget_evicted() {
  boost::unordered::erase_if(candidates_,
                             [&](const auto& entry) { return !mempool_.find(entry.first); });
}

bool Candidates::on_checked(const ledger::Transaction& transaction, ledger::Amount fee) {
  const auto found = candidates_.find(transfer::brief_id(transaction.wtxid()));
  if (found == candidates_.end() || found->second.transaction->wtxid() != transaction.wtxid())
    return false;
  const double rate = static_cast<double>(fee + 1) / static_cast<double>(found->second.bytes());
  found->second.fee_step = static_cast<int>(std::lround(2 * std::log2(rate)));
  return true;
}

void Candidates::on_block(const ledger::Block& block) {
  largest_block_ = std::max(block.bytes().size(), largest_block_ / 8 * 7);
  std::vector<int> steps;
  std::vector<uint64_t> serials;
  for (const ledger::BlockTx& transaction : block.transactions()) {
    const auto found = candidates_.find(transfer::brief_id(transaction.wtxid));
    if (found == candidates_.end()) continue;
    const Candidate& mined = found->second;
    if (mined.owed) debts_[mined.pool] -= std::min(debts_[mined.pool], mined.bytes());
    if (mined.fee_step) steps.push_back(*mined.fee_step);
    serials.push_back(mined.serial);
    candidates_.erase(found);
  }
  for (auto& [pool, debt] : debts_) debt /= 2;
  boost::unordered::erase_if(debts_, [](const auto& entry) { return entry.second == 0; });
  if (steps.empty()) return;
  // Not the very least, since a child may have paid for its parent.
  const int low_step = at_share(steps, 0.1);
  const uint64_t middle_serial = at_share(serials, 0.5);
  boost::unordered::erase_if(candidates_, [&](const auto& entry) {
    return entry.second.fee_step >= low_step && entry.second.serial < middle_serial;
  });
}

std::vector<ledger::TxPtr> Candidates::choose() {
  using Rank = std::tuple<int, Instant, uint64_t>;
  std::vector<std::pair<Rank, Candidate*>> ranked;
  for (auto& [id, candidate] : candidates_) {
    if (!candidate.fee_step) continue;
    const Instant came = candidate.came + (candidate.ever_chosen ? kHeadStart : 0s);
    ranked.emplace_back(Rank{*candidate.fee_step, came, ~candidate.serial}, &candidate);
  }
  std::ranges::sort(ranked, std::greater(), &decltype(ranked)::value_type::first);

  const size_t room = capacity();
  size_t of_several = 0;
  boost::unordered_flat_map<wire::PoolId, size_t> of_one;
  std::vector<Candidate*> chosen;
  for (const auto& [rank, candidate] : ranked) {
    if (of_several >= room) break;
    if (candidate->seconded) {
      of_several += candidate->bytes();
    } else {
      size_t& own = of_one[candidate->pool];
      size_t& debt = debts_[candidate->pool];
      if (of_several + own >= room || (!candidate->chosen && debt >= 2 * room)) continue;
      own += candidate->bytes();
      if (!std::exchange(candidate->owed, true)) debt += candidate->bytes();
    }
    if (!std::exchange(candidate->chosen, true)) chosen.push_back(candidate);
    candidate->ever_chosen = true;
  }
  std::ranges::sort(chosen, {}, &Candidate::serial);
  std::vector<ledger::TxPtr> transactions(chosen.size());
  std::ranges::transform(chosen, transactions.begin(), &Candidate::transaction);
  return transactions;
}

void Candidates::release(const ledger::Hash& wtxid) {
  const auto found = candidates_.find(transfer::brief_id(wtxid));
  if (found != candidates_.end()) found->second.chosen = false;
}

}  // namespace tessera::slowpath
