#include <fcntl.h>
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <random>

#include "base/error.h"
#include "client_cli/ordered/ordered_stream.h"
#include "runner/stored.h"
#include "support/scratch.h"
#include "transfer/header_chains.h"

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
  void start(std::optional<ledger::Height> from = std::nullopt,
             std::optional<ledger::Hash> after = std::nullopt) {
    lines.clear();
    stream.emplace(OrderedStream::Options{
        .state = scratch / "",
        .blocks = blocks,
        .place = {from, after},
        .prints_to_a_file = prints_to_a_file,
        .output = output.get(),
        .print = [&](const std::string& line) { lines.push_back(line); },
        .fetch = [&](const ledger::Hash& block) { fetched.push_back(block); },
        .reach_back = [&] { ++reaches; }});
    needed = stream.value().open(earlier_tip, stored);
    stream.value().resume();
  }
  ledger::Work commit() {
    const runner::Keeper::Kept kept = stream.value().commit();
    kept.tell();
    return kept.work;
  }
  ledger::Work settle(const Entry& top, ledger::Height clients_start = 1) {
    stream.value().on_settled(top, clients_start, gaps);
    return commit();
  }
  // As the root of a tree that has no older headers.
  const Entry& cut_at(const Entry& entry) {
    entries.emplace_back(entry).parent = nullptr;
    return entries.back();
  }
  // Writes so many of the lines, and returns them in short.
  std::string written(size_t most = SIZE_MAX) {
    std::string text;
    for (; most > 0 && !lines.empty(); --most, lines.pop_front()) {
      write_whole(output.get(), bytes_of_text(lines.front()));
      stream.value().on_written(lines.front());
      const auto line = nlohmann::json::parse(lines.front());
      text += line["event"] == "gap"
                  ? fmt::format("({}..{})", line["from_height"].dump(), line["to_height"].dump())
                  : (line["event"] == "connect" ? "+" : "-") + line["height"].dump();
    }
    return text;
  }

  Scratch scratch;
  Descriptor output{open((scratch / "lines").c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600)};
  const Entry genesis;
  std::deque<Entry> entries;
  transfer::RangeSet gaps;
  std::filesystem::path blocks;
  bool prints_to_a_file = true;
  std::optional<ledger::Height> earlier_tip;
  const ledger::HeaderTree* stored = nullptr;
  std::optional<ledger::Height> needed;
  std::vector<ledger::Hash> fetched;
  size_t reaches = 0;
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
  EXPECT_EQ(needed, 5U);
  const Entry& top = grow(fork, 3);
  settle(top);
  EXPECT_EQ(written(7), "+2+3+4-4-3+3+4");
  start(3);
  settle(top);
  EXPECT_THAT(lines.front(), testing::EndsWith(R"("seq":10})"));
  EXPECT_EQ(written(), "+3+4+5");
}

TEST_F(Ordered, NoNumberComesTwiceForAReaderThatIsAheadOfARestoredState) {
  const Entry& base = grow(genesis, 2);
  const Entry& top = grow(base, 3);
  for (const auto& after : {std::optional(top.hash), std::optional<ledger::Hash>()}) {
    remove(scratch / "ordered");
    start(1);
    settle(base);
    copy_file(scratch / "ordered", scratch / "copy");
    settle(top);
    rename(scratch / "copy", scratch / "ordered");
    start(6, after);
    settle(grow(top, 1));
    EXPECT_GT(nlohmann::json::parse(lines.at(0))["seq"], 5);
  }
}

TEST_F(Ordered, ItGoesOnAfterABlockOfWhichOnlyTheHeaderIsLeft) {
  const ledger::HeaderTree tree(ledger::ChainParams::regtest());
  stored = &tree;
  const Entry& top = grow(*tree.root(), 2);
  start(std::nullopt, tree.root()->hash);
  settle(top);
  EXPECT_EQ(written(), "+1+2");
}

