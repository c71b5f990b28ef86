// A slow path's end of the feeds, and two fronts on other machines, whose clocks differ.
#include <gtest/gtest.h>

#include <random>

#include "fastpath/rig.h"
#include "front/front.h"
#include "front/standing.h"
#include "miner/assembly.h"
#include "slowpath/clients/fronts.h"
#include "transfer/coding/page.h"

namespace tessera::front {
namespace {

using fastpath::Caller;
using fastpath::Rig;
using feed::Rank;
using Reply = wire::PollReply;

void carry(feed::Line& from, feed::Line& to, size_t most = SIZE_MAX) {
  to.in.append(from.out.take(std::min(from.out.size(), most)));
}

wire::Poll saying(wire::Need need) { return {.need = need}; }

struct Machine : Rig {
  explicit Machine(Duration uptime) {
    now = Instant(uptime);
    std::construct_at(keyring.get(), wire::Secret{static_cast<uint64_t>(uptime.count()), 1});
    state.answers_until = kLongAgo;
    state.admission_offset = 0;
    restart(kWall - 24h);
  }

  // Nothing if it gets no answer.
  std::optional<Reply> poll(Caller& caller, const wire::Poll& message = {}) {
    prove(caller);
    answers = tell(caller.address, caller.seal(message));
    return answers.empty() ? std::nullopt : caller.open<Reply>(answers.back().bytes);
  }
  template <class Message>
  void hear(Caller& caller, const Message& message, Rank rank = Rank::nodes) {
    prove(caller);
    front.receive(rank, {caller.address}, caller.seal(message), now);
  }

  fastpath::Tray sent;
  std::vector<fastpath::Tray::Item> answers;
  Front front{{*keyring, cache, state, order, port, sent, fastpath::Limits::of({}), false, 1}};
  feed::LinePtr near;
  feed::LinePtr far;
  bool up = true;
  bool down = true;
  size_t bytes_per_turn = SIZE_MAX;  // down its feed
};

class Feed : public testing::Test, protected Rig {
 protected:
  Feed() {
    connect(*a, "a");
    connect(*b, "b");
    run(300ms);
  }

  void connect(Machine& machine, const std::string& name) {
    fronts.attach(name, machine.far = std::make_shared<feed::Line>());
    machine.front.attach(machine.near = std::make_shared<feed::Line>(), machine.now);
  }

  // The slow path signs four times a second.
  void run(Duration time) {
    for (const Instant end = now + time; now < end;) {
      now += 10ms;
      if (signs && now.time_since_epoch() % wire::kRefreshPeriod == 0ms)
        fronts.announce(Bytes(300, 1), 42, work, {}, now, std::nullopt);
      fronts.receive([&](const feed::Datagram& each) { paths.push_back(each.path); },
                     [](const wire::Usage&) {}, now);
      fronts.advance(now);
      for (Machine* machine : {a.get(), b.get()}) {
        machine->now += 10ms;
        if (machine->down) carry(*machine->far, *machine->near, machine->bytes_per_turn);
        while (machine->front.advance(machine->now) <= machine->now) {
        }
        if (machine->up) carry(*machine->near, *machine->far);
      }
    }
  }

