#include "store/merged_layers.h"

namespace tessera::store {

using ledger::Coin;
using ledger::Entry;

const Entry* MergedLayers::top(const Entry* fork, const Entry* end) {
  used_ = true;
  if (fork != fork_ || ledger::HeaderTree::ancestor(end, top_->height) != top_) {
    clear();
    fork_ = top_ = fork;
  }
  return top_;
}

// Damage here is no CoinDamage, which would have the real database built again.
void MergedLayers::empty_on_error(const std::function<void()>& action) {
  try {
    action();
  } catch (const DiskError& error) {
    fork_ = nullptr;
    throw DiskError(error.what());
  }
}

void MergedLayers::add(const ledger::CoinSet& coins, const Entry* top) {
  std::vector<CoinDb::Change> changes;
  for (const Coin& coin : coins) changes.push_back({&coin, true});
  std::ranges::sort(changes, {}, [](const CoinDb::Change& each) -> auto& { return each.coin->at; });
  empty_on_error([&] { coins_ = db_.write(changes, top->hash); });
  top_ = top;
}

std::vector<Coin> MergedLayers::find(std::span<const ledger::OutPoint> outpoints, Workers& readers,
                                     const std::stop_token& stop) {
  std::vector<Coin> coins;
  if (coins_) empty_on_error([&] { coins = coins_->find(outpoints, readers, stop); });
  return coins;
}

void MergedLayers::clear() {
  fork_ = nullptr;
  coins_.reset();
  db_.clear();
}

void MergedLayers::clear_if_idle() {
  if (!std::exchange(used_, false)) clear();
}

}  // namespace tessera::store
