// bcoin as the validator of a ledger with its own rules.
#include "bcoin/node.h"
#include "miner/assembly.h"
#include "validator/rpc_validator.h"

namespace tessera::e2e {
namespace {

using Kind = store::Verdict::Kind;

std::string validator_table(const Node& node) {
  return fmt::format("[validator]\nurl = {:?}\ncredentials_file = {:?}\n", node.settings().url,
                     node.settings().credentials_file.string());
}

// So that only the node can tell whether a block needs witnesses.
ledger::ChainParams without_witness_time() {
  ledger::ChainParams chain = kRegtest;
  chain.witness_time = ledger::kNoWitnessTime;
  return chain;
}

class NodeAsValidator : public Rig {
 protected:
  NodeAsValidator() { node.submit(miner.prefix()); }

  miner::Mined child_of(const ledger::Hash& parent, miner::Flaw flaw = miner::Flaw::none) {
    return miner.mine({.parent = parent, .bytes = 2000, .flaw = flaw});
  }

  Node node;
  miner::Miner miner = small_miner(1, Node::kWitnessHeight);
  ledger::Hash fork = miner.tip();
};

TEST_F(NodeAsValidator, ALoserIsWithheldUntilTheNodeHasValidatedIt) {
  validator::RpcValidator validator(node.settings(), ledger::kNoWitnessTime);
  const auto verdict = [&](const miner::Mined& mined) {
    return validator.verdict(*mined.block).kind;
  };
  const miner::Mined forged = child_of(fork, miner::Flaw::bad_signature);
  EXPECT_EQ(verdict(forged), Kind::invalid);
  EXPECT_EQ(verdict(forged), Kind::invalid) << "the node now says only that it is a duplicate";
  const miner::Mined winner = child_of(fork);
  EXPECT_EQ(verdict(winner), Kind::valid);
  EXPECT_EQ(verdict(winner), Kind::valid);

  // The node's own answer for such a block is the one for a valid block.
  ASSERT_EQ(node.submit(child_of(fork, miner::Flaw::bad_signature).bytes), nullptr);
  EXPECT_EQ(verdict(child_of(fork, miner::Flaw::bad_signature)), Kind::inconclusive);
  const miner::Mined loser = child_of(fork);
  EXPECT_EQ(verdict(loser), Kind::inconclusive);
  EXPECT_EQ(verdict(child_of(loser.hash)), Kind::valid);
  EXPECT_EQ(verdict(loser), Kind::valid);

  const miner::Mined next = miner.mine();
  node.stop();
  EXPECT_EQ(verdict(next), Kind::unavailable);
  node.start();
  EXPECT_EQ(verdict(next), Kind::unavailable) << "it has lost its chain";
  EXPECT_EQ(verdict(next), Kind::unavailable) << "an orphan is a duplicate too";
}

TEST_F(NodeAsValidator, RelaysServeWhatItValidatedAndFollowItsReorganisation) {
  start_relays(validator_table(node));
  ASSERT_THAT(submit_all(miner.prefix()), Succeeds());
  const Process follower(client("follow", {"--block-events"}));
  const auto exit_code = [&](const miner::Mined& mined, const std::string& timeout) {
    return submit({mined.bytes}, {"--timeout", timeout}).code;
  };
  const miner::Mined forged = child_of(fork, miner::Flaw::bad_signature);
  EXPECT_EQ(exit_code(forged, "60"), 1);
  EXPECT_EQ(exit_code(child_of(fork), "60"), 0);
  const miner::Mined forged_loser = child_of(fork, miner::Flaw::bad_signature);
  EXPECT_EQ(exit_code(forged_loser, "1"), 3);

  const auto branch = mine_chain(miner, 2, {.parent = fork, .bytes = 2000});
  ASSERT_THAT(submit_all(branch), Succeeds());
  ASSERT_TRUE(reaches(follower, branch[1]->hash().hex()));
  for (const auto& unserved : {forged, forged_loser}) {
    EXPECT_THAT(follower.out(), testing::Not(testing::HasSubstr(unserved.hash.hex())));
  }
}

TEST_F(NodeAsValidator, ABodyStrippedOfItsWitnessesDoesNotCondemnItsBlock) {
  create(2, validator_table(node), without_witness_time());
  start_relays();
  ASSERT_THAT(submit_all(miner.prefix()), Succeeds());
  const miner::Mined whole = child_of(fork);
  Bytes stripped(whole.bytes.begin(), whole.bytes.begin() + whole.block->transactions()[0].offset);
  for (const ledger::BlockTx& tx : whole.block->transactions()) {
    ledger::TxFields fields = ledger::fields_of(whole.block->bytes(tx));
    for (ledger::TxInput& input : fields.inputs) input.witness = {};
    append(stripped, encode(fields));
  }
  EXPECT_THAT(submit({stripped}, {"--timeout", "60"}), Exits(1, "bad-witness-"));
  EXPECT_THAT(submit({whole.bytes}, {"--timeout", "60"}), Succeeds());
}

TEST_F(Rig, BeforeSegwitACommitmentIsPlainDataAndTheBlockReachesClients) {
  const Node node;
  create(2, validator_table(node), without_witness_time());
  start_relays();
  const Bytes block = miner::assemble(
      {.header = {.version = 4,
                  .parent = kRegtest.genesis.hash(),
                  .time = kStartTime,
                  .bits = kRegtest.pow_limit_bits},
       .coinbase = {.inputs = {{.at = {.index = UINT32_MAX}}},
                    .outputs = {{0, from_hex("6a24aa21a9ed" + std::string(64, '7')).value()}},
                    .input_script = {0x51, 0}}});
  ASSERT_THAT(submit({block}, {"--timeout", "60"}), Succeeds());
  stop_relays();
  start_relays();
  const ledger::Work work = ledger::work_of(kRegtest.pow_limit_bits);
  const Follower follower(files_.roster_file());
  EXPECT_TRUE(follower.reaches({.hash = Reader(block).get<ledger::Header>().hash(),
                                .height = 1,
                                .work = work + work,
                                .bytes = block}));
}

}  // namespace
}  // namespace tessera::e2e
