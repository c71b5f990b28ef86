// The readers of --api, with no sockets.
#include "client_cli/api/event_feed.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "wire/nonce_tree.h"

namespace tessera::client_cli {
namespace {

using ledger::Entry;
using testing::ElementsAre;
using testing::IsEmpty;

// One caller, and what it has read.
struct Caller : monitor::Stream {
  void write(std::string text, std::function<void()> written) override {
    std::istringstream in(text);
    for (std::string line; std::getline(in, line);) {
      if (line.starts_with("data: ")) take(nlohmann::json::parse(line.substr(6)));
    }
    pending = std::move(written);
  }
  void end() override { has_ended = true; }

  void take(const nlohmann::json& line) {
    std::string words = line.at("event");
    for (const char* number : {"height", "safe_height"})
      if (line.contains(number)) words += " " + line.at(number).dump();
    lines.push_back(words);
  }

  unsigned status = 0;
  std::string body;
  std::vector<std::string> lines;
  std::function<void()> pending;
  bool stalls = false;
  bool has_ended = false;
};

class Feed : public testing::Test {
 protected:
  const Entry* grow(const Entry* top, size_t blocks) {
    for (; blocks > 0; --blocks) {
      const ledger::Header header{.parent = top->hash, .bits = top->header.bits, .nonce = ++nonce};
      top = headers.add_checked(header, header.hash());
    }
    return top;
  }

  void tip(const Entry* entry) {
    feed.add_tip({entry->hash, entry->header.parent, entry->height});
    settle();
  }

  Caller& call(std::optional<ledger::Hash> after) {
    const auto caller = callers.emplace_back(std::make_shared<Caller>());
    const auto reply = [this, weak = std::weak_ptr(caller)](const monitor::Response& response) {
      weak.lock()->status = response.status;
      weak.lock()->body = response.body;
      if (response.on_stream) tasks.emplace_back([=] { response.on_stream(weak.lock()); });
    };
    feed.add_reader(after, reply, now);
    settle();
    return *caller;
  }

  void settle() {
    do {
      for (; !tasks.empty(); tasks.pop_front()) tasks.front()();
      for (const auto& caller : callers)
        if (caller->pending && !caller->stalls) tasks.push_back(std::exchange(caller->pending, {}));
    } while (!tasks.empty());
  }

  void wait(Duration time, Duration fresh_for) {
    feed.advance(fresh_for, now += time);
    settle();
  }

