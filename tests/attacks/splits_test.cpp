// Heads combine only if every relay has the miner's split.
#include "attacks/chain_story.h"
#include "transfer/coding/named_splits.h"

namespace tessera::sim {
namespace {

class MinersSplit : public ChainStory {
 protected:
  static constexpr size_t kBytes = 140'000;

  MinersSplit() : ChainStory(1, {.block_bytes = kBytes}) {}

  // The relays have all of it from another pool, so their own split would be empty.
  const Block& mine_with_a_last_transaction_not_sent() {
    const Block& block = mine({.bytes = kBytes});
    std::vector<ledger::TxPtr> transactions = miner::loose_transactions(*block.block);
    other.send_ahead(transactions, client::Audience::everyone);
    transactions.pop_back();
    pool.send_ahead(transactions, client::Audience::everyone);
    world.run_for(2s);
    return block;
  }
  static transfer::NamedSplits splits_in(const Recording& seen) {
    transfer::NamedSplits named(64);
    for (const Packet& packet : *seen) {
      if (const auto sealed = wire::Sealed::split(packet.bytes);
          sealed && sealed->type() == wire::Type::upload)
        named.take(packet.from, sealed->payload);
    }
    return named;
  }
  void expect_relays_to_name_it(const Block& block) {
    const Recording seen = record(world, ~Hosts{}, relays());
    publish(block);
    const transfer::NamedSplits named = splits_in(seen);
    const ledger::BlockTx& last = block.block->transactions().back();
    size_t naming = 0;
    for (size_t relay = 0; relay < world.relays.size(); ++relay) {
      const std::optional<transfer::Split> split = named.of(*block.block, relay);
      if (!split) continue;
      ++naming;
      EXPECT_THAT(split->ranges(*block.block).ranges(),
                  testing::ElementsAre(wire::Range{last.offset, last.offset + last.size}));
    }
    EXPECT_GT(naming, 0U);
  }

  ClientHost& other = world.add_client({.pool_key = 1});
};

TEST_F(MinersSplit, IsWhatRelaysNameToEachOther) {
  expect_relays_to_name_it(mine_with_a_last_transaction_not_sent());
}

TEST_F(MinersSplit, PassesThroughACarrier) {
  const Block& block = mine_with_a_last_transaction_not_sent();
  const auto cut_off = separate(only(pool.host()), relays());
  world.run_for(8s);
  expect_relays_to_name_it(block);
}

TEST_F(MinersSplit, LeavesOutPublicTransactionsThatNoRelayHasConfirmed) {
  const Block& block = mine({.bytes = kBytes});
  std::vector<ledger::TxPtr> transactions = miner::loose_transactions(*block.block);
  other.send_ahead(transactions, client::Audience::everyone);
  transactions.pop_back();
  pool.send_ahead({transactions.begin() + 10, transactions.end()}, client::Audience::everyone);
  world.run_for(2s);
  pool.send_ahead({transactions.begin(), transactions.begin() + 10}, client::Audience::everyone);
  expect_relays_to_name_it(block);
}

}  // namespace
}  // namespace tessera::sim
