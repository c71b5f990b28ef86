#include "base/durable.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <mutex>
#include <thread>

#include "support/scratch.h"

namespace {

// What stands in for the kernel's syncs, while a test sets it. It returns whether the sync passes.
std::mutex device_mutex;
std::function<bool(int descriptor)> device;

int sync_by(long call, int descriptor) {
  const std::lock_guard lock(device_mutex);
  if (!device || device(descriptor)) return static_cast<int>(syscall(call, descriptor));
  errno = EIO;
  return -1;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int descriptor) { return sync_by(SYS_fsync, descriptor); }
extern "C" int fdatasync(int descriptor) { return sync_by(SYS_fdatasync, descriptor); }
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

namespace tessera {
namespace {

namespace fs = std::filesystem;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;
using testing::UnorderedElementsAre;

class Durable : public testing::Test {
 protected:
  Durable() {
    fs::create_directory(home);
    device = [this](int descriptor) {
      const fs::path path = fs::read_symlink(fmt::format("/proc/self/fd/{}", descriptor));
      if (path != failing) synced.push_back(path);
      return path != failing;
    };
  }
  ~Durable() override { device = nullptr; }

  std::vector<std::string> names() const {
    std::vector<std::string> found;
    for (const auto& entry : fs::directory_iterator(home)) found.push_back(entry.path().filename());
    return found;
  }

  Scratch scratch;
  fs::path home = fs::canonical(scratch / ".") / "home";
  fs::path failing;
  std::vector<fs::path> synced;
};

TEST_F(Durable, WhatAFailedSyncHasLostIsWrittenAgainByTheNext) {
  Folder folder(home);
  DurableFile file(folder, "log");
  file.write(0, bytes_of_text("first"));
  file.sync();
  file.write(5, bytes_of_text(" taken back"));
  file.truncate(6);
  file.write(6, bytes_of_text("second"));
  failing = home / "log";
  EXPECT_THAT([&] { file.sync(); }, ThrowsMessage<std::system_error>(HasSubstr("home/log")));
  fs::resize_file(failing, 5);  // The pages leave the cache.
  failing.clear();
  file.write(12, bytes_of_text(" third"));
  file.sync();
  EXPECT_EQ(read_text(home / "log"), "first second third");
}

TEST_F(Durable, OnlyTheNewestContentOfAPlaceIsWrittenAgain) {
  const auto bytes_written = [] {
    const std::string counts = read_text("/proc/thread-self/io");
    return std::stoull(counts.substr(counts.find("wchar:") + 6));
  };
  constexpr size_t kRecordBytes = 100'000;
  Folder folder(home);
  DurableFile file(folder, "record");
  failing = home / "record";
  for (uint8_t version = 1; version <= 20; ++version) {
    file.write(0, Bytes(kRecordBytes, version));
    EXPECT_THROW(file.sync(), std::system_error);
  }
  failing.clear();
  const uint64_t before = bytes_written();
  file.sync();
  EXPECT_EQ((bytes_written() - before) / kRecordBytes, 1U);
  EXPECT_EQ(read_file(home / "record"), Bytes(kRecordBytes, 20));
}

TEST_F(Durable, NoSyncPassesBeforeTheFilesNameIsDurable) {
  Folder folder(home);
  DurableFile file(folder, "log");
  for (const fs::path& each : {home, home.parent_path()}) {
    failing = each;
    EXPECT_THROW(file.sync(), std::system_error);
    EXPECT_THROW(file.sync(), std::system_error);
  }
  failing.clear();
  synced.clear();
  file.sync();
  EXPECT_THAT(synced, UnorderedElementsAre(home / "log", home, home.parent_path()));
  synced.clear();
  file.sync();
  EXPECT_THAT(synced, ElementsAre(home / "log"));
  DurableFile(folder, "new").sync();
  EXPECT_THAT(synced, Contains(home));
}

TEST_F(Durable, AFailedRenameIsMadeGoodByTheNextSyncOfAnyFile) {
  Folder folder(home);
  DurableFile file(folder, "log");
  file.sync();
  failing = home;
  EXPECT_THROW(folder.replace("other", bytes_of_text("new")), std::system_error);
  EXPECT_THROW(file.sync(), std::system_error);
  failing.clear();
  file.sync();
  EXPECT_THAT(names(), UnorderedElementsAre("log", "other"));
}

TEST_F(Durable, AFileWithTheRightBytesIsSyncedAllTheSame) {
  failing = home;
  EXPECT_THROW(keep_file(home / "roster", bytes_of_text("two")), std::system_error);
  ASSERT_EQ(read_text(home / "roster"), "two");
  EXPECT_THROW(keep_file(home / "roster", bytes_of_text("two")), std::system_error);
  failing.clear();
  synced.clear();
  keep_file(home / "roster", bytes_of_text("two"));
  EXPECT_THAT(synced, testing::IsSupersetOf({home / "roster", home}));
  keep_file(home / "roster", bytes_of_text("3"));
  EXPECT_EQ(read_text(home / "roster"), "3");
}

TEST_F(Durable, ADirectoryThatIsThereAlreadyIsSyncedToo) {
  failing = home;
  EXPECT_THROW(make_directory(home / "state"), std::system_error);
  failing.clear();
  synced.clear();
  make_directory(home / "state");
  EXPECT_THAT(synced, UnorderedElementsAre(home / "state", home));
}

TEST_F(Durable, OnlyTheDraftsOfDeadWritersAreRemoved) {
  const auto touch = [&](const char* name) {
    return Descriptor(checked(creat((home / name).c_str(), 0600), name));
  };
  const Descriptor alive = touch(".block.7.partial");
  checked(flock(alive.get(), LOCK_EX), "flock");
  touch(".notes.partial");
  touch("notes.7.partial");
  touch(".key.12.partial");
  make_directory(home);
  EXPECT_THAT(names(),
              UnorderedElementsAre(".block.7.partial", ".notes.partial", "notes.7.partial"));
  touch(".key.12.partial");
  write_file(home / "roster", {});
  EXPECT_THAT(names(), testing::Not(Contains(".key.12.partial")));
}

TEST_F(Durable, WritersInOneFolderLeaveEachOthersDraftsAlone) {
  device = nullptr;
  {
    std::vector<std::jthread> writers;
    for (const char* name : {"a", "a", "b", "c"}) {
      writers.emplace_back([&, name] {
        for (int round = 0; round < 50; ++round)
          EXPECT_NO_THROW(write_file(home / name, bytes_of_text(name)));
      });
    }
  }
  EXPECT_THAT(names(), UnorderedElementsAre("a", "b", "c"));
}

}  // namespace
}  // namespace tessera
