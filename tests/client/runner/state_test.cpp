#include "runner/state.h"

#include "runner/chains.h"
#include "runner/stored.h"

namespace tessera::runner {
namespace {

class StateTest : public testing::Test {
 protected:
  // Makes each of the first `count` blocks the tip in turn, and returns the file's size after each.
  std::vector<size_t> advance(State& state, size_t count) {
    std::vector<size_t> sizes;
    for (size_t i = 0; i < count; ++i) {
      state.log().add(chain[i]->header());
      state.log().set_tip(chain[i]->header());
      state.log().flush();
      sizes.push_back(file_size(headers));
    }
    return sizes;
  }
  std::vector<size_t> prepare(size_t count) {
    State state(directory, roster);
    return advance(state, count);
  }
  void open() { State(directory, roster); }

  Scratch scratch;
  std::filesystem::path directory = scratch / "a/state";
  std::filesystem::path headers = directory / "headers";
  wire::Roster roster{.chain = kRegtest, .relays = {{.id = 3}}};
  std::vector<ledger::BlockPtr> chain = small_miner().prefix();
};

TEST_F(StateTest, KeepsEverythingAndKeepsTicketsPrivate) {
  const wire::Session ticket{{7, 8, 9, 0}, {10, 11}};
  {
    State state(directory, roster);
    advance(state, 3);
    state.log().add(chain[3]->header());
    state.save({.complete = chain[1]->hash(),
                .relays = {{3, ticket, {1, 2, 3}}, {.id = 4}},
                .downlink_bytes_per_s = 125e6});
  }
  const State state(directory, roster);
  EXPECT_EQ(state.headers()->size(), 5);
  EXPECT_EQ(state.memory().tip, chain[2]->hash());
  EXPECT_EQ(state.memory().complete, chain[1]->hash());
  EXPECT_EQ(state.memory().downlink_bytes_per_s, 125e6);
  ASSERT_EQ(state.memory().relays.size(), 1) << "relay 4 is not on the roster";
  EXPECT_EQ(state.memory().relays[0].ticket->secret.k1, 11);
  EXPECT_EQ(state.memory().relays[0].announcement, (Bytes{1, 2, 3}));
  EXPECT_EQ(status(directory / "memory").permissions(),
            std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
}

TEST_F(StateTest, AWriteTornAnywhereLosesOnlyItself) {
  const auto sizes = prepare(3);
  const Bytes whole = read_file(headers);
  for (size_t cut = sizes[1]; cut < sizes[2]; cut += 7) {
    Bytes hole = whole;  // The write's end reached the disk, and its middle did not.
    hole[cut] ^= 1;
    for (const ByteView torn : {ByteView(whole).first(cut), ByteView(hole)}) {
      write_file(headers, torn);
      EXPECT_EQ(State(directory, roster).memory().tip, chain[1]->hash());
    }
  }
  prepare(4);
  EXPECT_EQ(State(directory, roster).memory().tip, chain[3]->hash());
}

TEST_F(StateTest, DamageToFlushedDataIsAnErrorAndIsLeftAlone) {
  const auto sizes = prepare(3);
  const Bytes whole = read_file(headers);
  for (size_t at = sizeof(FormatTag); at < sizes[1]; at += 11) {
    Bytes bytes = whole;
    bytes[at] ^= 1;
    write_file(headers, bytes);
    EXPECT_THAT([&] { open(); }, Refuses("headers is damaged")) << at;
    EXPECT_EQ(read_file(headers), bytes);
  }
}

TEST_F(StateTest, RefusesAnotherVersionOfEitherFile) {
  State(directory, roster).save({.downlink_bytes_per_s = 1});
  for (const auto& file : {headers, directory / "memory"}) {
    const Bytes good = read_file(file);
    Bytes bytes = good;
    bytes[offsetof(FormatTag, version)] = 2;
    write_file(file, bytes);
    EXPECT_THAT([&] { open(); }, Refuses("has format version 2"));
    EXPECT_EQ(read_file(file), bytes);
    write_file(file, good);
  }
}

TEST_F(StateTest, RefusesAnotherChain) {
  prepare(1);
  roster.chain = ledger::ChainParams::tessera();
  EXPECT_THAT([&] { open(); }, Refuses("another chain"));
}

TEST_F(StateTest, RefusesASecondUser) {
  const State first(directory, roster);
  EXPECT_THAT([&] { open(); }, Refuses("another client is using"));
}

TEST_F(StateTest, MovesToASnapshotOnlyIfThatHasMoreWork) {
  prepare(5);
  State(directory, roster).save({.complete = chain[4]->hash()});
  ledger::HeaderTree tree(kRegtest);
  for (const auto& block : chain) tree.add(block->header(), WallTime::max());

  roster.snapshot = {tree.anchor_at(tree.find(chain[2]->hash()))};
  EXPECT_EQ(State(directory, roster).memory().tip, chain[4]->hash());

  roster.snapshot = {tree.anchor_at(tree.find(chain[20]->hash()))};
  const State state(directory, roster);
  EXPECT_EQ(state.headers()->root()->hash, chain[20]->hash());
  EXPECT_EQ(state.memory().complete, chain[20]->hash());
}

}  // namespace
}  // namespace tessera::runner
