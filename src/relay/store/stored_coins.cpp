#include "store/stored_coins.h"

namespace tessera::store {
namespace {

using ledger::Coin;
using ledger::OutPoint;
using Change = CoinDb::Change;

// By default the inputs of 60 typical blocks or more, in 72 MB.
constexpr size_t kBatchBytesPerCachedCoin = 80;

// One change for each outpoint, in order. A coin that comes and goes again needs none.
std::vector<Change> net_changes(std::vector<Change> all) {
  std::ranges::stable_sort(all, {}, [](const Change& change) -> auto& { return change.coin->at; });
  std::vector<Change> net;
  for (size_t first = 0, last = 0; first < all.size(); first = ++last) {
    while (last + 1 < all.size() && all[last + 1].coin->at == all[first].coin->at) ++last;
    if (all[last].exists || !all[first].exists) net.push_back(all[last]);
  }
  return net;
}

}  // namespace

StoredCoins::StoredCoins(Disk& disk, const Options& options, Workers& readers)
    : db_(disk, options.threads > 0),
      readers_(readers),
      cached_coins_(options.batch_bytes / kBatchBytesPerCachedCoin) {}

StoredCoins::PositionPtr StoredCoins::position() const {
  const std::lock_guard lock(mutex_);
  return position_;
}

const ledger::Entry* StoredCoins::at() const {
  const std::lock_guard lock(mutex_);
  return position_ ? position_->at : nullptr;
}

std::vector<Coin> StoredCoins::find(const Position& position, std::span<const OutPoint> outpoints,
                                    bool keep, const std::stop_token& stop) {
  std::vector<Coin> coins;
  if (!position.coins) return coins;
  std::vector<OutPoint> missing;
  std::unique_lock lock(mutex_);
  for (const OutPoint& at : outpoints) {
    const Coin* cached = &position == position_.get() ? cache_.find(at) : nullptr;
    cached ? coins.push_back(*cached) : missing.push_back(at);
  }
  lock.unlock();

  std::ranges::copy(position.coins->find(missing, readers_, stop), std::back_inserter(coins));
  if (!keep) return coins;
  lock.lock();
  if (&position == position_.get() && !moving_) {
    for (const Coin& coin : coins) cache_.add(coin);
  }
  return coins;
}

// The lock is taken for each coin, so that a block never waits for all of them.
void StoredCoins::publish(Position position, std::span<const Change> changes) {
  const auto locked = [this](const auto& action) {
    const std::lock_guard lock(mutex_);
    action();
  };
  locked([&] {
    if (position.coins) cache_.reserve();
    moving_ = true;
  });
  for (const Change& change : changes) locked([&] { cache_.erase(change.coin->at); });
  PositionPtr other = std::make_shared<const Position>(std::move(position));
  locked([&] {
    position_.swap(other);
    moving_ = false;
  });
  // Transactions that were sent ahead have found these in a layer, and so did not warm them.
  for (const Change& change : changes) {
    if (change.exists) locked([&] { cache_.add(*change.coin); });
  }
}

void StoredCoins::open(const std::function<const ledger::Entry*(const ledger::Hash&)>& find_block) {
  try {
    CoinDb::VersionPtr coins = db_.open();
    const std::optional<ledger::Hash> block = coins ? coins->block() : std::nullopt;
    if (const ledger::Entry* at = block ? find_block(*block) : nullptr) {
      publish({at, std::move(coins)}, {});
    }
  } catch (const CoinDamage&) {  // NOLINT(bugprone-empty-catch): there is no position then.
  }
}

void StoredCoins::move(std::span<const Step> steps) {
  std::vector<Change> all;
  for (const Step& step : steps) {
    for (const Coin& coin : step.layer->coins()) {
      all.push_back({&coin, step.layer->creates(coin) == step.forward});
    }
  }
  const std::vector<Change> changes = net_changes(std::move(all));
  publish({steps.back().end(), db_.write(changes, steps.back().end()->hash)}, changes);
}

void StoredCoins::close() {
  {
    const std::lock_guard lock(mutex_);
    position_.reset();
    cache_ = RecentSet<ledger::CoinSet>(cached_coins_);
  }
  db_.close();
}

void StoredCoins::clear() {
  close();
  db_.clear();
}

void StoredCoins::start_empty(const ledger::Entry* at) {
  clear();
  publish({at}, {});
}

bool StoredCoins::start_from(const Images& images, const std::string& name, const ledger::Entry* at,
                             const std::stop_token& stop) {
  clear();
  const bool sound =
      images.read_at(name, at->header, Images::kImportCoins, [&](std::span<const Coin> coins) {
        throw_if_stopped(stop);
        std::vector<Change> all;
        for (const Coin& coin : coins) all.push_back({&coin, true});
        db_.write(net_changes(std::move(all)), std::nullopt);
      });
  if (sound) publish({at, db_.write({}, at->hash)}, {});
  return sound;
}

}  // namespace tessera::store
