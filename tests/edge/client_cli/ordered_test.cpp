#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "client_cli/ordered/ordered_stream.h"
#include "support/scratch.h"

namespace tessera::client_cli {
namespace {

using ledger::Entry;

class Ordered : public testing::Test {
 protected:
  const Entry& grow(const Entry& parent, size_t count) {
    const Entry* top = &parent;
    for (; count > 0; --count) {
      top = &entries.emplace_back(Entry{.hash = ledger::sha256(bytes_of(entries.size())),
                                        .header = {.parent = top->hash},
                                        .height = top->height + 1,
                                        .work = top->work + ledger::Work{{1}},
                                        .parent = top});
    }
    return *top;
  }
  void start(std::optional<ledger::Height> from = std::nullopt) {
    lines.clear();
    stream.emplace(scratch / "", from, [&](const std::string& line) { lines.push_back(line); });
    stream.value().resume();
  }
  void settle(const Entry& top, ledger::Height clients_start = 1) {
    stream.value().on_settled(top, clients_start, gaps, true);
  }
  // Writes so many of the lines, and returns them in short.
  std::string written(size_t most = SIZE_MAX) {
    std::string text;
    for (; most > 0 && !lines.empty(); --most, lines.pop_front()) {
      stream.value().on_written(lines.front());
      const auto line = nlohmann::json::parse(lines.front());
      text += line["event"] == "gap"
                  ? fmt::format("({}..{})", line["from_height"].dump(), line["to_height"].dump())
                  : (line["event"] == "connect" ? "+" : "-") + line["height"].dump();
    }
    return text;
  }

  Scratch scratch;
  const Entry genesis;
  std::deque<Entry> entries;
  transfer::RangeSet gaps;
  std::deque<std::string> lines;
  std::optional<OrderedStream> stream;
};

TEST_F(Ordered, AnAncestorUndoesNothingButAShorterBranchDoes) {
  start(2);
  const Entry& fork = grow(genesis, 2);
  settle(grow(fork, 3));
  settle(fork);
  EXPECT_EQ(written(), "+2+3+4+5");
  settle(grow(fork, 1));
  EXPECT_EQ(written(), "-5-4-3+3");
  settle(grow(genesis, 3));
  EXPECT_EQ(written(), "-3-2+2+3");
}

TEST_F(Ordered, AGapIsToldInItsPlaceAndAgainForAnotherBranch) {
  start(1);
  const Entry root{.height = 4};
  const Entry& fork = grow(root, 2);
  gaps.add({6, 8});
  settle(grow(fork, 2));
  EXPECT_EQ(written(), "(1..4)+5(6..7)+8");
  gaps.remove({7, 8});
  settle(grow(fork, 3));
  EXPECT_EQ(written(), "-8(6..6)+7+8+9");
}

TEST_F(Ordered, ARestartGoesOnBehindTheLastLineThatWasWritten) {
  start(1);
  const Entry& fork = grow(genesis, 2);
  settle(grow(fork, 2));
  EXPECT_EQ(written(1), "+1");
  const std::deque<std::string> unwritten = lines;
  start(1);
  start();
  EXPECT_EQ(lines, unwritten);
  EXPECT_EQ(stream.value().next(), 5U);
  const Entry& top = grow(fork, 3);
  settle(top);
  EXPECT_EQ(written(7), "+2+3+4-4-3+3+4");
  start(4);
  settle(top);
  EXPECT_THAT(lines.front(), testing::EndsWith(R"("seq":10})"));
  EXPECT_EQ(written(), "+4+5");
}

TEST_F(Ordered, ByDefaultItBeginsWhereTheClientDoes) {
  start();
  const Entry& below = grow(genesis, 6);
  settle(below, 7);
  settle(grow(below, 2), 7);
  EXPECT_EQ(written(), "+7+8");
}

TEST_F(Ordered, AForkBelowAllThatIsRememberedIsAnError) {
  start(1);
  const Entry& first = grow(genesis, 1);
  settle(grow(first, ConnectedChain::kDepth));
  written();
  EXPECT_THROW(settle(grow(genesis, 2)), InputError);
  settle(grow(first, 1));
  EXPECT_THAT(written(), testing::EndsWith("-3-2+2"));
}

TEST_F(Ordered, ADamagedFileIsRefused) {
  start(1);
  Bytes bytes = read_file(scratch / "ordered");
  bytes[17] ^= 1;
  write_file(scratch / "ordered", bytes);
  EXPECT_THROW(start(), InputError);
}

}  // namespace
}  // namespace tessera::client_cli
