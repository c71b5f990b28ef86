// What a serving port gives to whom.
#include "neighbours/serving.h"

#include <fmt/format.h>

#include "wire/catalogue.h"

namespace tessera::neighbours {
namespace {

using State = wire::RequestStatus::State;

TEST_F(Serving, AnUnprovenAddressGetsNoMoreThanItSent) {
  hold_block();
  const wire::Endpoint victim = at("100.1.1.2:5");
  wire::Channel channel = greet(asker);
  channel.path.remote = victim;
  channel.send(request({0, 100'000}));
  channel.send(wire::Watch{.interest = wire::Watch::Interest::blocks});
  channel.send(wire::GetHeaders{{1, 0}});
  EXPECT_EQ(bytes_to(victim, run_for(100ms)), 0);

  wire::DatagramBuffer buffer;
  const ByteView greet = wire::frame(buffer, wire::Greet{});
  node->receive({victim, kServing}, greet, now);
  EXPECT_THAT(bytes_to(victim, run_for(1ms)),
              testing::AllOf(testing::Gt(0), testing::Le(greet.size())));

  channel.path.remote = asker;
  channel.send(request({0, 100'000}));
  EXPECT_GT(bytes_to(asker, run_for(100ms)), 100'000);
}

TEST_F(Serving, AProofOfAnAddressRunsOut) {
  hold_block();
  wire::Channel channel = greet(asker);
  run_for(wire::kGreetingLife - 1s);
  channel.send(request({0, 1000}));
  EXPECT_GT(bytes_to(asker, run_for(wire::kGreetingLife)), 1000);
  channel.send(request({0, 1000}));
  EXPECT_EQ(bytes_to(asker, run_for(1s)), 0);
}

TEST_F(Serving, NothingOfABlockIsServedUntilAllOfItIsChecked) {
  wire::Channel channel = greet(asker);
  Bytes damaged = mined.bytes;
  damaged[segment(3).begin] ^= 1;
  supply(announcement, transfer::kAllSegments, damaged);

  for (const size_t index : {2, 3}) channel.send(request(segment(index)));
  const Sent early = run_for(1s);
  const auto statuses = messages_to<wire::RequestStatus>(asker, early);
  EXPECT_EQ(std::ranges::count(statuses, State::uncached, &wire::RequestStatus::state), 2);
  EXPECT_EQ(data_to(asker, early), Bytes{});
}

TEST_F(Serving, AQuestionAboutManyBlocksHasOneAnswerIfTheAskerTakesThat) {
  hold_block();
  wire::Describe question{{mined.hash}};
  question.blocks.resize(10);
  wire::Channel channel = greet(asker);
  channel.send(question);
  EXPECT_EQ(messages_to<wire::Description>(asker, run_for(10ms)).size(), 10U);

  channel.session.credential.admitted = wire::kTakesWords;
  channel.send(question);
  const Sent sent = run_for(10ms);
  const auto answers = messages_to<wire::Descriptions>(asker, sent);
  ASSERT_EQ(answers.size(), 1U);
  EXPECT_EQ(answers[0].denied.size(), 9U);
  ASSERT_EQ(answers[0].held.size(), 1U);
  EXPECT_EQ(answers[0].held[0].info, block.info());
  EXPECT_TRUE(std::ranges::equal(answers[0].word.statement, announcement));
}

TEST_F(Serving, ABlockThatNoRelayHasSignedForIsNeitherFetchedNorPassedOn) {
  greet(asker).send(wire::Watch{.interest = wire::Watch::Interest::blocks});
  const Bytes forged = announce(block, mined, wire::SecretKey(wire::Seed{2}));
  const Sent sent = supply(forged, transfer::kAllSegments, mined.bytes);
  EXPECT_THAT(messages_to<wire::Request>(upstream_address, sent), testing::IsEmpty());
  EXPECT_THAT(messages_to<wire::Have>(asker, sent), testing::IsEmpty());
  hold_block();
}

TEST_F(Serving, AnOfferedBlockIsNotServed) {
  wire::Channel offerer = greet(at("100.2.2.2:5"));
  offerer.send(wire::Offer{.info = block.info(), .nonce = 1, .rtt_ms = 1});
  for (int round = 0; round < 50; ++round) {
    for (const auto& each : messages_to<wire::UploadRequest>(offerer.path.remote, run_for(2ms))) {
      transfer::TrainBuffer buffer;
      const wire::Request& wanted = each.request;
      transfer::Packer packer({.token = wanted.token}, mined.bytes,
                              {wanted.ranges.data(), wanted.ranges.size()});
      while (!packer.done()) packer.send_train(offerer, buffer);
    }
  }
  ASSERT_EQ(node->serving(now)->carried_blocks, 1);
  greet(asker).send(request({0, 1000}));
  EXPECT_LT(bytes_to(asker, run_for(100ms)), 100);
  EXPECT_THAT(delivered, testing::IsEmpty());
}

TEST_F(Serving, AnOfferWithoutWorkCostsNothing) {
  wire::BlockInfo info = block.info();
  while (ledger::HeaderTree(roster->chain).check(info.header, WallTime::max()) !=
         ledger::HeaderVerdict::no_work) {
    ++info.header.nonce;
  }
  greet(asker).send(wire::Offer{.info = info, .nonce = 1});
  EXPECT_THAT(messages_to<wire::UploadRequest>(asker, run_for(1s)), testing::IsEmpty());
}

// Each would cost a buffer of the size that it states, and would keep the offerer's place.
TEST_F(Serving, OffersThatDescribeOneBlockInManyWaysStartFewDownloads) {
  wire::Channel offerer = greet(asker);
  wire::BlockInfo info = block.info();
  size_t taken = 0;
  for (int round = 0; round < 100; ++round) {
    ++info.digests[0];
    offerer.send(wire::Offer{.info = info});
    for (const auto& status : messages_to<wire::OfferStatus>(asker, run_for(10ms)))
      taken += status.state == wire::OfferStatus::State::fetching ? 1 : 0;
  }
  EXPECT_EQ(taken, 2);
}

// The first may be invalid, and an honest carrier cannot know.
TEST_F(Serving, ANetworkHasPlacesForAFewBlocksAndNoMore) {
  wire::Channel offerer = greet(asker);
  wire::BlockInfo info = block.info();
  size_t taken = 0;
  for (int round = 0; round < 10; ++round) {
    do {
      ++info.header.nonce;
    } while (ledger::HeaderTree(roster->chain).check(info.header, WallTime::max()) ==
             ledger::HeaderVerdict::no_work);
    offerer.send(wire::Offer{.info = info});
    for (const auto& status : messages_to<wire::OfferStatus>(asker, run_for(10ms)))
      taken += status.state == wire::OfferStatus::State::fetching ? 1 : 0;
  }
  EXPECT_EQ(taken, 3);
}

TEST_F(Serving, AGreedyNetworkNeitherPassesTheCapNorKeepsOthersOut) {
  hold_block();
  std::vector<wire::Channel> greedy;
  for (int i = 1; i <= 50; ++i) greedy.push_back(greet(at(fmt::format("100.3.3.{}:5", i))));
  wire::Channel honest = greet(asker);
  size_t all = 0;
  size_t to_honest = 0;
  for (int round = 0; round < 100; ++round) {
    for (wire::Channel& channel : greedy) channel.send(request({0, 190'000}, UINT16_MAX));
    if (round == 50) honest.send(request({0, 100'000}, 100));
    const Sent sent = run_for(10ms);
    for (const auto& [path, datagram] : sent) all += path.local == kServing ? datagram.size() : 0;
    to_honest += bytes_to(asker, sent);
  }
  EXPECT_LT(all, transfer::mbit_to_bytes_per_s(kMbit));
  EXPECT_GT(all, transfer::mbit_to_bytes_per_s(kMbit) / 2);
  EXPECT_GT(to_honest, 100'000);
}

TEST_F(Serving, ARepairPassesTheQueueAndAnotherSmallRequestDoesNot) {
  hold_block();
  const wire::Endpoint other = at("100.2.2.2:5");
  wire::Channel repairing = greet(asker);
  wire::Channel newcomer = greet(other);
  std::vector<wire::Channel> herd;
  for (int i = 1; i <= 40; ++i) herd.push_back(greet(at(fmt::format("100.4.{}.1:5", i))));
  repairing.send(request({0, 100'000}));
  ASSERT_GT(bytes_to(asker, run_for(100ms)), 100'000);
  for (wire::Channel& channel : herd) channel.send(request({0, 190'000}, UINT16_MAX));
  newcomer.send(request({5000, 6000}, UINT16_MAX));
  repairing.send(request({5000, 6000}, UINT16_MAX));
  const Sent sent = run_for(60ms);
  EXPECT_EQ(data_to(asker, sent), true_bytes({5000, 6000}));
  EXPECT_THAT(data_to(other, sent), testing::IsEmpty());
}

TEST_F(Serving, ACrowdOfWatchersFromAFewNetworksLeavesRoomForOthers) {
  for (int port = 1; port <= 1500; ++port) {
    greet(at(fmt::format("100.3.{}.1:{}", port % 4, port)))
        .send(wire::Watch{.interest = wire::Watch::Interest::blocks});
    for (const auto& watch : messages_to<wire::Watch>(upstream_address, run_for(2ms))) {
      upstream.send(wire::Watching{watch.nonce});
    }
  }
  EXPECT_EQ(node->serving(now)->watchers, 1024);
  greet(asker).send(wire::Watch{.interest = wire::Watch::Interest::blocks});
  EXPECT_EQ(
      messages_to<wire::Have>(asker, supply(announcement, transfer::kAllSegments, mined.bytes))
          .size(),
      1);
  EXPECT_THAT(delivered, testing::ElementsAre(mined.hash));
}

}  // namespace
}  // namespace tessera::neighbours