  // Of 100 KB each. Those before the last `count` are few, and come again and again.
  std::vector<ledger::Hash> publish_tips(size_t count, size_t before = 0) {
    fastpath::Mint mint;
    const auto publish = [&](const store::ValidBlock& tip) {
      fronts.publish(tip, transfer::PreparedBlock(tip.block()), true);
      return tip->hash();
    };
    std::vector<store::ValidBlock> few;
    for (size_t i = 0; i < before; ++i) {
      if (i <= feed::kBlocksAtHand) few.push_back(mint.next(100'000));
      publish(few[i % few.size()]);
    }
    std::vector<ledger::Hash> hashes(count);
    std::ranges::generate(hashes, [&] { return publish(mint.next(100'000)); });
    return hashes;
  }

  // As a client does that no other front answers.
  bool answers_a_poll_or_its_repeats(Machine& machine) {
    for (int polls = 0; polls < 5; ++polls) {
      if (machine.poll(node)) return true;
      run(100ms);
    }
    return false;
  }

  slowpath::Fronts make_fronts() {
    roster.relays[0].addresses = {fastpath::address_number(90), fastpath::address_number(91)};
    const slowpath::Identity identity{std::make_shared<wire::Roster>(roster), 0, {relay_key}};
    slowpath::Fronts made(identity, *keyring, state, port,
                          [this](size_t, const auto& job, const auto& done) {
                            job();
                            done(now);
                          });
    made.reload(identity, {{"a", "b"}, keyring->client_keys()});
    return made;
  }

  slowpath::Fronts fronts = make_fronts();
  const std::unique_ptr<Machine> a = std::make_unique<Machine>(20s);
  const std::unique_ptr<Machine> b = std::make_unique<Machine>(900h);
  Caller node = admit(fastpath::address_number(1));
  ledger::Work work{{5}};
  bool signs = true;
  std::vector<wire::Path> paths;  // of what was passed on
};

TEST_F(Feed, ATicketOfOneFrontHasTheSlowPathsAgeAndCountsAtAnother) {
  const auto secret = wire::start_join({7}, relay_key.public_key()).value();
  Caller newcomer{fastpath::address_number(2), secret.session};
  const wire::Join join{relay_key.public_key().epoch(),
                        a->keyring->pass_for(newcomer.address, 0, a->now), secret.one_time_public};
  for (Machine* machine : {a.get(), b.get()})
    machine->front.receive(Rank::joins, {newcomer.address}, fastpath::framed(join), machine->now);
  run(30ms);
  EXPECT_TRUE(b->sent.items.empty()) << "The cookie is the other's.";
  newcomer.take_ticket(a->sent.items.at(0).bytes);
  EXPECT_EQ(newcomer.session.credential.admitted, state.admission_time(now));
  EXPECT_EQ(b->poll(newcomer).value().state, Reply::State::changed);
}

TEST_F(Feed, AFrontTakesTwentyJoinsASecondWithoutACookie) {
  const auto secret = wire::start_join({7}, relay_key.public_key()).value();
  const wire::Join join{relay_key.public_key().epoch(), 0, secret.one_time_public};
  size_t welcomes = 0;
  for (uint32_t i = 0; i < 300; ++i) {
    a->front.receive(Rank::joins, {fastpath::address_number(i + 2)}, fastpath::framed(join),
                     a->now);
    run(10ms);
    welcomes += std::exchange(a->sent.items, {}).size();
  }
  EXPECT_NEAR(welcomes, 40 + 3 * 20, 2) << "It has a burst of 40.";
}

TEST_F(Feed, AFrontSendsNothingFromAnAddressThatItNoLongerHas) {
  a->hear(node, wire::GetHeaders{});
  run(30ms);
  wire::Path kept = paths.at(0);
  fronts.send(kept, Bytes(40));
  ++kept.local;
  fronts.send(kept, Bytes(50));
  run(30ms);
  ASSERT_EQ(a->sent.items.size(), 1U);
  EXPECT_EQ(a->sent.items[0].bytes.size(), 40U);
}

TEST_F(Feed, AFrontOpensPoolsSessionsAndNoPeers) {
  const auto opens = [&](const wire::SecretKey& key) {
    const Bytes datagram = member(key, node.address).seal(wire::Poll{});
    return a->keyring->open(wire::Sealed::split(datagram).value(), {}, a->now).has_value();
  };
  EXPECT_TRUE(opens(pool_key));
  EXPECT_FALSE(opens(peer_key));
}

TEST_F(Feed, ACutFeedProvesNoFreshnessAndThenSendsClientsAway) {
  EXPECT_FALSE(a->poll(node).value().overdue);
  a->down = false;
  run(wire::kRefreshDue);
  EXPECT_TRUE(a->poll(node).value().overdue);
  run(feed::kLeaseLife - wire::kRefreshDue);
  EXPECT_FALSE(a->poll(node));
  EXPECT_FALSE(b->poll(node).value().overdue);
  a->down = true;
  run(300ms);
  EXPECT_FALSE(a->poll(node).value().overdue);
}

TEST_F(Feed, AFrontWhoseFeedStaysLateKeepsItsClientsOnlyIfNoOtherIsTimely) {
  const auto answers_over_a_late_feed = [&] {
    for (int round = 0; round < 6; ++round) {
      a->down = false;
      run(240ms);
      a->down = true;
      run(10ms);
    }
    return a->poll(node).has_value();
  };
  EXPECT_FALSE(answers_over_a_late_feed());
  b->up = false;
  EXPECT_TRUE(answers_over_a_late_feed());
}

TEST_F(Feed, AnAnnouncementThatWasHeldUpIsAsOldAsItsSignature) {
  b->down = false;
  run(300ms);
  signs = false;
  run(wire::kRefreshDue);
  b->down = true;
  for (int i = 0; i < 30; ++i) {
    run(10ms);
    EXPECT_TRUE(b->poll(node).value().overdue);
  }
}

TEST_F(Feed, ALateFrontShowsNoLessWorkThanAnother) {
  a->down = false;
  work = {{6}};
  run(wire::kRefreshPeriod);
  EXPECT_EQ(b->poll(node, {.heard_work = work}).value().state, Reply::State::changed);
  EXPECT_EQ(a->poll(node, {.heard_work = work}).value().state, Reply::State::silent);
}

TEST_F(Feed, ABlockIsServedOnlyOnceItIsValidAndAlsoByALaterFront) {
  fastpath::Mint mint;
  const store::ValidBlock tip = mint.next(100'000);
  const transfer::PreparedBlock prepared(tip.block());
  b->down = false;
  fronts.stage(prepared);
  run(300ms);
  EXPECT_FALSE(a->cache.find(tip->hash()));
  fronts.publish(tip, prepared, true);
  for (size_t i = 0; i < 2 * feed::kBlocksAtHand; ++i) {
    const store::ValidBlock side = mint.next(0);
    fronts.publish(side, transfer::PreparedBlock(side.block()), false);
  }
  b->down = true;
  connect(*b, "b");
  run(30ms);
  for (const Machine* machine : {a.get(), b.get()})
    EXPECT_TRUE(std::ranges::equal(machine->cache.find(tip->hash()).value().body, tip->bytes()));
}

TEST_F(Feed, OnlyAFrontThatIsUpToDateSendsAnAskerToTheStore) {
  using Answer = wire::RequestStatus::State;
  const auto ask = [&](Machine& machine) {
    machine.prove(node);
    const auto answers =
        machine.tell(node.address, node.seal(wire::Request{.block = {{9}}, .ranges = {{0, 80}}}));
    return node.open<wire::RequestStatus>(answers.at(0).bytes).value().state;
  };
  a->down = false;
  EXPECT_EQ(ask(*a), Answer::busy);
  EXPECT_EQ(ask(*b), Answer::busy);
  run(2 * feed::kVitalsPeriod);
  EXPECT_EQ(ask(*a), Answer::busy);
  EXPECT_EQ(ask(*b), Answer::uncached);
}

TEST_F(Feed, AClientThatHasMovedIsToldByItsNewFrontAlone) {
  for (Machine* machine : {a.get(), b.get()}) {
    machine->hear(node, wire::Subscribe{});
    run(30ms);
  }
  fronts.tell(Bytes(300, 1), work, std::nullopt);
  run(30ms);
  EXPECT_TRUE(a->sent.items.empty());
  EXPECT_TRUE(node.open<wire::Notice>(b->sent.items.at(0).bytes));
}

TEST_F(Feed, ANodeGetsNoNoticeWhileItIsShed) {
  a->hear(node, wire::Subscribe{});
  const auto is_told = [&](uint32_t shed_from, Duration shortage) {
    a->sent.items.clear();
    a->state.shed_from = shed_from;
    a->state.shed_until = a->now + shortage;
    fronts.tell(Bytes(300, 1), work, std::nullopt);
    run(30ms);
    return !a->sent.items.empty();
  };
  const uint32_t admitted = node.session.credential.admitted;
  EXPECT_FALSE(is_told(admitted, 400ms));
  EXPECT_TRUE(is_told(admitted + 1, 400ms));
  EXPECT_TRUE(is_told(admitted, 0ms));
}

TEST_F(Feed, ANodeThatMustAskForTheWholeBlockIsToldBeforeThoseThatArePushedSome) {
  run(1s);
  Caller unpushed = admit(fastpath::address_number(2));
  a->port.set_ceiling(100'000);  // A wave has room for one push.
  for (Caller* each : {&node, &unpushed}) a->hear(*each, wire::Subscribe{.body_datagrams = 8});
  const store::ValidBlock tip = fastpath::Mint().next(100'000);
  const auto prepared = std::make_shared<transfer::PreparedBlock>(tip.block());
  fronts.publish(tip, *prepared, true);
  fronts.tell(Bytes(300, 1), work, Arrival{prepared});
  run(300ms);
  ASSERT_GT(a->sent.items.size(), 8U);
  EXPECT_EQ(a->sent.items.front().to, unpushed.address);
}

TEST_F(Feed, AnAnswerLeavesByTheFrontThatWasAsked) {
  b->hear(node, wire::GetHeaders{});
  run(30ms);
  fronts.send(paths.at(0), Bytes{1, 2, 3});
  run(10ms);
  EXPECT_TRUE(a->sent.items.empty());
  EXPECT_EQ(b->sent.items.at(0).to, node.address);
}

TEST_F(Feed, ACrowdFillsOnlyItsOwnWindow) {
  size_t taken = 0;
  for (; a->front.room(Rank::crowd, a->now) > 0; ++taken)
    a->hear(node, wire::GetHeaders{}, Rank::crowd);
  EXPECT_LT(taken, 200U);
  EXPECT_GT(a->front.room(Rank::pools, a->now), 4000U);
  run(30ms);
  EXPECT_EQ(paths.size(), taken);
  EXPECT_EQ(a->front.room(Rank::crowd, a->now), taken);
}

TEST_F(Feed, TheLastFrontThatServesIsNeverDrainedOfItsClients) {
  const auto answers_throughout = [&](Machine& machine, const wire::Poll& poll = {}) {
    bool all = true;
    for (int second = 0; second < 10; ++second) {
      run(1s);
      all &= machine.poll(node, poll).has_value();
    }
    return all;
  };
  a->state.drains = true;
  run(Standing::kRoutersTime + 10ms);
  for (int polls = 0; polls < 2; ++polls, run(100ms))
    EXPECT_FALSE(a->poll(node)) << "The repeat goes to the other front too.";
  run(Standing::kLeavingTime);
  EXPECT_TRUE(a->front.vitals(a->now).drained);
  b->state.drains = true;
  EXPECT_TRUE(answers_throughout(*b));
  EXPECT_FALSE(b->front.vitals(b->now).drained);
  state.drains = true;
  EXPECT_FALSE(answers_throughout(*b, saying(wire::Need::none)));
  EXPECT_TRUE(fronts.total(now).drained);
}

TEST_F(Feed, ASitesDrainWaitsForWhoeverHasNotSaidThatItNeedsNothing) {
  using wire::Need;
  const auto is_drained_after = [&](std::initializer_list<Need> polls) {
    for (int second = 0; second < 12; ++second) {
      run(1s);
      for (const Need need : polls) a->poll(node, saying(need));
    }
    return a->front.vitals(a->now).drained;
  };
  const auto left = [&] { return a->front.vitals(a->now).left.by_reason; };
  publish_tips(1);
  state.drains = true;
  EXPECT_FALSE(is_drained_after({Need::only_relay}));
  EXPECT_EQ(left(), (std::array<uint32_t, 4>{0, 1, 0, 0}));
  EXPECT_FALSE(is_drained_after({Need::blocks}));
  EXPECT_EQ(left(), (std::array<uint32_t, 4>{0, 0, 1, 0}));
  EXPECT_TRUE(is_drained_after({Need::only_relay, Need::none})) << "Its doubts never last.";

  a->state.stalled_at = a->now;
  run(1s);
  EXPECT_FALSE(a->front.vitals(a->now).drained);

  // A client of 0.5.0 shows only by the next block whether another relay brings it any.
  EXPECT_FALSE(is_drained_after({Need::unsaid}));
  EXPECT_EQ(left(), (std::array<uint32_t, 4>{1, 0, 0, 0}));
  publish_tips(2);
  EXPECT_TRUE(is_drained_after({Need::unsaid}));
  a->poll(node, saying(Need::blocks));
  EXPECT_FALSE(is_drained_after({Need::unsaid}));
}

TEST_F(Feed, ADrainingFrontKeepsAClientThatNoOtherFrontAnswers) {
  a->state.drains = true;
  for (int second = 0; second < 30; ++second) {
    run(1s);
    EXPECT_TRUE(answers_a_poll_or_its_repeats(*a)) << second;
    EXPECT_FALSE(a->front.vitals(a->now).drained) << second;
  }
}

TEST_F(Feed, OverASlowLinkANewFrontServesAsSoonAsItHasTheTip) {
  const std::vector<ledger::Hash> blocks = publish_tips(feed::kBlocksAtHand);
  const ledger::BlockPtr page =
      transfer::make_page(miner::loose_transactions(*fastpath::Mint().next(100'000).block()));
  for (uint32_t number = 0; number < 4; ++number) fronts.add_page(number, page, {});
  fronts.set_outlook({.current = {1, 0, 4}});
  a->bytes_per_turn = 12'500;  // 10 Mbit/s
  connect(*a, "a");
  run(500ms);
  for (int turn = 0; turn < 20; ++turn) {
    ASSERT_FALSE(a->poll(node).value_or(Reply{.overdue = true}).overdue) << turn;
    run(100ms);
  }
  for (const ledger::Hash& block : blocks) EXPECT_TRUE(a->cache.find(block));
  EXPECT_TRUE(a->cache.find(page->hash()));
}

TEST_F(Feed, TheTipOfABurstDoesNotWaitForAllOfIt) {
  a->bytes_per_turn = 125'000;  // 100 Mbit/s, at which all would take over 2 s
  const std::vector<ledger::Hash> blocks = publish_tips(1, 240);
  run(1s);
  EXPECT_TRUE(a->cache.find(blocks.back()));
  EXPECT_FALSE(a->poll(node).value_or(Reply{.overdue = true}).overdue);
}

TEST_F(Feed, AJammedFrontIsToldOfNoTipBeforeItHasTheBlock) {
  a->bytes_per_turn = 125'000;
  const ledger::Hash tip = publish_tips(1, 80).back();
  work = {{6}};
  for (int turn = 0; turn < 200 && a->cache.bulletin().silence.floor != work; ++turn) run(10ms);
  EXPECT_EQ(a->cache.bulletin().silence.floor, work);
  EXPECT_TRUE(a->cache.find(tip));
}

TEST_F(Feed, ThePortIsChargedOnlyForFeedsThatShareIt) {
  const uint64_t before = port.charged();
  publish_tips(2);
  connect(*a, "a");
  run(300ms);
  EXPECT_EQ(port.charged(), before);
  connect(*b, "b");
  b->far->shares_port = true;
  run(300ms);
  EXPECT_NEAR(port.charged() - before, 240'000, 40'000);
}

TEST_F(Feed, AFeedMayBeginBetweenAPageAndItsOutlook) {
  fastpath::Mint mint;
  const auto next_page = [&] {
    return transfer::make_page(miner::loose_transactions(*mint.next(10'000).block()));
  };
  fronts.add_page(0, next_page(), {});
  fronts.set_outlook({.current = {1, 0, 1}});
  const ledger::BlockPtr second = next_page();
  fronts.add_page(1, second, {});
  connect(*a, "a");
  run(100ms);
  fronts.set_outlook({.current = {1, 0, 2}});
  run(100ms);
  EXPECT_TRUE(a->cache.find(second->hash()));
}

TEST_F(Feed, AFrontThatSendsRubbishHarmsNoOther) {
  std::mt19937 random(1);
  size_t closed = 0;
  for (int i = 0; i < 3000; ++i) {
    feed::Stream made;
    made.put(
        feed::Vitals{.stamp = Instant(Duration(static_cast<int64_t>(uint64_t{random()} << 32)))});
    made.put(feed::Datagram{.arrived = Instant::min(), .proven_until = kNever, .bytes = Bytes(40)});
    made.put(feed::Moved{});
    made.put(feed::AskJoin{});
    made.put(feed::Usage{{{{random(), 0}, {random(), INT16_MAX}}}});
    Bytes bytes(made.bytes().begin(), made.bytes().end());
    for (int flips = 0; flips < 3; ++flips) bytes[random() % bytes.size()] = random();
    const auto line = std::make_shared<feed::Line>();
    line->in.append(bytes);
    fronts.attach("thief", line);
    run(10ms);
    for (const wire::Path& back : std::exchange(paths, {})) fronts.send(back, Bytes{1});
    closed += line->closed ? 1 : 0;
  }
  EXPECT_GT(closed, 300U);
  EXPECT_TRUE(a->sent.items.empty() && b->sent.items.empty());
  EXPECT_FALSE(a->poll(node).value().overdue);
}

TEST_F(Feed, AFrontThatReadsNothingLosesItsLine) {
  a->hear(node, wire::GetHeaders{});
  run(30ms);
  const Bytes train(wire::kMaxTrainBytes);
  for (size_t sent = 0; sent <= feed::Outflow::kMostBacklog; sent += train.size())
    fronts.send_train(paths.at(0), train, wire::kDataBytes);
  EXPECT_TRUE(a->far->closed && a->far->out.empty());
  EXPECT_FALSE(b->far->closed);
}

}  // namespace
}  // namespace tessera::front
