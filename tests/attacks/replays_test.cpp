// Whoever reads a datagram can repeat it. A relay's gate drops repeats, but it may not be loaded,
// and clients and serving ports have none. So a repeat must not draw more than it costs.
#include <ranges>

#include "chain_story.h"

namespace tessera::sim {
namespace {

class Replays : public ChainStory {
 protected:
  static constexpr size_t kCopies = 1000;

  Replays() : ChainStory(2) {}

  // Between relays, pools, nodes or servers.
  std::string kind_of(const Packet& packet) const {
    const auto role = [&](HostId host) {
      const bool serves = std::ranges::count(servers, host, &ClientHost::host) > 0;
      return serves ? 's' : world.network.name(host).front();
    };
    return fmt::format("{}>{} type {}", role(packet.from), role(packet.to),
                       static_cast<int>(wire::type_of(packet.bytes).value()));
  }

  // The datagrams that all machines send in the second that the copies take.
  size_t sent_during(const std::vector<Packet>& repeated) {
    size_t sent = 0;
    const auto count =
        apply({{~Hosts{}, ~Hosts{}, Harm::none, [&](Packet&) { return ++sent > 0; }}});
    for (size_t copy = 0; !repeated.empty() && copy < kCopies; ++copy)
      world.network.inject(repeated[copy % repeated.size()], 1ms * copy);
    world.run_for(1200ms);
    return sent;
  }
};

TEST_F(Replays, DrawNoMoreThanOneDatagramEach) {
  const Recording recording = record(world, ~Hosts{}, ~Hosts{});
  world.relay(2).kill();
  node.stop(false);
  publish(mine());
  world.relay(2).start();
  node.start();
  world.run_for(5s);
  {
    const auto attack = hijack();
    world.run_for(5s);
    publish(mine());
  }
  std::set<std::string> kinds;
  for (const Packet& packet : *recording) kinds.insert(kind_of(packet));
  EXPECT_GT(kinds.size(), 40U);
  for (const std::string& kind : kinds) {
    const size_t quiet = sent_during({});
    publish(mine());  // Most kinds are then fresh.
    // Two take turns, so that remembering the last one is not enough.
    std::vector<Packet> latest;
    for (const Packet& packet : *recording | std::views::reverse) {
      const bool same_way =
          latest.empty() || (packet.from == latest[0].from && packet.to == latest[0].to);
      if (same_way && kind_of(packet) == kind) latest.push_back(packet);
      if (latest.size() == 2) break;
    }
    EXPECT_LE(sent_during(latest), 2 * quiet + kCopies) << kind;
  }
}

// Each answer of one server is swapped for that server's old question to the other.
TEST_F(Replays, OfGreetsDoNotKeepTwoServersAnsweringEachOther) {
  const Hosts both = only(servers[0]->host()) | only(servers[1]->host());
  const Recording recording = record(world, both, both);
  world.run_for(wire::kGreetingLife);
  std::map<HostId, Packet> greets;
  for (const Packet& packet : *recording) {
    if (wire::type_of(packet.bytes) == wire::Type::greet) greets[packet.from] = packet;
  }
  ASSERT_EQ(greets.size(), 2U);
  size_t answers = 0;
  const auto swap = [&](Packet& packet) {
    if (wire::type_of(packet.bytes) != wire::Type::greeting) return true;
    world.network.inject(greets[packet.from], 1ms);
    return ++answers > 0;
  };
  const auto attack = apply({{both, both, Harm::none, swap}});
  world.network.inject(greets.begin()->second, 0s);
  world.run_for(2s);
  EXPECT_GT(answers, 0U);
  EXPECT_LT(answers, 10U);
}

TEST_F(Replays, OfARelaysOldQuestionDrawNothingFromAPeerThatHasForgottenIt) {
  publish(mine());
  const Recording recording = record(world, only(2), only(0));
  world.relay(1).kill();
  world.relay(2).kill();
  for (int missed = 0; missed < 3; ++missed) pool.submit(mine());
  world.run_for(2s);
  world.relay(2).start();
  world.run_for(5s);
  world.relay(0).kill();
  world.relay(0).start();
  world.run_for(5s);

  size_t questions = 0;
  size_t answers = 0;
  const auto count = apply({counting(only(0), only(2), wire::Type::headers, answers)});
  for (const Packet& packet : std::vector(recording->begin(), recording->end())) {
    if (wire::type_of(packet.bytes) != wire::Type::get_headers) continue;
    world.network.inject(packet, 0s);
    ++questions;
  }
  world.run_for(1s);
  EXPECT_GT(questions, 0U);
  EXPECT_EQ(answers, 0U);
}

TEST_F(Replays, OfARelaysQuestionWithNoPassDrawNothingOnceItHasOne) {
  const Recording recording = record(world, only(2), only(0));
  world.run_for(200ms);
  Packet question = recording->front();
  wire::Channel channel{.session = session_of_member(world.relay_keys[2], world.relay_keys[0])};
  size_t answers = 0;
  const auto count = apply({counting(only(0), only(2), wire::Type::description, answers)});
  const auto ask = [&] {
    wire::DatagramBuffer buffer;
    const ByteView sealed = channel.seal(buffer, wire::Describe{{world.blocks.best().hash}});
    question.bytes.assign(sealed.begin(), sealed.end());
    world.network.inject(question, 0s);
    world.run_for(100ms);
  };
  ask();
  EXPECT_EQ(answers, 0U);

  // It restarts, and hears no stamp.
  const auto deaf = apply({cut(only(0), only(2))});
  world.relay(2).kill();
  world.relay(2).start();
  world.run_for(500ms);
  ask();
  EXPECT_EQ(answers, 1U);
}

// A pool submits a block while it hears nothing new, and pushes it to each of a relay's addresses.
struct DeafPool {
  static constexpr size_t kBytes = 300'000;

