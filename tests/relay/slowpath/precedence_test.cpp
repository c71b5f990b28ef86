// Pushes and old blocks bypass the fast path's lanes, so the slow path must keep the order itself.
#include <gmock/gmock.h>

#include "fastpath/rig.h"
#include "front/front.h"
#include "front/subscribers.h"
#include "slowpath/forecast/forecast.h"
#include "slowpath/intake/inventory.h"

namespace tessera::slowpath {
namespace {

using fastpath::address_number;
using fastpath::Caller;
using testing::AllOf;
using testing::Gt;
using testing::Lt;

constexpr uint16_t kBlockDatagrams = 100;
constexpr uint32_t kBlockBytes = kBlockDatagrams * wire::kPieceBytes;
// The port sends one block in a millisecond.
constexpr double kPortBytesPerS = 1000.0 * kBlockDatagrams * transfer::kWireBytesPerDatagram;

// Times of admission.
constexpr uint32_t kElder = 1000;
constexpr uint32_t kNextCohort = 2000;
constexpr uint32_t kJunior = 3000;

class Precedence : public testing::TestWithParam<uint32_t>, Host, protected fastpath::Rig {
 protected:
  Precedence()
      : Rig(kPortBytesPerS, {.waiting_requests = 1, .share_lines = 4096, .ticket_slots = 65'536}) {
    roster.chain = params;
    fronts.attach("", slow_end);
    front.attach(front_end, now);
    std::fill_n(state.cohorts.ends.begin(), fastpath::Cohorts::kSeniorParts, kNextCohort);
    state.cohorts.ends[fastpath::Cohorts::kSeniorParts] = kJunior;
    std::vector<ledger::BlockPtr> blocks = miner.prefix();
    blocks.push_back(block);
    for (const ledger::BlockPtr& each : blocks) {
      chain.accept(each, Inventory::note_for(transfer::PreparedBlock(each).info()));
    }
  }

  slowpath::Setup setup() {
    return {{std::make_shared<wire::Roster>(roster), 0, {relay_key}},
            chain,
            fronts,
            *keyring,
            state,
            order,
            port,
            to_peers,
            *this};
  }

  Caller caller(uint32_t admitted) {
    const auto [ticket, secret] = keyring->issue(++callers, admitted);
    return {address_number(callers), {ticket, secret}};
  }

  void run(Worker /*worker*/, std::function<void()> work,
           std::function<void(Instant)> done) override {
    jobs.emplace_back(std::move(work), std::move(done));
  }

  void ask(SlowPath& slow, Caller& asker) {
    prove(asker);
    const wire::Request request{block->hash(), 1, {}, 0, UINT16_MAX, {{0, kBlockBytes}}};
    front.receive(feed::Rank::nodes, {asker.address},
                  asker.seal(request, wire::Type::archive_request), now);
    exchange(slow);
  }

  void exchange(SlowPath& slow) {
    front_end->in.append(slow_end->out.take(slow_end->out.size()));
    front.advance(now);
    slow_end->in.append(front_end->out.take(front_end->out.size()));
    slow.receive_from_fronts(now);
  }

  // Returns how many datagrams of data left for `watched` in the next millisecond.
  size_t step(SlowPath& slow, const Caller& watched) {
    now += 1ms;
    for (const auto& [work, done] : std::exchange(jobs, {})) {
      work();
      done(now);
    }
    slow.advance(now, kWall);
    exchange(slow);
    return std::ranges::count_if(std::exchange(sent.items, {}), [&](const auto& item) {
      return item.to == watched.address && wire::type_of(item.bytes) == wire::Type::data;
    });
  }

  // How long `honest` waits for the block after `greedy` have asked for it for 2 s.
  Duration wait_among(std::vector<Caller>& greedy, Caller& honest) {
    SlowPath slow(setup(), now);
    for (size_t turn = 0; turn < 2000; ++turn) {
      ask(slow, greedy[turn % greedy.size()]);
      step(slow, honest);
    }
    const Instant asked = now;
    ask(slow, honest);
    for (size_t got = 0; got < kBlockDatagrams && now < asked + 3s;) got += step(slow, honest);
    return now - asked;
  }

  ledger::ChainParams params = ledger::ChainParams::tessera();
  store::MemoryDisk disk;
  store::Chain chain{disk, params};
  miner::Miner miner{params, {.block_bytes = 20'000}};
  ledger::BlockPtr block = miner.mine({.bytes = kBlockBytes, .huge_transactions = true}).block;
  fastpath::Tray sent;
  fastpath::Tray to_peers;
  std::vector<std::pair<std::function<void()>, std::function<void(Instant)>>> jobs;
  transfer::Mempool mempool;
  uint32_t callers = 0;
  Fronts fronts{{std::make_shared<wire::Roster>(roster)}, *keyring, state, port, {}};
  front::Context at_front{*keyring, cache, state, order, port, sent};
  front::Pages pages{cache};
  front::Front front{at_front};
  feed::LinePtr front_end = std::make_shared<feed::Line>();
  feed::LinePtr slow_end = std::make_shared<feed::Line>();
};

TEST_P(Precedence, AnEldersOldBlockPassesThoseOfACrowd) {
  std::vector<Caller> crowd;
  while (crowd.size() < 2000) crowd.push_back(caller(GetParam()));
  Caller honest = caller(kElder);
  EXPECT_LE(wait_among(crowd, honest), 10ms);
}

TEST_P(Precedence, ANewcomersOldBlockPassesThoseOfEldersOverTheirShare) {
  std::vector<Caller> greedy{caller(kElder), caller(kElder)};
  Caller honest = caller(GetParam());
  EXPECT_LE(wait_among(greedy, honest), 10ms);
}

// Each request that waits keeps a whole block in memory.
TEST_P(Precedence, RequestsThatEldersKeepWaitingAreDropped) {
  std::vector<Caller> elders;
  while (elders.size() < 2000) elders.push_back(caller(kElder));
  Caller starved = caller(GetParam());
  SlowPath slow(setup(), now);
  size_t served = 0;
  for (size_t turn = 0; turn < 10'000; ++turn) {
    if (turn < 5000) ask(slow, elders[turn % elders.size()]);
    if (turn == 100) ask(slow, starved);
    served += step(slow, starved);
  }
  EXPECT_EQ(served, 0U);
}

TEST_P(Precedence, PoolsThatOutbidThemselvesForEverCostFollowersABoundedTraffic) {
  Context context(setup());
  Forecast forecast(context, mempool);
  const size_t capacity = Candidates(mempool).capacity();
  const Bytes script(100'000);
  // 60 MB in one block interval.
  for (uint32_t bid = 1; bid <= 600; ++bid, now += 50ms) {
    const ledger::TxPtr transaction = ledger::parse_transaction(
        ledger::encode({.inputs = {{.spends = {{}, bid}}}, .outputs = {{0, script}}}));
    mempool.add(transaction);
    forecast.on_public(*transaction, now);
    forecast.on_seconded(transfer::brief_id(transaction->wtxid()), now);
    forecast.on_checked(*transaction, bid * std::ssize(script), now);
    forecast.advance(true, now);
  }
  const uint64_t churned = context.events["forecast_bytes"];
  EXPECT_THAT(churned, AllOf(Gt(3 * capacity), Lt(5 * capacity + script.size())));
  forecast.on_accepted(block);
  forecast.advance(true, now + 1s);
  EXPECT_GT(context.events["forecast_bytes"], churned);
}

TEST_P(Precedence, ABackupIsToldLaterEvenWhileTipsKeepComing) {
  front::Subscribers subscribers(at_front, pages);
  const std::array nodes{caller(GetParam()), caller(kElder)};
  for (const Caller& node : nodes) {
    subscribers.on_subscribe({&sent, {node.address}, node.session, true}, false,
                             {.backup = &node == &nodes.back()}, now);
  }
  const Instant start = now;
  std::array<Instant, 2> told{kNever, kNever};
  for (; now < start + 1s; now += 50ms) {
    subscribers.tell({}, {}, Arrival{std::make_shared<transfer::PreparedBlock>(block)}, now);
    while (subscribers.advance(now) <= now) {
    }
    for (const auto& item : std::exchange(sent.items, {})) {
      Instant& first = told[item.to == nodes.back().address ? 1 : 0];
      first = std::min(first, now);
    }
  }
  EXPECT_THAT(told, testing::ElementsAre(start, start + 250ms));
}

TEST_P(Precedence, PushesWaitWhileOthersHaveFilledThePort) {
  front::Subscribers subscribers(at_front, pages);
  const Caller node = caller(GetParam());
  subscribers.on_subscribe({&sent, {node.address}, node.session, true}, false,
                           {.body_datagrams = kBlockDatagrams}, now);
  port.charge(static_cast<size_t>(kPortBytesPerS / 10), now);
  const Instant free_at = port.free_at();
  subscribers.tell({}, {}, Arrival{std::make_shared<transfer::PreparedBlock>(block)}, now);
  for (Instant next = now; sent.items.empty(); next = subscribers.advance(now)) now = next;
  EXPECT_THAT(free_at - now, AllOf(Gt(0ms), Lt(10ms)));
}

TEST_P(Precedence, ANoticeAndItsDataLeaveAsOneTrain) {
  front::Subscribers subscribers(at_front, pages);
  const Caller node = caller(GetParam());
  subscribers.on_subscribe({&sent, {node.address}, node.session, true}, false,
                           {.body_datagrams = 4, .backup = false}, now);
  subscribers.tell(Bytes(300), {}, Arrival{std::make_shared<transfer::PreparedBlock>(block)}, now);
  for (Instant next = now; next != kNever; next = subscribers.advance(now)) now = next;
  EXPECT_EQ(sent.trains, 1U);
  ASSERT_EQ(sent.items.size(), 2U + 4);
  EXPECT_EQ(node.open<wire::Notice>(sent.items[1].bytes).value().announcement.size(), 300U);
}

TEST_P(Precedence, ACrowdIsToldAfterItsEldersAndGetsLittleData) {
  front::Subscribers subscribers(at_front, pages);
  std::vector<wire::Endpoint> elders;
  for (int i = 0; i < 1000; ++i) {
    // 30 elders want data, which takes a fifth of a wave, and 30 only a notice.
    const Caller node = caller(i < 60 ? kElder : GetParam());
    if (i < 60) elders.push_back(node.address);
    subscribers.on_subscribe({&sent, {node.address}, node.session, true}, false,
                             {.body_datagrams = i < 30 ? uint16_t{0} : kBlockDatagrams}, now);
  }
  subscribers.tell({}, {}, Arrival{std::make_shared<transfer::PreparedBlock>(block)}, now);
  for (Instant next = now; next != kNever; next = subscribers.advance(now)) now = next;

  const auto to_elder = [&](const auto& item) { return std::ranges::count(elders, item.to) > 0; };
  EXPECT_TRUE(std::ranges::is_partitioned(sent.items, to_elder));
  const auto to_elders = std::ranges::count_if(sent.items, to_elder);
  EXPECT_GT(to_elders, 30 * kBlockDatagrams);
  const auto notices = 2 * (1000 - 60);
  EXPECT_THAT(std::ssize(sent.items) - to_elders - notices, AllOf(Gt(0), Lt(to_elders + 1)));
}

INSTANTIATE_TEST_SUITE_P(, Precedence, testing::Values(kNextCohort, kJunior));

}  // namespace
}  // namespace tessera::slowpath
