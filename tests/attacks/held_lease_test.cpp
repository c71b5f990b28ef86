// An attacker on the path to a submitter's nearest relay tries to keep the lease there, so that the
// other relays are refused the block.
#include "sim/only_late.h"
#include "sim/shaped_way.h"
#include "story.h"
#include "support/known_bug.h"

namespace tessera::sim {
namespace {

class HeldLease : public Story, public testing::WithParamInterface<std::tuple<bool, double>> {
 protected:
  static constexpr size_t kBytes = 1'500'000;

  HeldLease() : Story({.block_bytes = kBytes}) {
    for (const RelayHost& relay : world.relays) {
      world.network.link(submitter.host(), relay.id()).delay = relay.id() == 0 ? 5ms : 40ms;
    }
  }

  bool a_block_gets_out(const std::function<void()>& meanwhile = [] {}) {
    const Block& block = mine({.bytes = kBytes});
    submitter.submit(block);
    const Time due = world.now() + kMeshDeadline + from_seconds(kBytes * 8e-6 / mbit);
    const auto held = [&](const RelayHost& relay) { return relay.holds(block); };
    while (world.now() < due && std::ranges::none_of(world.relays, held)) {
      world.run_for(50ms);
      meanwhile();
    }
    return std::ranges::any_of(world.relays, held);
  }
  static bool is_upload(const Packet& packet) {
    return wire::type_of(packet.bytes) == wire::Type::upload;
  }

