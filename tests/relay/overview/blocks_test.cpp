#include <random>

#include "overview/network.h"
#include "overview/record_exchange.h"
#include "overview/views/document.h"
#include "overview/views/page.h"
#include "wire/dispatch.h"

namespace tessera::overview {
namespace {

using testing::HasSubstr;
using testing::Not;

class Blocks : public testing::Test, public Network {
 protected:
  Blocks() {
    add_nodes(200);
    run(10s);
  }
  // Node I has it after 100 + I ms, but the last two after 18 s.
  ledger::Hash deliver(const std::string& pool) {
    const ledger::Hash block = mine(pool);
    for (int i = 0; i < 200; ++i)
      members[i].blocks.emplace_back(block, now + (i < 198 ? 100ms + i * 1ms : 18s));
    return block;
  }
  // The first three relays have it at once, and so has every node but the first.
  ledger::Hash pass(uint32_t height) {
    const ledger::Hash hash = ledger::sha256(bytes_of(height));
    for (wire::RelayId id = 0; id < 3; ++id) {
      relays.at(id)->on_passage(
          {.hash = hash, .height = height, .passages = {{id, now, now, now, now}}});
      vitals.at(id).height = height;
    }
    for (Member& other : members | std::views::drop(1)) other.height = height;
    return hash;
  }
  Json late_clients() const { return report_of(record(2), kHistory)["clients"]["late"]; }
};

TEST_F(Blocks, EveryRelayKnowsABlocksWayAndWhoWasLate) {
  const ledger::Hash hash = deliver("north");
  run(40s);
  for (wire::RelayId id = 0; id < kRelays; ++id) {
    const Json block = block_of(record(id), hash).value();
    EXPECT_EQ(block["pool"], "north");
    EXPECT_EQ(block["entry_relay"], 0);
    EXPECT_EQ(block["relays"][2],
              (Json{{"id", 2}, {"given_ms", 20}, {"held_ms", 25}, {"announced_ms", 26}}));
    EXPECT_EQ(block["clients"]["reports"], 200);
    EXPECT_NEAR(block["clients"]["p50_ms"], 200, 10);
    EXPECT_NEAR(block["clients"]["p99_ms"], 297, 15);
    EXPECT_EQ(block["clients"]["max_ms"], 18'000);
    ASSERT_EQ(block["late_networks"].size(), 1);
    EXPECT_EQ(block["late_networks"][0]["prefix"], "10.3.12.0/24");
    const Json report = report_of(record(id), 1h);
    EXPECT_EQ(report["p1_percent"], 100);
    EXPECT_EQ(report["p2_percent"], 99);
  }
  EXPECT_EQ(report_of(record(), 10s)["blocks"], 0);
}

TEST_F(Blocks, AClientThatNeverGetsItIsLateToo) {
  const ledger::Hash hash{{1}};
  relays[0]->on_passage({.hash = hash, .height = 1, .passages = {{0, now, now, now, now}}});
  for (size_t i = 1; i < members.size(); ++i) {
    members[i].blocks.emplace_back(hash, now + 100ms);
    members[i].height = 1;
  }
  run(15s);
  EXPECT_EQ(block_of(record(2), hash).value()["late_networks"][0]["prefix"], "10.0.0.0/24");
  EXPECT_EQ(report_of(record(2), 1h)["p2_percent"], 99.5);
  EXPECT_EQ(summary_of(*relays[2], now)["overdue_clients"], 1);
}

TEST_F(Blocks, AfterALongCutEachMissedBlockIsLateOnce) {
  set_route(0, 50, std::nullopt);
  std::vector<ledger::Hash> missed;
  for (uint32_t height = 1; height <= 50; ++height) {
    missed.push_back(ledger::sha256(bytes_of(height)));
    relays[0]->on_passage(
        {.hash = missed.back(), .height = height, .passages = {{0, now, now, now, now}}});
    for (Member& other : members | std::views::drop(2)) other.height = height;
    run(10s);
  }
  const auto catch_up = [&](Member& member, uint32_t from, uint32_t to) {
    for (uint32_t i = from; i < to; ++i) member.blocks.emplace_back(missed[i], now);
    member.height = to;
    member.route = Said::relay;
    run(20s);
  };
  catch_up(members[0], 18, 50);  // It has room only for the last 32.
  members[1].blocks.emplace_back(missed.back(), now);
  catch_up(members[1], 0, 25);
  catch_up(members[1], 25, 50);
  for (const Block& block : record(2).history.blocks)
    EXPECT_EQ(block.late_clients, 2) << "at height " << block.height;
}

TEST_F(Blocks, ALoneClientThatWasForgottenIsLateForEachBlockOnceItReturns) {
  set_route(0, 1, std::nullopt);
  std::vector<ledger::Hash> missed;
  for (uint32_t height = 1; height <= 40; ++height) {
    missed.push_back(ledger::sha256(bytes_of(height)));
    relays[0]->on_passage(
        {.hash = missed.back(), .height = height, .passages = {{0, now, now, now, now}}});
  }
  for (Member& each : members) each.height = 40;
  run(5min);
  ASSERT_EQ(relays[0]->census().size(), members.size() - 1);
  for (const ledger::Hash& hash : missed | std::views::drop(8))
    members[0].blocks.emplace_back(hash, now);
  members[0].route = Said::relay;
  run(20s);
  for (const Block& block : record(2).history.blocks)
    EXPECT_EQ(block.late_clients, 1) << "at height " << block.height;
}

TEST_F(Blocks, CutOffClientsAreLateDuringTheCutAndAfterARestart) {
  set_route(0, 150, std::nullopt);
  for (uint32_t height = 1; height <= 40; ++height) {
    run(10s);
    const ledger::Hash hash = ledger::sha256(bytes_of(height));
    relays[0]->on_passage({.hash = hash, .height = height, .passages = {{0, now, now, now, now}}});
    for (Member& other : members | std::views::drop(150)) {
      other.blocks.emplace_back(hash, now + 100ms);
      other.height = height;
    }
  }
  run(15s);
  EXPECT_EQ(report_of(record(), 1h)["p2_percent"], 25);
  for (size_t i = 0; i < 150; ++i) add(members[i].network).height = 40;
  run(1min);
  EXPECT_EQ(relays[0]->census().size(), 200);
  EXPECT_EQ(report_of(record(), 1h)["p2_percent"], 25);
}

TEST_F(Blocks, ALateRelayCountsAgainstP1) {
  const auto slow = std::move(relays[3]);
  const ledger::Hash hash = mine("");
  run(3s);
  slow->on_passage({.hash = hash, .passages = {{3, now, now, now, now}}});
  slow->tick({}, now);
  EXPECT_EQ(report_of(record(), 1h)["p1_percent"], 75);
}

TEST_F(Blocks, ARunningRelayThatLacksABlockCountsAgainstP1UntilItTellsOtherwise) {
  vitals[3] = {.advertising = true, .behind = true, .uptime_s = 100};
  const Instant given = now;
  const ledger::Hash hash = pass(1);
  run(10s);
  EXPECT_EQ(block_of(record(), hash).value()["lacking_relays"][0]["id"], 3);
  start(3);
  vitals[3].height = 1;
  relays[3]->merge(record(0, Overview::Part::all));
  run(10s);
  for (wire::RelayId id = 0; id < kRelays; ++id) {
    EXPECT_EQ(report_of(record(id), 1h)["p1_percent"], 75);
    EXPECT_EQ(report_of(record(id), 1h)["relays_left_out"], 0);
  }
  relays[3]->on_passage({.hash = hash, .height = 1, .passages = {{3, given, given, given, given}}});
  run(2s);
  EXPECT_EQ(report_of(record(), 1h)["p1_percent"], 100);
}

TEST_F(Blocks, ARelayThatWasDownIsLeftOutOfP1AndTheReportSaysSo) {
  relays[3].reset();
  pass(1);
  run(10s);
  start(3);
  run(10s);
  const Json report = report_of(record(), 1h);
  EXPECT_EQ(report["p1_percent"], 100);
  EXPECT_EQ(report["relays_left_out"], 1);
  EXPECT_THAT(for_terminal(describe_report(report)), HasSubstr("P1 leaves out 1 relay"));
}

TEST_F(Blocks, AStuckClientsMissesCountOnceHoweverItEnds) {
  enum class End : uint8_t { stops, crashes, restarts, returns };
  uint32_t height = 0;
  for (const End end : {End::stops, End::crashes, End::restarts, End::returns}) {
    ledger::Hash last;
    for (int i = 0; i < 100; ++i) last = pass(++height);
    run(15s);
    EXPECT_EQ(late_clients(), height);
    Member& stuck = members.front();
    if (end == End::stops) {
      stuck.route = Said::leaving;
      report(stuck);
    }
    stuck.route.reset();
    if (end == End::restarts) add(stuck.network).height = height;
    run(2min);
    EXPECT_EQ(late_clients(), height);
    if (end == End::returns) {
      stuck.route = Said::relay;
      stuck.height = height;
      stuck.blocks.emplace_back(last, now);
    }
    run(15s);
    EXPECT_EQ(late_clients(), height);
    members.pop_front();
  }
}

TEST_F(Blocks, AStuckClientsMissesOutlastTheBlocksThatAreKeptWhole) {
  for (uint32_t height = 1; height <= BlockLog::kRecent + 20; ++height) {
    pass(height);
    if (height == 20) run(15s);
  }
  run(15s);
  EXPECT_EQ(late_clients(), BlockLog::kRecent + 20);
}

TEST_F(Blocks, AClientThatCatchesUpAtItsStartIsNotLate) {
  const ledger::Hash hash = mine("");
  run(20s);
  add(network(9)).blocks.emplace_back(hash, now);
  run(20s);
  EXPECT_EQ(block_of(record(), hash).value()["clients"]["reports"], 0);
}

TEST_F(Blocks, ACarriedBlockIsItsMinersAndCountsFromItsFirstByte) {
  Member& miner = add(network(9), "south");
  run(2s);
  const ledger::Hash hash = deliver("");
  miner.blocks.emplace_back(hash, now - 800ms);
  run(15s);
  const Json block = block_of(record(), hash).value();
  EXPECT_EQ(block["pool"], "south");
  EXPECT_NEAR(block["clients"]["p50_ms"], 1000, 10);
}

TEST(History, ThirtyDaysAreKeptInBoundedSpace) {
  BlockLog log;
  Instant now{1h};
  ledger::Hash slowest;
  for (uint32_t height = 0; height < 40 * 24 * 12; ++height, now += 5min) {
    const bool slow = height == 35 * 24 * 12 - 2 * BlockLog::kRecent;
    const ledger::Hash hash = ledger::sha256(bytes_of(height));
    if (slow) slowest = hash;
    log.on_passage({.hash = hash, .passages = {{0, now, now, now + (slow ? 3s : 9ms), now}}});
    log.advance(now);
  }
  log.check();
  const Record record{.now = now, .history = log.history()};
  EXPECT_LT(to_bytes(record).size(), 1 << 20);
  EXPECT_NEAR(report_of(record, kHistory)["blocks"], 30 * 24 * 12, 12);
  EXPECT_EQ(report_of(record, 24h)["blocks"], 24 * 12);
  EXPECT_EQ(report_of(record, kHistory)["worst_blocks"][0]["hash"], slowest.hex());
  EXPECT_LT(report_of(record, kHistory)["p1_percent"], 100);
  EXPECT_TRUE(block_of(record, slowest));

  BlockLog other;
  for (int twice = 0; twice < 2; ++twice) other.merge(log.history(), now);
  EXPECT_EQ(report_of({.now = now, .history = other.history()}, kHistory),
            report_of(record, kHistory));
}

TEST_F(Blocks, NamesStayTextAndThePageLoadsNothing) {
  Member& pool = add(network(9), "<b>west</b>", "<script>\x1b[2J\xff");
  deliver("<b>west</b>");
  run(10s);
  pool.route = Said::one_way;
  run(30s);
  const Json report = report_of(record(), 1h);
  const std::string page = page_of(report);
  EXPECT_THAT(page, HasSubstr("&lt;b&gt;west"));
  EXPECT_THAT(page, HasSubstr("&lt;script&gt;"));
  for (const char* part : {"<b>", "<script", "src=", "href=", "url("})
    EXPECT_THAT(page, Not(HasSubstr(part)));
  EXPECT_THAT(for_terminal(describe_report(report)), Not(HasSubstr("\x1b")));
  EXPECT_TRUE(Json::accept(to_text(report)));
}

TEST_F(Blocks, NoRecordWithATrueChecksumDoesHarm) {
  add(network(9), "south").route = Said::one_way;
  members.erase(members.begin() + 5, members.end() - 1);
  members[0].blocks.emplace_back(mine("north"), now + 6s);
  run(30s);
  Record small = record(0, Overview::Part::all);
  std::erase_if(small.clients, [](const Client& each) { return !each.is_pool && each.tag > 12; });
  small.incidents.at(0).worst.keep_groups(2);
  const Bytes whole = to_bytes(small);
  std::mt19937 random(1);
  size_t taken = 0;
  for (int round = 0; round < 1000; ++round) {
    Bytes bytes = whole;
    const size_t at = random() % (bytes.size() - 8);
    bytes[at] ^= 1 + random() % 255;
    EXPECT_FALSE(parse_record(bytes));
    bytes.resize(bytes.size() - 8);
    append_plain(bytes, wire::siphash({2, 0}, bytes));
    const std::optional<Record> forged = parse_record(bytes, now);
    if (!forged) continue;
    ++taken;
    start(0);
    relays[0]->merge(*forged);
    relays[0]->tick({.advertising = true}, now);
    relays[0]->check();
    page_of(report_of(record(), kHistory));
  }
  EXPECT_GT(taken, 500);
}

TEST_F(Blocks, ARecordCrossesALossyLink) {
  struct Link : wire::Outbox {
    void send_train(const wire::Path& /*path*/, ByteView train, size_t /*stride*/) override {
      if (random() % 10 != 0) datagrams.emplace_back(train.begin(), train.end());
    }
    std::mt19937 random{1};
    std::deque<Bytes> datagrams;
  } link;
  add_nodes(3000);
  run(10s);
  const Bytes whole = to_bytes(record(0, Overview::Part::all));
  wire::Channel channel{&link};
  RecordGiver giver;
  RecordFetch fetch(now);
  std::optional<Record> got;
  const Instant made = now;
  for (; !got && !fetch.has_failed(now); now += 10ms) {
    fetch.advance(channel, 20ms, now);
    for (; !link.datagrams.empty(); link.datagrams.pop_front()) {
      wire::dispatch(
          wire::Sealed::split(link.datagrams.front()).value(),
          [&](const AskRecord& ask) {
            giver.on_ask(channel, ask, [&] { return Bytes(whole); }, now);
          },
          [&](const RecordPiece& piece) { got = fetch.on_piece(piece, now); });
    }
  }
  EXPECT_EQ(got.value().now, made);
  EXPECT_EQ(to_bytes(got.value()), whole);
}

TEST_F(Blocks, ARecordIsNotAskedForTwiceBehindAQueue) {
  struct Link : wire::Outbox {
    void send_train(const wire::Path& /*path*/, ByteView train, size_t /*stride*/) override {
      bytes += train.size();
      datagrams.emplace_back(now + 450ms, Bytes(train.begin(), train.end()));
    }
    Instant now;
    size_t bytes = 0;
    std::deque<std::pair<Instant, Bytes>> datagrams;
  } link;
  add_nodes(5000);
  run(10s);
  const Bytes whole = to_bytes(record(0, Overview::Part::all));
  ASSERT_GT(whole.size(), 8 * kWindowBytes);
  wire::Channel channel{&link};
  RecordGiver giver;
  RecordFetch fetch(now);
  std::optional<Record> got;
  for (; !got && !fetch.has_failed(now); now += 10ms) {
    link.now = now;
    fetch.advance(channel, 20ms, now);
    for (; !got && !link.datagrams.empty() && link.datagrams.front().first <= now;
         link.datagrams.pop_front()) {
      wire::dispatch(
          wire::Sealed::split(link.datagrams.front().second).value(),
          [&](const AskRecord& ask) {
            giver.on_ask(channel, ask, [&] { return Bytes(whole); }, now);
          },
          [&](const RecordPiece& piece) { got = fetch.on_piece(piece, now); });
    }
  }
  EXPECT_TRUE(got);
  EXPECT_LT(link.bytes, whole.size() * 5 / 4);
}

TEST(Prefixes, AreWrittenAsRoutersDo) {
  EXPECT_EQ(to_string(Prefix{network(3), 0, 16}), "10.3.0.0/16");
  EXPECT_EQ(to_string(Prefix{0x2001'0db8'0001, 0, 48}), "2001:db8:1::/48");
}

}  // namespace
}  // namespace tessera::overview
