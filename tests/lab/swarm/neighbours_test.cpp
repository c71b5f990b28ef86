// Datagrams between two clients of one swarm, which run on different threads.
#include <gmock/gmock.h>

#include <mutex>

#include "swarm/stand_in.h"
#include "swarm/swarm.h"
#include "transfer/coding/packer.h"

namespace tessera::swarm {
namespace {

constexpr size_t kDatagramBytes = 1222;  // With its headers, 10,000 bits.

struct Got {
  wire::Endpoint from;
  uint8_t number = 0;
  Instant arrived;  // as the client is told
  bool early = false;
};

// What the test and the two clients' threads share.
struct Exchange {
  std::mutex mutex;
  std::optional<wire::Endpoint> order;  // Client 0 is to send a train there.
  Instant sent;
  std::vector<Got> got;
};

// Takes its client's place on the link.
class StandInClient final : public Middleman {
 public:
  StandInClient(Exchange& exchange, wire::Outbox& link, bool sends)
      : exchange_(exchange), link_(link), sends_(sends) {}

  void send_train(const wire::Path& /*path*/, ByteView /*train*/, size_t /*stride*/) override {}
  std::optional<ByteView> receive(const wire::Path& path, ByteView datagram, Instant now) override {
    const std::scoped_lock lock(exchange_.mutex);
    exchange_.got.push_back({path.remote, datagram.back(), now, monotonic_now() < now});
    return std::nullopt;
  }
  Instant advance(Instant now) override {
    const std::scoped_lock lock(exchange_.mutex);
    if (sends_ && exchange_.order) {
      Bytes train;
      for (uint8_t number = 0; number < 3; ++number)
        train.insert(train.end(), kDatagramBytes, number);
      exchange_.sent = now;
      link_.send_train({*std::exchange(exchange_.order, {})}, train, kDatagramBytes);
    }
    return now + 1ms;
  }

 private:
  Exchange& exchange_;
  wire::Outbox& link_;
  bool sends_;
};

class Neighbours : public testing::Test {
 protected:
  Neighbours() {
    swarm_.start();
    ports_ = swarm_.endpoints();
    // A client that has not begun gets nothing.
    while (begun_ < 2) std::this_thread::sleep_for(1ms);
  }

  swarm::Setup setup() {
    swarm::Setup setup{.roster = relay_.roster(), .rtt_between = [](auto, auto) { return 100ms; }};
    for (const bool sends : {true, false}) {
      setup.clients.push_back(
          {.addresses = {*wire::parse_endpoint(sends ? "127.1.0.1" : "127.1.0.2")},
           .link = {.uplink_mbit = 1},
           .middleman = [this, sends](wire::Outbox& link) {
             ++begun_;
             return std::make_unique<StandInClient>(exchange_, link, sends);
           }});
    }
    // Pools have threads of their own.
    setup.clients.back().pool_key.emplace(wire::SecretKey::random_seed());
    return setup;
  }

  // Returns when the swarm has carried out every earlier order, and the train has been sent.
  void send_to(const wire::Endpoint& port) {
    const uint64_t before = swarm_.counters().neighbour_datagrams;
    {
      const std::scoped_lock lock(exchange_.mutex);
      exchange_.order = port;
    }
    while (swarm_.counters().neighbour_datagrams == before) std::this_thread::sleep_for(1ms);
  }
  std::vector<Got> await_train() {
    for (;; std::this_thread::sleep_for(1ms)) {
      const std::scoped_lock lock(exchange_.mutex);
      if (exchange_.got.size() >= 3) return exchange_.got;
    }
  }

  StandIn relay_;
  Exchange exchange_;
  std::atomic<int> begun_ = 0;
  Swarm swarm_{setup()};
  std::vector<wire::Endpoint> ports_;
};

TEST_F(Neighbours, ATrainWaitsForTheUplinkAndThePathAndKeepsItsOrderAndSource) {
  send_to(ports_[1]);
  for (uint8_t number = 0; const Got& got : await_train()) {
    EXPECT_EQ(got.from, ports_[0]);
    EXPECT_EQ(got.number, number++);
    EXPECT_EQ(got.arrived - exchange_.sent, 50ms + number * 10ms);
    EXPECT_FALSE(got.early);
  }
}

TEST_F(Neighbours, NothingReachesAPortThatWasGivenUp) {
  swarm_.rebind(std::array<ClientId, 1>{1});
  send_to(ports_[1]);
  const Instant first = exchange_.sent;
  send_to(swarm_.endpoints()[1]);
  // The second train queues behind the first, so the first would have come by then.
  for (const Got& got : await_train()) EXPECT_GT(got.arrived, first + 80ms);
}

TEST_F(Neighbours, AHijackAndEitherEndsCutLoseTheTrain) {
  const auto expect_lost = [&](uint64_t total) {
    send_to(ports_[1]);
    const Instant patience = monotonic_now() + 30s;
    while (swarm_.counters().lost < total && monotonic_now() < patience)
      std::this_thread::sleep_for(1ms);
    EXPECT_EQ(swarm_.counters().lost, total);
  };
  for (const ClientId end : {0, 1}) {
    swarm_.cut(std::array{end}, Cut::drop);
    expect_lost(3 * (end + 1));
    swarm_.cut(std::array{end}, Cut::none);
  }
  swarm_.set_fates([](ClientId client, uint32_t, Peer peer, Direction) {
    return client == 1 && peer == Peer{0, Peer::Kind::client} ? Fate::drop : Fate::pass;
  });
  expect_lost(9);
  swarm_.stop();
  EXPECT_TRUE(exchange_.got.empty());
}

class Folding : public testing::Test {
 protected:
  Folding() {
    for (size_t i = 0; i < body_.size(); ++i) body_[i] = static_cast<uint8_t>(scramble(i));
    wire::Channel channel{.to_client = true};
    const wire::Range range{700, 9000};
    transfer::TrainBuffer buffer;
    append(train_,
           transfer::Packer({.token = 7}, body_, {&range, 1}).pack_train(channel, buffer).bytes);
  }
  static Bytes read_all(Packet& packet) {
    Bytes all;
    wire::DatagramBuffer buffer;
    for (size_t offset = 0; offset < packet.size; offset += packet.stride)
      append(all, packet.read(offset, buffer));
    return all;
  }

  Bytes body_ = Bytes(9000);
  Bytes train_;
  PacketPool pool_;
};

TEST_F(Folding, ATrueTrainFoldsAndUnfolds) {
  Packet* packet = pool_.fold(train_, wire::kDataBytes, body_);
  ASSERT_NE(packet, nullptr);
  EXPECT_EQ(read_all(*packet), train_);
  EXPECT_TRUE(std::ranges::equal(pool_.unfold(packet)->bytes(), train_));
}

TEST_F(Folding, NoWrongByteIsMendedOnTheWay) {
  for (uint8_t& byte : train_) {
    byte ^= 0x80;
    if (Packet* packet = pool_.fold(train_, wire::kDataBytes, body_)) {
      ASSERT_EQ(read_all(*packet), train_);
    }
    byte ^= 0x80;
  }
}

TEST(PacketPool, GetsBackWhatAnotherPoolIsGiven) {
  PacketPool home;
  PacketPool other;
  Packet* packet = home.take(100);
  other.give_back(packet);
  EXPECT_NE(other.take(100), packet);
  EXPECT_EQ(home.take(100), packet);
}

}  // namespace
}  // namespace tessera::swarm
