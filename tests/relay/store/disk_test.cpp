#include <fstream>
#include <thread>

#include "base/error.h"
#include "store/bad_places.h"
#include "store/disk_file_system.h"
#include "store/fixture.h"
#include "store/flaky_disk.h"
#include "store/forwarding_disk.h"
#include "store/slot_file.h"

namespace tessera::store {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class RealDisk : public testing::Test {
 protected:
  RealDisk() {
    std::string pattern = testing::TempDir() + "tessera-store-XXXXXX";
    root_ = ::mkdtemp(pattern.data());
  }
  ~RealDisk() override { std::filesystem::remove_all(root_); }

  std::filesystem::path root_;
};

TEST_F(RealDisk, HoldsTheSameBytesAsTheDiskInMemory) {
  Options options = small_files();
  options.retain_blocks = 5;
  Rig rig(options);
  rig.grow(20);
  const auto disk = open_directory(root_ / "new" / "data");
  {
    Chain chain(*disk, rig.params, options);
    for (const BlockPtr& block : rig.blocks) ASSERT_THAT(chain.accept(block), IsAccepted());
  }
  ASSERT_EQ(disk->list(), rig.disk.list());
  for (const std::string& name : disk->list()) {
    EXPECT_EQ(disk->size(name), rig.disk.size(name)) << name;
    if (name.starts_with("coindb-")) continue;  // RocksDB gives each database a random name.
    EXPECT_EQ(disk->read(name, 0, 1 << 20), rig.disk.read(name, 0, 1 << 20)) << name;
  }
  std::ofstream(root_ / "new" / "data" / "blocks-notes.txt") << "an operator's own file";
  const Chain chain(*disk, rig.params, options);
  EXPECT_EQ(chain.opened(), Opened::intact);
  EXPECT_EQ(held_by(chain), held_by(*rig.chain));
}

TEST_F(RealDisk, HasOneUserAtATime) {
  auto first = open_directory(root_);
  EXPECT_THAT([&] { open_directory(root_); }, ThrowsMessage<InputError>(HasSubstr("in use")));
  first.reset();
  EXPECT_NO_THROW(open_directory(root_));
}

TEST_F(RealDisk, NamesWhatItCannotUse) {
  std::ofstream(root_ / "file") << "x";
  EXPECT_THAT([&] { open_directory(root_ / "file"); },
              ThrowsMessage<InputError>(HasSubstr("/file")));
  std::filesystem::create_directory(root_ / "folder");
  EXPECT_THAT([&] { open_directory(root_)->write("folder", 0, text("x")); },
              ThrowsMessage<DiskError>(HasSubstr("/folder")));
}

TEST_F(RealDisk, AnErrorIsNeitherTheEndOfAFileNorAnEmptyDirectory) {
  const auto disk = open_directory(root_ / "data");
  EXPECT_THAT(disk->read("missing", 0, 10), testing::IsEmpty());
  std::filesystem::create_directory(root_ / "data" / "folder");  // It opens, and pread fails.
  EXPECT_THAT([&] { disk->read("folder", 0, 10); }, ThrowsMessage<DiskError>(HasSubstr("/folder")));
  std::filesystem::remove_all(root_ / "data");
  EXPECT_THROW(disk->list(), DiskError);
}

TEST(BadPlaces, APageIsLostOnlyOnceItHasFailedOftenAndForLong) {
  const Instant start{};
  const Instant late = start + BadPlaces::kPatience;
  BadPlaces places;
  for (int tries = 0; tries < 100; ++tries) EXPECT_FALSE(places.on_failed("a", 5000, start));
  EXPECT_FALSE(places.on_failed("a", 5000, late - 1ns));
  EXPECT_FALSE(places.on_failed("a", 9000, late));
  EXPECT_FALSE(places.on_failed("b", 5000, late));
  places.on_read("a", 0, 4096);
  EXPECT_TRUE(places.on_failed("a", 4096, late));

  places.on_read("a", 0, 4097);
  EXPECT_FALSE(places.on_failed("a", 5000, late));
  EXPECT_FALSE(places.on_failed("a", 5000, late + 1h));
  EXPECT_TRUE(places.on_failed("a", 5000, late + 1h));
}

// As RocksDB does: each thread writes files of its own, and all read the same ones.
TEST_F(RealDisk, ServesAsAFileSystemForSeveralThreadsUntilOneThrows) {
  const auto disk = open_directory(root_, Syncs::skipped);
  disk->write("db-old", 0, text("table"));
  DiskFileSystem files(*disk, "db-");
  std::unique_ptr<rocksdb::FSRandomAccessFile> old;
  ASSERT_TRUE(files.NewRandomAccessFile("/old", {}, &old, nullptr).ok());
  const auto on_four_threads = [](const std::function<void(const std::string&)>& work) {
    std::vector<std::jthread> threads;
    for (const char* name : {"a", "b", "c", "d"}) threads.emplace_back(work, name);
  };

  on_four_threads([&](const std::string& name) {
    std::array<char, 8> scratch{};
    rocksdb::Slice read;
    std::unique_ptr<rocksdb::FSWritableFile> copy;
    ASSERT_TRUE(old->Read(0, scratch.size(), {}, &read, scratch.data(), nullptr).ok());
    ASSERT_TRUE(files.NewWritableFile("/new-" + name, {}, &copy, nullptr).ok());
    ASSERT_TRUE(copy->Append(read, {}, nullptr).ok() && copy->Sync({}, nullptr).ok());
    ASSERT_TRUE(files.RenameFile("/new-" + name, "/" + name, {}, nullptr).ok());
    EXPECT_EQ(disk->read("db-" + name, 0, 8), text("table"));
    disk->write("db-spare-" + name, 0, text("log"));
    std::vector<std::string> names;
    uint64_t size = 0;
    std::unique_ptr<rocksdb::FSSequentialFile> log;
    EXPECT_TRUE(files.GetChildren("/", {}, &names, nullptr).ok());
    EXPECT_THAT(names, testing::Contains("spare-" + name));
    EXPECT_TRUE(files.FileExists("/old", {}, nullptr).ok());
    EXPECT_TRUE(files.GetFileSize("/old", {}, &size, nullptr).ok() && size == 5);
    ASSERT_TRUE(files.NewSequentialFile("/spare-" + name, {}, &log, nullptr).ok());
    EXPECT_TRUE(log->Read(scratch.size(), {}, &read, scratch.data(), nullptr).ok());
    EXPECT_TRUE(files.DeleteFile("/spare-" + name, {}, nullptr).ok());
    files.rethrow();
  });
  on_four_threads([&](const std::string& name) {
    EXPECT_FALSE(files.read([](const Disk&) { throw PowerCut{}; }).ok());
    EXPECT_FALSE(files.DeleteFile("/" + name, {}, nullptr).ok());
    EXPECT_THROW(files.rethrow(), PowerCut);
  });
  EXPECT_THAT(disk->list(), testing::SizeIs(5));
}

TEST(MemoryDisk, ACrashKeepsSyncedBytesAndDrawsTheFateOfOthers) {
  std::set<Bytes> outcomes;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    MemoryDisk disk;
    disk.write("file", 0, text("a"));
    disk.sync("file");
    disk.write("file", 1, text("bc"));
    disk.write("file", 3, text("d"));
    disk.crash(seed);
    outcomes.insert(disk.read("file", 0, 10));
    EXPECT_EQ(disk.read("file", 0, 1), text("a"));
  }
  EXPECT_THAT(outcomes,
              testing::IsSupersetOf({text("a"), text("ab"), text("abcd"), Bytes{'a', 0, 0, 'd'}}));
}

