#include <map>
#include <random>
#include <thread>

#include "base/error.h"
#include "ledger/rules.h"
#include "store/fixture.h"
#include "store/signature_cache.h"

namespace tessera::store {
namespace {

using miner::Flaw;
using testing::Each;
using testing::ElementsAre;

TEST(Chain, KeepsBlocksNotesAndOrderAcrossRestarts) {
  Rig rig;
  EXPECT_EQ(rig.chain->opened(), Opened::empty);
  const Hash fork = rig.grow(10);
  rig.grow(1, fork);
  const miner::Mined rival = rig.miner.mine({.parent = fork});
  const Outcome outcome = rig.chain->accept(rival.block, text("note"));
  ASSERT_THAT(outcome, IsAccepted());
  EXPECT_EQ(outcome.block->height(), 13);
  EXPECT_EQ(outcome.block->work(), ledger::Work::from_hex("1c"));
  EXPECT_THAT(rig.chain->accept(rival.block, text("another")), IsAccepted());
  rig.blocks.push_back(rival.block);

  const Chain& chain = rig.reopen();
  EXPECT_EQ(chain.opened(), Opened::intact);
  EXPECT_EQ(held_by(chain), hashes_of(rig.blocks));
  EXPECT_EQ(chain.held().back().note, text("note"));
  for (const BlockPtr& block : rig.blocks) {
    EXPECT_TRUE(std::ranges::equal(chain.load(block->hash()).value()->bytes(), block->bytes()));
  }
  EXPECT_FALSE(chain.load(Hash{}));
}

TEST(Chain, ChildBeforeParentIsRetriedNotCondemned) {
  Rig rig;
  const BlockPtr parent = rig.miner.mine().block;
  const BlockPtr child = rig.miner.mine().block;
  EXPECT_EQ(rig.chain->accept(child).kind, Outcome::Kind::unavailable);
  EXPECT_THAT(rig.chain->accept(parent), IsAccepted());
  EXPECT_THAT(rig.chain->accept(child), IsAccepted());
}

TEST(Chain, StateSharesTheBlocksOneSyncAndOnlyIfValid) {
  Rig rig{Options{}};
  EXPECT_EQ(rig.chain->read_state().status, StoredState::Status::absent);
  const uint64_t syncs = rig.disk.syncs();
  EXPECT_THAT(rig.chain->accept(rig.miner.mine().block, {}, text("one")), IsAccepted());
  EXPECT_EQ(rig.disk.syncs(), syncs + 1);
  EXPECT_THAT(rig.chain->accept(rig.miner.mine({.flaw = Flaw::overpay}).block, {}, text("two")),
              IsInvalid("overpays"));
  rig.disk.crash(1);
  EXPECT_EQ(rig.reopen().read_state().bytes, text("one"));
  EXPECT_EQ(rig.chain->read_state().status, StoredState::Status::intact);
}

// The obvious model: each block has a whole set of outpoints of its own.
class NaiveLedger {
 public:
  bool add(const ledger::Block& block) {
    std::set<ledger::OutPoint> coins = after[block.header().parent];
    for (const ledger::BlockTx& place : block.transactions()) {
      const ledger::TxFields tx = ledger::fields_of(block.bytes(place));
      for (const ledger::TxInput& input : tx.inputs) {
        if (!tx.is_coinbase() && coins.erase(input.spends) == 0) return false;
      }
      for (uint32_t index = 0; index < tx.outputs.size(); ++index) {
        if (tx.outputs[index].script[0] == 0) coins.insert({place.txid, index});
      }
    }
    after[block.hash()] = coins;
    return true;
  }