  const double mbit = std::get<1>(GetParam());
  ClientHost& submitter = world.add_client(
      {.pool_key = std::get<0>(GetParam()) ? std::optional<size_t>(1) : std::nullopt,
       .line = {.up_mbit = mbit}});
};

// 0.5 Mbit/s for a pool. A node does not know its uplink, and is content with 0.3.
TEST_P(HeldLease, ATrickleDoesNotKeepIt) {
  const Duration gap = submitter.spec().pool_key ? 20ms : 100ms;
  Time next_drop{};
  const auto trickle = apply({{only(submitter.host()), only(0), Harm::impairs, [&](Packet& packet) {
                                 if (!is_upload(packet)) return true;
                                 if (world.now() < next_drop) return false;
                                 next_drop = world.now() + gap;
                                 return true;
                               }}});
  EXPECT_TRUE(a_block_gets_out());
}

TEST_P(HeldLease, CopiesOfARequestAreNotAnswered) {
  size_t uploaded = 0;
  bool copied = false;
  const auto attack =
      apply({{only(0), only(submitter.host()), Harm::none,
              [&](Packet& packet) {
                if (!sealed_message<wire::UploadRequest>(packet) || std::exchange(copied, true))
                  return true;
                for (int copy = 1; copy <= 1000; ++copy) world.network.inject(packet, copy * 100us);
                return true;
              }},
             // Relay 0 must ask for something, even on an uplink that pushes the whole block.
             {only(submitter.host()), only(0), Harm::none, [&](Packet& packet) {
                if (!is_upload(packet)) return true;
                uploaded += packet.bytes.size();
                return copied;
              }}});
  EXPECT_TRUE(a_block_gets_out());
  EXPECT_TRUE(copied);
  EXPECT_LT(uploaded, 3 * kBytes);
}

TEST_P(HeldLease, ReplayedRequestsDoNotKeepIt) {
  std::map<uint32_t, Packet> requests;  // by the progress that they show
  const auto attack = apply({{only(0), only(submitter.host()), Harm::impairs,
                              [&](Packet& packet) {
                                if (requests.size() == 2) return false;
                                const auto request = sealed_message<wire::UploadRequest>(packet);
                                if (request) requests.emplace(request->received, packet);
                                return true;
                              }},
                             {only(submitter.host()), only(0), Harm::impairs, [&](Packet& packet) {
                                return requests.size() < 2 || !is_upload(packet);
                              }}});
  int turn = 0;
  EXPECT_TRUE(a_block_gets_out([&] {
    if (requests.size() == 2)
      world.network.inject(std::next(requests.begin(), turn++ % 2)->second, 0ms);
  }));
}
INSTANTIATE_TEST_SUITE_P(OfPoolsAndNodes, HeldLease,
                         testing::Combine(testing::Bool(), testing::Values(5, 20, 1000)));

class ThrottledPath : public HeldLease {
 protected:
  // From then on, the path to relay 0 carries two fifths of the uplink's rate.
  Interference throttle(Time from) {
    const auto shape = [this, from, free_at = Time{}](Packet& packet) mutable {
      if (!is_upload(packet) || world.now() < from) return true;
      const auto bits = static_cast<double>(packet.bytes.size()) * 8;
      free_at = std::max(free_at, world.now()) + from_seconds(bits / (0.4e6 * mbit));
      world.network.inject(packet, free_at - world.now());
      return false;
    };
    return apply({{only(submitter.host()), only(0), Harm::impairs, shape}});
  }
};

TEST_P(ThrottledPath, ThatCarriesTwoFifthsOfTheUplinkIsLeft) {
  world.run_for(3s);
  const auto shaper = throttle(world.now());
  EXPECT_TRUE(a_block_gets_out());
}
INSTANTIATE_TEST_SUITE_P(OfPoolsAndNodes, ThrottledPath,
                         testing::Values(std::tuple(false, 5.0), std::tuple(true, 3.0),
                                         std::tuple(false, 10.0), std::tuple(true, 10.0)));

// Reordering makes the neighbour ask as if its path were fast, as one that lies would.
class ThinUplinkBesideANeighbour : public HeldLease {};

TEST_P(ThinUplinkBesideANeighbour, IsNotSharedWithIt) {
  ClientHost& neighbour = world.add_client({.serves_mbit = 1000});
  submitter.name_neighbour(neighbour);
  world.start_all();
  world.run_for(3s);
  size_t bytes = 0;
  const auto bunch = [&](Packet& packet) {
    if (!is_upload(packet)) return true;
    bytes += packet.bytes.size();
    world.network.inject(packet, 300ms - world.now() % 300ms);
    return false;
  };
  const auto tap = apply({{only(submitter.host()), only(neighbour.host()), Harm::none, bunch}});
  EXPECT_TRUE(a_block_gets_out());
  EXPECT_GT(bytes, 0U);
}
INSTANTIATE_TEST_SUITE_P(OfAPool, ThinUplinkBesideANeighbour,
                         testing::Values(std::tuple(true, 1.5), std::tuple(true, 2.0)));

// A shaper that saves up credit lets the probe pass, so the uplink seems far faster than it is.
class OverratedUplink : public HeldLease {};

TEST_P(OverratedUplink, IsNotSharedOutAmongTheRelays) {
  constexpr double kBitsPerS = 3e6;
  world.run_for(3s);
  Time free_at{};
  const auto shape = [&](Packet& packet) {
    if (!is_upload(packet)) return true;
    if (free_at > world.now() + 100ms) return false;
    const auto bits = static_cast<double>(packet.bytes.size()) * 8;
    free_at = std::max(free_at, world.now()) + from_seconds(bits / kBitsPerS);
    world.network.inject(packet, free_at - world.now());
    return false;
  };
  const auto shaper = apply({{only(submitter.host()), relays(), Harm::impairs, shape}});
  const Block& block = mine({.bytes = kBytes});
  submitter.submit(block);
  const auto held = [&](const RelayHost& relay) { return relay.holds(block); };
  EXPECT_TRUE(world.run_until([&] { return std::ranges::any_of(world.relays, held); },
                              kMeshDeadline + from_seconds(kBytes * 8 / kBitsPerS)));
}
INSTANTIATE_TEST_SUITE_P(OfPoolsAndNodes, OverratedUplink,
                         testing::Combine(testing::Bool(), testing::Values(30)));

// Each policer saves credit, so its path seems fast at first.
class PolicedPaths : public HeldLease {
 protected:
  PolicedPaths() {
    for (const RelayHost& relay : world.relays)
      world.network.link(submitter.host(), relay.id()).delay = 45ms + 10ms * relay.id();
  }

