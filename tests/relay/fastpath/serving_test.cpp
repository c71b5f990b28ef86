#include <gmock/gmock.h>

#include "fastpath/rig.h"
#include "fastpath/scheduler.h"
#include "transfer/coding/page.h"

namespace tessera::fastpath {
namespace {

using Status = wire::RequestStatus::State;
using testing::ElementsAre;

constexpr uint32_t kBlockBytes = 100 * wire::kPieceBytes;
// The port sends one block in 10 ms, so the 21 oldest tickets are senior.
constexpr double kPortBytesPerS = 100.0 * transfer::kWireBytesPerDatagram / 0.010;

const store::ValidBlock& the_block() {
  static const store::ValidBlock block = Mint().next(kBlockBytes);
  return block;
}

// Callers ask for the whole block, and this notes what they hear, and when.
class Serving : public testing::Test, public wire::Outbox, protected Rig {
 protected:
  explicit Serving(Sizes chosen = {.waiting_requests = 512,
                                   .share_lines = 4096,
                                   .ticket_slots = 8192})
      : Rig(kPortBytesPerS, chosen) {
    cache.publish(*the_block().block(), Bytes(10, 4), true);
  }

  struct Fate {
    Caller* caller;
    Instant asked;
    Instant promised;
    std::optional<Instant> served;
    std::optional<Status> refusal;
    bool over() const { return served || refusal; }
  };

  std::vector<Caller> admit_many(size_t count) {
    std::vector<Caller> callers;
    while (callers.size() < count) {
      callers.push_back(polling.emplace_back(admit(address_number(++addresses))));
      tell(callers.back().address, polling.back().seal(wire::Poll{}));
    }
    return callers;
  }

  uint64_t ask(Caller& caller, uint16_t patience_ms = 2000) {
    fates.push_back({&caller, now, now + transfer::kAtOnce});
    send(fates.size() - 1, patience_ms, {{0, kBlockBytes}});
    return fates.size() - 1;
  }
  void repeat(uint64_t token) { send(token, 2000, {{0, kBlockBytes}}); }
  void withdraw(uint64_t token) { send(token, 0, {}); }
  void send(uint64_t token, uint16_t patience_ms, const decltype(wire::Request::ranges)& ranges) {
    Caller& caller = *fates[token].caller;
    prove(caller);
    const wire::Request request{wanted, token, {}, claimed_loss, patience_ms, ranges};
    path->receive({caller.address}, caller.seal(request), now, *this);
  }

  // From now on callers ask for a new block.
  void publish() {
    const store::ValidBlock block = mint.next(kBlockBytes);
    wanted = block->hash();
    cache.publish(*block.block(), {}, true);
    cache.announce({}, 0, {}, {}, now);
  }

  // `each_ms` runs once a millisecond.
  void run(Duration span, const std::function<void()>& each_ms = [] {}) {
    for (const Instant end = now + span; now < end; now += 1ms) {
      each_ms();
      path->advance(now, *this);
      for (size_t i = now.time_since_epoch() / 1ms % 5000; i < polling.size(); i += 5000) {
        tell(polling[i].address, polling[i].seal(wire::Poll{}));
      }
      judge({}, {});  // Some datagram always comes.
    }
  }

  void serve_all(Tray& tray) {
    for (Instant next = now; next != kNever; next = path->advance(now, tray)) now = next;
  }

  // Keeps one request of each caller waiting.
  std::function<void()> greed(std::vector<Caller>& callers) {
    return [this, &callers, open = std::vector<uint64_t>(), turn = size_t{0}]() mutable {
      while (open.size() < callers.size()) open.push_back(ask(callers[open.size()], 1000));
      turn = (turn + 1) % callers.size();
      if (fates[open[turn]].over() || now > fates[open[turn]].promised + 100ms) {
        open[turn] = ask(callers[turn], 1000);
      }
    };
  }

  // How long the last of these waits for the block, asking again when refused, and each second.
  Duration time_to_all(std::vector<Caller>& callers, const std::function<void()>& meanwhile) {
    const Instant start = now;
    std::vector<uint64_t> open;
    open.reserve(callers.size());
    for (Caller& caller : callers) open.push_back(ask(caller));
    while (!open.empty() && now < start + 20s) {
      run(1ms, meanwhile);
      std::erase_if(open, [&](uint64_t token) { return fates[token].served.has_value(); });
      for (uint64_t& token : open) {
        if (fates[token].refusal) token = ask(*fates[token].caller);
        if ((now - fates[token].asked) % 1s == 999ms) repeat(token);
      }
    }
    return now - start;
  }

  void send_train(const wire::Path& /*path*/, ByteView train, size_t /*stride*/) override {
    const bool data = wire::type_of(train) == wire::Type::data;
    const auto status =
        data ? std::nullopt : wire::parse<wire::RequestStatus>(wire::Sealed::split(train)->payload);
    const uint64_t token = data ? Reader(train.subspan(6)).get<uint64_t>() : status.value().token;
    Fate& fate = fates.at(token);
    if (fate.served) return;
    if (data) {
      fate.served = now;
      served.push_back(token);
    } else if (status->state == Status::queued) {
      fate.promised = now + status->wait_ms * 1ms;
    } else {
      fate.refusal = status->state;
    }
  }

