// One node's conversation, with the node played as Bitcoin Core behaves: headers first.
#include "bridge/stage.h"
#include "runner/chains.h"
#include "runner/runner.h"

namespace tessera::bridge {
namespace {

using State = client::SubmitResult::State;
using Blocks = std::span<const ledger::BlockPtr>;
using testing::ElementsAre;
using testing::IsEmpty;

Bytes headers_of(Blocks blocks) {
  std::vector<ledger::Header> headers(blocks.size());
  std::ranges::transform(blocks, headers.begin(), &ledger::Block::header);
  return encode(headers);
}

Bytes items_of(Blocks blocks, uint32_t type = Item::kBlock | Item::kWithWitnesses) {
  std::vector<Item> items;
  for (const auto& block : blocks) items.push_back({type, block->hash()});
  return encode(items);
}

Bytes body_of(const ledger::BlockPtr& block) {
  return {block->bytes().begin(), block->bytes().end()};
}

class PeerTest : public testing::Test, public Stage {
 protected:
  PeerTest() {
    shake_hands();
    sent.clear();
  }
  void relays_have(Blocks blocks) {
    for (const auto& block : blocks) extend(block->header());
  }
  void new_tip(const ledger::BlockPtr& block) {
    view.add_block(block, extend(block->header()));
    peer.on_tip(now);
  }
  // Answers the bridge's requests for blocks until there are none.
  void serve_blocks() {
    while (!sent["getdata"].empty()) {
      for (const Bytes& request : take("getdata")) {
        const auto items = *parse_items(request);
        for (const Item& item : items) {
          say("block", (*std::ranges::find(all, item.hash, &ledger::Block::hash))->bytes());
        }
      }
    }
  }
  void end_submission(const ledger::BlockPtr& block, State state) {
    peer.on_submitted({block->hash(), state}, now);
    peer.advance(now);
  }