  void police(HostId relay, double path_mbit, double credit_s = 1) {
    const auto burst = static_cast<size_t>(transfer::mbit_to_bytes_per_s(path_mbit) * credit_s);
    policers.emplace_back(world, only(submitter.host()), only(relay),
                          WayShape{path_mbit, 0s, burst}, true);
  }
  void expect_blocks_to_get_out() {
    for (int count = 0; count < 3; ++count) {
      world.run_for(5s);
      EXPECT_TRUE(a_block_gets_out()) << count;
    }
  }

  std::deque<ShapedWay> policers;
};

TEST_P(PolicedPaths, DoNotKeepAWideUplinkFromASoundRelay) {
  police(0, 3.2);
  police(1, 3.2);
  expect_blocks_to_get_out();
}

TEST_P(PolicedPaths, NorFromANeighbour) {
  ClientHost& neighbour = world.add_client({.serves_mbit = 1000});
  submitter.name_neighbour(neighbour);
  world.start_all();
  for (const HostId relay : {0, 1, 2}) police(relay, 1.2);
  world.network.link(submitter.host(), neighbour.host()).delay = 50ms;
  expect_blocks_to_get_out();
}
INSTANTIATE_TEST_SUITE_P(OfPoolsAndNodes, PolicedPaths,
                         testing::Combine(testing::Bool(), testing::Values(1000)));

class PolicedPathsOfAThinUplink : public PolicedPaths {
 protected:
  void TearDown() override {}
};

TEST_P(PolicedPathsOfAThinUplink, AreLeftForASoundOne) {
  police(0, 1.3, 0.2);
  police(1, 1.3, 0.2);
  known_bug(
      "deadline-4003", [this] { expect_blocks_to_get_out(); },
      [this] {
        EXPECT_TRUE(arrives(world.blocks.best(), 15s));
        expect_only_late(world.observer.violations(), 6);
      });
}
INSTANTIATE_TEST_SUITE_P(OfPoolsAndNodes, PolicedPathsOfAThinUplink,
                         testing::Combine(testing::Bool(), testing::Values(6)));

// It was measured while it was wide.
class NarrowedUplink : public PolicedPaths {
 protected:
  void TearDown() override { expect_only_late(world.observer.violations(), 2); }
};

TEST_P(NarrowedUplink, IsNotSharedOutAmongTheRelays) {
  constexpr double kMbit = 6;
  ASSERT_TRUE(a_block_gets_out());
  world.run_for(5s);
  const ShapedWay narrow(world, only(submitter.host()), relays(), {kMbit, 50ms, 32'000}, true);
  const Block& block = mine({.bytes = kBytes});
  submitter.submit(block);
  world.run_for(kMeshDeadline + from_seconds(kBytes * 8e-6 / kMbit));
  const auto held = [&](const RelayHost& relay) { return relay.holds(block); };
  known_bug(
      "deadline-4004", [&] { EXPECT_TRUE(std::ranges::any_of(world.relays, held)); },
      [&] { EXPECT_TRUE(arrives(block, 10s)); });
}
INSTANTIATE_TEST_SUITE_P(OfAPool, NarrowedUplink, testing::Values(std::tuple(true, 1000.0)));

class LateThrottle : public ThrottledPath {
 protected:
  void TearDown() override {
    known_bug(
        "deadline-14", [this] { ThrottledPath::TearDown(); },
        [this] { expect_only_late(world.observer.violations(), 2); });
  }
};

TEST_P(LateThrottle, ThatBeginsASecondIntoTheUploadIsLeft) {
  world.run_for(3s);
  const auto shaper = throttle(world.now() + 1s);
  known_bug(
      "deadline-14", [this] { EXPECT_TRUE(a_block_gets_out()); },
      [this] { EXPECT_TRUE(arrives(world.blocks.best(), 5s)); });
}
INSTANTIATE_TEST_SUITE_P(OfAPool, LateThrottle, testing::Values(std::tuple(true, 3.0)));

}  // namespace
}  // namespace tessera::sim