TEST_F(Ordered, ItGoesOnAfterAnyBlockOfTheLastWeekWhateverItsFixedHeight) {
  const Entry& fork = grow(genesis, 2);
  const Entry& loser = grow(fork, 2);
  const Entry& far = grow(fork, ConnectedChain::kDepth + 10);
  const Entry& top = grow(far, 1);
  for (const auto& [after, told] : {std::pair(&fork, "+3+4+5"), {&loser, "-4-3+3+4+5"}}) {
    remove(scratch / "ordered");
    start(1);
    for (const Entry* tip : {&loser, &far, &top}) {
      settle(*tip);
      written();
    }
    start(1, after->hash);
    start(1, after->hash);
    settle(top);
    EXPECT_THAT(written(), testing::StartsWith(told));
  }
}

TEST_F(Ordered, ABlockAboveAnEarlierPlaceCanStillBeDisconnected) {
  const Entry& fork = grow(genesis, 2);
  const Entry& loser = grow(fork, 1);
  const Entry& top = grow(fork, 2);
  start(1);
  settle(loser);
  start(1, fork.parent->hash);
  settle(top);
  start(1, loser.hash);
  settle(top);
  EXPECT_EQ(written(), "-3+3+4");
}

TEST_F(Ordered, AStoredChainCannotShowThatACheckedBlockIsReplaced) {
  const Entry& named = grow(genesis, 3);
  start(4, named.hash);
  settle(named);
  start(4, named.hash);
  EXPECT_NO_THROW(settle(grow(*named.parent, 2)));
  settle(grow(named, 2));
  EXPECT_EQ(written(), "+4+5");
  stream.value().on_diagnosis({client::Status::fresh});
  EXPECT_THROW(settle(grow(*named.parent, 4)), InputError);
}

TEST_F(Ordered, AGapThatHasBeenFilledIsConnectedAfterTheBlockBelowIt) {
  start(1);
  const Entry& below = grow(genesis, 1);
  const Entry& top = grow(below, 3);
  gaps.add({2, 4});
  settle(top);
  EXPECT_EQ(written(), "+1(2..3)+4");
  gaps = {};
  start(std::nullopt, below.hash);
  EXPECT_EQ(needed, 2U);
  settle(top);
  EXPECT_EQ(written(), "+2+3+4");
}

TEST_F(Ordered, BlocksThatComeAfterTheirGapAreConnected) {
  start(1);
  const Entry& top = grow(genesis, 6);
  gaps.add({2, 5});
  settle(top);
  EXPECT_EQ(written(), "+1(2..4)+5+6");
  gaps.remove({4, 5});
  settle(top);
  EXPECT_EQ(written(), "-6-5(2..3)+4+5+6");
  gaps = {};
  start(1);
  written();
  settle(*top.parent);
  EXPECT_EQ(written(), "");
  settle(top);
  EXPECT_EQ(written(), "-6-5-4+2+3+4+5+6");
}

TEST_F(Ordered, LateBlocksUndoNothingBelowTheHeightThatWasNamed) {
  start(1);
  const Entry& top = grow(genesis, 8);
  gaps.add({2, 4});
  gaps.add({6, 7});
  settle(top);
  EXPECT_EQ(written(), "+1(2..3)+4+5(6..6)+7+8");
  start(6);
  settle(top);
  EXPECT_EQ(written(), "(6..6)+7+8");
  gaps = {};
  start();
  settle(top);
  EXPECT_EQ(written(), "-8-7+6+7+8");
}

