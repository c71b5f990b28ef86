// Whatever a running store counts as held, a restart finds, and damage costs only what it hits.
#include <fmt/format.h>

#include "store/fixture.h"
#include "store/forwarding_disk.h"
#include "store/log_file.h"

namespace tessera::store {
namespace {

using testing::IsEmpty;
using testing::UnorderedElementsAreArray;

const std::string kLog = "blocks-00000001.log";
const std::string kIndex = "blocks-00000001.index";

struct Record {
  uint64_t offset;
  Frame frame;
};

std::vector<Record> records_of(const Disk& disk, const std::string& name) {
  std::vector<Record> all;
  for (uint64_t offset = 0; offset < disk.size(name);
       offset += sizeof(Frame) + all.back().frame.size) {
    all.push_back({offset, Reader(disk.read(name, offset, sizeof(Frame))).get<Frame>()});
  }
  return all;
}

// As the releases up to this one wrote it.
void make_version_1(Disk& disk, const std::string& name) {
  for (auto [offset, frame] : records_of(disk, name)) {
    frame.version = 1;
    frame.checksum = frame.own_checksum();
    disk.write(name, offset, bytes_of(frame));
  }
}

class LogDamage : public testing::Test {
 protected:
  LogDamage() { rig_.grow(8); }

  Chain& chain() { return *rig_.chain; }
  Records records() { return {rig_.disk, rig_.params, false}; }
  std::vector<Commit> commits() {
    const Records all = records();
    return LogFile(all, kLog).scan().commits;
  }
  uint64_t scrub() {
    const uint64_t before = chain().scrub_progress().faults_found;
    chain().scrub([](uint64_t) {});
    return chain().scrub_progress().faults_found - before;
  }
  void fetch_damaged() {
    for (const Hash& hash : chain().damaged()) {
      ASSERT_THAT(chain().accept(*std::ranges::find(rig_.blocks, hash, &ledger::Block::hash)),
                  IsAccepted());
    }
  }
  void expect_all() {
    EXPECT_THAT(held_by(chain()), UnorderedElementsAreArray(hashes_of(rig_.blocks)));
    for (const BlockPtr& block : rig_.blocks) EXPECT_TRUE(chain().load(block->hash()));
  }
  // Ends the first log, and gives it an index of version 1 with these.
  void index_as_of_old(std::span<const Commit> listed) {
    rig_.options.segment_bytes = 1;
    rig_.reopen().write_state(text("state"));
    rig_.chain.reset();
    Bytes index;
    append_plain(index, rig_.disk.size(kLog));
    append(index, encode(listed));
    records().replace(kIndex, {{RecordKind::index, index}});
    for (const std::string& name : rig_.disk.list("blocks-")) make_version_1(rig_.disk, name);
  }

