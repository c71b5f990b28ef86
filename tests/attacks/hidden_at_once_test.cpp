// A block skips the wait for its hidden address only if the relays show that waiting is useless.
#include "attacks/story.h"
#include "wire/survey.h"

namespace tessera::sim {
namespace {

class AtOnce : public Story {
 protected:
  AtOnce() : Story({.relays = 5, .addresses_per_relay = 3, .block_bytes = kBlockBytes}) {}

  void SetUp() override {
    Story::SetUp();
    world.run_for(8s);
    ASSERT_TRUE(hider.knows(server));
  }

  Hosts line() const { return only(hider.hidden[0].host()); }
  Hosts others() const { return relays() | only(server.host()); }
  Interference hijack() { return separate(only(hider.host()), others()); }
  bool is_exposed_within(Duration limit, const client::SubmitOptions& options = {}) {
    hider.submit(mine({.bytes = 1000}), options);
    return world.run_until([&] { return hider.hidden[0].blocks_sent() > 0; }, limit);
  }
  bool is_known_silent() const {
    return hider.client().is_known_silent(hider.joined().hidden(0), hider.clock.now());
  }
  // The pool hears nothing, and of what it sends only this gets out.
  Interference leave_only(const std::function<bool(const Packet&)>& passes) {
    return apply(
        {cut(others(), only(hider.host())), {only(hider.host()), others(), Harm::severs, passes}});
  }
  Interference relay_0_alters(std::function<void(wire::Survey&)> alter) {
    return apply({{only(0), line(), Harm::none, [this, alter = std::move(alter)](Packet& packet) {
                     auto survey = sealed_message<wire::Survey>(packet);
                     if (!survey) return true;
                     alter(*survey);
                     return forger.reseal(packet, wire::Type::survey, encoded(*survey));
                   }}});
  }
  bool reaches_relay_4(const Packet& packet) const {
    return packet.destination == world.roster->relays[4].addresses.back();
  }

  ClientHost& server = world.add_client({.serves_mbit = 200});
  ClientHost& hider = world.add_client({.pool_key = 1, .hidden_addresses = 1});
  Forger forger{world};
};

TEST_F(AtOnce, OnceTheRelaysHaveSignedThatTheyDoNotHearThePool) {
  const auto cut = hijack();
  world.run_for(6s);
  EXPECT_FALSE(world.run_until([&] { return !is_known_silent(); }, 30s));
  EXPECT_TRUE(is_exposed_within(5ms));
}

TEST_F(AtOnce, AlsoIfThatComesThroughANeighbour) {
  const auto cut = hijack();
  const auto no_relay = separate(line(), relays());
  world.run_for(6s);
  EXPECT_TRUE(is_exposed_within(5ms));
}

TEST_F(AtOnce, NotWhileOneAddressOfOneRelayHearsIt) {
  const auto cut = leave_only([&](const Packet& packet) { return reaches_relay_4(packet); });
  const auto loss = apply({heavy_loss(world, only(hider.host()), relays(), 0.1)});
  EXPECT_FALSE(world.run_until([&] { return is_known_silent(); }, 60s));
}

TEST_F(AtOnce, NorWhileANeighbourCarriesItsPushesToOneRelay) {
  const auto narrowed = separate(only(server.host()), relays() & ~only(3));
  const auto cut = leave_only([&](const Packet& packet) { return packet.to == server.host(); });
  EXPECT_FALSE(world.run_until([&] { return is_known_silent(); }, 60s));
  EXPECT_FALSE(is_exposed_within(10s));
}

TEST_F(AtOnce, NorWhileTheOneRelayThatHearsItIsCutOffFromItsPeers) {
  const auto split = separate(only(4), relays());
  const auto cut = leave_only([&](const Packet& packet) { return reaches_relay_4(packet); });
  EXPECT_FALSE(world.run_until([&] { return is_known_silent(); }, 30s));
}

TEST_F(AtOnce, NorIfItsNodeMayGetTheBlockOut) {
  const auto cut = hijack();
  world.run_for(6s);
  EXPECT_FALSE(is_exposed_within(950ms, {.has_other_way = true}));
}

TEST_F(AtOnce, NorIfTheBlockMayBeAnothers) {
  const auto cut = hijack();
  world.run_for(6s);
  EXPECT_FALSE(is_exposed_within(950ms, {.claim = wire::Claim::unknown}));
}

TEST_F(AtOnce, AWordEndsWithinSecondsOfAWayOutThoughARelayRepeatsIt) {
  const auto captive = separate(line(), others() & ~only(0));
  bool heals = false;
  wire::Survey last;
  const auto repeats = relay_0_alters([&](wire::Survey& survey) {
    if (!heals) last = survey;
    survey.findings = last.findings;
  });
  const auto cut =
      leave_only([&](const Packet& packet) { return heals && reaches_relay_4(packet); });
  ASSERT_TRUE(world.run_until([&] { return is_known_silent(); }, 15s));
  heals = true;
  world.run_for(3s);
  EXPECT_FALSE(world.run_until([&] { return is_known_silent(); }, 20s));
  EXPECT_FALSE(is_exposed_within(10s));
}

TEST_F(AtOnce, AWordOfAnEarlierCutDoesNotCount) {
  auto first = hijack();
  ASSERT_TRUE(world.run_until([&] { return is_known_silent(); }, 6s));
  first.lift();
  ASSERT_TRUE(world.run_until([&] { return hider.client().hops(hider.clock.now()) == 0; }, 2s));
  const auto deaf = apply({cut(others(), only(hider.host()))});
  EXPECT_FALSE(world.run_until([&] { return is_known_silent(); }, 20s));
}

TEST_F(AtOnce, OneLyingRelayExposesNothing) {
  const auto captive = separate(line(), others() & ~only(0));
  const wire::Secret secret = session_of_member(world.pool_keys[1], world.relay_keys[0]).secret;
  size_t lies = 0;
  const auto lie = relay_0_alters([&](wire::Survey& survey) {
    // Now in its own finding, and now in all three.
    const size_t count = lies++ % 2 == 0 ? 1 : survey.findings.size();
    for (wire::SignedFinding& each : std::span(survey.findings).first(count)) {
      wire::Finding finding = wire::peek<wire::Finding>(each).value();
      finding.relay = 0;
      finding.silent.fill(wire::silence_mark(secret, finding.root));
      copy_bytes(wire::sign(finding, world.roster->chain, world.relay_keys[0]), each);
    }
  });
  const auto cut = leave_only([&](const Packet& packet) { return reaches_relay_4(packet); });
  EXPECT_FALSE(world.run_until([&] { return is_known_silent(); }, 30s));
  EXPECT_GT(lies, 10);
  EXPECT_FALSE(is_exposed_within(10s));
}

TEST_F(AtOnce, AStrangerSeesNoMarkTwiceAndNoneMissing) {
  const auto cut = hijack();
  world.run_for(6s);
  const Recording seen = record(world, relays(), only(node.host()));
  world.run_for(20s);
  std::multiset<uint32_t> marks;
  for (const Packet& packet : *seen) {
    for (const auto& each :
         sealed_message<wire::Survey>(packet).value_or(wire::Survey{}).findings) {
      const wire::Finding finding = wire::peek<wire::Finding>(each).value();
      EXPECT_TRUE(std::ranges::is_sorted(finding.silent));
      marks.insert(finding.silent.begin(), finding.silent.end());
    }
  }
  EXPECT_GT(marks.size(), 400);
  EXPECT_EQ(std::ranges::adjacent_find(marks), marks.end());
}

}  // namespace
}  // namespace tessera::sim