TEST_F(Ordered, ABlockThatWasConnectedAgainOverAFilledGapNamesNoPlace) {
  start(1);
  const Entry& base = grow(genesis, 1);
  const Entry& top = grow(base, 4);
  gaps.add({2, 4});
  settle(top);
  gaps = {};
  settle(top);
  const Entry& next = grow(top, 1);
  settle(next);
  EXPECT_EQ(written(), "+1(2..3)+4+5-5-4+2+3+4+5+6");
  for (const Entry* named : {&top, top.parent}) {
    EXPECT_THAT([&] { start(std::nullopt, named->hash); },
                testing::ThrowsMessage<InputError>(
                    testing::EndsWith("height 2 on, and go on with --after " + base.hash.hex())));
  }
  start(std::nullopt, base.hash);
  settle(next);
  EXPECT_EQ(written(), "+2+3+4+5+6");
  start(std::nullopt, top.hash);
  settle(next);
  EXPECT_EQ(written(), "+6");
}

TEST_F(Ordered, AGapForWantOfAFileStaysUntilTheFileIsThere) {
  blocks = scratch / "";
  start(1);
  const Entry& top = grow(genesis, 2);
  write_file(runner::block_file(blocks, top.hash), {});
  stream.value().on_unavailable(*top.parent);
  settle(top);
  settle(top);
  EXPECT_EQ(written(), "(1..1)+2");
  write_file(runner::block_file(blocks, top.parent->hash), {});
  settle(top);
  EXPECT_EQ(written(), "-2+1+2");
}

TEST_F(Ordered, ByDefaultItBeginsWhereTheClientDoes) {
  start();
  const Entry& below = grow(genesis, 6);
  settle(below, 7);
  settle(grow(below, 2), 7);
  EXPECT_EQ(written(), "+7+8");
}

TEST_F(Ordered, ItBeginsThereTooIfMuchSettlesAtOnce) {
  start();
  settle(grow(genesis, 5), 3);
  EXPECT_EQ(written(), "+3+4+5");
}

TEST_F(Ordered, InAStateThatHadNoStreamItAsksForItsBlocks) {
  earlier_tip = 5;
  start();
  EXPECT_EQ(needed, 5U);
  settle(genesis);
  settle(grow(genesis, 6));
  EXPECT_EQ(written(), "+5+6");
}

TEST_F(Ordered, AMissingFileIsFetchedAgainOrElseIsAGap) {
  blocks = scratch / "";
  start(1);
  const Entry& top = grow(genesis, 2);
  EXPECT_LT(settle(top), top.work);
  stream.value().on_unavailable(*top.parent);
  EXPECT_LT(commit(), top.work);
  EXPECT_THAT(fetched, testing::ElementsAre(top.hash, top.parent->hash));
  EXPECT_EQ(written(), "");
  write_file(runner::block_file(blocks, top.hash), {});
  EXPECT_EQ(commit(), top.work);
  EXPECT_EQ(written(), "(1..1)+2");
}

TEST_F(Ordered, ABlockThatWasReplacedJustBelowAGapIsDisconnected) {
  start(1);
  const Entry& fork = grow(genesis, 1);
  settle(grow(fork, 1));
  gaps.add({2, 4});
  const Entry& root = cut_at(grow(fork, 1));
  settle(grow(root, 2));
  EXPECT_EQ(written(), "+1+2-2(2..3)+4");
}

TEST_F(Ordered, AGapThatHidesWhetherTheTopWasReplacedIsAnError) {
  start(1);
  const Entry& top = grow(genesis, 3);
  settle(top);
  gaps.add({2, 6});
  for (const size_t height : {3, 4, 5})
    EXPECT_THROW(settle(grow(cut_at(grow(genesis, height)), 3)), InputError) << height;
  settle(grow(cut_at(grow(top, 1)), 2));
  EXPECT_EQ(written(), "+1+2+3(4..5)+6");
}

TEST_F(Ordered, AForkBelowTheClientsHeadersWaitsForOlderOnes) {
  start(1);
  settle(grow(genesis, 3));
  const Entry& rival = grow(genesis, 3);
  settle(grow(cut_at(rival), 1));
  commit();
  EXPECT_EQ(written(), "+1+2+3");
  EXPECT_EQ(reaches, 1U);
  settle(grow(rival, 1));
  EXPECT_EQ(written(), "-3-2-1+1+2+3+4");
}

