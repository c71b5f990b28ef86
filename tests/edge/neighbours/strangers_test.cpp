// Strangers in a few networks try to hold each place and allowance of a serving port.
#include <fmt/format.h>

#include "neighbours/serving.h"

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

class SpentBeforeARestart : public Budget {
 protected:
  SpentBeforeARestart()
      : Budget({.served_day = std::chrono::floor<std::chrono::days>(kWall),
                .served_bytes = kBudget}) {}
};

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
