#include "lab_cli/blocks.h"

#include "scenario/text.h"
#include "swarm/known_blocks.h"

namespace tessera::lab {
namespace {

TEST(Blocks, WithMixedFeesHoldWhatCameBeforeButForTheUnseenShare) {
  const scenario::Plan plan = scenario::plan_of(R"(relays = 1
      nodes = 1
      pools = 2
      blocks = {count = 3, bytes = 200000, interval_s = 3, fees = "mixed", unseen_tx_percent = 5, unmined_tx_percent = 10, rival_percent = 100, shared_tx_percent = 90})");
  const Blocks blocks(plan, ledger::ChainParams::tessera());
  swarm::KnownBlocks known(1, blocks.other_transactions());
  const auto bytes_of_all = [](const std::vector<swarm::LooseTx>& all) {
    double bytes = 0;
    for (const swarm::LooseTx& each : all)
      bytes += static_cast<double>(each.transaction->bytes().size());
    return bytes;
  };
  ASSERT_EQ(plan.blocks.size(), 6U);
  for (size_t index = 0; index < plan.blocks.size(); ++index) {
    const miner::Mined& mined = blocks.planned(index);
    known.add_after(blocks.ahead(index), mined.block);
    EXPECT_NEAR(mined.bytes.size(), 199'700, 300);
    EXPECT_NEAR(bytes_of_all(known.find(mined.hash)->seen), 190'000, 1000);
    // A rival brings only its own tenth.
    EXPECT_NEAR(bytes_of_all(known.find(mined.hash)->ahead), index % 2 == 0 ? 210'000 : 19'000,
                1000);
  }
}

}  // namespace
}  // namespace tessera::lab
