// What no node can judge of a filled template. Cases.instant_templates_are_valid has the rest.
#include "bridge/template_filler.h"

#include "bridge/node_rpc.h"
#include "runner/chains.h"

namespace tessera::bridge {
namespace {

using nlohmann::json;
using testing::ElementsAre;

class Filler : public testing::Test {
 protected:
  // It has about 60 bytes more than `script`.
  ledger::TxPtr add(ledger::Amount fee, const Bytes& script = {}, const ledger::TxPtr& parent = {},
                    const Bytes& witness = {}) {
    const ledger::OutPoint coin{parent ? parent->txid() : ledger::Hash{{++serial}}, 0};
    ledger::TxPtr made = ledger::parse_transaction(ledger::encode(
        {.inputs = {{.spends = coin, .witness = witness}}, .outputs = {{1, script}}}));
    mempool.push_back(std::make_shared<Candidate>(made, fee, fee));
    return made;
  }
  void read_at(const ledger::Entry& tip) {
    Txids listed;
    for (const CandidatePtr& each : mempool) listed.insert(each->transaction->txid());
    filler.on_read(node, std::make_shared<Candidates>(tip.hash, listed, mempool));
  }
  const ledger::Entry& announce() {
    const ledger::BlockPtr& block = miner.prefix().at(view.tip().height);
    return *tree.add_checked(block->header(), block->hash());
  }
  void deliver(const ledger::Entry& entry) {
    view.add_block(miner.prefix().at(entry.height - 1), entry);
    view.set_tip(entry);
  }
  json fill(json fields = json::object()) {
    fields["coinbasevalue"] = 0;
    return json::parse(filler.fill(fields, node, NewTip::of(view.tip(), tree), "").text);
  }
  std::vector<int> fees(const json& fields = json::object()) {
    std::vector<int> all;
    const json filled = fill(fields);
    for (const json& each : filled.at("transactions")) all.push_back(each.at("fee"));
    return all;
  }

  miner::Miner miner = small_miner();
  ledger::HeaderTree tree{kRegtest};
  ChainView view{*tree.root()};
  TemplateFiller filler{view, kRegtest};
  NodeRpc node{rpc::parse_url("http://127.0.0.1:1", ""), ""};
  std::vector<CandidatePtr> mempool;
  uint8_t serial = 0;
};

TEST_F(Filler, AChildPaysForItsParentAndTheCoinbaseKeepsItsRoom) {
  const Bytes padding(940);
  add(50, padding);
  add(40, padding);
  add(200, padding, add(1, padding));
  read_at(view.tip());
  deliver(announce());
  EXPECT_THAT(fees({{"sizelimit", 4200}}), ElementsAre(1, 200, 50, 40));
  EXPECT_THAT(fees({{"sizelimit", 4100}}), ElementsAre(1, 200, 50));
  EXPECT_EQ(fill().at("transactions").at(1).at("depends"), json{1});
  EXPECT_EQ(fill().at("coinbasevalue"), 291);
}

TEST_F(Filler, BeforeSegwitItHasNoWitnessesAndCountsWholeSignatureOperations) {
  add(30, {}, {}, {1, 1, 0x51});
  add(20, Bytes(60, 0xac));
  add(10, Bytes(60, 0xac));
  read_at(view.tip());
  deliver(announce());
  const json old{{"sizelimit", 1'000'000}, {"sigoplimit", 100}};
  EXPECT_THAT(fees(old), ElementsAre(20));
  EXPECT_EQ(fill(old).at("transactions").at(0).at("sigops"), 60);
  EXPECT_THAT(fees({{"default_witness_commitment", ""}}), ElementsAre(30, 20, 10));
}

TEST_F(Filler, AMempoolThatIsReadBelowTheRelaysTipIsNotUsed) {
  deliver(announce());
  add(1);
  read_at(view.tip());
  deliver(announce());
  add(2);
  read_at(*view.tip().parent);
  deliver(announce());
  EXPECT_THAT(fees(), ElementsAre(1));
}

TEST_F(Filler, ABodyIsWaitedForOnlyIfItWouldFillTheTemplate) {
  const ledger::Entry& next = announce();
  const NewTip tip = NewTip::of(next, tree);
  read_at(view.tip());
  EXPECT_FALSE(filler.awaits_body(node, tip));
  add(1);
  read_at(view.tip());
  EXPECT_TRUE(filler.awaits_body(node, tip));
  EXPECT_EQ(filler.fill({{"coinbasevalue", 0}}, node, tip, "").fees, 0);
  filler.on_own_block(miner.prefix().at(0));
  EXPECT_FALSE(filler.awaits_body(node, tip));
  EXPECT_EQ(filler.fill({{"coinbasevalue", 0}}, node, tip, "").fees, 1);
}

TEST(Amounts, AreExactUpToAllTheMoney) {
  EXPECT_EQ(amount_in(json::parse("20999999.99999999")), ledger::kMaxMoney - 1);
  EXPECT_EQ(amount_in(json::parse("-0.00000029")), -29);
  EXPECT_EQ(amount_in(json::parse("1e30")), std::nullopt);
  EXPECT_EQ(amount_in("1"), std::nullopt);
}

}  // namespace
}  // namespace tessera::bridge