TEST_F(Ordered, ABlockThatTheStateDoesNotKnowNeedsItsHeightAndMustBeOnTheBestChain) {
  const Entry& top = grow(genesis, 3);
  EXPECT_THROW(start(std::nullopt, top.hash), InputError);
  start(4, top.hash);
  EXPECT_EQ(settle(grow(*top.parent, 2)), ledger::Work{}) << "that chain may be an old one";
  stream.value().on_diagnosis({client::Status::fresh});
  EXPECT_THROW(commit(), InputError);
  EXPECT_EQ(settle(*top.parent), ledger::Work{}) << "it is not fresh below an unchecked block";
  settle(grow(top, 2));
  EXPECT_EQ(written(), "+4+5");
}

TEST_F(Ordered, ATieIsNoVerdictOnTheReadersTop) {
  const Entry& fork = grow(genesis, 2);
  const Entry& named = grow(fork, 1);
  const Entry& rival = grow(fork, 1);
  for (const bool wins : {true, false}) {
    remove(scratch / "ordered");
    start(4, named.hash);
    stream.value().on_header(named);
    stream.value().on_diagnosis({client::Status::fresh});
    EXPECT_EQ(settle(rival), rival.work) << "the reader has as much";
    if (!wins) {
      EXPECT_THROW(settle(grow(rival, 1)), InputError);
      continue;
    }
    settle(grow(named, 1));
    EXPECT_EQ(written(), "+4");
  }
}

TEST_F(Ordered, InADeeperTieItStaysOnTheReadersBranch) {
  const Entry& fork = grow(genesis, 2);
  const Entry& own = grow(fork, 2);
  start(4, own.parent->hash);
  stream.value().on_header(own);
  stream.value().on_diagnosis({client::Status::fresh});
  EXPECT_LT(settle(grow(fork, 2)), own.work);
  stream.value().on_block(nullptr, own);
  EXPECT_EQ(commit(), own.work);
  EXPECT_EQ(written(), "+4");
}

TEST_F(Ordered, ASideBlockWithoutAHeaderDelaysTheVerdictUntilTheChainGrows) {
  const Entry& fork = grow(genesis, 2);
  const Entry& rival = grow(fork, 2);
  start(4, grow(fork, 1).hash);
  stream.value().on_announcement({.holdings = {.sides = {grow(fork, 2).hash}}});
  stream.value().on_diagnosis({client::Status::fresh});
  EXPECT_LT(settle(rival), rival.work);
  EXPECT_THROW(settle(grow(rival, 1)), InputError);
}

TEST_F(Ordered, WhatWentIntoAPipeIsRepeatedUnlessItsReaderTookItAll) {
  prints_to_a_file = false;
  const Entry& top = grow(genesis, 3);
  start(1);
  settle(*top.parent);
  EXPECT_EQ(written(), "+1+2");
  start(1);
  EXPECT_EQ(written(), "+1+2");
  stream.value().on_all_taken();
  start(1);
  settle(top);
  EXPECT_EQ(written(), "+3");
  start(1);
  EXPECT_EQ(written(), "+3");
}

TEST_F(Ordered, AStartWithAnUnknownBlockLeavesTheStoredStreamAlone) {
  start(1);
  const Entry& top = grow(genesis, 2);
  settle(top);
  written();
  start(5, grow(genesis, 4).hash);
  start(std::nullopt, top.hash);
  settle(grow(*top.parent, 2));
  EXPECT_EQ(written(), "-2+2+3");
}

TEST_F(Ordered, AFileThatWasMovedSinceThisRunWroteItIsNotFetchedAgain) {
  blocks = scratch / "";
  start(1);
  const Entry& top = grow(genesis, 1);
  stream.value().on_block(nullptr, top);
  settle(top);
  EXPECT_EQ(written(), "+1");
}