  miner::Miner miner = small_miner(1, 2100);
  Blocks all = miner.prefix();
};

TEST_F(PeerTest, ANodeFarBehindGetsHeadersThenBodiesInOrderAWindowAtATime) {
  relays_have(all);
  say("getheaders", encode(Locator{{ledger::Hash{{1}}, all[9]->hash(), all[0]->hash()}}));
  EXPECT_THAT(take("headers"), ElementsAre(headers_of(all.subspan(10, kMaxHeaders))));

  say("getdata", items_of(all.subspan(10, 100)));
  EXPECT_EQ(fetched.size(), BlockSender::kWindow);
  peer.on_block(all[11]);
  wait(0s);
  EXPECT_THAT(take("block"), IsEmpty());
  peer.on_block(all[10]);
  unread_bytes = 10 << 20;
  wait(0s);
  EXPECT_THAT(take("block"), IsEmpty());
  unread_bytes = 0;
  wait(0s);
  EXPECT_THAT(take("block"), ElementsAre(body_of(all[10]), body_of(all[11])));
  EXPECT_EQ(fetched.size(), BlockSender::kWindow + 2);

  wait(5s);
  EXPECT_EQ(std::ranges::count(fetched, all[12]->hash()), 2);
  EXPECT_THROW(wait(BlockSender::kFetchPatience), Hangup);
}

TEST_F(PeerTest, ABlockThatTheNodeStillValidatesIsTakenByItsTransactions) {
  relays_have(all);
  const auto blocks = mine_chain(miner, 2, {.bytes = 5000});
  say("cmpctblock", encode_compact(*blocks[0], 7));
  const auto missing = parse_missing_transactions(take("getblocktxn").at(0)).value();
  EXPECT_EQ(missing.positions.size(), blocks[0]->transactions().size() - 1);
  say("cmpctblock", encode_compact(*blocks[1], 7));
  EXPECT_THAT(take("getdata"), IsEmpty());

  const Bytes answer = encode_transactions(*blocks[0], missing.positions).value();
  EXPECT_THROW(say("blocktxn", ByteView(answer).first(answer.size() - 1)), Hangup);
  say("blocktxn", answer);
  say("blocktxn", answer);
  ASSERT_EQ(submitted.size(), 1);
  EXPECT_EQ(body_of(submitted[0].first), body_of(blocks[0]));
  EXPECT_THAT(take("getdata"), ElementsAre(items_of(Blocks(blocks).last(1))));
}

TEST_F(PeerTest, ACompactBlockIsAskedForWholeIfItsTransactionsDoNotCome) {
  relays_have(all);
  const auto blocks = mine_chain(miner, 1, {.bytes = 5000});
  say("cmpctblock", encode_compact(*blocks[0], 7));
  wait(BlockQueue::kCompactPatience - 1ms);
  EXPECT_THAT(take("getdata"), IsEmpty());
  wait(1ms);
  wait(1s);
  EXPECT_THAT(take("getdata"), ElementsAre(items_of(blocks)));
  say("block", blocks[0]->bytes());
  EXPECT_EQ(submitted.size(), 1);
}

TEST_F(PeerTest, ANodeGetsEachTransactionThatItWasOfferedOnceAndNoOther) {
  const ledger::BlockPtr block = miner.mine({.bytes = 5000}).block;
  const auto transaction = [&](size_t i) {
    const ByteView bytes = block->bytes(block->transactions().at(i));
    return ledger::parse_transaction({bytes.begin(), bytes.end()});
  };
  const ledger::TxPtr offered = transaction(1);
  const ledger::TxPtr secret = transaction(2);
  say("headers", headers_of({}));
  say("tx", secret->bytes());
  peer.offer({&offered, 1});
  EXPECT_THAT(take("inv"),
              ElementsAre(encode(std::vector<Item>{{Item::kTransaction, offered->txid()}})));

  const Item stripped{Item::kTransaction, offered->txid()};
  const Item whole{Item::kTransaction | Item::kWithWitnesses, offered->txid()};
  const Item other{whole.type, secret->txid()};
  say("getdata", encode(std::vector{stripped, whole, whole, other}));
  EXPECT_THAT(take("tx"), ElementsAre(testing::ElementsAreArray(offered->bytes())));
  EXPECT_THAT(take("notfound"), ElementsAre(encode(std::vector{stripped, whole, other})));

  Stage blocks_only;
  blocks_only.say("version", encode(Version{.services = Version::kServesWitnesses,
                                            .nonce = 2,
                                            .height = 1,
                                            .wants_transactions = false},
                                    {}));
  blocks_only.say("verack");
  blocks_only.peer.offer({&offered, 1});
  EXPECT_TRUE(blocks_only.peer.is_node());
  EXPECT_THAT(blocks_only.take("inv"), IsEmpty());
}

TEST_F(PeerTest, ACompactBlockWithOnlyACoinbaseNeedsNoRequest) {
  relays_have(all.first(5));
  const Bytes compact = encode_compact(*all[5], 7);
  for (size_t size = 0; size < compact.size(); ++size)
    EXPECT_FALSE(parse_compact_block(ByteView(compact).first(size))) << size;
  say("cmpctblock", compact);
  EXPECT_THAT(take("getblocktxn"), IsEmpty());
  EXPECT_THAT(take("getdata"), IsEmpty());
  EXPECT_EQ(submitted.at(0).first->hash(), all[5]->hash());
}

TEST_F(PeerTest, AReorganisationIsAnnouncedFromTheForkAndTheDelayIsMeasured) {
  relays_have(all);
  const ledger::Hash fork = miner.tip();
  say("sendheaders");
  new_tip(miner.mine().block);
  const auto branch = mine_chain(miner, 2, {.parent = fork, .bytes = 2000});
  tree.add(branch[0]->header(), WallTime::max());
  view.add_block(branch[0], *tree.find(branch[0]->hash()));
  new_tip(branch[1]);
  EXPECT_THAT(take("headers"), ElementsAre(headers_of(branch)));

  say("getdata", items_of(branch));
  EXPECT_THAT(take("block"), ElementsAre(body_of(branch[0]), body_of(branch[1])));
  EXPECT_THAT(fetched, IsEmpty());
  now += 30ms;
  say("pong", take("ping").at(0));
  EXPECT_THAT(delays, ElementsAre(30ms));

  say("getdata", items_of(Blocks(branch).first(1), Item::kBlock));
  // Weight is the size with witnesses, plus three times the size without.
  EXPECT_EQ(branch[0]->bytes().size() + 3 * take("block").at(0).size(), branch[0]->weight());
}

TEST_F(PeerTest, ANewBlockGoesAheadOfOldOnesAndADroppedOneIsRefused) {
  relays_have(all);
  say("getdata", items_of(all.first(3)));
  const auto newer = mine_chain(miner, 2);
  for (const auto& block : newer) new_tip(block);
  say("getdata", items_of(newer));
  EXPECT_THAT(take("block"), ElementsAre(body_of(newer[0]), body_of(newer[1])));

  peer.on_unavailable(all[0]->hash());
  peer.on_block(all[1]);
  peer.on_block(all[2]);
  wait(0s);
  EXPECT_THAT(take("notfound"), ElementsAre(items_of(all.first(1))));
  EXPECT_THAT(take("block"), ElementsAre(body_of(all[1]), body_of(all[2])));
  EXPECT_THAT(warnings, ElementsAre(testing::HasSubstr("no relay holds")));

  // A node that catches up gets no block before its parent.
  say("getdata", items_of(std::vector{all.back(), newer[0], newer[1]}));
  EXPECT_THAT(take("block"), IsEmpty());
  peer.on_block(all.back());
  wait(0s);
  EXPECT_THAT(take("block"),
              ElementsAre(body_of(all.back()), body_of(newer[0]), body_of(newer[1])));
}

// That the short ids are right is tested against bcoin.
TEST_F(PeerTest, ACompactBlockIsSentUnaskedOnlyInHighBandwidthMode) {
  relays_have(all);
  say("sendheaders");
  say("sendcmpct", encode(CompactMode{}));
  say("sendcmpct", encode(CompactMode{.high_bandwidth = true, .version = 1}));
  new_tip(miner.mine().block);
  const std::vector asked{miner.mine({.bytes = 2000}).block};
  new_tip(asked[0]);
  EXPECT_THAT(take("cmpctblock"), IsEmpty());
  EXPECT_THAT(take("headers"), ElementsAre(headers_of(asked)));
  say("getdata", items_of(asked, Item::kCompactBlock));
  EXPECT_EQ(take("cmpctblock").size(), 1);
  say("getdata", items_of(all.first(1), Item::kCompactBlock));
  peer.on_block(all[0]);
  wait(0s);
  EXPECT_THAT(take("block"), ElementsAre(body_of(all[0])));

  say("sendcmpct", encode(CompactMode{.high_bandwidth = true}));
  sent.clear();
  const ledger::BlockPtr block = miner.mine({.bytes = 5000}).block;
  new_tip(block);
  EXPECT_THAT(take("headers"), IsEmpty());
  EXPECT_LT(take("cmpctblock").at(0).size(), block->bytes().size() / 4);

  const auto with_hash = [&](const Bytes& rest) {
    Bytes out(block->hash().bytes.begin(), block->hash().bytes.end());
    append(out, rest);
    return out;
  };
  say("getblocktxn", with_hash({2, 1, 1}));
  Bytes expected = with_hash({2});
  for (const size_t position : {1, 3})
    append(expected, block->bytes(block->transactions()[position]));
  EXPECT_THAT(take("blocktxn"), ElementsAre(expected));
  for (const Bytes& ping : take("ping")) {
    now += 10ms;
    say("pong", ping);
  }
  EXPECT_THAT(delays, ElementsAre(20ms));
  EXPECT_THROW(say("getblocktxn", with_hash({1, 200})), Hangup);
}

TEST_F(PeerTest, OnlyTheTipIsSentCompactAndOnlyFewAreLeftUnfinished) {
  for (const auto& block : all.first(20)) new_tip(block);
  say("getdata", items_of(all.first(20), Item::kCompactBlock));
  EXPECT_EQ(take("block").size(), 19);
  for (const auto& block : all.subspan(20, 20)) {
    new_tip(block);
    say("getdata", items_of({&block, 1}, Item::kCompactBlock));
  }
  EXPECT_EQ(take("cmpctblock").size(), BlockSender::kMostUnfinishedCompact);
  for (const Bytes& ping : take("ping")) say("pong", ping);
  say("getdata", items_of(all.subspan(39, 1), Item::kCompactBlock));
  EXPECT_EQ(take("cmpctblock").size(), 1);
}

TEST_F(PeerTest, ANodeIsSentOnlyWhatItsVersionKnows) {
  for (const uint32_t protocol : {70011, 70012, 70013, 70014}) {
    Stage stage;
    stage.say("version", encode(Version{.services = 9, .nonce = 2, .protocol = protocol}, {}));
    stage.say("verack");
    EXPECT_EQ(stage.take("sendheaders").size(), protocol >= 70012 ? 1 : 0) << protocol;
    const Bytes mode = encode(CompactMode{.high_bandwidth = true});
    EXPECT_EQ(stage.take("sendcmpct"), std::vector(protocol >= 70014 ? 1 : 0, mode)) << protocol;
  }
}

TEST_F(PeerTest, ANodeWithoutWitnessesIsAskedForPlainBlocks) {
  Stage stage;
  ledger::ChainParams with_witnesses = kRegtest;
  with_witnesses.witness_time = 0;
  stage.tree = ledger::HeaderTree(with_witnesses);
  stage.view = ChainView(*stage.tree.root());
  stage.say("version", encode(Version{.services = Version::kServesBlocks, .nonce = 2}, {}));
  stage.say("verack");
  stage.say("headers", headers_of(all.first(1)));
  EXPECT_THAT(stage.take("getdata"), ElementsAre(items_of(all.first(1), Item::kBlock)));
  EXPECT_NO_THROW(stage.say("block", without_witnesses(*miner.mine({.bytes = 2000}).block)));
  EXPECT_THAT(stage.submitted, IsEmpty());
}

TEST_F(PeerTest, OnlyABlockThatTheNodeWasNotSentCountsAsAnotherPeers) {
  using testing::Pair;
  new_tip(all[0]);
  say("headers", headers_of(all.first(1)));  // the answer to the first comparison
  new_tip(all[1]);
  say("getdata", items_of(all.subspan(1, 1)));
  say("headers", headers_of(all.subspan(1, 1)));
  say("headers", headers_of(all.subspan(2, 1)));
  EXPECT_THAT(from_other_peers,
              ElementsAre(Pair(all[0]->hash(), false), Pair(all[2]->hash(), true)));
}

TEST_F(PeerTest, ATipThatWasSentAheadOfALongCatchUpIsNoOtherPeers) {
  relays_have(all.first(999));
  new_tip(all[999]);
  say("getdata", items_of(all.subspan(999, 1)));
  say("getdata", items_of(all.first(999)));
  for (const auto& block : all.first(999)) {
    peer.on_block(block);
    wait(0s);
  }
  ASSERT_EQ(take("block").size(), 1000);
  say("inv", items_of(all.subspan(999, 1), Item::kBlock));
  EXPECT_THAT(from_other_peers, IsEmpty());
}

TEST_F(PeerTest, ANodeThatLacksTheTipForLongIsReportedAndOneThatHasItIsNot) {
  const auto answer_for = [&](Duration time, Blocks has) {
    for (const Instant end = now + time; now < end; wait(1s)) {
      for (const Bytes& request : take("getheaders")) {
        const auto next =
            std::ranges::find(has, parse_locator(request)->hashes[0],
                              [](const auto& block) { return block->header().parent; });
        say("headers", headers_of({next, has.end()}));
      }
    }
  };
  new_tip(all[0]);
  answer_for(3s, {});
  answer_for(20s, all.first(1));
  EXPECT_THAT(warnings, IsEmpty());
  new_tip(all[1]);
  answer_for(20s, all.first(1));
  EXPECT_TRUE(peer.lags());
  answer_for(7s, all.first(2));
  EXPECT_FALSE(peer.lags());
  EXPECT_THAT(warnings, ElementsAre(testing::StartsWith("lags"), testing::HasSubstr("height 2")));
}

TEST_F(PeerTest, ANodeThatLagsAndAsksForNothingIsToldOfTheTipAgain) {
  new_tip(all[0]);
  wait(1s);
  take("inv");
  for (int second = 0; second < 12; ++second) wait(1s);
  const Bytes tip = items_of(all.first(1), Item::kBlock);
  EXPECT_THAT(take("inv"), ElementsAre(tip, tip));
}

TEST_F(PeerTest, AListOfBlocksEndsBeforeItsStop) {
  relays_have(all);
  take("inv");
  say("getblocks", encode(Locator{{all[0]->hash()}, all[4]->hash()}));
  EXPECT_THAT(take("inv"), ElementsAre(items_of(all.subspan(1, 3), Item::kBlock)));
}

TEST_F(PeerTest, AMempoolIsAskedForInPortionsAsTheNodeAnswers) {
  std::vector<Item> mempool(kMaxInventory, {Item::kTransaction});
  for (uint32_t i = 0; i < mempool.size(); ++i) mempool[i].hash = ledger::sha256(bytes_of(i));
  say("inv", encode(mempool));
  EXPECT_EQ(take("getdata").size(), 2);
  wait(TransactionCollector::kPatience);
  size_t asked = 2 * TransactionCollector::kPortion;
  while (!sent["getdata"].empty()) {
    EXPECT_LE(sent["getdata"].size(), 2);
    for (const Bytes& request : take("getdata")) {
      const size_t count = parse_items(request)->size();
      EXPECT_EQ(count * 99 / kMaxInventory, 0);  // btcd's score
      asked += count;
      say("notfound", request);
    }
  }
  EXPECT_EQ(asked, mempool.size());
}

TEST_F(PeerTest, NoBlockIsTakenWhileAllNodesTogetherHaveTooMuchUnderWay) {
  has_room = false;
  say("block", all[0]->bytes());
  say("headers", headers_of(all.first(1)));
  serve_blocks();
  EXPECT_THAT(submitted, IsEmpty());
  has_room = true;
  wait(0s);
  serve_blocks();
  EXPECT_EQ(submitted.size(), 1);
}

TEST_F(PeerTest, ABlockThatNoRelayValidatedIsNeverServed) {
  say("headers", headers_of(all.first(1)));
  serve_blocks();
  tree.add(all[0]->header(), WallTime::max());
  say("getdata", items_of(all.first(1)));
  EXPECT_THAT(take("block"), IsEmpty());
  peer.on_unavailable(all[0]->hash());
  wait(0s);
  EXPECT_THAT(take("notfound"), ElementsAre(items_of(all.first(1))));
  say("getheaders", encode(Locator{{}, all[0]->hash()}));
  EXPECT_THAT(take("headers"), ElementsAre(headers_of({})));
}

TEST_F(PeerTest, ANodeFarAheadIsSubmittedInOrderWithABoundedNumberUnderWay) {
  say("headers", headers_of(all.first(kMaxHeaders)));
  serve_blocks();
  ASSERT_EQ(submitted.size(), runner::kMaxLaneBlocks);
  for (size_t i = 0; i < all.size(); ++i) {
    for (const Bytes& locator : take("getheaders")) {
      EXPECT_EQ(parse_locator(locator)->hashes[0], all[kMaxHeaders - 1]->hash());
      say("headers", headers_of(all.subspan(kMaxHeaders)));
    }
    ASSERT_EQ(submitted.at(i).first->hash(), all[i]->hash());
    ASSERT_TRUE(submitted[i].second);
    end_submission(all[i], State::saved);
    serve_blocks();
  }
  EXPECT_EQ(submitted.size(), all.size());
}

TEST_F(PeerTest, ADeepForkGoesOnPastTimeoutsUntilItOvertakesAndThenStartsOver) {
  constexpr size_t kDepth = runner::kMaxLaneBlocks + 10;
  relays_have(Blocks(small_miner(2, kDepth).prefix()).first(kDepth));
  say("headers", headers_of(all.first(kMaxHeaders - 1)));
  serve_blocks();
  for (size_t i = 0; i <= kDepth; ++i) {
    EXPECT_THAT(take("getheaders"), IsEmpty());
    end_submission(submitted.at(i).first, State::timed_out);
    serve_blocks();
  }
  EXPECT_EQ(submitted.size(), kDepth + runner::kMaxLaneBlocks);
  wait(BlockCollector::kComparePeriod);
  EXPECT_EQ(take("getheaders").size(), 1);
}

TEST_F(PeerTest, TheFirstBlockOfADeepForkGoesWithTheHeadersThatOvertake) {
  relays_have(small_miner(2, kMaxHeaders + 1).prefix());
  say("headers", headers_of(all.first(kMaxHeaders)));
  EXPECT_THAT(take("getheaders"), ElementsAre(encode(Locator{{all[kMaxHeaders - 1]->hash()}})));
  EXPECT_THAT(take("getdata"), IsEmpty());
  say("headers", headers_of(all.subspan(kMaxHeaders)));
  serve_blocks();
  EXPECT_EQ(branches.at(0)->size(), all.size());

  for (size_t i = 0; i < kMaxHeaders; ++i) {
    end_submission(submitted.at(i).first, State::saved);
    serve_blocks();
  }
  EXPECT_EQ(parse_locator(take("getheaders").at(0))->hashes.at(0), all[kMaxHeaders - 1]->hash());
}

TEST_F(PeerTest, ANodeThatListsNoFurtherHoldsItsForkUpOnlyForAWhile) {
  relays_have(small_miner(2, kMaxHeaders + 1).prefix());
  say("headers", headers_of(all.first(kMaxHeaders)));
  wait(BranchScout::kAnswerTime - 1ms);
  EXPECT_THAT(take("getdata"), IsEmpty());
  wait(1ms);
  EXPECT_EQ(take("getdata").size(), 1);
}

TEST_F(PeerTest, ABlockThatTimedOutIsTriedAgainAndARejectedOneIsNot) {
  const auto offer = [&] {
    wait(BlockCollector::kComparePeriod);
    EXPECT_EQ(take("getheaders").size(), 1);
    say("headers", headers_of(all.first(1)));
    serve_blocks();
  };
  offer();
  offer();
  EXPECT_EQ(submitted.size(), 1);
  end_submission(all[0], State::timed_out);
  offer();
  EXPECT_EQ(submitted.size(), 2);
  end_submission(all[0], State::rejected);
  offer();
  say("headers", headers_of(all.subspan(1, 1)));
  EXPECT_THAT(take("getdata"), IsEmpty());
  EXPECT_EQ(submitted.size(), 2);
}

TEST_F(PeerTest, ARejectedBranchGetsOneMoreTryForEachBlockThatThePoolAdds) {
  const auto offer = [&](size_t count) {
    wait(BlockCollector::kComparePeriod);
    say("headers", headers_of(all.first(count)));
    serve_blocks();
    for (const auto& [block, in_order] : submitted) end_submission(block, State::rejected);
    return std::exchange(submitted, {}).size();
  };
  EXPECT_EQ(offer(1), 1);
  EXPECT_EQ(offer(2), 0);
  pools_block = all[2]->hash();
  EXPECT_EQ(offer(3), 3);
  EXPECT_EQ(offer(3), 0);
  EXPECT_EQ(offer(4), 0);
}

TEST_F(PeerTest, ANodeThatForksBelowTheRootMakesTheBridgeReachBack) {
  relays_have(all.first(200));
  const ledger::HeaderTree short_tree(kRegtest, tree.anchor_at(&view.tip()));
  view.set_root(*short_tree.root(), *short_tree.root());
  say("headers", headers_of(all.subspan(300, 1)));
  EXPECT_FALSE(reached_back);
  say("headers", headers_of(all.first(150)));
  EXPECT_TRUE(reached_back);
}

class RefillTest : public PeerTest {
 protected:
  // The node has all blocks, and so has the bridge. The relays have the first `held_count`.
  // Returns how many of the blocks given they had already.
  size_t play(Duration time) {
    size_t needless = 0;
    for (const Instant end = now + time; now < end; wait(250ms)) {
      for (const Bytes& request : take("getheaders")) {
        const auto hashes = parse_locator(request)->hashes;
        const auto shared = std::ranges::find_first_of(hashes, all, {}, {}, &ledger::Block::hash);
        const Blocks rest(shared == hashes.end()
                              ? all.begin()
                              : std::ranges::find(all, *shared, &ledger::Block::hash) + 1,
                          all.end());
        say("headers", headers_of(rest.first(std::min(rest.size(), kMaxHeaders))));
      }
      serve_blocks();
      EXPECT_LE(refilled.size(), runner::kMaxLaneBlocks);
      for (const auto& [block, options] : std::exchange(refilled, {})) {
        const size_t index = tree.find(block->hash())->height - 1;
        last_branch = options.branch;
        needless += index < held_count;
        held_count += index == held_count;
        peer.on_refilled({block->hash(), index < held_count ? State::saved : State::timed_out});
      }
      if (held_count == all.size()) relays_are_at(all.back()->hash());
    }
    return needless;
  }
  void relays_are_at(const ledger::Hash& tip) { tips = {{0, tip}, {1, tip}}; }
  void SetUp() override { relays_have(all); }

