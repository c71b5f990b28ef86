// Strangers in a few networks try to hold each place and allowance of a serving port.
#include <fmt/format.h>

#include "neighbours/serving.h"
#include "wire/carried.h"

namespace tessera::neighbours {
namespace {

using Interest = wire::Watch::Interest;

class Strangers : public Serving {
 protected:
  Strangers() {
    for (int i = 0; i < 8; ++i) strangers.push_back(greet(at(fmt::format("100.3.{}.1:5", i))));
  }

  // The upstream neighbour keeps its session, and leads to the relay.
  Sent run_attached(Duration duration) {
    Sent all;
    for (const Instant end = now + duration; now < end;) {
      const Sent sent = run_for(10ms);
      for (const auto& watch : messages_to<wire::Watch>(upstream_address, sent))
        upstream.send(wire::Watching{watch.nonce});
      for (const auto& ask : messages_to<wire::AskAttestation>(upstream_address, sent)) {
        const Bytes attestation = wire::sign(
            wire::Attestation{.root = ask.nonce, .tip = block.info().header, .work = mined.work},
            roster->chain, relay_key);
        upstream.send(wire::Attested{.nonce = ask.nonce, .attestation = attestation});
      }
      all.insert(all.end(), sent.begin(), sent.end());
    }
    return all;
  }
  wire::SignedReceipt receipt(uint64_t nonce, const wire::SecretKey& key) {
    signed_receipt = wire::sign(wire::Receipt{0, mined.hash, nonce}, roster->chain, key);
    return {signed_receipt};
  }
  static ledger::Hash unknown(uint64_t number) { return ledger::sha256(bytes_of(number)); }

