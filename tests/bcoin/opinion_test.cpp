// A second opinion: software that shares no code with ours judges our blocks, and we judge its.
#include <set>

#include "bcoin/node.h"

namespace tessera::e2e {
namespace {

using miner::Flaw;
using SecondOpinion = Rig;

TEST_F(SecondOpinion, BcoinTakesTheMinersValidBlocksAndRejectsEachFlawForItsReason) {
  const std::map<Flaw, std::string> reasons{
      {Flaw::no_work, "high-hash"},
      {Flaw::bad_bits, "bad-diffbits"},
      {Flaw::too_old, "time-too-old"},
      {Flaw::wrong_body, "bad-txnmrklroot"},
      {Flaw::wrong_commitment, "bad-witness-merkle-match"},
      {Flaw::uncommitted_witness, "unexpected-witness"},
      {Flaw::too_large, "bad-blk-length"},
      {Flaw::too_heavy, "bad-blk-length"},
      {Flaw::no_coinbase, "bad-cb-missing"},
      {Flaw::second_coinbase, "bad-cb-multiple"},
      {Flaw::bad_coinbase_size, "bad-cb-length"},
      {Flaw::no_outputs, "bad-txns-vout-empty"},
      {Flaw::bad_amount, "bad-txns-vout-"},
      {Flaw::not_final, "bad-txns-nonfinal"},
      {Flaw::too_many_sigops, "bad-blk-sigops"},
      {Flaw::missing_input, "bad-txns-inputs-missingorspent"},
      {Flaw::double_spend, "bad-txns-inputs-missingorspent"},
      {Flaw::immature_spend, "bad-txns-premature-spend-of-coinbase"},
      {Flaw::sequence_locked, "bad-txns-nonfinal"},
      {Flaw::overspend, "bad-txns-in-belowout"},
      {Flaw::overpay, "bad-cb-amount"},
      {Flaw::wrong_key, "script-verify-flag-failed"},
      {Flaw::bad_signature, "script-verify-flag-failed"},
  };
  // bcoin's regtest lacks the first two rules. The third is ours alone: Bitcoin allows more spends.
  const std::set<Flaw> unchecked{Flaw::bad_version, Flaw::bad_coinbase_height,
                                 Flaw::unsupported_spend};

  const Node node;
  miner::Miner miner = small_miner(1, Node::kWitnessHeight);
  node.submit(miner.prefix());
  for (const Flaw flaw : miner::all_flaws(kRegtest)) {
    if (unchecked.contains(flaw)) continue;
    const auto answer = node.submit(miner.mine({.bytes = 3000, .flaw = flaw}).bytes);
    EXPECT_THAT(answer.dump(), testing::HasSubstr(reasons.at(flaw))) << to_string(flaw);
    node.submit(mine_chain(miner, 1, {.bytes = 3000}));
    ASSERT_EQ(node.tip(), miner.tip().hex());
  }
  node.submit(mine_chain(miner, 1, {.bytes = 40'000}));
  EXPECT_EQ(node.tip(), miner.tip().hex());
}

TEST_F(SecondOpinion, TheRelaysTakeBcoinsBlocksFromBeforeAndAfterWitnessesBegan) {
  start_relays();
  const Node node;
  Command files;
  for (const std::string& hash : node.mine(Node::kWitnessHeight + 10)) {
    const std::string hex = node.call("getblock", {hash, false});
    files.push_back(block_file(bytes_of_text(hex + "\n")));
  }
  ASSERT_THAT(run(client("submit", files)), Succeeds());
  const Process follower(client("follow"));
  ASSERT_TRUE(reaches(follower, node.tip()));
  EXPECT_EQ(last(follower, "tip", "work"), node.call("getblockheader", {node.tip()})["chainwork"]);
}

}  // namespace
}  // namespace tessera::e2e