  Rig rig_{Options{}};
};

TEST_F(LogDamage, TheScrubMendsAnyRecordOfTheNewestLog) {
  chain().write_state(text("state"));
  const MemoryDisk sound = rig_.disk;
  const BlockPtr next = rig_.miner.mine({.bytes = Rig::kBlockBytes}).block;
  for (const auto& [offset, frame] : records_of(sound, kLog)) {
    for (const uint64_t place : {offset + 17, offset + sizeof(Frame) + frame.size - 1}) {
      SCOPED_TRACE(place);
      rig_.chain.reset();
      rig_.disk = sound;
      rig_.reopen();
      flip(rig_.disk, kLog, place);
      EXPECT_EQ(scrub(), 1);
      fetch_damaged();
      EXPECT_EQ(scrub(), 0);
      rig_.blocks.push_back(next);
      ASSERT_THAT(chain().accept(next), IsAccepted());
      EXPECT_EQ(rig_.reopen().opened(), Opened::intact);
      EXPECT_EQ(chain().read_state().bytes, text("state"));
      expect_all();
      rig_.blocks.pop_back();
    }
  }
}

TEST_F(LogDamage, SpentCoinsAreWorkedOutAgain) {
  const Commit victim = commits().at(5);
  const Records all = records();
  const Bytes undo = all.read(kLog, victim.location.undo, RecordKind::undo).value();
  ASSERT_THAT(undo, testing::Not(IsEmpty()));
  flip(rig_.disk, kLog, victim.location.undo + sizeof(Frame));
  EXPECT_EQ(scrub(), 1);
  EXPECT_THAT(chain().damaged(), IsEmpty());
  const std::string next = "blocks-00000002.log";
  const Commit copy = LogFile(all, next).scan().commits.at(0);
  EXPECT_EQ(copy.hash, victim.hash);
  EXPECT_EQ(all.read(next, copy.location.undo, RecordKind::undo), undo);
}

TEST_F(LogDamage, ALogThatIsCutOrRemovedGetsNoMoreAndItsBlocksAreMissedAtOnce) {
  for (const bool removed : {false, true}) {
    const std::string newest = rig_.disk.list("blocks-").back();
    const uint64_t left = removed ? 0 : rig_.disk.size(newest) / 2;
    removed ? rig_.disk.remove(newest) : rig_.disk.truncate(newest, left);
    rig_.grow(2);
    EXPECT_EQ(rig_.disk.size(newest), left);
    EXPECT_THAT(chain().damaged(), testing::Not(IsEmpty()));
    fetch_damaged();
    EXPECT_EQ(rig_.reopen().opened(), Opened::intact);
    expect_all();
  }
}

// As with a bad sector under its last page, which must be read before it can be filled.
TEST_F(LogDamage, ALogThatTakesNoWritesIsEndedAtOnce) {
  struct Stuck final : ForwardingDisk {
    using ForwardingDisk::ForwardingDisk;
    void write(const std::string& name, uint64_t offset, ByteView bytes) override {
      if (name == bad) throw DiskError("Input/output error");
      ForwardingDisk::write(name, offset, bytes);
    }
    std::string bad;
  } disk(rig_.disk);
  rig_.chain.reset();
  {
    Chain chain(disk, rig_.params, rig_.options);
    disk.bad = kLog;
    rig_.blocks.push_back(rig_.miner.mine({.bytes = Rig::kBlockBytes}).block);
    EXPECT_FALSE(chain.accept(rig_.blocks.back()).block);
    EXPECT_THAT(chain.accept(rig_.blocks.back()), IsAccepted());
  }
  EXPECT_EQ(rig_.reopen().opened(), Opened::intact);
  expect_all();
}

TEST_F(LogDamage, AnIndexIsMendedThoughItsLogIsDamagedToo) {
  const Commit victim = commits().at(4);
  rig_.options.segment_bytes = 1;
  rig_.reopen().write_state(text("state"));
  flip(rig_.disk, kLog, victim.location.body);
  flip(rig_.disk, kIndex, 100);
  EXPECT_EQ(scrub(), 2);
  fetch_damaged();
  EXPECT_EQ(scrub(), 0);
  EXPECT_EQ(rig_.reopen().opened(), Opened::intact);
  expect_all();
}

TEST_F(LogDamage, AnOpeningLosesOnlyTheBlocksThatWereHit) {
  const MemoryDisk sound = rig_.disk;
  const std::vector<Commit> all = commits();
  for (const auto& [offset, frame] : records_of(sound, kLog)) {
    SCOPED_TRACE(offset);
    rig_.chain.reset();
    rig_.disk = sound;
    flip(rig_.disk, kLog, offset + 17);
    if (offset != all[7].location.body) flip(rig_.disk, kLog, all[7].location.body + 17);
    ASSERT_EQ(rig_.reopen().opened(), Opened::damaged);
    size_t fetched = 0;
    for (const BlockPtr& block : rig_.blocks) {
      if (chain().holds(block->hash())) continue;
      ++fetched;
      ASSERT_THAT(chain().accept(block), IsAccepted());
    }
    EXPECT_LE(fetched, 2);
    expect_all();
    rig_.reopen();
    expect_all();
  }
}

TEST_F(LogDamage, TheCallerIsToldWhichBlocksAreHeldAgain) {
  for (const uint64_t segment_bytes : {1 << 20, 1}) {  // In the newest log, and in an older one.
    Rig rig({.segment_bytes = segment_bytes});
    rig.grow(6);
    damage_block(rig.disk, *rig.blocks[4]);
    ASSERT_EQ(rig.reopen().held().size(), 4);
    const std::array<NewBlock, 2> run{{{rig.blocks[4]}, {rig.blocks[5]}}};
    EXPECT_THAT(rig.chain->accept_run(run), IsEmpty());
    EXPECT_THAT(rig.chain->accept(rig.blocks[4]).regained,
                testing::ElementsAre(rig.blocks[5]->header(), rig.blocks[6]->header(),
                                     rig.blocks[7]->header()));
    rig.grow(1);
    EXPECT_EQ(held_by(*rig.chain), hashes_of(rig.blocks));
  }
}

TEST_F(LogDamage, RecordsForgedInsideABlockAreNeverTaken) {
  const Records all = records();
  const BlockPtr invalid = rig_.miner.mine({.flaw = miner::Flaw::overpay}).block;
  const uint64_t start = rig_.disk.size(kLog);
  rig_.chain.reset();

  // The store does not look into a body that it reads, so this one is nothing but the forgery.
  const auto forged_at = static_cast<uint32_t>(start + sizeof(Frame));
  const Commit forged{invalid->header(), {}, {1, forged_at}};
  all.replace("forgery",
              {{RecordKind::body, invalid->bytes()}, {RecordKind::commit, encode({&forged, 1})}});
  Bytes body = rig_.disk.read("forgery", 0, rig_.disk.size("forgery"));
  body.resize(body.size() + 100);
  const Commit carrier{{}, {}, {1, static_cast<uint32_t>(start)}};
  const uint64_t commit_at = all.write(kLog, start, {RecordKind::body, body});
  const uint64_t end = all.write(kLog, commit_at, {RecordKind::commit, encode({&carrier, 1})});
  all.write(kLog, 0, {RecordKind::mark, bytes_of(end)});

  const MemoryDisk sound = rig_.disk;
  const uint64_t earlier = commits().at(6).location.undo;
  const std::vector<std::function<void()>> harms{[&] { flip(rig_.disk, kLog, start); },
                                                 [&] { flip(rig_.disk, kLog, commit_at); },
                                                 [&] { rig_.disk.truncate(kLog, commit_at - 50); }};
  for (const auto& harm : harms) {
    for (const bool also_earlier : {false, true}) {
      rig_.chain.reset();
      rig_.disk = sound;
      harm();
      if (also_earlier) flip(rig_.disk, kLog, earlier);
      EXPECT_EQ(held_by(rig_.reopen()), hashes_of(rig_.blocks));
    }
  }
}

TEST_F(LogDamage, LookAlikesInsideABlockCostNoOtherBlock) {
  const Records all = records();
  rig_.chain.reset();
  const Commit first = commits().front();
  all.replace("decoys", {{RecordKind::commit, encode({&first, 1})}});
  const uint64_t second = rig_.disk.size("decoys");
  all.write_frame("decoys", second, {.kind = RecordKind::body, .size = 1 << 20});
  const Bytes decoys = rig_.disk.read("decoys", 0, second + sizeof(Frame));

  uint64_t end = rig_.disk.size(kLog);
  for (const Bytes& body : {decoys, text("one"), text("two"), text("three")}) {
    const Commit commit{{}, {}, {1, static_cast<uint32_t>(end)}};
    end = all.write(kLog, all.write(kLog, end, {RecordKind::body, body}),
                    {RecordKind::commit, encode({&commit, 1})});
  }
  all.write(kLog, 0, {RecordKind::mark, bytes_of(end)});
  const std::vector<Commit> sound = commits();
  const auto body_of = [&](int from_end) { return sound.end()[-from_end].location.body; };

  const MemoryDisk whole = rig_.disk;
  const std::vector<std::vector<uint64_t>> harms{{sound[2].location.body},
                                                 {body_of(4)},
                                                 {sound[2].location.body, body_of(4) + 90},
                                                 {sound[2].location.body, body_of(1) - 1}};
  for (const std::vector<uint64_t>& places : harms) {
    rig_.disk = whole;
    for (const uint64_t place : places) flip(rig_.disk, kLog, place);
    EXPECT_EQ(commits().size(), sound.size() - places.size()) << places.back();
  }
}

TEST_F(LogDamage, AnOldIndexThatLeavesBlocksOutIsNotBelieved) {
  const MemoryDisk sound = rig_.disk;
  const std::vector<Commit> all = commits();
  for (size_t from = 0; from < all.size(); ++from) {
    for (const size_t to : {from + 1, all.size()}) {
      SCOPED_TRACE(fmt::format("{} to {}", from, to));
      rig_.chain.reset();
      rig_.disk = sound;
      std::vector<Commit> listed = all;
      listed.erase(listed.begin() + static_cast<int>(from), listed.begin() + static_cast<int>(to));
      index_as_of_old(listed);
      rig_.reopen().write_state(text("converted"));
      expect_all();
      EXPECT_EQ(records_of(rig_.disk, kIndex).at(0).frame.version, kFormatVersion);
      EXPECT_EQ(rig_.reopen().opened(), Opened::intact);
      expect_all();
    }
  }
}

TEST_F(LogDamage, BlocksThatAnOldIndexHidesBehindDamageComeBack) {
  const std::vector<Commit> all = commits();
  index_as_of_old(std::span(all).first(4));
  flip(rig_.disk, kLog, all[4].location.body + 17);
  EXPECT_EQ(rig_.reopen().accept(rig_.blocks[4]).regained.size(), all.size() - 5);
  expect_all();
}

TEST_F(LogDamage, ABlockWhoseSyncFailedIsWrittenAgainBeforeItCounts) {
  const BlockPtr block = rig_.miner.mine({.bytes = Rig::kBlockBytes}).block;
  rig_.disk.fail_device(true);
  ASSERT_EQ(chain().accept(block).kind, Outcome::Kind::unavailable);
  rig_.disk.end_process();
  rig_.disk.fail_device(false);
  ASSERT_TRUE(rig_.reopen().holds(block->hash()));
  rig_.disk.crash(0);
  EXPECT_TRUE(rig_.reopen().holds(block->hash()));
}

TEST_F(LogDamage, NothingIsAddedToALogOfTheOldVersion) {
  make_version_1(rig_.disk, kLog);
  const uint64_t size = rig_.disk.size(kLog);
  rig_.reopen().write_state(text("state"));
  EXPECT_EQ(rig_.disk.size(kLog), size);
  EXPECT_EQ(records_of(rig_.disk, rig_.disk.list("blocks-").back()).at(0).frame.version, 2);
}

}  // namespace
}  // namespace tessera::store
