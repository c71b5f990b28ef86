// Signatures are checked while a block is still on its way.
#include "store/signature_cache.h"
#include "story.h"

namespace tessera::sim {
namespace {

class SlowUpload : public Story {
 protected:
  static constexpr size_t kBytes = 300'000;

  SlowUpload() : Story({.block_bytes = kBytes}) {}

  // The share of its transactions that are checked 400 ms into an upload of over 500.
  double checked_early(const ClientSpec& spec, const Block& block) {
    ClientHost& thin = world.add_client(spec);
    thin.start();
    world.run_for(2s);
    thin.submit(block);
    const auto transactions = miner::loose_transactions(*block.block);
    const auto is_checked = [&](const ledger::TxPtr& tx) {
      return world.signatures->contains(tx->wtxid());
    };
    world.run_for(400ms);
    for (const RelayHost& relay : world.relays) {
      EXPECT_FALSE(relay.holds(block) || relay.report().quarantined_blocks > 0);
    }
    return static_cast<double>(std::ranges::count_if(transactions, is_checked)) /
           static_cast<double>(transactions.size());
  }
};

TEST_F(SlowUpload, APoolsBlockIsCheckedAsItArrives) {
  const Block& block = mine({.bytes = kBytes});
  EXPECT_GT(checked_early({.pool_key = 1, .line = {.up_mbit = 5}}, block), 0.4);
  EXPECT_TRUE(arrives(block, 2s));
}

TEST_F(SlowUpload, ANodeCannotHaveSignaturesCheckedBeforeItsBodyMatches) {
  const Block& block = mine({.bytes = kBytes});
  EXPECT_EQ(checked_early({.line = {.up_mbit = 5}}, block), 0);
  EXPECT_TRUE(arrives(block, 2s));
}

TEST_F(SlowUpload, ABadSignatureIsStillRefused) {
  const Block& block = mine({.bytes = kBytes, .flaw = miner::Flaw::bad_signature});
  EXPECT_GT(checked_early({.pool_key = 1, .line = {.up_mbit = 5}}, block), 0.4);
  world.run_for(2s);
  for (const RelayHost& relay : world.relays) EXPECT_FALSE(relay.holds(block));
}

}  // namespace
}  // namespace tessera::sim