  size_t held_count = 10;
  client::BranchPtr last_branch;
};

TEST_F(RefillTest, RelaysThatStayBehindGetAllThatTheyLack) {
  relays_are_at(all[9]->hash());
  play(Refill::kLeastLag);
  EXPECT_EQ(held_count, 10);
  EXPECT_EQ(play(10s), 0);
  EXPECT_EQ(held_count, all.size());
  EXPECT_THAT(submitted, IsEmpty());
}

TEST_F(RefillTest, ItsFirstBlockGoesWithTheHeadersThatOvertakeTheRelays) {
  const ledger::Work work = tree.find(all[kMaxHeaders]->hash())->work;
  tips = {{0, ledger::Hash{{7}}, work}};
  for (const Instant end = now + 1min; now < end && held_count == 10;) play(250ms);
  ASSERT_NE(last_branch, nullptr);
  EXPECT_EQ(last_branch->back(), all.back()->header());
}

TEST_F(RefillTest, AlsoFromBelowTheRoot) {
  const ledger::HeaderTree short_tree(kRegtest, tree.anchor_at(&view.tip()));
  view.set_root(*short_tree.root(), *short_tree.root());
  relays_are_at(all[9]->hash());
  EXPECT_EQ(play(10s), 0);
  EXPECT_EQ(held_count, all.size());
}

TEST_F(RefillTest, AlsoFromABranchThatNeitherTheNodeNorTheBridgeKnows) {
  for (const size_t lacking : {size_t{30}, all.size()}) {
    held_count = all.size() - lacking;
    relays_are_at(ledger::Hash{{7}});
    EXPECT_LE(play(20s), 3 * lacking);
    EXPECT_EQ(held_count, all.size());
  }
}

TEST_F(RefillTest, AlsoThroughNeighboursOnceANewBlockGetsNowhere) {
  held_count = all.size() - 30;
  play(20s);
  EXPECT_EQ(held_count, all.size() - 30);
  say("block", miner.mine().bytes);
  play(20s);
  EXPECT_EQ(held_count, all.size());
}

TEST_F(RefillTest, AlsoTheRivalOfTheirTipOnceTheNodeBuildsOnIt) {
  const ledger::BlockPtr child = miner.mine().block;
  ledger::Header rival = all.back()->header();
  do ++rival.nonce;
  while (!ledger::has_claimed_work(rival, rival.hash(), kRegtest));
  relays_are_at(extend(rival).hash);
  held_count = all.size() - 1;
  play(20s);
  EXPECT_EQ(held_count, all.size() - 1);
  say("block", child->bytes());
  play(20s);
  EXPECT_EQ(held_count, all.size());
}

TEST_F(RefillTest, OneRelayAloneNeitherStartsNorStopsIt) {
  relays_are_at(all.back()->hash());
  tips.push_back({2, all[9]->hash()});
  play(20s);
  EXPECT_EQ(held_count, 10);
  relays_are_at(all[9]->hash());
  tips.push_back({2, ledger::Hash{{7}}, view.tip().work + view.tip().work});
  play(20s);
  EXPECT_EQ(held_count, all.size());
}

TEST_F(RefillTest, ARelayThatCatchesUpByItselfIsLeftAlone) {
  for (const auto& block : all.first(20)) {
    relays_are_at(block->hash());
    play(1s);
  }
  EXPECT_EQ(held_count, 10);
}

TEST_F(PeerTest, AnAnnouncementThatSkipsBlocksStartsOneComparison) {
  say("headers", headers_of(all.subspan(5, 1)));
  EXPECT_EQ(take("getheaders").size(), 1);
  say("headers", headers_of(all.subspan(5, 1)));
  EXPECT_THAT(take("getheaders"), IsEmpty());
  EXPECT_THAT(take("getdata"), IsEmpty());
}

TEST_F(PeerTest, OutOfStepOnlyNewBlocksAreSentAndEachAtOnce) {
  is_in_step = false;
  say("headers", headers_of(all.subspan(500, 1)));
  say("inv", items_of(all.subspan(501, 1), Item::kBlock));
  serve_blocks();
  wait(10s);
  EXPECT_THAT(take("getheaders"), IsEmpty());
  ASSERT_EQ(submitted.size(), 2);
  EXPECT_FALSE(submitted[1].second);
  is_in_step = true;
  wait(0s);
  EXPECT_EQ(take("getheaders").size(), 1);
}

TEST_F(PeerTest, ANodeOnAnotherChainIsToldNothingAndItsOperatorOnce) {
  relays_have(all);
  const Bytes locator = encode(Locator{{ledger::ChainParams::tessera().genesis.hash()}});
  say("getblocks", locator);
  say("getblocks", locator);
  EXPECT_THAT(take("inv"), IsEmpty());
  EXPECT_THAT(warnings, ElementsAre(testing::HasSubstr("another chain")));
}

TEST_F(PeerTest, ANodeThatMayBeAskedIsAskedOnceForATransaction) {
  const auto spare = miner.spare_transactions(5000);
  const Bytes offer = encode(std::vector<Item>{{Item::kTransaction, spare[0]->txid()}});
  say("inv", offer);
  say("inv", offer);
  EXPECT_THAT(take("getdata"),
              ElementsAre(encode(std::vector<Item>{
                  {Item::kTransaction | Item::kWithWitnesses, spare[0]->txid()}})));
  say("tx", spare[0]->bytes());
  say("tx", spare[1]->bytes());
  EXPECT_THAT(transactions, ElementsAre(spare[0]->txid(), spare[1]->txid()));
}

TEST_F(PeerTest, ByDefaultANodeIsNotAskedForATransaction) {
  Stage stage({.nonce = 1});
  stage.shake_hands();
  const ledger::Hash payment = miner.spare_transactions(5000).front()->txid();
  stage.say("inv", encode(std::vector<Item>{{Item::kTransaction, payment}}));
  stage.wait(10s);
  EXPECT_THAT(stage.take("getdata"), IsEmpty());
  EXPECT_THAT(stage.read, ElementsAre(testing::Pair(payment, true)));
}

TEST_F(PeerTest, NothingCountsAsPublicFromANodeThatWasAskedForItsWholeMempool) {
  Stage stage({.ask_mempool = true, .nonce = 1});
  stage.shake_hands(Version::kAnswersMempool);
  ASSERT_EQ(stage.take("mempool").size(), 1U);
  const ledger::TxPtr listed = miner.spare_transactions(5000).front();
  stage.say("inv", encode(std::vector<Item>{{Item::kTransaction, listed->txid()}}));
  EXPECT_THAT(stage.read, ElementsAre(testing::Pair(listed->txid(), false)));
}

TEST_F(PeerTest, MalformedMessagesEndTheConnectionAndUnknownOnesDoNot) {
  const Bytes junk{0xfe, 0xff, 0xff, 0xff, 0x7f};
  for (const char* command : {"version", "inv", "getdata", "headers", "getheaders", "getblocks",
                              "block", "tx", "sendcmpct", "cmpctblock", "getblocktxn"}) {
    EXPECT_THROW(say(command, junk), Hangup) << command;
  }
  EXPECT_NO_THROW(say("feefilter", junk));
  EXPECT_THROW(
      say("headers", encode(std::vector{miner.mine({.flaw = miner::Flaw::no_work}).header})),
      Hangup);
}

TEST_F(PeerTest, ANodeBelowTheRootIsAnsweredWhenOlderHeadersHaveCome) {
  relays_have(all);
  const ledger::Entry& tip = view.tip();
  const ledger::HeaderTree short_tree(kRegtest, tree.anchor_at(&tip));
  view.set_root(*short_tree.root(), *short_tree.root());
  say("getheaders", encode(Locator{{all[9]->hash(), kRegtest.genesis.hash()}}));
  EXPECT_THAT(take("headers"), ElementsAre(headers_of({})));
  EXPECT_TRUE(reached_back);
  view.set_root(*tree.root(), tip);
  peer.on_root(now);
  EXPECT_THAT(take("headers"), ElementsAre(headers_of(all.subspan(10, kMaxHeaders))));
  EXPECT_THAT(warnings, IsEmpty());
}

TEST(Peer, ClaimsOnlyTheBlocksThatTheRelaysHold) {
  constexpr uint64_t kAll = Version::kServesBlocks;
  constexpr uint64_t kRecent = Version::kServesRecentBlocks;
  for (const auto& [lowest, bits] :
       {std::pair<uint32_t, uint64_t>{1, kAll | kRecent}, {2, kRecent}, {713, kRecent}, {714, 0}}) {
    Stage stage;
    stage.held = {};
    stage.say("version", encode(Version{.nonce = 2}, {}));
    EXPECT_THAT(stage.take("version"), IsEmpty());
    stage.held.set_held(lowest, 1000);
    stage.wait(1s);
    EXPECT_EQ(parse_version(stage.take("version").at(0))->services,
              bits | Version::kServesWitnesses);
    EXPECT_EQ(stage.peer.may_have_refused(), lowest > 1);
    stage.say("verack");
    EXPECT_FALSE(stage.peer.may_have_refused());
    stage.held.set_held(lowest == 1 ? 2 : 1, 1000);
    EXPECT_THROW(stage.wait(1s), Hangup);
  }
}

TEST(Services, ANodeThatRefusedIsToldOfEveryBlockOnlyIfItNeedsNoOlderOne) {
  Services services;
  services.set_held(500, 1000);
  const auto claims_all = [&](const std::string& agent, ledger::Height height) {
    return (services.for_node({.agent = agent, .height = height}) & Version::kServesBlocks) != 0;
  };
  services.on_refused({.agent = "strict"});
  EXPECT_TRUE(claims_all("strict", 499));
  EXPECT_FALSE(claims_all("strict", 498));
  EXPECT_TRUE(claims_all("strict", 1000));
  EXPECT_FALSE(claims_all("other", 720));
}

TEST(Services, SoIsANodeThatIsTooFarBehindToFetchFromAPeerWithoutOldBlocks) {
  for (const auto& [lowest, first, last] : {std::tuple{500U, 499U, 719U}, {900U, 899U, 983U}}) {
    Services services;
    services.set_held(lowest, 1000);
    for (ledger::Height height = 0; height <= 1001; ++height) {
      EXPECT_EQ((services.for_node({.height = height}) & Version::kServesBlocks) != 0,
                height >= first && height <= last)
          << height;
    }
  }
}

TEST_F(PeerTest, AGainOfBlocksInterruptsNoDownload) {
  Stage stage;
  stage.held.set_held(714, 1000);
  stage.shake_hands();
  stage.say("getdata", items_of(all.first(1)));
  stage.held.set_held(713, 1000);
  EXPECT_NO_THROW(stage.wait(1s));
  stage.peer.on_block(all[0]);
  stage.wait(0s);
  EXPECT_EQ(stage.take("block").size(), 1);
  EXPECT_THROW(stage.wait(6s), Hangup);
}

TEST(Peer, HangsUpWhenTheRelaysGainOrLoseTheRecentBlocks) {
  for (const auto& [before, after] : {std::pair{713U, 714U}, {714U, 713U}}) {
    Stage stage;
    stage.held.set_held(before, 1000);
    stage.shake_hands();
    stage.wait(1s);
    stage.held.set_held(after, 1000);
    EXPECT_THROW(stage.wait(1s), Hangup);
  }
}

TEST(Peer, ASilentNodeIsDropped) {
  Stage mute;
  EXPECT_THROW(mute.wait(Peer::kHandshakeTime + 1s), Hangup);
  Stage quiet;
  quiet.shake_hands();
  quiet.wait(Peer::kSilenceLimit);
  EXPECT_EQ(quiet.take("ping").size(), 1);
  EXPECT_THROW(quiet.wait(1s), Hangup);
}

}  // namespace
}  // namespace tessera::bridge
