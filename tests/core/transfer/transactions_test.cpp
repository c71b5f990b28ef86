// Sketches, the mempool, and sending transactions ahead.
#include <gtest/gtest.h>
#include <malloc.h>

#include <random>

#include "transfer/assembler.h"
#include "transfer/coding/sketch.h"
#include "transfer/fixtures.h"
#include "transfer/gossip.h"
#include "wire/dispatch.h"

namespace tessera::transfer {
namespace {

using wire::Part;

TEST(Sketch, LeavesExactlyTheUnknownTransactions) {
  const PreparedBlock& prepared = *sample_prepared();
  const auto transactions = miner::loose_transactions(*prepared.block());
  Mempool mempool;
  RangeSet expected;
  for (size_t i = 0; i < transactions.size(); ++i) {
    const ledger::BlockTx& place = prepared.block()->transactions()[i + 1];
    if (i % 10 < 2) {
      expected.add({place.offset, place.offset + place.size});
    } else {
      mempool.add(transactions[i]);
    }
  }
  Assembler assembler(&mempool);
  const auto sketch = assembler.make_buffer(prepared.info(), Part::sketch);
  const auto body = assembler.make_buffer(prepared.info(), Part::body);
  sketch->write(0, prepared.bytes(Part::sketch));
  const RangeSet unknown = assembler.fill(prepared.info(), *sketch, *body);
  ASSERT_EQ(unknown.ranges(), expected.ranges());
  for (const Range& range : unknown.ranges()) {
    body->write(range.begin, prepared.bytes(Part::body).subspan(range.begin, range.size()));
  }
  EXPECT_TRUE(assembler.finish(prepared.info(), *body).block);
}

TEST(Sketch, ADamagedOneIsRefusedOrStillTilesTheBody) {
  const PreparedBlock& prepared = *sample_prepared();
  const ByteView sketch = prepared.bytes(Part::sketch);
  std::mt19937 random(3);
  int refused = 0;
  for (int round = 0; round < 2000; ++round) {
    Bytes damaged(sketch.begin(), sketch.end());
    damaged[random() % (round % 2 ? damaged.size() : 8)] = static_cast<uint8_t>(random());
    const std::optional<Sketch> parsed = parse_sketch(prepared.info(), damaged);
    refused += parsed ? 0 : 1;
    if (!parsed) continue;
    size_t end = parsed->prefix.size();
    for (const Sketch::Slot& slot : parsed->slots) {
      ASSERT_EQ(std::exchange(end, slot.range.end), slot.range.begin);
    }
    ASSERT_EQ(end, prepared.info().body_bytes);
  }
  EXPECT_GT(refused, 0);
  EXPECT_FALSE(parse_sketch(prepared.info(), sketch.first(sketch.size() - 1)));
}

TEST(Sketch, ShortIdsAreSipHashWhetherOneOrMany) {
  const ledger::Block& block = *sample_prepared()->block();
  std::vector<ledger::Hash> wtxids;
  std::vector<uint64_t> expected;
  for (const ledger::BlockTx& tx : std::span(block.transactions()).first(40)) {
    wtxids.push_back(tx.wtxid);
    expected.push_back(
        wire::siphash(Reader(block.hash().bytes).get<wire::Secret>(), tx.wtxid.bytes) >> 16);
    EXPECT_EQ(short_id(block.hash(), tx.wtxid), expected.back());
    EXPECT_EQ(short_ids(block.hash(), wtxids), expected);
  }
}

TEST(Mempool, RemovingInAnyOrderLeavesTheOthersInPlace) {
  auto held = miner::loose_transactions(*sample_prepared()->block());
  held.resize(100);
  Mempool mempool;
  for (const ledger::TxPtr& transaction : held) mempool.add(transaction);
  std::ranges::shuffle(held, std::mt19937(1));
  while (!held.empty()) {
    mempool.remove(held.back()->wtxid());
    EXPECT_EQ(mempool.find(brief_id(held.back()->wtxid())), nullptr);
    held.pop_back();
    ASSERT_EQ(mempool.wtxids().size(), held.size());
    for (size_t i = 0; i < held.size(); ++i) {
      ASSERT_EQ(mempool.find(brief_id(held[i]->wtxid())), held[i]);
      ASSERT_EQ(mempool.transactions()[i]->wtxid(), mempool.wtxids()[i]);
    }
  }
  EXPECT_EQ(mempool.bytes(), 0);
}

TEST(Mempool, AFloodingSenderPushesOutOnlyItsOwn) {
  const auto transactions = miner::loose_transactions(*sample_prepared()->block());
  constexpr size_t kBytes = 100'000;
  constexpr size_t kModest = 20;
  Mempool mempool(kBytes);
  for (size_t i = 0; i < transactions.size(); ++i) {
    EXPECT_TRUE(mempool.add(transactions[i], i < kModest ? 1 : 2));
    ASSERT_LE(mempool.bytes(), kBytes);
  }
  for (size_t i = 0; i < kModest; ++i)
    EXPECT_TRUE(mempool.find(brief_id(transactions[i]->wtxid())));
  EXPECT_FALSE(mempool.find(brief_id(transactions[kModest]->wtxid())));
  EXPECT_FALSE(mempool.add(transactions.back(), 1));
  mempool.remove_mined(*sample_prepared()->block());
  EXPECT_EQ(mempool.bytes(), 0U);
}

TEST(Gossip, DeliversSmallAndHugeTransactionsThroughLoss) {
  miner::Miner miner(ledger::ChainParams::tessera(), {.seed = 2, .block_bytes = 250'000});
  auto transactions =
      miner::loose_transactions(*miner.mine({.bytes = 250'000, .huge_transactions = true}).block);
  std::ranges::copy(miner::loose_transactions(*sample_prepared()->block()),
                    std::back_inserter(transactions));
  Instant now{};
  GossipSender sender(4);
  for (const ledger::TxPtr& transaction : transactions) sender.add(transaction, {}, now);
  Mempool mempool;
  GossipReceiver receiver(mempool);
  Recorder outbox;
  wire::Channel channel{.outbox = &outbox};
  std::mt19937 random(4);
  size_t confirmed = 0;
  for (; sender.waiting() > 0 && now < Instant{60s}; now += 10ms) {
    sender.advance(channel, 10ms, now);
    for (const auto& [path, datagram] : outbox.take()) {
      if (random() % 10 == 0) continue;
      wire::DatagramBuffer buffer;
      wire::dispatch(
          *wire::Sealed::split(datagram),
          [&](const wire::Encrypted<wire::MarkedTxList>& list) {
            const wire::TxWant want =
                receiver.on_list(list.open({}, buffer).value(), 1, now).value();
            confirmed += sender.on_want(want, now).size();
          },
          [&](const wire::Encrypted<wire::MarkedTxData>& data) {
            for (const ledger::TxPtr& transaction :
                 receiver.on_data(data.open({}, buffer).value(), 1))
              mempool.add(transaction);
          });
    }
  }
  EXPECT_EQ(confirmed, transactions.size());
  EXPECT_EQ(mempool.size(), transactions.size());
}

TEST(Gossip, OnlyTheWholeTransactionMakesAPrivateOnePublic) {
  const ledger::TxPtr transaction = miner::loose_transactions(*sample_prepared()->block()).front();
  const uint64_t id = brief_id(transaction->wtxid());
  Mempool mempool;
  GossipReceiver receiver(mempool);
  ASSERT_TRUE(mempool.add(transaction, 1, {11, false}));
  EXPECT_EQ(receiver.on_list({.list = {1, {id}}}, 2, {}).value().wanted[0], 0U);
  EXPECT_EQ(receiver.on_list({{1}, {1, {id}}}, 2, {}).value().wanted[0], 1U);
  EXPECT_EQ(mempool.mark_of(id), (wire::TxMark{11, false}));

  EXPECT_TRUE(mempool.add(transaction, 2, {22, true}));
  EXPECT_FALSE(mempool.add(transaction, 3, {33, true}));
  EXPECT_FALSE(mempool.add(transaction, 3, {33, false}));
  EXPECT_EQ(mempool.mark_of(id), (wire::TxMark{22, true}));
  EXPECT_EQ(receiver.on_list({{1}, {1, {id}}}, 2, {}).value().wanted[0], 0U);
}

TEST(Gossip, ShortSlicesFromTheMiddleOfAStreamAreIgnored) {
  Bytes stream;
  ledger::append_sized(stream,
                       miner::loose_transactions(*sample_prepared()->block()).front()->bytes());
  const auto total = static_cast<uint32_t>(stream.size());
  const Mempool mempool;
  GossipReceiver receiver(mempool);
  for (uint32_t at = 0; at < total; ++at) {
    EXPECT_TRUE(
        receiver.on_data({.data = {1, at, total, ByteView(stream).subspan(at, 1)}}, 1).empty());
  }
  EXPECT_EQ(receiver.on_data({.data = {1, 0, total, stream}}, 1).size(), 1U);
}

TEST(Gossip, ASliceCostsMemoryByItsOwnSizeAndPushesOutNoOtherSendersStream) {
  miner::Miner miner(ledger::ChainParams::tessera(), {.seed = 2, .block_bytes = 250'000});
  const auto huge = miner.mine({.bytes = 250'000, .huge_transactions = true});
  Bytes stream;
  ledger::append_sized(stream, miner::loose_transactions(*huge.block).front()->bytes());
  const auto total = static_cast<uint32_t>(stream.size());
  const Mempool mempool;
  GossipReceiver receiver(mempool);
  const Bytes junk(wire::MarkedTxData::kSliceBytes);
  const auto allocated = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  const size_t before = allocated();
  size_t whole = 0;
  uint32_t number = 0;
  for (uint32_t at = 0; at < total; at += junk.size()) {
    const ByteView slice = ByteView(stream).subspan(at, std::min<size_t>(junk.size(), total - at));
    whole += receiver.on_data({.data = {1, at, total, slice}}, 1).size();
    // One that overlaps counts for nothing.
    if (at == 0) receiver.on_data({.data = {1, 1, total, junk}}, 1);
    for (int i = 0; i < 100; ++i) receiver.on_data({.data = {++number, 0, 400'000, junk}}, 2);
  }
  EXPECT_EQ(whole, 1U);
  EXPECT_LT(allocated(), before + 400'000);
}

TEST(Gossip, AsksOneSenderAtATime) {
  const Mempool mempool;
  GossipReceiver receiver(mempool);
  const wire::MarkedTxList list{.list = {.batch = 1, .ids = {77}}};
  const Instant now{};
  EXPECT_EQ(receiver.on_list(list, 1, now).value().wanted[0], 1U);
  EXPECT_FALSE(receiver.on_list(list, 2, now)) << "nor is it told that the relay has it";
  EXPECT_EQ(receiver.on_list(list, 1, now + 900ms).value().wanted[0], 1U);
  EXPECT_EQ(receiver.on_list(list, 2, now + 1s).value().wanted[0], 1U);
}

}  // namespace
}  // namespace tessera::transfer