  ledger::HeaderTree headers{ledger::ChainParams::regtest()};
  const Entry* genesis = headers.root();
  runner::StrayHeaders strays;
  uint32_t nonce = 0;
  Instant now{1h};
  std::deque<std::function<void()>> tasks;
  std::vector<std::shared_ptr<Caller>> callers;
  EventFeed feed{{[this](uint64_t reader, ledger::Hash from, ledger::Hash to) {
                    tasks.emplace_back([=, this] {
                      feed.on_path(reader,
                                   find_path(headers, strays.locate(from, headers, true), to));
                    });
                  },
                  wall_now}};
};

TEST_F(Feed, ANewReaderGetsTheChainBeforeTheLinesThatStand) {
  const Entry* fork = grow(genesis, 1);
  const Entry* lost = grow(fork, 1);
  tip(grow(fork, 2));
  feed.set_standing("status", R"({"event":"status"})");
  EXPECT_THAT(call(lost->hash).lines,
              ElementsAre("risk 0", "disconnect 2", "connect 2", "connect 3", "status"));
  EXPECT_THAT(call(std::nullopt).lines, ElementsAre("connect 3", "status"));
}

TEST_F(Feed, OnlyMoreWorkUndoesAReadersBlock) {
  const Entry* clients = grow(genesis, 1);
  tip(clients);
  const Caller& reader = call(grow(genesis, 2)->hash);
  tip(clients = grow(clients, 1));
  EXPECT_EQ(reader.status, 200);
  EXPECT_THAT(reader.lines, IsEmpty());
  tip(grow(clients, 1));
  EXPECT_THAT(reader.lines, ElementsAre("risk 0", "disconnect 2", "disconnect 1", "connect 1",
                                        "connect 2", "connect 3"));
}

TEST_F(Feed, AReaderOnAnotherBranchIsToldOfNoSafeHeightAboveTheFork) {
  const Entry* fork = grow(genesis, 1);
  const Entry* top = grow(fork, 2);
  tip(top);
  feed.add_risk({.safe_height = 3, .tip = top->hash});
  EXPECT_THAT(call(grow(fork, 1)->hash).lines,
              ElementsAre("risk 1", "disconnect 2", "connect 2", "connect 3", "risk 3"));
  EXPECT_THAT(call(grow(fork, 2)->hash).lines, testing::Each("risk 1"));
}

TEST_F(Feed, AReaderThatLagsIsToldNoSafeHeightOfAChainThatItIsNotOn) {
  const Entry* fork = grow(genesis, 1);
  const Entry* paying = grow(fork, 1);
  tip(fork);
  Caller& slow = call(fork->hash);
  slow.stalls = true;
  tip(paying);
  tip(grow(paying, 1));
  tip(grow(paying, 2));
  const Entry* winner = grow(fork, 4);
  feed.add_risk({.safe_height = 5, .tip = winner->hash});
  tip(winner);
  slow.stalls = false;
  settle();
  EXPECT_THAT(slow.lines,
              ElementsAre("risk 0", "connect 2", "connect 3", "disconnect 3", "connect 3",
                          "connect 4", "risk 1", "disconnect 4", "disconnect 3", "disconnect 2",
                          "connect 2", "connect 3", "connect 4", "connect 5", "risk 5"));
}

TEST_F(Feed, TheSafeHeightFallsBeforeItsBlockIsDisconnectedThoughTheNewChainIsSafeHigherUp) {
  const Entry* lost = grow(genesis, 2);
  tip(lost);
  feed.add_risk({.safe_height = 2, .tip = lost->hash});
  const Caller& reader = call(lost->hash);
  const Entry* winner = grow(lost->parent, 2);
  feed.add_risk({.safe_height = 3, .tip = winner->hash});
  tip(winner);
  EXPECT_THAT(reader.lines,
              ElementsAre("risk 2", "risk 1", "disconnect 2", "connect 2", "connect 3", "risk 3"));
}

TEST_F(Feed, AStalledReaderDelaysNobodyMissesNoBlockAndIsToldThatItLostLines) {
  const Entry* top = grow(genesis, 1);
  tip(top);
  Caller& slow = call(top->hash);
  const Caller& quick = call(top->hash);
  slow.stalls = true;
  constexpr size_t kBlocks = EventFeed::kKeptLines + 2;
  for (size_t i = 0; i < kBlocks; ++i) tip(top = grow(top, 1));
  ASSERT_EQ(quick.lines.size(), 1 + kBlocks);
  slow.stalls = false;
  settle();
  ASSERT_EQ(slow.lines.size(), 2 + kBlocks);
  EXPECT_EQ(slow.lines[2], "skipped");
  slow.lines.erase(slow.lines.begin() + 2);
  EXPECT_EQ(slow.lines, quick.lines);
}

TEST_F(Feed, OnlyAClientThatHasBeenFreshCallsABlockUnknown) {
  tip(grow(genesis, 1));
  const ledger::Hash unknown = ledger::sha256({});
  const Caller& early = call(unknown);
  wait(kPatience - 1ms, 0s);
  EXPECT_EQ(early.status, 0);
  wait(1ms, 0s);
  EXPECT_EQ(early.status, 200);
  EXPECT_THAT(early.body, testing::HasSubstr("is not fresh. Try again"));
  const Caller& late = call(unknown);
  wait(wire::kWordLife - 1ms, 1h);
  EXPECT_EQ(late.status, 0) << "another client may be ahead of this one";
  wait(1ms, 1h);
  EXPECT_EQ(late.status, 404);
  EXPECT_EQ(feed.readers(), 0);
}

TEST_F(Feed, AReaderWaitsForTheHeaderOfItsBlock) {
  const ledger::Header header{.parent = genesis->hash, .bits = genesis->header.bits};
  const Caller& reader = call(header.hash());
  tip(grow(genesis, 2));
  headers.add_checked(header, header.hash());
  wait(1s, 0s);
  EXPECT_THAT(reader.lines, ElementsAre("risk 0", "disconnect 1", "connect 1", "connect 2"));
}

TEST_F(Feed, AStreamThatCannotGoOnEndsWithAnError) {
  const Caller& reader = call(genesis->hash);
  feed.add_tip({.hash = ledger::sha256({}), .height = 7});
  settle();
  wait(kPatience, 0s);
  EXPECT_THAT(reader.lines, ElementsAre("skipped", "error"));
  EXPECT_TRUE(reader.has_ended);
}

}  // namespace
}  // namespace tessera::client_cli