  explicit DeafPool(bool replays) {
    world.start_all();
    world.run_for(kResyncTime + 1s);
    const auto note = [&](Packet& packet) {
      if (wire::type_of(packet.bytes) == wire::Type::upload) uploads.push_back(packet);
      sent_at.push_back(world.now());
      return true;
    };
    const Interference attack(world.network,
                              {{own, only(0), Harm::none, note},
                               replays ? replay(world, own, relays, out, true) : cut(own, relays),
                               replays ? replay(world, relays, own, in, true) : cut(relays, own)});
    world.run_for(2s);
    pool.submit(world.blocks.mine({.bytes = kBytes, .time = block_time(world.now())}));
    world.run_for(5s);
  }

  World world{traced({.addresses_per_relay = 8, .block_bytes = kBytes})};
  ClientHost& pool = world.add_client({.pool_key = 0});
  Hosts own = only(pool.host());
  Hosts relays = world.relay_hosts();
  Recording out = record(world, own, relays);
  Recording in = record(world, relays, own);
  std::vector<Packet> uploads;  // to the first relay
  std::vector<Time> sent_at;    // all that went there
};

// A head, and copies after 0, 0.5, 1.5 and 3.5 s.
TEST(DeafPools, KeepTheirPaceAtEachAddressUnderReplaysAsInACut) {
  for (const bool replays : {false, true}) {
    DeafPool run(replays);
    for (const wire::Endpoint& address : run.world.roster->relays[0].addresses) {
      const size_t bytes =
          std::ranges::count(run.uploads, address, &Packet::destination) * wire::kPieceBytes;
      EXPECT_GT(bytes, DeafPool::kBytes) << replays;
      EXPECT_LT(bytes, 5 * DeafPool::kBytes) << replays;
    }
    EXPECT_THAT(run.world.observer.violations(), testing::IsEmpty());
  }
}

TEST(DeafPools, SendOneRelayAtMost2000DatagramsASecond) {
  const DeafPool run(true);
  ptrdiff_t most = 0;
  for (auto first = run.sent_at.begin(); first != run.sent_at.end(); ++first)
    most = std::max(most, std::lower_bound(first, run.sent_at.end(), *first + 1s) - first);
  ASSERT_GT(most, 0);
  EXPECT_LE(most, 2000);
}

TEST(DeafPools, SendASmallBlockAheadOfTheRepeatsOfLargeOnes) {
  constexpr size_t kLarge = 950'000;
  World world(traced({.addresses_per_relay = 8, .block_bytes = kLarge}));
  ClientHost& pool = world.add_client({.pool_key = 0});
  world.start_all();
  world.run_for(kResyncTime + 1s);
  const Interference deaf(world.network, {cut(world.relay_hosts(), only(pool.host()))});
  std::vector<size_t> late;
  for (const size_t bytes : {kLarge, kLarge, kLarge, kLarge, kLarge / 10, kLarge / 10}) {
    world.run_for(2s);
    const Block& block = world.blocks.mine({.bytes = bytes, .time = block_time(world.now())});
    pool.submit(block);
    if (!world.run_until([&] { return world.relay(0).holds(block); }, 2s)) late.push_back(bytes);
  }
  EXPECT_THAT(world.observer.violations(), testing::IsEmpty());
  EXPECT_THAT(late, testing::IsEmpty());
}

TEST(DeafPools, MakeAStormByWhatTheyPushToAllAddressesTogether) {
  DeafPool run(false);
  World& world = run.world;
  const Packet push = run.uploads.at(0);
  const Interference attack(world.network, {replay(world, run.own, run.relays, run.out, true)});
  const auto send = [&](const wire::Endpoint& address) {
    for (int copy = 0; copy < 251; ++copy)
      world.network.send(push.from, push.source, address, push.bytes);
  };
  std::ranges::for_each(world.roster->relays[0].addresses, send);
  EXPECT_THAT(world.observer.violations(),
              testing::Contains(testing::Field(&Violation::promise, "amplification")));
}

}  // namespace
}  // namespace tessera::sim