  std::vector<wire::Channel> strangers;
  wire::Channel honest = greet(asker);
  Bytes signed_receipt;
};

TEST_F(Strangers, OffersOfOldBlocksYieldTheirPlacesAtOnce) {
  wire::BlockInfo old = block.info();
  old.header = miner.prefix().back()->header();
  for (wire::Channel& each : strangers) each.send(wire::Offer{.info = old});
  const Sent sent = run_for(10ms);
  ASSERT_FALSE(messages_to<wire::UploadRequest>(strangers.back().path.remote, sent).empty());
  honest.send(wire::Offer{.info = block.info()});
  EXPECT_FALSE(messages_to<wire::UploadRequest>(asker, run_for(10ms)).empty());
}

TEST_F(Strangers, CannotSpendTheWayUpOrPushOutWhoWaitsForAReceipt) {
  hold_block();
  run_attached(2s);
  honest.send(wire::Offer{.info = block.info(), .nonce = 1});
  size_t passed = 0;
  for (int round = 0; round < 100; ++round) {
    for (wire::Channel& each : strangers)
      each.send(wire::Offer{.info = block.info(), .nonce = 2 + tokens++});
    passed += messages_to<wire::Offer>(upstream_address, run_attached(10ms)).size();
  }
  EXPECT_THAT(passed, testing::AllOf(testing::Gt(0), testing::Lt(100)));
  upstream.send(receipt(1, relay_key));
  EXPECT_EQ(messages_to<wire::SignedReceipt>(asker, run_attached(10ms)).size(), 1);
}

TEST_F(Strangers, ForgedReceiptsAreNotPassedDownAndKeepNoTrueOneOut) {
  hold_block();
  honest.send(wire::Offer{.info = block.info(), .nonce = 1});
  for (uint8_t seed = 2; seed < 8; ++seed)
    upstream.send(receipt(1, wire::SecretKey(wire::Seed{seed})));
  EXPECT_THAT(messages_to<wire::SignedReceipt>(asker, run_for(10ms)), testing::IsEmpty());
  upstream.send(receipt(1, relay_key));
  EXPECT_EQ(messages_to<wire::SignedReceipt>(asker, run_for(10ms)).size(), 1);
}

TEST_F(Strangers, CannotPushOutWhoWaitsForADescription) {
  honest.send(wire::Describe{{mined.hash}});
  for (int round = 0; round < 8; ++round) {
    for (wire::Channel& each : strangers) {
      wire::Describe question;
      while (question.blocks.size() < 32) question.blocks.push_back(unknown(++tokens));
      each.send(question);
    }
    run_attached(50ms);
  }
  const auto told = messages_to<wire::Description>(
      asker, supply(announcement, transfer::kAllSegments, mined.bytes));
  ASSERT_EQ(told.size(), 1);
  EXPECT_TRUE(told.front().held);
}

TEST_F(Strangers, CannotFillTheQueueWithRequestsForBlocksThatNeverCome) {
  hold_block();
  for (int round = 0; round < 40; ++round) {
    for (wire::Channel& each : strangers) {
      wire::Request vain = request({0, 1}, UINT16_MAX);
      vain.block = unknown(tokens);
      each.send(vain);
    }
  }
  run_for(10ms);
  honest.send(request({0, 100'000}));
  EXPECT_GT(bytes_to(asker, run_for(50ms)), 100'000);
}

TEST_F(Strangers, ForgedGreetingsDoNotEndAWatchersSession) {
  wire::DatagramBuffer buffer;
  const auto greetings = [&](uint64_t nonce) {
    for (int i = 0; i < 5000; ++i) {
      const wire::Endpoint forged =
          i % 2 == 0 ? asker : at(fmt::format("100.{}.{}.1:5", 4 + i / 256, i % 256));
      node->receive({forged, kServing}, wire::frame(buffer, wire::Greet{}), now);
    }
    out.take();
    node->receive({asker, kServing}, wire::frame(buffer, wire::Greet{nonce}), now);
    return out.take().size();
  };
  honest.send(wire::Watch{.nonce = 77, .interest = Interest::blocks});
  run_for(1ms);
  EXPECT_EQ(greetings(76), 0);
  EXPECT_EQ(greetings(77), 1);
}

TEST_F(Strangers, ForgedSourcesLeaveGreetingsAndCarryingToNetworksThatHaveWatched) {
  honest.send(wire::Watch{.interest = Interest::blocks});
  run_for(1ms);
  wire::DatagramBuffer greeting;
  wire::DatagramBuffer carried;
  Bytes question(1000, 1);
  question[1] = static_cast<uint8_t>(wire::Type::request);
  for (const ByteView datagram : {wire::frame(greeting, wire::Greet{}),
                                  wire::Carried::of(question, 0, 1).for_carrier(carried)}) {
    for (int i = 0; i < 5000; ++i)
      node->receive({at(fmt::format("100.{}.{}.1:5", 4 + i / 256, i % 256)), kServing}, datagram,
                    now);
    out.take();
    node->receive({at("100.2.1.1:5"), kServing}, datagram, now);
    ASSERT_THAT(out.take(), testing::IsEmpty());
    node->receive({asker, kServing}, datagram, now);
    EXPECT_EQ(out.take().size(), 1);
  }
}

TEST_F(Strangers, OneIpv6AllocationDoesNotTakeAWatchersPlace) {
  honest.send(wire::Watch{.interest = Interest::news});
  for (int i = 0; i < 1100; ++i) {
    greet(at(fmt::format("[2001:db8:{:x}::1]:5", i))).send(wire::Watch{.interest = Interest::news});
    run_for(10ms);
  }
  ASSERT_EQ(node->serving(now)->watchers, 1024);
  EXPECT_THAT(node->serving(now)->dependents, testing::Contains(asker));
}

TEST_F(Strangers, HoldingsThatDifferOnlyInTheirSideBlocksAreBothPassedOn) {
  hold_block();
  wire::Announcement fuller = wire::peek<wire::Announcement>(announcement).value();
  const uint64_t settled = mark_of(fuller.holdings);
  ++fuller.seq;
  fuller.holdings.side_count = 1;
  fuller.holdings.sides.push_back(unknown(1));
  const Bytes bytes = wire::sign(fuller, roster->chain, relay_key);
  upstream.send(wire::Have{.segments = transfer::kAllSegments, .announcement = bytes});
  EXPECT_THAT(messages_to<wire::Describe>(upstream_address, run_for(1s)),
              testing::Not(testing::IsEmpty()));
  honest.send(wire::Watch{.interest = Interest::news, .settled = {settled}});
  const Sent sent = run_for(1ms);
  const auto haves = messages_to<wire::Have>(asker, sent);
  ASSERT_EQ(haves.size(), 1);
  EXPECT_THAT(haves.front().announcement, testing::ElementsAreArray(bytes));
}

TEST_F(Strangers, FeignedLossSlowsOnlyThoseWhoFeignIt) {
  hold_block();
  size_t last_round = 0;
  for (int round = 0; round < 40; ++round) {
    for (wire::Channel& each : std::span(strangers).first(2)) each.send(request({0, 100'000}));
    last_round = bytes_to(strangers.front().path.remote, run_attached(100ms));
  }
  ASSERT_LT(last_round, 100'000);
  run_attached(3s);
  honest.send(request({0, 190'000}));
  EXPECT_GT(bytes_to(asker, run_for(30ms)), 190'000);
}

class Budget : public Serving {
 protected:
  static constexpr size_t kBudget = 4'000'000;
  explicit Budget(const client::Memory& memory = {})
      : Serving(nullptr, {at("192.0.2.1:1000")}, kBudget / 1e9, memory) {}

  // All that it can get. Repeats come too late to count as loss.
  size_t drain(const wire::Endpoint& address, bool cut_off) {
    size_t all = 0;
    for (size_t got = SIZE_MAX; got > 50'000; all += got) {
      wire::Channel channel = greet(at(fmt::format("{}{}", wire::to_string(address), ++ports)));
      if (cut_off) channel.send(wire::AskAttestation{});
      channel.send(request({0, 100'000}));
      got = bytes_to(channel.path.remote, run_for(20ms));
    }
    return all;
  }

  int ports = 0;
};

TEST_F(Budget, HerdsGetHalfAndNoNetworkGetsAllOfTheRest) {
  hold_block();
  EXPECT_NEAR(drain(at("100.1.1.1:5"), false), kBudget / 2.0, 200'000);
  EXPECT_LT(drain(at("100.1.2.1:5"), false), 100);
  EXPECT_GT(drain(at("100.1.3.1:5"), true), kBudget / 4);
  EXPECT_GT(drain(at("100.1.4.1:5"), true), kBudget / 16);
  wire::Channel spent = greet(at("100.1.3.1:9"));
  spent.send(wire::Watch{.interest = Interest::news});
  EXPECT_EQ(messages_to<wire::Watching>(spent.path.remote, run_for(10ms)).size(), 1);
  EXPECT_THAT(node->serving(now)->dependents, testing::ElementsAre(spent.path.remote));
  EXPECT_LT(node->serving(now)->sent_bytes, kBudget);
  EXPECT_GE(node->memory().served_bytes, node->serving(now)->sent_bytes);
}

TEST_F(Budget, OneIpv6AllocationLeavesSomeToOthers) {
  hold_block();
  for (int i = 0; i < 30; ++i) {
    drain(at(fmt::format("[2001:db8:{:x}::1]:5", i)), true);
    ASSERT_LT(node->serving(now)->sent_bytes, kBudget * 0.93);
  }
  EXPECT_GT(drain(at("[2001:db9::1]:5"), true), kBudget / 20);
}

class SpentBeforeARestart : public Budget {
 protected:
  SpentBeforeARestart()
      : Budget({.served_day = std::chrono::floor<std::chrono::days>(kWall),
                .served_bytes = kBudget}) {}
};

TEST_F(SpentBeforeARestart, AClockThatStepsBackOverMidnightBeginsNoDay) {
  for (const WallTime time : {kWall, kWall - 1s, kWall}) {
    wall = time;
    run_for(1ms);
    EXPECT_EQ(node->serving(now)->sent_bytes_today, kBudget);
  }
}

TEST_F(SpentBeforeARestart, NorDoesOneThatWasDaysBehindForAMoment) {
  for (const WallTime time : {kWall - 48h, kWall}) {
    wall = time;
    run_for(1ms);
  }
  EXPECT_EQ(node->serving(now)->sent_bytes_today, kBudget);
}

TEST_F(Serving, TheStoredTotalDoesNotGrowWithTheBudget) {
  greet(asker);
  EXPECT_THAT(node->memory().served_bytes, testing::AllOf(testing::Gt(0), testing::Le(1024)));
}

TEST_F(SpentBeforeARestart, NothingLeavesUntilMidnight) {
  hold_block();
  wire::DatagramBuffer buffer;
  node->receive({asker, kServing}, wire::frame(buffer, wire::Greet{}), now);
  EXPECT_EQ(bytes_to(asker, run_for(10ms)), 0);
  wall += 24h;
  run_for(1ms);
  EXPECT_GT(drain(asker, false), kBudget / 3);
}

}  // namespace
}  // namespace tessera::neighbours
