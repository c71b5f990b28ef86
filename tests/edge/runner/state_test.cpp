#include "runner/state.h"

#include "runner/chains.h"
#include "runner/stored.h"
#include "support/paths.h"
#include "transfer/header_chains.h"

namespace tessera::runner {
namespace {

ledger::Hash last_settled(const State& state) {
  return state.memory().record.values().settled.back().second;
}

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
  client::Deliveries record_up_to(size_t index) const {
    ledger::HeaderTree tree(kRegtest);
    for (const auto& block : chain) tree.add(block->header(), WallTime::max());
    return client::Deliveries::up_to(tree, *tree.find(chain[index]->hash()));
  }
  void copy_stored(std::string_view name) {
    create_directories(directory);
    copy(std::filesystem::path(TESSERA_SOURCE_DIR) / "tests/edge/runner" / name, directory,
         std::filesystem::copy_options::recursive);
    roster.relays = {{.id = 0}, {.id = 1}, {.id = 2}};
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
    state.save({.record = record_up_to(1),
                .relays = {{3, ticket, {1, 2, 3}, {0, 77}}, {.id = 4}},
                .downlink_bytes_per_s = 125e6,
                .served_day = std::chrono::sys_days(std::chrono::days(20'000)),
                .served_bytes = 77});
  }
  const State state(directory, roster);
  EXPECT_EQ(state.headers()->size(), 5);
  EXPECT_EQ(state.memory().tip, chain[2]->hash());
  EXPECT_EQ(last_settled(state), chain[1]->hash());
  EXPECT_EQ(state.memory().downlink_bytes_per_s, 125e6);
  EXPECT_EQ(state.memory().served_day.time_since_epoch().count(), 20'000);
  EXPECT_EQ(state.memory().served_bytes, 77);
  ASSERT_EQ(state.memory().relays.size(), 1) << "relay 4 is not on the roster";
  EXPECT_EQ(state.memory().relays[0].ticket->secret.k1, 11);
  EXPECT_EQ(state.memory().relays[0].vouchers, (std::vector<uint64_t>{0, 77}));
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
    const int next = ++bytes[offsetof(FormatTag, version)];
    write_file(file, bytes);
    EXPECT_THAT([&] { open(); }, Refuses(fmt::format("has format version {}", next)));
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

TEST_F(StateTest, OpensTheFirstReleasesStateWhole) {
  copy_stored("release-0.1.0/state");
  const auto tip =
      ledger::Hash::from_hex("2754e3d5f44729b65daeb53164a358902e870209951fc559e86cce933a9d188c");
  for (int run = 0; run < 2; ++run) {
    State state(directory, roster);
    EXPECT_EQ(state.headers()->size(), 15);
    EXPECT_EQ(state.memory().tip, tip);
    EXPECT_EQ(last_settled(state), tip);
    ASSERT_EQ(state.memory().relays.size(), 2);
    EXPECT_TRUE(state.memory().relays[1].ticket);
    state.save(state.memory());
  }
}

TEST_F(StateTest, OpensTheSecondReleasesStateWhole) {
  roster.relays = {{.id = 0}, {.id = 1}, {.id = 2}};
  for (const auto& [name, tip, tickets] :
       {std::tuple("confirmed", "4e898dad54b7c316c5cb9ece2abaa8bf2fae2461aa590556ab0a77604bd63c93",
                   2),
        std::tuple("provisional",
                   "5abff1fce3a40f5cb235d60729d0c978a25c7b7d19c3956931f5f78dfa29f5e3", 1)}) {
    copy(std::filesystem::path(TESSERA_SOURCE_DIR) / "tests/edge/runner/release-0.2.0" / name,
         scratch / name);
    const bool provisional = name == std::string_view("provisional");
    for (int run = 0; run < 2; ++run) {
      State state(scratch / name, roster);
      const client::Memory& memory = state.memory();
      // Of a claim, only the hashes of what was delivered are kept.
      EXPECT_EQ(state.headers()->size(), provisional ? 1 : 126);
      EXPECT_EQ(state.headers()->root()->height == 0, provisional);
      EXPECT_EQ(memory.tip, provisional ? std::nullopt : ledger::Hash::from_hex(tip));
      EXPECT_EQ(last_settled(state), ledger::Hash::from_hex(tip));
      EXPECT_EQ(memory.record.values().floor, ledger::Work{{provisional ? 0U : 1402U}});
      EXPECT_EQ(std::ranges::count_if(memory.relays,
                                      [](const auto& relay) { return relay.ticket.has_value(); }),
                tickets);
      state.save(memory);
    }
  }
}

TEST_F(StateTest, OpensTheThirdReleasesStateWholeWithItsHiddenAddress) {
  copy_stored("release-9eb7dc3/pool");
  const auto tip =
      ledger::Hash::from_hex("4c1bc733b537120d6ebd00b7e2d7603a472e61710a38cfc44fa76cebb894078f");
  for (int run = 0; run < 2; ++run) {
    State state(directory, roster);
    State hidden(directory / "hidden/127.0.3.1", roster);
    for (State* each : {&state, &hidden}) {
      EXPECT_EQ(each->headers()->size(), 32);
      EXPECT_EQ(each->memory().tip, tip);
      ASSERT_EQ(each->memory().relays.size(), 3);
      EXPECT_EQ(each->memory().relays[2].ticket.has_value(), each == &hidden);  // A pool has none.
      each->save(each->memory());
    }
    // The public address had no block above 20, and the user had them all.
    for (const ledger::Entry* entry : state.headers()->entries_from(20))
      EXPECT_TRUE(state.memory().record.was_delivered(*state.headers(), *entry)) << entry->height;
  }
}

TEST_F(StateTest, KeepsTheGapAndTheSideBlockOfTheFourthReleasesState) {
  copy_stored("release-6f7cb8e/gap");
  const auto tip =
      ledger::Hash::from_hex("5a05d95e3dcd641323e55e7220110a57e9581e71d5b54a0e68c4e860c5673039");
  for (int run = 0; run < 2; ++run) {
    State state(directory, roster);
    const ledger::HeaderTree& tree = *state.headers();
    const client::Deliveries& record = state.memory().record;
    EXPECT_EQ(state.memory().tip, tip);
    EXPECT_EQ(record.values().floor, ledger::Work{{0x34a}});
    EXPECT_THAT(record.values().gaps.ranges(), testing::ElementsAre(wire::Range{21, 224}));
    ASSERT_EQ(tree.entries_from(420).size(), 2);
    for (const ledger::Entry* entry : tree.entries_from(20)) {
      EXPECT_FALSE(record.owes(tree, *entry));
      EXPECT_EQ(record.was_delivered(tree, *entry), entry->height < 21 || entry->height > 223);
    }
    ASSERT_EQ(state.memory().relays.size(), 3);
    EXPECT_TRUE(state.memory().relays[2].ticket);
    state.save(state.memory());
  }
}

TEST_F(StateTest, StillOwesTheHistoryThatTheFourthReleaseWasKilledIn) {
  copy_stored("release-6f7cb8e/killed");
  for (int run = 0; run < 2; ++run) {
    State state(directory, roster);
    const ledger::HeaderTree& tree = *state.headers();
    ASSERT_EQ(tree.best()->height, 420);
    EXPECT_GE(tree.find(state.memory().tip.value())->height, 382);
    for (const ledger::Entry* entry : tree.entries_from(1))
      EXPECT_EQ(state.memory().record.owes(tree, *entry), entry->height >= 360);
    state.flush();  // That stores the converted record.
  }
  EXPECT_EQ(read_file(directory / "memory")[offsetof(FormatTag, version)], 3);
}

TEST_F(StateTest, ANewSnapshotChangesNothing) {
  prepare(5);
  State(directory, roster).save({.record = record_up_to(4)});
  ledger::HeaderTree tree(kRegtest);
  for (const auto& block : chain) tree.add(block->header(), WallTime::max());

  roster.snapshot = {tree.anchor_at(tree.find(chain[20]->hash()))};
  const State state(directory, roster);
  EXPECT_EQ(state.headers()->root()->height, 0);
  EXPECT_EQ(state.memory().tip, chain[4]->hash());
  EXPECT_EQ(last_settled(state), chain[4]->hash());
}

TEST_F(StateTest, AnotherTreeTakesOverOnlyWithItsFirstTip) {
  prepare(5);
  ledger::HeaderTree whole(kRegtest);
  ledger::HeaderTree window(kRegtest, whole.anchor_at(transfer::grow(whole, whole.root(), 900)));
  const ledger::Entry* tip = transfer::grow(window, window.root(), 10);
  for (const bool reaches_tip : {false, true}) {
    {
      State state(directory, roster);
      state.log().replace({window, *window.root()});
      if (reaches_tip) state.log().set_tip(tip->header);
      state.log().flush();
    }
    const State state(directory, roster);
    EXPECT_EQ(state.memory().tip, reaches_tip ? tip->hash : chain[4]->hash());
  }
  const State state(directory, roster);
  EXPECT_EQ(state.memory().record.values().floor, tip->work);
}

TEST_F(StateTest, ALongFileIsShortenedAndWhatIsOwedStaysOwed) {
  ledger::HeaderTree tree(kRegtest);
  const ledger::Entry* complete = transfer::grow(tree, tree.root(), 50);
  for (uint32_t tag = 1; tag < 1000; ++tag) transfer::grow(tree, complete, 1, tag);
  const ledger::Entry* tip = transfer::grow(tree, complete, size_t{2} * HeaderLog::kKeptHeights);
  const ledger::Entry* rival = transfer::grow(tree, tip->parent, 1, 1);
  {
    State state(directory, roster);
    for (const ledger::Entry* entry : tree.entries_from(1)) state.log().add(entry->header);
    state.log().set_tip(tip->header);
    state.save({.record = client::Deliveries::up_to(tree, *complete)});
  }
  const size_t before = file_size(headers);
  for (int run = 0; run < 2; ++run) {
    const State state(directory, roster);
    EXPECT_EQ(state.headers()->size(), HeaderLog::kKeptHeights + 2);
    EXPECT_EQ(state.headers()->find(tip->hash)->work, tip->work);
    EXPECT_NE(state.headers()->find(rival->hash), nullptr);
    EXPECT_EQ(state.memory().tip, tip->hash);
    EXPECT_EQ(state.memory().record.first_unsettled(*state.headers(), *tip), 51);
    EXPECT_LT(file_size(headers), before / 2);
  }
}

}  // namespace
}  // namespace tessera::runner
