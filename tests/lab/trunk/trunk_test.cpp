#include <gmock/gmock.h>
#include <sys/socket.h>

#include <future>

#include "base/error.h"
#include "trunk/terminal.h"

namespace tessera::trunk {
namespace {

// Three parts in one process.
class TrunkTest : public testing::Test {
 protected:
  static constexpr uint32_t kParts = 3;

  TrunkTest() {
    const Hosts hosts{{{"a", 1}, {"b", 1}, {"c", 1}}};
    std::array<std::vector<Descriptor>, kParts> sockets;
    for (uint32_t part = 0; part < kParts; ++part) {
      sockets[part].resize(kParts);
      for (uint32_t lower = 0; lower < part; ++lower) {
        std::array<int, 2> ends{};
        checked(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), "socketpair");
        sockets[part][lower] = Descriptor(ends[0]);
        sockets[lower][part] = Descriptor(ends[1]);
      }
    }
    for (uint32_t part = 0; part < kParts; ++part) {
      trunks_[part].emplace(hosts, part, std::move(sockets[part]), client_door(1),
                            [this, part](const auto& why) { failures_[part].set_value(why); });
    }
  }
  std::string failure_of(uint32_t part) { return failures_[part].get_future().get(); }

  std::array<std::promise<std::string>, kParts> failures_;
  std::array<std::optional<Trunk>, kParts> trunks_;
};

TEST_F(TrunkTest, MessagesOfAnySizeArriveWholeAndInOrder) {
  model::SmallDice dice(1, 1);
  std::vector<Bytes> messages{Bytes(3'000'000), {}, {7}};
  for (uint8_t& byte : messages[0]) byte = dice.roll();
  messages.emplace_back(5'000'000, 1);
  for (const Bytes& message : messages) trunks_[2]->post(1, message);
  for (const Bytes& message : messages) EXPECT_TRUE(trunks_[1]->await(2) == message);
}

TEST_F(TrunkTest, ATrainComesToItsDoorAsItWasSent) {
  const Corpus corpus({});
  Terminal sender(*trunks_[1], corpus);
  const Bytes bytes(2'500, 9);
  const Train sent{monotonic_now() + 1h,
                   wire::parse_endpoint("10.64.0.1:9000").value(),
                   wire::parse_endpoint("10.64.1.1:9001").value(),
                   bytes,
                   1'200,
                   {70'000, swarm::Peer::Kind::client, 2}};
  for (const uint32_t part : {1, 2}) {
    Terminal receiver(*trunks_[part], corpus);
    receiver.open_door(client_door(0));
    for (const uint32_t door : {mesh_door(0), client_door(5), client_door(0)})
      sender.send(part, door, sent);
    sender.flush();
    int count = 0;
    while (count == 0) {
      std::this_thread::sleep_for(1ms);
      receiver.receive(SIZE_MAX, [&](const Train& train) {
        ++count;
        EXPECT_TRUE(train.from == sent.from && train.to == sent.to && train.sender == sent.sender);
        EXPECT_THAT(train.bytes, testing::ElementsAreArray(bytes));
        EXPECT_EQ(train.stride, sent.stride);
        EXPECT_LT(abs(train.at - sent.at), kLongestSilence);
      });
    }
    EXPECT_EQ(count, 1);
  }
}

TEST_F(TrunkTest, AllGiveTheFirstReason) {
  trunks_[1]->abandon("its disk is full");
  trunks_[1].reset();
  for (uint32_t part = 0; part < kParts; ++part) EXPECT_EQ(failure_of(part), "its disk is full");
}

TEST_F(TrunkTest, APartThatLeavesIsLostAndNobodyWaitsForIt) {
  trunks_[2].reset();
  EXPECT_EQ(trunks_[0]->await(1), std::nullopt);
  for (const uint32_t part : {0, 1})
    EXPECT_THAT(failure_of(part), testing::StartsWith("part 2 (c:1) was lost"));
}

TEST_F(TrunkTest, APartThatBeatsButNeverTakesItsStepIsLost) {
  EXPECT_EQ(trunks_[0]->await(1, 0s), std::nullopt);
  for (uint32_t part = 0; part < kParts; ++part)
    EXPECT_EQ(failure_of(part), "part 1 (b:1) was lost: part 0 waited 0 s for its next step");
}

TEST_F(TrunkTest, OnceTheResultsAreInAPartMayLeave) {
  for (std::optional<Trunk>& trunk : trunks_) trunk->relax();
  trunks_[2].reset();
  EXPECT_EQ(trunks_[0]->await(2), std::nullopt);
  trunks_[1]->post(0, Bytes{1});
  EXPECT_EQ(trunks_[0]->await(1), Bytes{1});
}

}  // namespace
}  // namespace tessera::trunk