  Mint mint;
  ledger::Hash wanted = the_block()->hash();
  std::vector<Caller> polling;
  uint32_t addresses = 0;
  uint8_t claimed_loss = 0;
  std::vector<Fate> fates;  // by token
  std::vector<uint64_t> served;
};

TEST_F(Serving, SendsExactlyTheRangesAskedFor) {
  Caller client = admit(address_number(1));
  wire::Request request{the_block()->hash(), 5};
  request.ranges = {{7, 9}, {1000, 90'000}};
  Tray tray;
  path->receive({client.address}, client.seal(request), now, tray);
  serve_all(tray);

  size_t total = 0;
  for (const Tray::Item& item : tray.items) {
    Reader in(wire::unsealed_payload(item.bytes));
    wire::DataHeader header;
    wire::decode(in, header);
    EXPECT_EQ(header.token, 5);
    transfer::for_each_chunk(in, [&](uint32_t offset, ByteView bytes) {
      EXPECT_TRUE(std::ranges::equal(bytes, the_block()->bytes().subspan(offset, bytes.size())));
      total += bytes.size();
    });
  }
  EXPECT_EQ(total, 89'002);
}

TEST_F(Serving, ChargesThePortWhatEthernetSpendsInEitherFamily) {
  for (const auto& [address, framing] :
       {std::pair{"192.0.2.1:4000", 66}, {"[2001:db8::1]:4000", 86}}) {
    Caller client = admit(*wire::parse_endpoint(address));
    now += 1s;
    Tray tray;
    const wire::Request request{.block = the_block()->hash(), .ranges = {{0, kBlockBytes}}};
    path->receive({client.address}, client.seal(request), now, tray);
    const Instant start = now;
    serve_all(tray);
    size_t bytes = 0;
    for (const Tray::Item& item : tray.items) bytes += item.bytes.size() + framing;
    EXPECT_GT(bytes, kBlockBytes);
    EXPECT_NEAR(to_seconds(port.free_at() - start) * kPortBytesPerS, bytes, 100) << address;
  }
}

TEST_F(Serving, SaysWhyItCannotAnswer) {
  Caller client = admit(address_number(1));
  const auto answer = [&](const ledger::Hash& block, wire::Part part, wire::Range range) {
    const auto items =
        tell(client.address, client.seal(wire::Request{block, 1, part, {}, 0, {range}}));
    return client.open<wire::RequestStatus>(items.at(0).bytes).value().state;
  };
  EXPECT_EQ(answer({}, wire::Part::body, {0, 1}), Status::uncached);
  EXPECT_EQ(answer(the_block()->hash(), wire::Part::body, {0, kBlockBytes + 1}), Status::absent);
  EXPECT_EQ(answer(the_block()->hash(), wire::Part::body, {5, 4}), Status::absent);
  EXPECT_EQ(answer(the_block()->hash(), wire::Part::sketch, {0, 11}), Status::absent);
}

TEST_F(Serving, ServesPoolsThenSeniorsThenJuniorsByAge) {
  std::vector<Caller> seniors = admit_many(22);
  run(2s);
  Caller junior = admit_many(10).front();
  run(250ms);
  Caller newest = admit_many(10).front();
  run(500ms);
  Caller pool = member(pool_key, address_number(102));
  ask(newest);
  ask(junior);
  ask(seniors[1]);
  ask(seniors[0]);
  ask(seniors[2]);
  ask(pool);
  run(100ms);
  EXPECT_THAT(served, ElementsAre(5, 2, 3, 4, 1, 0));
}

TEST_F(Serving, OnlyAPoolsSmallRequestPassesTheLanesOfAHerd) {
  Caller pool = member(pool_key, address_number(102));
  state.lanes_first_until = now + 200ms;
  const auto lanes = [&] { port.reserve_until(now + Order::kPushLead); };
  lanes();
  ask(pool);
  fates.push_back({&pool, now, now + transfer::kAtOnce});
  send(1, 2000, {{0, 10 * wire::kPieceBytes}});
  run(190ms, lanes);
  EXPECT_THAT(served, ElementsAre(1));
  run(30ms, lanes);
  EXPECT_THAT(served, ElementsAre(1, 0));
}

TEST_F(Serving, NothingThatAnAskerClaimsOrRepeatsGainsItAPlaceAndARepeatLosesNone) {
  std::vector<Caller> seniors = admit_many(4);
  run(3s);
  for (Caller& senior : seniors) {
    ask(senior);
    claimed_loss += 85;
  }
  repeat(3);
  repeat(0);
  run(100ms);
  EXPECT_THAT(served, ElementsAre(0, 1, 2, 3));
}

TEST_F(Serving, ASmallRequestForWhatWasLostPassesTheQueueAndALargeOneDoesNot) {
  std::vector<Caller> seniors = admit_many(4);
  run(3s);
  ask(seniors[0]);
  ask(seniors[1]);
  claimed_loss = UINT8_MAX;
  ask(seniors[2]);
  fates.push_back({&seniors[3], now});
  send(3, 2000, {{0, 3 * wire::kPieceBytes}});
  run(100ms);
  EXPECT_THAT(served, ElementsAre(3, 0, 1, 2));
}

TEST_F(Serving, AWithdrawnRequestIsNeitherServedNorCharged) {
  std::vector<Caller> seniors = admit_many(2);
  run(3s);
  ask(seniors[0]);
  for (int i = 0; i < 5; ++i) withdraw(ask(seniors[1]));
  const uint64_t last = ask(seniors[1]);
  run(100ms);
  EXPECT_THAT(served, ElementsAre(0, last));
  EXPECT_EQ(state.events[Event::requests_over_share], 0);
}

TEST_F(Serving, KeepsThePortsPaceAndItsPromisesAndRefusesBeyondPatience) {
  std::vector<Caller> callers = admit_many(150);
  run(2s);
  for (Caller& caller : callers) ask(caller, 1005);
  const std::vector<Fate> first_word = fates;
  run(1100ms);
  for (size_t i = 0; i < fates.size(); ++i) {
    ASSERT_EQ(first_word[i].refusal.has_value(), i > 100) << i;
    if (i > 100) continue;
    const Duration waited = fates[i].served.value() - fates[i].asked;
    EXPECT_NEAR(waited / 1ms, 10 * i, 5);
    EXPECT_LE(fates[i].served, first_word[i].promised);
    EXPECT_LE(first_word[i].promised - fates[i].asked, waited * 1.2 + 10ms);
  }
}

TEST_F(Serving, LearnsItsPaceWhenTheCpuIsTheLimit) {
  port.set_rate(kUncappedBytesPerS);
  std::vector<Caller> callers = admit_many(301);
  run(2s);
  for (size_t i = 0; i < 300; ++i) ask(callers[i]);
  transfer::TrainBuffer buffer;
  for (int i = 0; i < 200; ++i, now += 2ms) path->serve(now, *this, buffer);
  const uint64_t token = ask(callers[300]);
  EXPECT_NEAR((fates[token].promised - now) / 1ms, 220, 25);
}

TEST_F(Serving, AnOvertakenRequestStandsWhileItIsRepeatedAndNoLonger) {
  state.peers_heard = 4;  // So a hundred are senior.
  std::vector<Caller> seniors = admit_many(100);
  run(2s);
  std::vector<Caller> juniors = admit_many(100);
  run(500ms);
  ask(seniors[0]);
  ask(seniors[1]);
  const uint64_t abandoned = ask(juniors[0], 300);
  const uint64_t renewed = ask(juniors[1], 300);
  size_t turn = 0;
  run(350ms, [&] {
    if (++turn % 10 == 0) ask(seniors[turn / 10 + 1]);
    if (turn == 200) repeat(renewed);
  });
  run(100ms);
  EXPECT_FALSE(fates[abandoned].served);
  EXPECT_TRUE(fates[renewed].served);
}

class FewPlaces : public Serving {
 protected:
  FewPlaces() : Serving({.waiting_requests = 2, .share_lines = 64, .ticket_slots = 65'536}) {}
};

TEST_F(FewPlaces, ABetterRequestTakesThePlaceOfAWorseOne) {
  std::vector<Caller> nodes = admit_many(3);
  Caller pool = member(pool_key, address_number(100));
  for (Caller& node : nodes) ask(node);
  ask(pool);
  run(100ms);
  EXPECT_THAT(served, ElementsAre(3, 0));
  EXPECT_EQ(fates[1].refusal, Status::busy);
  EXPECT_EQ(fates[2].refusal, Status::busy);
}

// 100 honest clients need the port for 1 s.
constexpr Duration kOnTime = 1100ms;

TEST_F(Serving, AFewGreedySeniorsFallBehindEvenLaterJoiners) {
  std::vector<Caller> greedy = admit_many(20);
  run(2s);
  const auto attack = greed(greedy);
  run(3s, attack);
  std::vector<Caller> honest = admit_many(100);
  EXPECT_LE(time_to_all(honest, attack), kOnTime);
}

// The next block may be an hour away, so time alone must pay.
TEST_F(Serving, AClientThatIsStarvedOverItsShareWorksItsDebtOff) {
  std::vector<Caller> behind = admit_many(1);
  run(2s);
  for (int i = 0; i < 4; ++i) time_to_all(behind, [] {});
  std::vector<Caller> crowd = admit_many(1500);
  const auto attack = greed(crowd);
  run(100ms, attack);
  EXPECT_THAT(time_to_all(behind, attack), testing::AllOf(testing::Gt(1s), testing::Lt(10s)));
}

TEST_F(Serving, AStarvedClientWorksItsDebtOffWhileNewBlocksRenewTheCrowdsShares) {
  std::vector<Caller> behind = admit_many(1);
  run(2s);
  for (int i = 0; i < 4; ++i) time_to_all(behind, [] {});
  std::vector<Caller> crowd = admit_many(1500);
  const auto attack = greed(crowd);
  const auto with_blocks = [&] {
    if (now.time_since_epoch() % 3s == 0s) publish();
    attack();
  };
  run(300ms, attack);
  EXPECT_THAT(time_to_all(behind, with_blocks), testing::AllOf(testing::Gt(1s), testing::Lt(10s)));
}

TEST_F(Serving, EldersWhoMissedABlockGetItAndTheNextBeforeACrowd) {
  std::vector<Caller> late = admit_many(20);
  run(1s);
  // A far larger crowd would be behind them by its cohort alone.
  std::vector<Caller> crowd = admit_many(40);
  publish();
  publish();
  const ledger::Hash missed = wanted;
  run(kDeadline);
  publish();
  const auto attack = greed(crowd);
  run(100ms, attack);
  for (const ledger::Hash& block : {missed, ledger::Hash(wanted)}) {
    const ledger::Hash tip = std::exchange(wanted, block);
    for (Caller& caller : late) ask(caller, 5000);
    wanted = tip;
  }
  const size_t end = fates.size();
  run(500ms, attack);  // They need the port for 400 ms.
  for (size_t i = end - 2 * late.size(); i < end; ++i) EXPECT_TRUE(fates[i].served) << i;
}

TEST_F(Serving, AnEldersMissedBlockGoesBeforeNewcomersWhoAskedFirst) {
  std::vector<Caller> elders = admit_many(21);
  run(1s);
  Caller newcomer = admit_many(2).front();
  publish();
  publish();
  const ledger::Hash missed = wanted;
  run(kDeadline);
  publish();
  ASSERT_EQ(state.cohorts.of(newcomer.session.credential.admitted), 1);
  ask(newcomer);
  wanted = missed;
  ask(elders.front());
  run(100ms);
  EXPECT_THAT(served, ElementsAre(1, 0));
}

TEST_F(Serving, ABlockThatWasDueLongAgoWaitsForEveryRequestForTheTip) {
  std::vector<Caller> seniors = admit_many(21);
  publish();
  publish();
  const ledger::Hash old = wanted;
  run(3 * kDeadline);
  Caller junior = admit_many(200).back();
  run(1s);
  publish();
  const ledger::Hash tip = std::exchange(wanted, old);
  ask(seniors[0]);
  wanted = tip;
  ask(junior);
  run(100ms);
  EXPECT_THAT(served, ElementsAre(1, 0));
}

TEST_F(Serving, ACrowdOfNewcomersDelaysNoEarlierClientEvenAfterARestart) {
  std::vector<Caller> honest = admit_many(50);
  run(2s);
  for (const Caller& late : admit_many(50)) honest.push_back(late);
  run(250ms);
  std::vector<Caller> crowd = admit_many(1500);
  const auto attack = greed(crowd);
  EXPECT_LE(time_to_all(honest, attack), kOnTime);
  run(5s, attack);
  restart(kWall);
  run(1s);
  run(2s, attack);
  EXPECT_LE(time_to_all(honest, attack), kOnTime);
  publish();
  EXPECT_LE(time_to_all(honest, attack), kOnTime);
}

// By the count of peers: with 14, all 300 clients are senior, and with none only 21.
class BusyPort : public Serving, public testing::WithParamInterface<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(Peers, BusyPort, testing::Values(0, 14));

// Each block takes the port 3 s, and the next comes a little sooner.
TEST_P(BusyPort, StarvesNobody) {
  state.peers_heard = GetParam();
  std::vector<Caller> honest;
  while (honest.size() < 300) {
    for (const Caller& member : admit_many(10)) honest.push_back(member);
    run(1s);
  }
  run(2s);
  for (int block = 0; block < 5; ++block) {
    publish();
    for (Caller& caller : honest) ask(caller, 5000);
    run(2900ms);
  }
  run(1s);
  const auto late = [](const Fate& fate) { return !fate.served || *fate.served > fate.asked + 4s; };
  EXPECT_EQ(std::ranges::count_if(fates, late), 0);
}

TEST_F(Serving, ACrowdThatWaitsForTheNextBlockToAskForTheLastTakesABoundedPart) {
  std::vector<Caller> honest = admit_many(100);
  run(1s);
  std::vector<Caller> crowd = admit_many(400);
  publish();
  run(1s);
  const ledger::Hash overtaken = wanted;
  publish();
  const ledger::Hash tip = std::exchange(wanted, overtaken);
  for (Caller& member : crowd) ask(member, 5000);
  wanted = tip;
  const Duration honest_time = time_to_all(honest, [] {});
  EXPECT_LE(honest_time, 1s + (kDeadline + honest_time) / 8 + 20ms);
}

// A hundred seniors, and newcomers that still wait for the last block when the next comes.
class Overtaken : public Serving {
 protected:
  void SetUp() override {
    state.peers_heard = 4;
    seniors = admit_many(100);
    run(2s);
    crowd = admit_many(400);
    run(1s);
    publish();
    run(1s);
    for (Caller& member : crowd) ask(member, 5000);
    publish();
  }

  std::vector<Caller> seniors;
  std::vector<Caller> crowd;
};

TEST_F(Overtaken, NewcomersTakeNothingFromSeniors) {
  EXPECT_LE(time_to_all(seniors, [] {}), 1020ms);
}

TEST_F(Overtaken, NewcomersLeaveSeniorsTheirAllowanceToMendALoss) {
  for (Caller& caller : seniors) ask(caller);
  run(20ms);
  claimed_loss = UINT8_MAX;
  std::vector<uint64_t> mends;
  for (Caller& caller : std::span(seniors).first(8)) {
    mends.push_back(fates.size());
    fates.push_back({&caller, now});
    send(mends.back(), 2000, {{0, 20 * wire::kPieceBytes}});
  }
  run(40ms);
  for (const uint64_t token : mends) EXPECT_TRUE(fates[token].served);
}

TEST_F(Serving, TheMendingOfALongOverdueBlockPassesItsLikeAndNoNewBlock) {
  std::vector<Caller> callers = admit_many(40);
  publish();
  const ledger::Hash overdue = wanted;
  run(16s);
  publish();
  for (Caller& caller : std::span(callers).first(5)) ask(caller);
  wanted = overdue;
  for (Caller& caller : std::span(callers).subspan(5)) ask(caller);
  claimed_loss = UINT8_MAX;
  const uint64_t mend = fates.size();
  fates.push_back({&callers[0], now});
  send(mend, 2000, {{0, wire::kPieceBytes}});
  run(100ms);
  ASSERT_GT(served.size(), 5U);
  EXPECT_EQ(served[5], mend);
}

TEST_F(Serving, FetchingAForecastCostsNoPlaceInTheGate) {
  std::vector<Caller> callers = admit_many(1);
  const store::ValidBlock block = mint.next(size_t{2} * kBlockBytes);
  const transfer::PreparedBlock page(
      transfer::make_page(miner::loose_transactions(*block.block())));
  ASSERT_TRUE(cache.publish_page(page));
  wanted = page.hash();
  ask(callers[0]);
  run(100ms);
  EXPECT_TRUE(fates[0].served);
  EXPECT_EQ(state.overdrawn.read_available(), 0);
  EXPECT_EQ(state.events[Event::requests_over_share], 0);
}

TEST_F(Serving, NoThreadSendsTheEndOfAReplyWhileAnotherSendsItsStart) {
  std::vector<Caller> callers = admit_many(1);
  port.set_ceiling(2 * kPortBytesPerS);
  run(10ms);
  ask(callers[0]);
  transfer::TrainBuffer buffer;
  Tray tray;
  for (const Duration later : {0us, 100us}) path->serve(now + later, tray, buffer);
  EXPECT_EQ(tray.trains, 1U);
  path->serve(now + 1ms, tray, buffer);
  EXPECT_EQ(tray.trains, 2U);
}

TEST_F(Serving, ABlockPassesAPageThatHasBegun) {
  std::vector<Caller> callers = admit_many(2);
  const transfer::PreparedBlock page(
      transfer::make_page(miner::loose_transactions(*mint.next(size_t{2} * kBlockBytes).block())));
  ASSERT_TRUE(cache.publish_page(page));
  const ledger::Hash block = std::exchange(wanted, page.hash());
  ask(callers[0]);
  path->advance(now, *this);
  wanted = block;
  ask(callers[1]);
  run(100ms);
  EXPECT_LT(fates[1].served.value() - fates[1].asked, 5ms) << "the whole page takes 10";
}

TEST_F(Serving, ACrowdThatLayInWaitTakesLittleFromItsEldersThoughTheRelayForgetsAll) {
  std::vector<Caller> honest = admit_many(100);
  run(1s);
  std::vector<Caller> crowd = admit_many(1500);
  run(5s);
  std::ranges::fill(accounts, ShareLine{});
  std::destroy_at(&state);
  std::construct_at(&state);
  restart(kWall + 6s);
  run(5500ms);
  const auto attack = greed(crowd);
  EXPECT_LE(time_to_all(honest, attack), kOnTime);
  publish();
  EXPECT_LE(time_to_all(honest, attack), kOnTime);
}

TEST_F(Serving, ACrowdThatCameInDropsTakesLittleFromItsElders) {
  std::vector<Caller> honest = admit_many(100);
  std::vector<Caller> crowd;
  while (crowd.size() < 1500) {
    run(1s);
    for (const Caller& member : admit_many(15)) crowd.push_back(member);
  }
  const auto attack = greed(crowd);
  EXPECT_LE(time_to_all(honest, attack), kOnTime + 150ms);
  run(3s, attack);
  publish();
  EXPECT_LE(time_to_all(honest, attack), kOnTime);
}

TEST_F(Serving, SeniorsOfAllAgesGoByArrivalWhileTheirQueueIsShort) {
  std::vector<Caller> seniors;
  for (int i = 0; i < 4; ++i, run(1s)) seniors.push_back(admit_many(3).front());
  ASSERT_LT(state.cohorts.part_of(seniors[0].session.credential.admitted),
            state.cohorts.part_of(seniors[3].session.credential.admitted));
  for (const size_t age : {3, 2, 0, 1}) {
    ask(seniors[age]);
    now += 1us;
  }
  run(100ms);
  EXPECT_THAT(served, ElementsAre(0, 1, 2, 3));
}

TEST_F(Serving, JuniorsGoByArrivalWhileTheyFitInHalfASecond) {
  admit_many(30);
  run(1s);
  Caller older = admit_many(1).front();
  run(1s);
  std::vector<Caller> younger = admit_many(90);
  run(1s);
  ASSERT_GT(state.cohorts.of(older.session.credential.admitted), 0);
  const auto wait_behind = [&](size_t count) {
    publish();
    for (Caller& caller : std::span(younger).last(count)) ask(caller);
    now += 1us;
    const uint64_t token = ask(older);
    run(2s);
    return fates[token].served.value() - fates[token].asked;
  };
  EXPECT_GT(wait_behind(30), 250ms);
  EXPECT_LT(wait_behind(90), 100ms);
}

TEST_F(Serving, AJuniorWhoHasWaitedHalfASecondIsPassedByNoNewcomer) {
  std::vector<Caller> admitted = admit_many(100);
  run(1s);
  std::vector<Caller> newcomers = admit_many(30);
  run(1s);
  for (Caller& caller : newcomers) ask(caller);
  now += 1us;
  for (Caller& caller : admitted) ask(caller);
  run(2s);
  ASSERT_EQ(served.size(), fates.size());
  EXPECT_EQ(served[admitted.size() - 1], fates.size() - 1);
}

TEST_F(Serving, SeniorsWhoFillASecondOfThePortStillGoByArrival) {
  state.peers_heard = 7;
  Caller elder = admit_many(10).front();
  run(1s);
  std::vector<Caller> younger = admit_many(100);
  run(1s);
  for (Caller& caller : younger) ask(caller);
  now += 1us;
  const uint64_t last = ask(elder);
  run(2s);
  EXPECT_EQ(served.back(), last);
}

TEST_F(Serving, AnElderWhoPassesOtherSeniorsIsToldOfALongQueue) {
  state.peers_heard = 14;
  std::vector<Caller> elders = admit_many(10);
  run(1s);
  std::vector<Caller> younger = admit_many(200);
  run(1s);
  for (Caller& caller : younger) ask(caller, 5000);
  ask(elders.back());
  ask(elders[1]);
  const Fate& fate = fates[ask(elders.front())];
  run(100ms);
  EXPECT_TRUE(fate.served);
  EXPECT_GE(fate.promised, fate.asked + 1500ms);
}

TEST_F(Serving, AnElderWhoHasAnotherRelayPassesALongQueueOnlyOnceItCouldHaveLeft) {
  state.peers_heard = 14;
  Caller elder = admit_many(10).front();
  run(1s);
  std::vector<Caller> younger = admit_many(250);
  run(1s);
  for (Caller& caller : younger) ask(caller, 5000);
  order.charge({tag_of(wanted, kBlockBytes), {Order::socket_name(elder.address), 20}}, now);
  const Fate& fate = fates[ask(elder, 5000)];
  run(500ms);
  EXPECT_GE(fate.promised, fate.asked + 1500ms);
  EXPECT_FALSE(fate.served);
  run(300ms);
  EXPECT_TRUE(fate.served);
}

TEST_F(Serving, LaterSeniorsWhoAskFirstTakeLittleFromTheirElders) {
  state.peers_heard = 14;
  std::vector<Caller> honest = admit_many(100);
  run(1s);
  std::vector<Caller> crowd = admit_many(200);
  run(1s);
  for (Caller& member : crowd) ask(member, 5000);
  now += 1us;
  for (Caller& caller : honest) ask(caller, 5000);
  run(kOnTime);
  for (const Fate& fate : std::span(fates).last(honest.size())) EXPECT_TRUE(fate.served);
}

TEST_F(Serving, AnEarlierCrowdGetsEachBlockOnceAtMostBeforeLaterClients) {
  std::vector<Caller> crowd = admit_many(100);
  run(2s);
  std::vector<Caller> honest = admit_many(100);
  run(1s);
  const auto attack = greed(crowd);
  EXPECT_LE(time_to_all(honest, attack), 2 * kOnTime);
  run(10s, attack);
  publish();
  EXPECT_LE(time_to_all(honest, attack), kOnTime);
}

TEST_F(Serving, ARequestGoesBackForWhatItsSocketHasAskedOfOtherRelaysMeanwhile) {
  std::vector<Caller> callers = admit_many(3);
  for (Caller& caller : callers) ask(caller);
  Usage told;
  ASSERT_TRUE(state.untold.pop(told));
  EXPECT_EQ(told.taken.datagrams, 100);
  order.charge(told, now);
  run(100ms);
  EXPECT_THAT(served, ElementsAre(1, 2, 0));
}

// It has given its first request up, which the relay was only late to read.
TEST_F(Serving, AFirstCopyKeepsItsPlaceWhenItsAskerAsksAgainUnderAnotherToken) {
  std::vector<Caller> callers = admit_many(2);
  for (int i = 0; i < 3; ++i) ask(callers[0]);
  ask(callers[1]);
  run(100ms);
  EXPECT_THAT(served, ElementsAre(0, 3, 1, 2));
}

// Requests that were paid for, and have not been sent.
class Unsent : public Serving {
 protected:
  int64_t told_to_mesh() {
    int64_t datagrams = 0;
    for (Usage told; state.untold.pop(told);) datagrams += told.taken.datagrams;
    return datagrams;
  }
  void report_blocks(int16_t blocks) {
    for (int16_t count = 0; count < blocks; ++count)
      order.charge({tag_of(wanted, kBlockBytes), {Order::socket_name(asker.address), 100}}, now);
  }

  Caller asker = admit_many(1).front();
  std::vector<Caller> others = admit_many(20);
};

TEST_F(Unsent, AreNoDebtOnceTheyHaveRunOut) {
  for (int i = 0; i < 3; ++i) ask(asker);
  now += 3s;
  run(100ms);
  ASSERT_THAT(served, testing::IsEmpty());
  EXPECT_EQ(told_to_mesh(), 0);
}

TEST_F(Unsent, AreNoDebtThoughTheyHadGoneFarBack) {
  const uint64_t token = ask(asker);
  for (Caller& other : others) ask(other);
  report_blocks(3);
  run(20ms);
  ASSERT_EQ(state.events[Event::demotions], 1);
  told_to_mesh();
  withdraw(token);
  EXPECT_EQ(told_to_mesh(), -100);
}

TEST_F(Unsent, PayOffNothingOfAFullAccount) {
  report_blocks(20);
  withdraw(ask(asker));
  EXPECT_EQ(told_to_mesh(), 100);
}

// One relay stalled, so an elder has had most of a block from it and from another.
class SentTwice : public Serving {
 protected:
  SentTwice() {
    publish();
    run(1s);
    for (; newcomers.size() < 200; run(500ms))
      std::ranges::move(admit_many(10), std::back_inserter(newcomers));
    order.charge({tag_of(wanted, kBlockBytes), {Order::socket_name(elder.address), 195}}, now);
  }

  Duration elders_wait_for(uint32_t bytes) {
    for (Caller& newcomer : newcomers) ask(newcomer, 5000);
    fates.push_back({&elder, now});
    send(fates.size() - 1, 5000, {{0, bytes}});
    run(3s);
    return fates.back().served.value() - fates.back().asked;
  }

  Caller elder = admit_many(21).front();
  std::vector<Caller> newcomers;
};

TEST_F(SentTwice, AnElderGetsTheLittleThatItLacksBeforeNewcomers) {
  EXPECT_LT(elders_wait_for(2 * wire::kPieceBytes) / 1ms, 50);
}

TEST_F(SentTwice, AfterAShortageAnElderGetsTheThirdThatItLacksBeforeNewcomers) {
  state.shed_until = now;
  order.charge({tag_of(wanted, kBlockBytes), {Order::socket_name(elder.address), -30}}, now);
  EXPECT_LT(elders_wait_for(kBlockBytes / 3) / 1ms, 50);
}

TEST_F(SentTwice, AnElderGetsTheNextBlockBeforeNewcomers) {
  publish();
  EXPECT_LT(elders_wait_for(kBlockBytes) / 1ms, 50);
}

class Shedding : public Serving {
 protected:
  Shedding() {
    for (; by_age.size() < 600; run(250ms))
      std::ranges::move(admit_many(25), std::back_inserter(by_age));
  }

  bool is_shed(const Caller& caller) const {
    return state.sheds(caller.session.credential.admitted, now);
  }
  // The eldest ask, and the serving thread then stalls.
  void stall_beside(size_t requests, Duration stall) {
    for (Caller& caller : std::span(by_age).first(requests)) ask(caller, 5000);
    now += stall;
    run(20ms);
  }

  std::vector<Caller> by_age;
};

TEST_F(Shedding, ALateThreadShedsAllButTheSeniorsAndTheNextCohortUntilTheQueueIsGone) {
  stall_beside(50, 50ms);
  EXPECT_FALSE(is_shed(by_age.at(state.seniors)));
  EXPECT_TRUE(is_shed(by_age.at(state.seniors * 3 / 2)));
  run(1s);
  EXPECT_FALSE(is_shed(by_age.back()));
}

TEST_F(Shedding, NobodyIsShedForAQueueAloneOrAStallAlone) {
  stall_beside(2, 300ms);
  EXPECT_FALSE(is_shed(by_age.back()));
  stall_beside(100, 0ms);
  EXPECT_FALSE(is_shed(by_age.back()));
}

TEST_F(Serving, BehindOneWhoOverdrewWhatMayHaveBeenAskedOfEveryRelayWaitsForTheirReports) {
  state.peers_heard = 7;
  std::vector<Caller> by_age;
  for (int i = 0; i < 3; ++i, run(1s)) by_age.push_back(admit_many(1).front());
  std::vector<Caller> others = admit_many(30);
  run(1s);
  for (int i = 0; i < 9; ++i) ask(by_age[1]);
  run(1s);
  std::array<ledger::Hash, 3> blocks;  // A request for each is within a share.
  for (ledger::Hash& block : blocks) {
    publish();
    block = wanted;
  }
  const auto thirds_wait = [&](Caller& caller) {
    uint64_t third = 0;
    for (const ledger::Hash& block : blocks) {
      wanted = block;
      third = ask(caller);
    }
    for (Caller& other : others) ask(other);
    run(1s);
    return (fates[third].served.value() - fates[third].asked) / 1ms;
  };
  EXPECT_LE(thirds_wait(by_age[0]), 20);
  EXPECT_NEAR(thirds_wait(by_age[2]), Order::kMeshDelay / 1ms, 10);
}

TEST_F(Serving, ARequestThatIsAskedAgainWhileItWaitsIsServedAndChargedOnce) {
  std::vector<Caller> callers = admit_many(20);
  run(1s);
  for (Caller& caller : callers) ask(caller);
  for (int again = 0; again < 3; ++again) {
    run(30ms);
    repeat(fates.size() - 1);
  }
  run(1s);
  EXPECT_EQ(served.size(), callers.size());
  EXPECT_TRUE(fates.back().served);
  EXPECT_EQ(state.events[Event::requests_over_share], 0);
}

TEST_F(Serving, ARepeatGoesForwardByTheDebtThatTimeHasPaid) {
  std::vector<Caller> seniors = admit_many(2);
  run(1s);
  std::vector<uint64_t> tokens;
  for (Caller& senior : seniors) {
    order.charge({senior.session.credential, senior.address}, 150, now);
    tokens.push_back(ask(senior, 5000));
  }
  now += 4s;
  repeat(tokens[1]);
  run(100ms);
  EXPECT_THAT(served, ElementsAre(1, 0));
}

TEST_F(Serving, FirstCopiesOfAnOvertakenBlockPassEldersWithAPartOfThePort) {
  std::vector<Caller> elders = admit_many(150);
  run(1s);
  std::vector<Caller> youngest = admit_many(150);
  publish();
  run(1s);
  for (Caller& caller : youngest) ask(caller, 5000);
  publish();
  for (Caller& caller : elders) ask(caller, 5000);
  run(1500ms);
  const auto passed = std::ranges::count_if(served, [](uint64_t token) { return token < 150; });
  EXPECT_GT(passed, 20);
  // Its part of one deadline, at once.
  EXPECT_LT(passed, kDeadline / 10ms / 5);
}

TEST_F(Serving, ThePortDoesNotIdleWhileAnythingButBackgroundWorkWaits) {
  state.peers_heard = 7;
  std::vector<Caller> overdrawn = admit_many(1);
  run(1s);
  std::vector<Caller> callers = admit_many(20);
  for (int i = 0; i < 9; ++i) ask(overdrawn[0]);
  run(1s);
  served.clear();
  // Some are over their shares, and most wait for the other relays' reports.
  for (Caller& caller : std::span(callers).first(4)) {
    for (int i = 0; i < 3; ++i) ask(caller);
  }
  run(120ms);
  EXPECT_EQ(served.size(), 12U);
}

TEST_F(Serving, ThoseFarOverTheirShareGetAQuarterOfThePort) {
  std::vector<Caller> crowd = admit_many(20);
  const auto attack = greed(crowd);
  run(3s, attack);
  const size_t before = served.size();
  run(2s, attack);
  EXPECT_NEAR(served.size() - before, 50, 2);
  EXPECT_GE(state.overdrawn.read_available(), crowd.size());
}

TEST_F(Serving, TwoHundredBehindOneAddressAreWithinTheirShareAndThousandsAreNot) {
  std::vector<Caller> callers;
  for (wire::Endpoint nat = address_number(1); callers.size() < 1000; ++nat.port) {
    callers.push_back(admit(nat));
  }
  run(2s);
  size_t turn = 0;
  const auto one_after_another = [&] {
    if (path->waiting() == 0 && turn < callers.size()) ask(callers[turn++]);
  };
  run(2100ms, one_after_another);
  ASSERT_GT(turn, 200);
  EXPECT_EQ(state.events[Event::requests_over_share], 0);
  port.set_rate(kUncappedBytesPerS);
  run(1s, one_after_another);
  EXPECT_GT(state.events[Event::requests_over_share], 0);
  EXPECT_EQ(served.size(), callers.size());
}

}  // namespace
}  // namespace tessera::fastpath