TEST(SlotFile, IsReplacedIfItCannotBeWrittenInPlace) {
  const ledger::ChainParams params = Rig().params;
  for (uint64_t call = 0; call < 12; ++call) {
    MemoryDisk disk;
    FlakyDisk flaky(disk, {.first_call = call});
    SlotFile file(flaky, params, "slots");
    for (const std::string_view record : {"one", "two", "three", "four"}) {
      file.write(bytes_of_text(record));
      MemoryDisk crashed = disk;
      crashed.crash(call);
      EXPECT_EQ(SlotFile(crashed, params, "slots").read(), text(record)) << call;
    }
    EXPECT_TRUE(flaky.struck());
  }
}

// Or the disk would keep each failed write, to repeat it at every sync.
TEST(SlotFile, LetsGoOfAFileThatFailsAlsoIfNoOtherCanTakeItsPlace) {
  struct Watched : ForwardingDisk {
    using ForwardingDisk::ForwardingDisk;
    MOCK_METHOD(void, release, (const std::string&), (override));
  };
  MemoryDisk disk;
  Watched watched(disk);
  EXPECT_CALL(watched, release).Times(testing::AnyNumber());
  const ledger::ChainParams params = Rig().params;
  SlotFile file(watched, params, "slots");
  file.write(text("one"));
  disk.fail_device(true);
  EXPECT_CALL(watched, release("slots")).Times(testing::AtLeast(1));
  EXPECT_THROW(file.write(text("two")), DiskError);
}

