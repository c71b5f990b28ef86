#include "miner/market.h"

#include <map>

#include "store/fixture.h"

namespace tessera::miner {
namespace {

TEST(Market, BlocksAreValidAndFullAndTakeTheDearestThatWaitOnTheirBranch) {
  constexpr size_t kBytes = 60'000;
  const ledger::ChainParams params = ledger::ChainParams::tessera();
  Miner miner(params, {.block_bytes = 2000, .spare_bytes = 8 * kBytes});
  store::MemoryDisk disk;
  store::Chain chain(disk, params, {});
  for (const ledger::BlockPtr& block : miner.prefix()) chain.accept(block);
  Market market(miner, 3 * kBytes);
  const ledger::Hash start = miner.tip();
  const auto [first, arrivals] = market.mine(
      start, {.bytes = kBytes, .arriving_bytes = kBytes * 11 / 10, .unseen_bytes = kBytes / 50});

  // The rates of those whose parents are in the chain, as a relay finds them.
  std::vector<ledger::TxPtr> offered = market.backlog();
  offered.insert(offered.end(), arrivals.begin(), arrivals.end());
  std::multimap<double, ledger::Hash> rates;
  for (const ledger::TxPtr& transaction : offered) {
    std::array<ledger::Amount, 1> fee{};
    if (chain.precheck(std::array{transaction}, fee).front() != store::Precheck::valid) continue;
    const auto inputs = ledger::fields_of(transaction->bytes()).inputs;
    const bool is_child = std::ranges::any_of(offered, [&](const ledger::TxPtr& other) {
      return other->txid() == inputs.front().spends.txid;
    });
    const auto size = static_cast<double>(transaction->bytes().size());
    if (!is_child && size < 400)
      rates.emplace(static_cast<double>(fee[0]) / size, transaction->wtxid());
  }
  EXPECT_GT(rates.rbegin()->first / rates.begin()->first, 80);
  const auto taken = [&](const auto& entry) {
    return std::ranges::count(first.block->transactions(), entry.second, &ledger::BlockTx::wtxid) >
           0;
  };
  // Only what fills the last gap may be out of turn.
  const auto first_left = std::find_if_not(rates.rbegin(), rates.rend(), taken);
  EXPECT_GT(std::distance(rates.rbegin(), first_left), 50);
  EXPECT_LE(std::count_if(first_left, rates.rend(), taken), 1);

  const Mined rival = market.mine(start, {.bytes = kBytes, .own_bytes = kBytes / 10}).mined;
  const Mined plain = miner.mine({.parent = rival.hash, .bytes = 1000});
  market.pass(plain);
  const Mined from_backlog = market.mine(plain.hash, {.bytes = kBytes}).mined;
  for (const Mined* mined : {&first, &rival, &plain, &from_backlog}) {
    EXPECT_THAT(chain.accept(mined->block), store::IsAccepted());
    if (mined != &plain) {
      EXPECT_NEAR(mined->bytes.size(), kBytes - 150, 150);
    }
  }
}

}  // namespace
}  // namespace tessera::miner
