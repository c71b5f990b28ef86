// Data that the releases stored.
#include "base/files.h"
#include "store/fixture.h"
#include "support/paths.h"

namespace tessera::store {
namespace {

const std::filesystem::path kSample = TESSERA_SOURCE_DIR "/tests/relay/store/release-0.1.0";
constexpr std::string_view kTip =
    "4f8a8d8be753645c605acc9f6a97bd2514ba4ad3efb0467e688675da60ff0c1f";
constexpr std::string_view kSnapshotDigest =
    "e557665b109c5348929f2db8ae7a89b8b1b601a68984410a8ccee6389cb3361b";
constexpr std::string_view kDigestAfterNextBlock =
    "6d17781085eb874fc67db674579cbc0b9a99ceed95329e0060ab3d36ce462794";

MemoryDisk disk_with(const std::filesystem::path& directory) {
  MemoryDisk disk;
  for (const auto& file : std::filesystem::directory_iterator(directory)) {
    disk.write(file.path().filename(), 0, read_file(file.path()));
    disk.sync(file.path().filename());
  }
  return disk;
}

class Migration : public testing::Test {
 protected:
  static Chain open(Disk& disk) {
    return {disk, ledger::ChainParams::regtest(), {.retain_blocks = 100, .batch_bytes = 200'000}};
  }
  static void expect_blocks(const Chain& chain) {
    EXPECT_EQ(chain.opened(), Opened::intact);
    EXPECT_EQ(chain.read_state().status, StoredState::Status::intact);
    EXPECT_EQ(chain.base().height, 314);
    EXPECT_EQ(chain.below_best(0).header.hash().hex(), kTip);
    EXPECT_EQ(chain.headers().validated.size(), 1 + 471 + 1);
    for (const Hash& block : held_by(chain)) ASSERT_TRUE(chain.load(block));
    const Snapshot snapshot = chain.snapshot().value();
    EXPECT_EQ(ledger::sha256(chain.read_snapshot(0, snapshot.size)).hex(), kSnapshotDigest);
  }
  void expect_coins(Chain& chain) const {
    ASSERT_THAT(chain.accept(next_), IsAccepted());
    EXPECT_EQ(chain.write_snapshot(next_->hash()).digest.hex(), kDigestAfterNextBlock);
  }

  MemoryDisk released_ = disk_with(kSample / "data");
  BlockPtr next_ = ledger::parse_block(read_file(kSample / "next-block")).block;
};

TEST_F(Migration, EverythingOpensFromAnyOfTheImages) {
  for (const char* gone : {"coins-older", "coins", "base-next"}) {
    released_.remove(gone);
    MemoryDisk disk = released_;
    Chain chain = open(disk);
    expect_blocks(chain);
    EXPECT_EQ(chain.write_snapshot(chain.snapshot()->anchor.header.hash()).digest.hex(),
              kSnapshotDigest);
    expect_coins(chain);
  }
  released_.remove("snapshot");
  Chain from_the_base = open(released_);
  expect_coins(from_the_base);
}

TEST_F(Migration, SurvivesACrashAtAnyWriteAndThenIsDone) {
  MemoryDisk disk = released_;
  open(disk);
  const uint64_t changes = disk.changes() - released_.changes();
  ASSERT_GT(changes, 30);
  for (uint64_t cut = 0; cut < changes; ++cut) {
    SCOPED_TRACE(cut);
    disk = released_;
    for (const uint64_t after : {cut, cut % 17}) {
      disk.cut_power_after(after);
      survive_power_cut([&] { open(disk); });
      disk.crash(cut);
    }
    expect_blocks(open(disk));
    const uint64_t done = disk.changes();
    Chain chain = open(disk);
    EXPECT_EQ(disk.changes(), done + 1);  // The log is synced.
    expect_coins(chain);
  }
}

TEST_F(Migration, OnAFullDiskTheBlocksAreServedAndTheRestFollowsLater) {
  released_.set_capacity(released_.used());
  Chain chain = open(released_);
  expect_blocks(chain);
  EXPECT_THAT(chain.accept(next_).reason, testing::HasSubstr("full"));
  released_.set_capacity(MemoryDisk::kUnlimited);
  expect_coins(chain);
}

TEST_F(Migration, ItsSnapshotStartsANewRelay) {
  const Chain old = open(released_);
  MemoryDisk disk;
  Chain chain = open(disk);
  chain.receive_snapshot(0, old.read_snapshot(0, old.snapshot()->size));
  ASSERT_TRUE(chain.start_from_snapshot(Hash::from_hex(kSnapshotDigest).value()));
  for (const Hash& block : held_by(old)) chain.accept(old.load(block)->block());
  expect_coins(chain);
}

TEST(LaterReleases, TheirStoresOpenWholeAndTheirCoinDatabasesGoOn) {
  const std::filesystem::path samples = TESSERA_SOURCE_DIR "/tests/relay/store/later-releases";
  constexpr std::string_view kDigest =
      "ab030598a342587a2fc587e7bd7d265f61d8d53b77f36688034d87766f7df574";
  const Bytes next_blocks = read_file(samples / "next-blocks");
  const auto builds_nothing = [](std::string_view step) {
    EXPECT_THAT(step, testing::Not(testing::HasSubstr("building")));
  };
  const Options options{.batch_bytes = 2000, .on_step = builds_nothing};
  for (const auto& [release, base] : {std::pair("0.2.0", 351), {"0.3.0", 310}, {"6f7cb8e", 343}}) {
    SCOPED_TRACE(release);
    MemoryDisk disk = disk_with(samples / release);
    const std::vector<std::string> tables = disk.list("coindb-");
    for (const size_t height : {460, 470}) {
      Chain chain(disk, ledger::ChainParams::regtest(), options);
      EXPECT_EQ(chain.opened(), Opened::intact);
      EXPECT_EQ(chain.read_state().status, StoredState::Status::intact);
      EXPECT_EQ(chain.base().height, base);
      EXPECT_EQ(chain.below_best(0).height, height);
      EXPECT_EQ(chain.headers().validated.size(), 1 + height + 1);
      for (const Hash& block : held_by(chain)) ASSERT_TRUE(chain.load(block));
      const Snapshot snapshot = chain.snapshot().value();
      EXPECT_EQ(ledger::sha256(chain.read_snapshot(0, snapshot.size)).hex(), kDigest);
      EXPECT_EQ(chain.write_snapshot(snapshot.anchor.header.hash()).digest.hex(), kDigest);
      for (Reader in(next_blocks); !in.rest().empty();) {
        const ByteView block = in.take(in.get<uint32_t>());
        ASSERT_THAT(chain.accept(ledger::parse_block({block.begin(), block.end()}).block),
                    IsAccepted());
      }
    }
    EXPECT_NE(disk.list("coindb-"), tables);
  }
}

}  // namespace
}  // namespace tessera::store