  std::map<Hash, std::set<ledger::OutPoint>> after;
};

std::set<ledger::OutPoint> coins_at(Chain& chain, const Hash& block) {
  const Snapshot snapshot = chain.write_snapshot(block);
  std::set<ledger::OutPoint> outpoints;
  const Bytes coins = chain.read_snapshot(sizeof(uint64_t) + sizeof(ledger::Anchor), snapshot.size);
  for (Reader reader(coins); !reader.finished();) outpoints.insert(reader.get<ledger::Coin>().at);
  return outpoints;
}

TEST(Chain, AgreesWithANaiveModelOnRandomTrees) {
  std::array<int, 2> transplants{};
  for (uint64_t seed = 0; seed < 10; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    Options options = small_files();
    if (seed % 3 == 0) options.batch_bytes = 200;  // Snapshots then take several passes.
    Rig rig(options);
    NaiveLedger model;
    for (const BlockPtr& block : rig.blocks) model.add(*block);
    const auto any_block = [&] {
      const size_t reach = random() % 3 == 0 ? rig.blocks.size() - 1 : 1;
      return rig.blocks[rig.blocks.size() - 1 - random() % reach];
    };
    for (int step = 0; step < 80; ++step) {
      rig.grow(1, any_block()->hash(), random() % 2);
      ASSERT_TRUE(model.add(*rig.blocks.back()));

      const BlockPtr donor = any_block();
      const Hash parent = random() % 2 ? donor->header().parent : any_block()->hash();
      if (parent == rig.blocks[0]->hash()) continue;
      const BlockPtr moved = transplant(*donor, rig.miner.mine({.parent = parent}));
      if (random() % 2) rig.chain->precheck(miner::loose_transactions(*any_block()));
      const bool valid = model.add(*moved);
      ++transplants.at(valid);
      EXPECT_EQ(rig.chain->accept(moved).kind,
                valid ? Outcome::Kind::accepted : Outcome::Kind::invalid);

      if (random() % 10 == 0) rig.reopen();
      const Hash probe = any_block()->hash();
      if (random() % 4 == 0) {
        ASSERT_EQ(coins_at(*rig.chain, probe), model.after[probe]);
      }
    }
  }
  EXPECT_THAT(transplants, Each(testing::Gt(100)));
}

TEST(Precheck, CachesOnlyRightSignatures) {
  const auto cache = std::make_shared<SignatureCache>();
  Rig rig({.signature_cache = cache});
  const BlockPtr first = rig.miner.mine({.bytes = 5000}).block;
  const BlockPtr second = rig.miner.mine({.bytes = 5000, .flaw = Flaw::bad_signature}).block;
  const auto early = miner::loose_transactions(*first);
  auto late = miner::loose_transactions(*second);
  const std::vector forged{late.back()};
  late.pop_back();

  EXPECT_THAT(rig.chain->precheck(std::span(late).last(1)), ElementsAre(Precheck::unknown_input));
  EXPECT_THAT(rig.chain->precheck(early), Each(Precheck::valid));
  EXPECT_THAT(rig.chain->precheck(late), Each(Precheck::valid));
  EXPECT_THAT(rig.chain->precheck(forged), ElementsAre(Precheck::invalid));
  EXPECT_TRUE(cache->contains(late[0]->wtxid()));
  EXPECT_FALSE(cache->contains(forged[0]->wtxid()));
  EXPECT_THAT(rig.chain->accept(first), IsAccepted());
  EXPECT_THAT(rig.chain->accept(second), IsInvalid("bad signature"));
}

TEST(Precheck, AGoodWitnessDoesNotVouchForAnotherWithTheSameTxid) {
  Rig rig;
  const BlockPtr honest = rig.miner.mine({.bytes = 1200}).block;
  const auto transactions = miner::loose_transactions(*honest);
  ASSERT_THAT(rig.chain->precheck(transactions), Each(Precheck::valid));

  Bytes altered(transactions.back()->bytes().begin(), transactions.back()->bytes().end());
  altered[altered.size() - 45] ^= 1;  // Inside the last signature.
  const ledger::TxPtr twin = ledger::parse_transaction(altered);
  ASSERT_EQ(twin->txid(), transactions.back()->txid());
  EXPECT_THAT(rig.chain->precheck({&twin, 1}), ElementsAre(Precheck::invalid));
}

TEST(Precheck, SeesTheTipsCoinsAfterASideBlock) {
  for (const Flaw flaw : {Flaw::none, Flaw::overpay}) {
    Rig rig;
    const Hash fork = rig.grow(1);
    rig.grow(4);
    rig.chain->accept(rig.miner.mine({.parent = fork, .flaw = flaw}).block);
    const auto next = miner::loose_transactions(*rig.miner.mine({.bytes = 3000}).block);
    EXPECT_THAT(rig.chain->precheck(next), Each(Precheck::valid));
  }
}

// The parent's coin comes just before the set of loose coins starts a new half, and then the most
// that a block has room for. Only the last transaction's input is known.
TEST(Precheck, KnowsEveryInputThatTheLargestBlockCanMakeForItself) {
  Rig rig;
  const ledger::Block& first = *rig.blocks.front();
  const auto paying = [](std::vector<miner::OwnCoin> inputs, size_t outputs) {
    return miner::Draft{std::move(inputs), {outputs, {0, miner::script_paying(0)}}};
  };
  const auto signed_tx = [](const miner::Draft& draft) {
    return ledger::parse_transaction(draft.sign());
  };
  const auto nowhere = [&](uint32_t index) { return miner::OwnCoin{{first.hash(), index}}; };
  constexpr size_t kMostOutputs = (4'000'000 - 1000) / 31;
  uint32_t round = 0;
  for (const size_t earlier : {size_t{99'990}, kMostOutputs}) {
    rig.reopen().precheck(std::vector{signed_tx(paying({nowhere(++round)}, earlier))});
    const miner::Draft parent = paying({nowhere(++round)}, 1);
    const std::vector block{signed_tx(parent), signed_tx(paying({nowhere(++round)}, kMostOutputs)),
                            signed_tx(paying({{{parent.txid(), 0}}}, 1))};
    ASSERT_LT(block[0]->bytes().size() + block[1]->bytes().size() + block[2]->bytes().size(),
              rig.params.max_block_bytes);
    EXPECT_EQ(rig.chain->precheck(block).back(), Precheck::valid) << earlier;
  }
}

TEST(CheckEarly, FindsTransactionsInAPieceAndVouchesForNoOthers) {
  const auto cache = std::make_shared<SignatureCache>();
  Rig rig({.signature_cache = cache});
  const BlockPtr block = rig.miner.mine({.bytes = 5000, .flaw = Flaw::bad_signature}).block;
  const std::vector<ledger::BlockTx>& transactions = block->transactions();
  rig.chain->check_early(block->bytes().subspan(transactions[1].offset + 10));

  EXPECT_FALSE(cache->contains(transactions[1].wtxid));
  EXPECT_TRUE(cache->contains(transactions[2].wtxid));
  EXPECT_FALSE(cache->contains(transactions.back().wtxid));
  EXPECT_THAT(rig.chain->accept(block), IsInvalid("bad signature"));
}

TEST(RecentSet, ForgetsTheOldest) {
  RecentSet<std::set<int>> recent(10);
  for (int value = 0; value < 100; ++value) recent.add(value);
  EXPECT_TRUE(recent.find(90));
  EXPECT_FALSE(recent.find(79));
}

TEST(Chain, LoadsAndPrechecksWhileItAccepts) {
  Options options = small_files();
  options.threads = 4;
  Rig rig(options);
  const auto spare = rig.miner.spare_transactions(100'000);
  const Hash known = rig.grow(1);
  const std::jthread prechecker(
      [&] { EXPECT_THAT(rig.chain->precheck(spare), Each(Precheck::valid)); });
  const std::jthread loader([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) ASSERT_TRUE(rig.chain->load(known));
  });
  for (const bool huge : {false, true, false, true}) {
    const miner::BlockSpec spec{.bytes = 50'000, .huge_transactions = huge};
    const BlockPtr good = rig.miner.mine(spec).block;
    const BlockPtr bad = rig.miner.mine({.bytes = 50'000, .flaw = Flaw::bad_signature}).block;
    const std::jthread early([&] {
      for (const BlockPtr& block : {good, bad}) rig.chain->check_early(block->bytes());
    });
    EXPECT_THAT(rig.chain->accept(good), IsAccepted());
    EXPECT_THAT(rig.chain->accept(bad), IsInvalid("bad signature"));
  }
}

struct ScriptedValidator : Validator {
  Verdict verdict(const ledger::Block& /*block*/) override {
    ++calls;
    return next;
  }
  int calls = 0;
  Verdict next{Verdict::Kind::valid};
};

TEST(Chain, ARelaysWordSettlesOnlyWhichBodyIsTheValidOne) {
  using enum Verdict::Kind;
  const auto validator = std::make_shared<ScriptedValidator>();
  Rig rig({.validator = validator});
  const BlockPtr block = rig.miner.mine({}).block;
  for (const auto kind : {invalid, wrong_body, unavailable, inconclusive}) {
    validator->next = {kind};
    EXPECT_FALSE(rig.chain->accept(block, {}, std::nullopt, {}, true).block);
  }
  validator->next = {body_unknown};
  EXPECT_TRUE(rig.chain->accept(block).body_unknown);
  EXPECT_FALSE(rig.chain->holds(block->hash()));
  EXPECT_THAT(rig.chain->accept(block, {}, std::nullopt, {}, true), IsAccepted());
}

TEST(Chain, ABlockThatIsWrittenWhileAValidatorRefusesItLeavesNothing) {
  using enum Verdict::Kind;
  const auto validator = std::make_shared<ScriptedValidator>();
  Rig rig({.validator = validator});
  const BlockPtr block = rig.miner.mine({.bytes = Rig::kBlockBytes}).block;
  int told = 0;
  const auto accept = [&] {
    return rig.chain->accept(block, {}, std::nullopt, {}, false, [&] { ++told; });
  };
  const uint64_t used = rig.disk.used();
  for (const auto kind : {invalid, wrong_body, unavailable, inconclusive}) {
    validator->next = {kind};
    EXPECT_FALSE(accept().block);
    EXPECT_EQ(rig.disk.used(), used);
  }
  EXPECT_EQ(told, 0);
  validator->next = {valid};
  EXPECT_THAT(accept(), IsAccepted());
  EXPECT_EQ(told, 1);
  EXPECT_EQ(rig.reopen().opened(), Opened::intact);
  EXPECT_TRUE(rig.chain->load(block->hash()));
}

TEST(Chain, AnAncestorWithWitnessesSettlesThatABlockHasItsOwn) {
  const auto validator = std::make_shared<ScriptedValidator>();
  Rig rig({.validator = validator});
  rig.grow(1);
  validator->next = {Verdict::Kind::body_unknown};
  EXPECT_THAT(rig.chain->accept(rig.miner.mine({.bytes = Rig::kBlockBytes}).block), IsAccepted());
}

TEST(Chain, HoldsOnlyWhatAnExternalValidatorCallsValid) {
  const auto validator = std::make_shared<ScriptedValidator>();
  Rig rig({.validator = validator});
  const BlockPtr block = rig.miner.mine({.flaw = Flaw::unsupported_spend}).block;

  validator->next = {Verdict::Kind::invalid, "bad-txns"};
  EXPECT_THAT(rig.chain->accept(block), IsInvalid("bad-txns"));
  for (const auto kind : {Verdict::Kind::unavailable, Verdict::Kind::inconclusive}) {
    validator->next = {kind, "why"};
    const Outcome outcome = rig.chain->accept(block);
    EXPECT_EQ(outcome.kind, Outcome::Kind::unavailable);
    EXPECT_EQ(outcome.reason, "why");
    EXPECT_EQ(outcome.inconclusive, kind == Verdict::Kind::inconclusive);
  }
  EXPECT_FALSE(rig.reopen().holds(block->hash()));

  validator->next = {Verdict::Kind::valid};
  const BlockPtr child = rig.miner.mine({.parent = block->hash()}).block;
  const int calls = validator->calls;
  EXPECT_TRUE(rig.chain->accept(child).inconclusive);
  EXPECT_EQ(validator->calls, calls + 1);
  EXPECT_FALSE(rig.chain->holds(child->hash()));
  EXPECT_THAT(rig.chain->accept(block), IsAccepted());
  EXPECT_THAT(rig.chain->accept(child), IsAccepted());

  const BlockPtr large = rig.miner.mine({.flaw = Flaw::too_large}).block;
  const Outcome withheld = rig.chain->accept(large);
  EXPECT_EQ(withheld.kind, Outcome::Kind::unavailable);
  EXPECT_THAT(withheld.reason, testing::HasSubstr("max_block_bytes"));
  validator->next = {Verdict::Kind::invalid, "bad-blk-length"};
  EXPECT_THAT(rig.chain->accept(large), IsInvalid("bad-blk-length"));
  EXPECT_FALSE(rig.chain->holds(large->hash()));
  EXPECT_TRUE(rig.reopen().load(block->hash()));
  EXPECT_THROW(Chain(rig.disk, rig.params), InputError);
}

}  // namespace
}  // namespace tessera::store