TEST_F(Ordered, AStreamOfTheFirstFormatGoesOn) {
  const Entry& top = grow(genesis, 2);
  const std::string line = fmt::format(
      R"({{"event":"connect","hash":"{}","height":2,"parent":"{}","time_ms":1,"seq":8}})",
      top.hash.hex(), top.parent->hash.hex());
  Bytes bytes;
  append_plain(bytes, runner::FormatTag{});
  append_plain(bytes, std::array<ledger::Height, 2>{2, 0});
  append_plain(bytes, top.work);
  bytes.push_back(1);
  append_plain(bytes, ConnectedChain::Link{top.hash, top.parent->hash, 2});
  append_plain(bytes, uint64_t{7});
  bytes.push_back(1);
  ledger::append_sized(bytes, bytes_of_text(line));
  append_plain(bytes, runner::checksum(bytes));
  write_file(scratch / "ordered", bytes);
  start(2);
  settle(grow(top, 1));
  EXPECT_THAT(lines, testing::ElementsAre(line, testing::EndsWith(R"("seq":9})")));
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

TEST_F(Ordered, ABlockOnlyAddsARecordAndARestartKnowsItsLine) {
  start(1);
  const Entry* top = &grow(genesis, 50);
  settle(*top);
  written();
  const Bytes before = read_file(scratch / "ordered");
  for (size_t count = 0; count < 3; ++count) settle(*(top = &grow(*top, 1)));
  const Bytes after = read_file(scratch / "ordered");
  EXPECT_TRUE(std::ranges::equal(before, std::span(after).first(before.size())));
  EXPECT_LT(after.size(), before.size() + 3 * size_t{128});
  const std::deque<std::string> unwritten = lines;
  start();
  EXPECT_EQ(lines, unwritten);
  settle(grow(*top->parent, 2));
  EXPECT_EQ(written(), "+51+52+53-53+53+54");
}

TEST_F(Ordered, OnlyTheLastRecordMayBeTorn) {
  start(1);
  const Entry& top = grow(genesis, 2);
  settle(*top.parent);
  const size_t last = file_size(scratch / "ordered") - 1;
  settle(top);
  Bytes whole = read_file(scratch / "ordered");
  whole.pop_back();  // That byte is written after the sync.
  for (size_t at = 0; at < whole.size(); at += 7) {
    Bytes bytes = whole;
    bytes[at] ^= 1;
    if (at >= last && at % 2 == 0) bytes.resize(at);
    write_file(scratch / "ordered", bytes);
    if (at < last) {
      EXPECT_THROW(start(), InputError) << at;
      continue;
    }
    start();
    EXPECT_EQ(needed, 2U) << at;
  }
}

TEST_F(Ordered, DamageToALastRecordThatWasPrintedIsNoTear) {
  for (const bool is_sealed : {true, false}) {
    // Release 0.6.0 left only the note to go by, and a kill leaves none of a pipe's lines.
    prints_to_a_file = !is_sealed;
    remove(scratch / "ordered");
    start(1);
    settle(grow(genesis, 1));
    written();
    Bytes bytes = read_file(scratch / "ordered");
    bytes[bytes.size() - 30] ^= 1;
    if (!is_sealed) bytes.pop_back();
    write_file(scratch / "ordered", bytes);
    EXPECT_THROW(start(), InputError) << is_sealed;
  }
}

TEST_F(Ordered, LinesThatTheirFileHasLostAreRepeatedThoughTheyWereNoted) {
  start(1);
  settle(grow(genesis, 2));
  written();
  start();
  EXPECT_EQ(written(), "");
  resize_file(scratch / "lines", 1);
  start();
  EXPECT_EQ(written(), "+1+2");
  stream.value().on_all_taken();
  resize_file(scratch / "lines", 0);
  start();
  EXPECT_EQ(written(), "") << "they were synced, so the reader has emptied the file";
}

TEST_F(Ordered, ANamedBlockWhoseHeaderIsStoredIsDisconnectedOnceItHasLost) {
  ledger::HeaderTree tree(ledger::ChainParams::regtest());
  const Entry* fork = transfer::grow(tree, tree.root(), 2);
  const Entry* loser = transfer::grow(tree, fork, 2, 1);
  const Entry* rival = transfer::grow(tree, fork, 2);
  stored = &tree;
  start(std::nullopt, loser->hash);
  stream.value().on_diagnosis({client::Status::fresh});
  settle(*rival);
  EXPECT_EQ(written(), "");
  settle(*transfer::grow(tree, rival, 1));
  EXPECT_EQ(written(), "-4-3+3+4+5");
}

// What a reader gives at each start, of the three ways in the manual.
enum class Gives : uint8_t { a_fixed_height, its_next_height, its_top };

class OrderedReader : public Ordered,
                      public testing::WithParamInterface<std::tuple<Gives, uint32_t>> {
 protected:
  static constexpr ledger::Height kFirst = 2;

  // Each tip in turn: the chain grows, or an earlier tip's branch overtakes it.
  std::vector<const Entry*> draw_tips() {
    std::minstd_rand dice(std::get<uint32_t>(GetParam()));
    std::vector<const Entry*> tips{&grow(base, 1)};
    while (tips.size() < 6) {
      const Entry* fork = tips[dice() % tips.size()];
      if (dice() % 2 == 0) fork = fork->parent;
      tips.push_back(&grow(*fork, tips.back()->height + 1 - fork->height));
    }
    return tips;
  }
  void restart() {
    const Gives gives = std::get<Gives>(GetParam());
    if (gives == Gives::its_top) return start(kFirst, stack.back());
    start(gives == Gives::a_fixed_height ? kFirst : kFirst + stack.size() - 1);
  }
  // All lines are written, but the reader is dead once it has taken `life` of them.
  void read(size_t& life) {
    for (const std::string& text : lines) {
      const auto line = nlohmann::json::parse(text);
      if (life == 0 || line["seq"] <= seq) continue;
      --life;
      seq = line["seq"];
      const bool connects = line["event"] == "connect";
      ASSERT_EQ(line[connects ? "parent" : "hash"], stack.back().hex()) << text;
      connects ? stack.push_back(ledger::Hash::from_hex(line["hash"].get<std::string>()).value())
               : stack.pop_back();
    }
    written();
  }

  const Entry& base = grow(genesis, kFirst - 1);
  std::vector<ledger::Hash> stack;
  uint64_t seq = 0;
};

TEST_P(OrderedReader, EndsWithTheBestChainThoughItDiesTwiceAtAnyLine) {
  const std::vector<const Entry*> tips = draw_tips();
  std::vector<ledger::Hash> best;
  for (const Entry* at = tips.back(); at != &genesis; at = at->parent)
    best.insert(best.begin(), at->hash);
  for (size_t death = 0, life = 0; life == 0; ++death) {
    SCOPED_TRACE(death);
    remove(scratch / "ordered");
    std::tie(stack, seq, life) = std::tuple(std::vector{base.hash}, 0, death);
    for (const auto run : {std::span(tips).first(4), std::span(tips).subspan(4, 1)}) {
      restart();
      for (const Entry* tip : run) settle(*tip);
      read(life);
      // With a hash, the client need not have noticed.
      if (std::get<Gives>(GetParam()) != Gives::its_top) stream.value().on_reader_gone();
    }
    restart();
    settle(*tips.back());
    size_t long_life = SIZE_MAX;
    read(long_life);
    ASSERT_EQ(stack, best);
  }
}
INSTANTIATE_TEST_SUITE_P(Seeds, OrderedReader,
                         testing::Combine(testing::Values(Gives::a_fixed_height,
                                                          Gives::its_next_height, Gives::its_top),
                                          testing::Range(1U, 7U)));

}  // namespace
}  // namespace tessera::client_cli
