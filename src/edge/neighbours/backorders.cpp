#include "neighbours/backorders.h"

namespace tessera::neighbours {
namespace {

// By then the question has been repeated.
constexpr Duration kOrderLife = 10s;
// In 3 s every holder has been asked. A turn goes on while its block has a download, since that
// would end with it, and lose what it has.
constexpr Duration kWaitForBlock = 3s;
constexpr Duration kWaitForRequest = 5s;
// By then the header of a new block has come.
constexpr Duration kWaitForHeader = 1s;
constexpr Duration kFirstRest = 250ms;
constexpr Duration kLongestRest = 32s;
constexpr size_t kMostRests = 1024;

}  // namespace

void Backorders::on_asked(const wire::Channel& asker, const ledger::Hash& hash, Instant now) {
  Instant first_asked = now;
  orders_.remove_if([&](const Order& each) {
    if (now >= each.expires) return true;
    if (each.block == hash) first_asked = std::min(first_asked, each.first_asked);
    return each.block == hash && each.channel.path == asker.path;
  });
  orders_.add({asker, hash, now + kOrderLife, first_asked});
  const ledger::Entry* entry = setup_.tree.find(hash);
  if (now >= first_asked + kWaitForHeader && (entry == nullptr || entry->parent == nullptr)) {
    setup_.host.reach_back(std::nullopt);
  }
  budget_.on_cut_off(wire::network_of(asker.path.remote), now);
  changed_ = true;
}

void Backorders::on_requested(const ledger::Hash& hash) {
  changed_ |= stock_.holds(hash) && turns_.erase(hash) > 0;
}

std::vector<wire::Channel> Backorders::on_block(const ledger::Block& block, Instant now) {
  if (const auto turn = turns_.find(block.hash()); turn != turns_.end()) {
    turn->second.ends = now + kWaitForRequest;
    turn->second.bytes = block.bytes().size();
    budget_.spend(DailyBudget::Use::data, turn->second.network, block.bytes().size(), now);
  }
  rests_.erase(block.hash());
  std::vector<wire::Channel> askers;
  orders_.remove_if([&](const Order& order) {
    if (order.block == block.hash()) askers.push_back(order.channel);
    return order.block == block.hash();
  });
  return askers;
}

void Backorders::rest(const ledger::Hash& hash, Instant now) {
  if (rests_.size() >= kMostRests && !rests_.contains(hash)) {
    rests_.erase(
        std::ranges::min_element(rests_, {}, [](const auto& each) { return each.second.ends; }));
  }
  Rest& rest = rests_[hash];
  rest.length = std::clamp(2 * rest.length, kFirstRest, kLongestRest);
  rest.ends = now + rest.length;
  orders_.remove_if([&](const Order& order) { return order.block == hash; });
}

Instant Backorders::end_turns(Instant now) {
  Instant next = kNever;
  for (auto turn = turns_.begin(); turn != turns_.end();) {
    const ledger::Hash& hash = turn->first;
    Instant& ends = turn->second.ends;
    if (now >= ends && setup_.fetcher.last_progress(hash)) ends = now + kWaitForBlock;
    if (now < ends) {
      next = std::min(next, ends);
      ++turn;
      continue;
    }
    if (!stock_.holds(hash)) rest(hash, now);
    turn = turns_.erase(turn);
    changed_ = true;
  }
  return next;
}

bool Backorders::has_room() const {
  size_t bytes = setup_.roster->chain.max_block_bytes;
  for (const auto& [hash, turn] : turns_) bytes += turn.bytes;
  return turns_.empty() ||
         (turns_.size() < Stock::kMostOrderedBlocks / 2 && bytes <= Stock::kMostOrderedBytes);
}

bool Backorders::begin_turn(Instant now) {
  const ledger::Entry* chosen = nullptr;
  std::tuple<ptrdiff_t, ledger::Height, wire::Network> best;
  for (const Order& order : orders_) {
    const ledger::Entry* entry = setup_.tree.find(order.block);
    const auto rest = rests_.find(order.block);
    const wire::Network network = wire::network_of(order.channel.path.remote);
    if (entry == nullptr || entry->parent == nullptr || now >= order.expires ||
        turns_.contains(order.block) || (rest != rests_.end() && now < rest->second.ends) ||
        !setup_.host.is_done_with(*entry) || stock_.wants(*entry) ||
        !budget_.has_data_for(network, 0, now)) {
      continue;
    }
    const auto own = [&](const auto& turn) { return turn.second.network == network; };
    const std::tuple claim(-std::ranges::count_if(turns_, own), entry->height, network);
    if (chosen != nullptr && claim <= best) continue;
    chosen = entry;
    best = claim;
  }
  if (chosen == nullptr) return false;
  turns_[chosen->hash] = {std::get<2>(best), now + kWaitForBlock,
                          setup_.roster->chain.max_block_bytes};
  setup_.tracker.want(*chosen);
  setup_.tracker.poke();
  return true;
}

Instant Backorders::advance(Instant now, WallTime wall) {
  budget_.set_time(wall);
  Instant next = end_turns(now);
  if (!std::exchange(changed_, false)) return next;
  while (has_room() && begin_turn(now)) next = now;
  return next;
}

}  // namespace tessera::neighbours