TEST(MemoryDisk, WhatADeadProcessFailedToSyncIsShownButNeverWritten) {
  for (const bool dies : {false, true}) {
    MemoryDisk disk;
    disk.write("file", 0, text("a"));
    disk.sync("file");
    disk.fail_device(true);
    disk.write("file", 1, text("b"));
    EXPECT_THROW(disk.sync("file"), DiskError);
    if (dies) disk.end_process();
    disk.fail_device(false);
    disk.sync("file");
    EXPECT_EQ(disk.read("file", 0, 10), text("ab"));
    disk.crash(0);
    EXPECT_EQ(disk.read("file", 0, 10), text(dies ? "a" : "ab"));
  }
}

TEST(SlotFile, ASlotThatOnlyTheCacheHasDoesNotCount) {
  const ledger::ChainParams params = Rig().params;
  MemoryDisk disk;
  SlotFile file(disk, params, "slots");
  file.write(text("one"));
  disk.fail_device(true);
  EXPECT_THROW(file.write(text("two")), DiskError);
  disk.end_process();
  EXPECT_EQ(SlotFile(disk, params, "slots").read(), text("one"));
}

TEST(Drafts, ThatACrashHasLeftAreRemovedAndNoOtherFile) {
  Rig rig;
  for (const char* name : {"blocks-00000001.index.new", "headers-0000000007.new", "scrub.new",
                           "coins.new", "snapshot-received.new", "slots.new", "relay.toml.new"})
    rig.disk.write(name, 0, text("half"));
  rig.reopen();
  SlotFile(rig.disk, rig.params, "slots").write(text("one"));
  std::vector<std::string> drafts = rig.disk.list();
  std::erase_if(drafts, [](const std::string& name) { return !name.ends_with(".new"); });
  EXPECT_THAT(drafts, testing::ElementsAre("relay.toml.new"));
}

// An open file would keep its file system from being made read-only.
TEST_F(RealDisk, KeepsAFileOpenFromItsFirstChangeToItsSyncAndNoLonger) {
  const auto open_files = [&] {
    return std::ranges::count_if(
        std::filesystem::directory_iterator("/proc/self/fd"),
        [&](auto& fd) { return read_symlink(fd).parent_path() == canonical(root_); });
  };
  const auto disk = open_directory(root_);
  disk->write("file", 0, text("a"));
  disk->start_sync("file");
  EXPECT_EQ(open_files(), 1);
  disk->sync("file");
  EXPECT_EQ(open_files(), 0);
  Rig rig;
  rig.grow(20);
  Chain chain(*disk, rig.params, rig.options);
  for (const BlockPtr& block : rig.blocks) ASSERT_THAT(chain.accept(block), IsAccepted());
  ASSERT_THAT(disk->list("coindb-"), testing::Not(testing::IsEmpty()));
  EXPECT_EQ(open_files(), 0);
}

}  // namespace
}  // namespace tessera::store
