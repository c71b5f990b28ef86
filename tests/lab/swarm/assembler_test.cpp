#include <gmock/gmock.h>

#include <set>

#include "miner/miner.h"
#include "swarm/shared_assembler.h"
#include "transfer/coding/object_decoder.h"
#include "transfer/coding/page.h"
#include "transfer/coding/parcel.h"
#include "transfer/coding/prepared_block.h"
#include "transfer/coding/recipe.h"

namespace tessera::swarm {
namespace {

using wire::Part;

class SharedAssemblerTest : public testing::Test {
 protected:
  SharedAssembler assembler_of(const MempoolShare& mempool) {
    return {blocks, mempool, announcements, counters};
  }
  void write_body(transfer::PartBuffer& buffer, wire::Range range) const {
    buffer.write(range.begin, block->bytes().subspan(range.begin, range.size()));
  }
  transfer::RangeSet fill(transfer::Assembler& with, ByteView sketch_bytes,
                          transfer::PartBuffer& body) const {
    const auto sketch = with.make_buffer(info, Part::sketch);
    sketch->write(0, sketch_bytes);
    return with.fill(info, *sketch, body);
  }

  miner::Miner miner{ledger::ChainParams::tessera(),
                     {.block_bytes = 60'000, .spare_bytes = 20'000}};
  ledger::BlockPtr block = miner.mine({.bytes = 60'000}).block;
  transfer::PreparedBlock prepared{block};
  wire::BlockInfo info = prepared.info();
  KnownBlocks blocks{1, miner.spare_transactions(20'000)};
  int new_announcements = 0;
  SharedChecks announcements{[this](const wire::Announcement&) { ++new_announcements; }};
  Counters counters;
  SharedAssembler assembler = assembler_of({0, SmallDice(1, 1)});
};

TEST_F(SharedAssemblerTest, TrueBytesInAnyOrderGiveTheSharedBlock) {
  blocks.add(block, 0);
  const auto body = assembler.make_buffer(info, Part::body);
  write_body(*body, {1000, info.body_bytes});
  write_body(*body, {0, 1000});
  EXPECT_EQ(assembler.finish(info, *body).block, block);
  EXPECT_EQ(counters.compared_bytes, info.body_bytes);
  EXPECT_EQ(counters.private_copies, 0);
}

TEST_F(SharedAssemblerTest, AClientThatSkipsBytesDoesNotGetTheBlock) {
  blocks.add(block, 0);
  const auto body = assembler.make_buffer(info, Part::body);
  write_body(*body, {0, 1000});
  write_body(*body, {0, 1000});
  write_body(*body, {2000, info.body_bytes});
  EXPECT_EQ(assembler.finish(info, *body).block, nullptr);
}

TEST_F(SharedAssemblerTest, OneWrongByteFailsTheRealCheckUntilItIsWrittenAgain) {
  blocks.add(block, 0);
  const auto body = assembler.make_buffer(info, Part::body);
  write_body(*body, {0, 5000});
  body->write(5000, Bytes{static_cast<uint8_t>(~block->bytes()[5000])});
  write_body(*body, {5001, info.body_bytes});
  EXPECT_EQ(assembler.finish(info, *body).block, nullptr);
  write_body(*body, {5000, 5001});
  EXPECT_EQ(assembler.finish(info, *body).block, block);
}

TEST_F(SharedAssemblerTest, ClientsShareAnObjectOnlyByWritingItsTruePieces) {
  using Outcome = transfer::ObjectDecoder::Outcome;
  blocks.add(block, 0);
  const transfer::Objects objects = code_objects(prepared, transfer::RangeSet({1000, 5000}));
  const wire::Manifest manifest{
      .info = info, .head = objects.head->info(), .body = objects.body->info()};
  for (const wire::Object object : {wire::Object::head, wire::Object::body}) {
    const auto take = [&](ByteView stripe, Outcome expected) {
      transfer::ObjectDecoder decoder(assembler, manifest, object);
      Outcome outcome = Outcome::ignored;
      for (uint32_t at = wire::kPieceBytes; at < stripe.size(); at += wire::kPieceBytes)
        outcome = std::max(outcome, decoder.add(0, at, stripe.subspan(at, wire::kPieceBytes)));
      EXPECT_EQ(outcome, expected);
      return decoder.object();
    };
    Bytes stripe = *objects.of(object)->stripe(0);
    const transfer::CodedObjectPtr first = take(stripe, Outcome::whole);
    EXPECT_EQ(take(stripe, Outcome::whole), first);
    EXPECT_EQ(announcements.objects().stripe_for(stripe).data(), first->stripe(0)->data());
    ++stripe[2000];
    EXPECT_EQ(take(stripe, Outcome::wrong), nullptr);
  }
}

TEST_F(SharedAssemblerTest, AnUnknownBlockIsCheckedInFull) {
  const auto body = assembler.make_buffer(info, Part::body);
  write_body(*body, {0, info.body_bytes});
  EXPECT_EQ(assembler.finish(info, *body).block->hash(), block->hash());
  EXPECT_EQ(counters.private_copies, 1);
}

TEST_F(SharedAssemblerTest, FillsWhatARealMempoolWouldFromTrueAndDamagedSketches) {
  blocks.add(block, 0.2);
  for (uint64_t client = 0; client < 40; ++client) {
    const MempoolShare share(0.7, SmallDice(1, client));
    transfer::Mempool mempool;
    for (const ledger::TxPtr& held : blocks.mempool_of(share)) mempool.add(held);
    transfer::Assembler real(&mempool);
    SharedAssembler shared = assembler_of(share);
    Bytes sketch(prepared.bytes(Part::sketch).begin(), prepared.bytes(Part::sketch).end());
    if (client % 2 == 1) sketch[client * 37 % sketch.size()] ^= 4;

    const auto real_body = real.make_buffer(info, Part::body);
    const auto shared_body = shared.make_buffer(info, Part::body);
    const transfer::RangeSet missing = fill(shared, sketch, *shared_body);
    ASSERT_EQ(missing.ranges(), fill(real, sketch, *real_body).ranges());
    for (const wire::Range& range : missing.ranges()) {
      write_body(*real_body, range);
      write_body(*shared_body, range);
    }
    const ledger::BlockPtr got = shared.finish(info, *shared_body).block;
    EXPECT_EQ(got == nullptr, real.finish(info, *real_body).block == nullptr);
    if (client % 2 == 1) continue;
    EXPECT_EQ(got, block);
    EXPECT_NEAR(missing.bytes(), (1 - 0.8 * 0.7) * info.body_bytes, 0.25 * info.body_bytes);
  }
}

TEST_F(SharedAssemblerTest, FillsPagesAndFollowsRecipesAsARealClientWould) {
  blocks.add(block, 0);
  const std::vector<ledger::TxPtr> transactions = miner::loose_transactions(*block);
  const size_t paged = transactions.size() / 2;
  const transfer::PreparedBlock page(transfer::make_page(std::span(transactions).first(paged)));
  transfer::RecipeWriter writer(*block, {1, 0, 1});
  for (uint32_t i = 1; i <= transactions.size(); ++i) {
    i <= paged ? writer.refer(i) : writer.name(block->transactions()[i]);
  }
  const Bytes recipe = writer.finish();

  // What the page's sketch, the recipe and the block's sketch leave, and whether the block results.
  const auto receive = [&](transfer::Assembler& with, ByteView some_recipe) {
    const auto sketch = with.make_buffer(page.info(), Part::sketch);
    const auto page_body = with.make_buffer(page.info(), Part::body);
    sketch->write(0, page.bytes(Part::sketch));
    const transfer::RangeSet of_page = with.fill(page.info(), *sketch, *page_body);
    for (const wire::Range& range : of_page.ranges()) {
      page_body->write(range.begin, page.bytes(Part::body).subspan(range.begin, range.size()));
    }
    const auto body = with.make_buffer(info, Part::body);
    EXPECT_FALSE(with.follow(info, some_recipe, *body));
    with.stock().add_page(1, 0, with.finish(page.info(), *page_body).block);
    const transfer::RangeSet of_recipe = with.follow(info, some_recipe, *body).value();
    for (const wire::Range& range : of_recipe.ranges()) write_body(*body, range);
    const transfer::RangeSet of_sketch =
        fill(with, prepared.bytes(Part::sketch), *with.make_buffer(info, Part::body));
    return std::tuple(with.finish(info, *body).block != nullptr, of_page.ranges(),
                      of_sketch.ranges(),
                      some_recipe.data() == recipe.data() ? of_recipe.bytes() : 0);
  };
  for (uint64_t client = 0; client < 10; ++client) {
    const MempoolShare share(client < 2 ? 0 : 0.7, SmallDice(1, client));
    transfer::Mempool mempool;
    for (const ledger::TxPtr& held : blocks.mempool_of(share)) mempool.add(held);
    transfer::Assembler real(&mempool);
    SharedAssembler shared = assembler_of(share);
    Bytes wrong = recipe;
    wrong[120] ^= 1;  // in the coinbase
    const ByteView given = client % 2 == 0 ? recipe : wrong;
    const auto result = receive(shared, given);
    EXPECT_EQ(result, receive(real, given));
    EXPECT_EQ(std::get<bool>(result), client % 2 == 0);
  }
}

TEST_F(SharedAssemblerTest, AnAlteredAnnouncementIsNotTakenForTheCachedOne) {
  const wire::SecretKey key(wire::Seed{1});
  const wire::Roster roster{.chain = ledger::ChainParams::tessera(),
                            .relays = {{.keys = {key.public_key()}}}};
  Bytes bytes = wire::sign(wire::Announcement{.seq = 5}, roster.chain, key);
  EXPECT_EQ(assembler.verify_announcement(bytes, roster)->seq, 5);
  EXPECT_EQ(assembler.verify_announcement(bytes, roster)->seq, 5);
  bytes[4] ^= 1;
  EXPECT_FALSE(assembler.verify_announcement(bytes, roster));
  EXPECT_EQ(new_announcements, 1);
}

TEST_F(SharedAssemblerTest, NobodyHoldsWhatItCouldNotHaveReceived) {
  blocks.add(block, 0.2);
  blocks.withhold(block->hash(), {false, true});
  std::vector<ledger::TxPtr> held = blocks.mempool_of(MempoolShare(1, SmallDice(1, 0), 0));
  held.erase(held.begin(), held.begin() + std::ssize(blocks.others()));
  EXPECT_NEAR(held.size(), 0.8 * block->transactions().size(), 0.1 * block->transactions().size());
  std::set<ledger::Hash> unseen;
  for (const ledger::BlockTx& tx : block->transactions()) unseen.insert(tx.txid);
  for (const ledger::TxPtr& tx : held) unseen.erase(tx->txid());
  for (const ledger::TxPtr& tx : held) {
    for (const ledger::TxInput& input : ledger::fields_of(tx->bytes()).inputs)
      EXPECT_FALSE(unseen.contains(input.spends.txid));
  }

  const MempoolShare cut_off(1, SmallDice(1, 1), 1);
  EXPECT_EQ(blocks.mempool_of(cut_off).size(), blocks.others().size());
  SharedAssembler starved = assembler_of(cut_off);
  EXPECT_GT(
      fill(starved, prepared.bytes(Part::sketch), *starved.make_buffer(info, Part::body)).bytes(),
      info.body_bytes * 0.98);
}

}  // namespace
}  // namespace tessera::swarm
