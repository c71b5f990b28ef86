// A small swarm and each attacker, against two real relays on loopback.
#include <set>

#include "adversary/adversary.h"
#include "e2e/network.h"
#include "support/paths.h"
#include "swarm/swarm.h"

namespace tessera::adversary {
namespace {

using e2e::eventually;
using Kind = swarm::Record::Kind;

class WithRelays : public e2e::Network {
 protected:
  static constexpr swarm::ClientId kNodes = 12;
  static constexpr swarm::ClientId kPool = kNodes;
  static constexpr size_t kBlockBytes = 40'000;

  void SetUp() override {
    bring_up(2);
    swarm::Setup setup{.roster = files_.roster,
                       .remember_traffic = true,
                       .processes = 2,
                       .client_program = TESSERA_BIN_DIR "/tessera-client",
                       .directory = scratch_ / "swarm"};
    for (const ledger::BlockPtr& block : miner_->prefix()) setup.prefix.push_back(block->header());
    for (swarm::ClientId id = 0; id <= kNodes; ++id) {
      setup.clients.push_back({.addresses = {*wire::parse_endpoint(fmt::format("127.1.{}.1", id))},
                               .link = {.rtt = {10ms, 30ms}, .loss = 0.01, .downlink_mbit = 50},
                               .known_tx = id % 2 == 0 ? 0 : 0.9});
    }
    setup.clients[kPool].pool_key = files_.pool_keys[0];
    block_ = miner_->mine({.bytes = kBlockBytes}).block;
    swarm_.emplace(std::move(setup));
    swarm_->make_known(block_);
    swarm_->start();
    ASSERT_EQ(swarm_->wait_for_admission(e2e::kPatience), 0);
  }

  Scope scope() const { return {files_.roster, {0, 1}, *wire::parse_endpoint("127.9.0.1"), 1000}; }

  // Waits until this many clients have a record that `wanted` accepts.
  template <class Wanted>
  bool recorded(size_t clients, Wanted wanted) {
    std::set<swarm::ClientId> seen;
    return eventually([&] {
      for (const swarm::Record& record : swarm_->take_records()) {
        if (wanted(record)) seen.insert(record.client);
      }
      return seen.size() == clients;
    });
  }

  bool reaches_everyone() {
    swarm_->submit(kPool, block_);
    return recorded(kNodes + 1, [&](const swarm::Record& record) {
      return record.kind == Kind::have && record.block == block_->hash();
    });
  }

  ledger::BlockPtr block_;
  std::optional<swarm::Swarm> swarm_;
};

TEST_F(WithRelays, ClientsWithoutAMempoolCompareEveryByteAndShareOneCopy) {
  ASSERT_TRUE(reaches_everyone());
  const swarm::Counters counters = swarm_->counters();
  size_t whole_blocks = 0;
  for (swarm::ClientId id = 0; id < kNodes; id += 2) whole_blocks += swarm_->is_process(id) ? 0 : 1;
  EXPECT_GE(counters.compared_bytes, whole_blocks * block_->bytes().size());
  EXPECT_EQ(counters.private_copies, 0);
}

TEST_F(WithRelays, AClientThatIsSentOldAnnouncementsGoesStaleAndRecovers) {
  const std::array<swarm::ClientId, 2> cut{0, 3};
  ASSERT_TRUE(swarm_->is_process(3));
  swarm_->take_records();
  swarm_->cut(cut, swarm::Cut::replay);
  EXPECT_TRUE(recorded(cut.size(), [](const swarm::Record& record) {
    return record.kind == Kind::status && record.status == client::Status::stale;
  }));
  swarm_->cut(cut, swarm::Cut::none);
  swarm_->rebind(cut);
  EXPECT_TRUE(reaches_everyone());
}

TEST_F(WithRelays, GreedyClientsAreServedAgainAndAgain) {
  ASSERT_TRUE(reaches_everyone());
  const auto attack = greedy(scope(), {3, {block_}});
  EXPECT_TRUE(eventually([&] { return attack->tally().received_bytes > 200 * kBlockBytes; }));
  EXPECT_EQ(attack->tally().admitted, 3 * 2);
}

TEST_F(WithRelays, ModestClientsJoinOneByOneAndTakeTheTipOnce) {
  ASSERT_TRUE(reaches_everyone());
  const Instant began = monotonic_now();
  const auto attack = greedy(scope(), {.clients = 3, .join_gap = 500ms, .modest = true});
  EXPECT_TRUE(eventually([&] { return attack->tally().received_bytes > 3 * kBlockBytes; }));
  EXPECT_GE(monotonic_now() - began, 1s);
  EXPECT_LT(attack->tally().received_bytes, 4 * kBlockBytes);
}

TEST_F(WithRelays, AReplayFloodUsesRequestsThatTheRelayServes) {
  ASSERT_TRUE(reaches_everyone());
  const auto attack = flood(scope(), {FloodKind::replay, 10'000});
  EXPECT_TRUE(eventually([&] { return attack->tally().received_bytes > 3 * kBlockBytes; }));
}

TEST_F(WithRelays, ThePoisonersUploadsAreGoodEnoughToDeliverATrueBlock) {
  const auto attack = poisoner(scope());
  ASSERT_TRUE(eventually([&] { return attack->tally().admitted == 16 * 2; }));
  attack->offer({block_->bytes().begin(), block_->bytes().end()});
  EXPECT_TRUE(advertises(1, block_->hash()));
}

TEST_F(WithRelays, MutantsAndStalledBodiesDoNotKeepTheTrueBlockOut) {
  const auto attack = poisoner(scope());
  ASSERT_TRUE(eventually([&] { return attack->tally().admitted == 16 * 2; }));
  attack->offer_mutant(*block_);
  attack->offer_stalled(*block_);
  ASSERT_TRUE(eventually([&] { return attack->tally().offers == 4 * 2; }));
  EXPECT_TRUE(reaches_everyone());
}

}  // namespace
}  // namespace tessera::adversary
