// What a relay makes of the data that it finds when it starts.
#include <fcntl.h>

#include "e2e/network.h"
#include "store/records.h"

namespace tessera::e2e {
namespace {

namespace fs = std::filesystem;
using Restart = Network;

std::map<fs::path, Bytes> contents_of(const fs::path& folder) {
  std::map<fs::path, Bytes> contents;
  for (const auto& file : fs::directory_iterator(folder)) contents[file] = read_file(file);
  return contents;
}

TEST_F(Restart, SavedBlocksSurviveACrashOfEveryRelay) {
  ASSERT_NO_FATAL_FAILURE(bring_up(2));
  const Follower witness(files_.roster_file());
  const miner::Mined saved = extend(3);
  for (const size_t relay : {0, 1}) crash(relay);
  for (const size_t relay : {0, 1}) start(relay);
  EXPECT_TRUE(Follower(files_.roster_file()).reaches(saved));
  EXPECT_TRUE(witness.reaches(extend()));
}

TEST_F(Restart, AnEmptiedRelayIsSilentUntilItHasResynced) {
  ASSERT_NO_FATAL_FAILURE(bring_up(2));
  const Follower witness(files_.roster_file());
  const miner::Mined saved = extend(20);
  ASSERT_TRUE(witness.hears_from(0, saved.hash));
  for (const size_t relay : {0, 1}) crash(relay);
  fs::remove_all(files_.data_dir(0));
  start(0);
  EXPECT_TRUE(witness.becomes("stale"));
  ASSERT_TRUE(eventually([&] { return !status(0).empty(); }));
  EXPECT_THAT(operate("status", 0), Exits(1, "silent: "));
  start(1);
  EXPECT_TRUE(advertises(0, saved.hash));
  crash(1);
  EXPECT_TRUE(Follower(files_.roster_file()).reaches(saved));
}

TEST_F(Restart, ARelayThatCannotReadItsStoreSaysSoAndLosesNothing) {
  ASSERT_NO_FATAL_FAILURE(bring_up(2));
  const miner::Mined saved = extend(3);
  for (const size_t relay : {0, 1}) crash(relay);
  // A folder in the file's place opens, and cannot be read.
  const fs::path log = files_.data_dir(0) / "blocks-00000001.log";
  const fs::path aside = scratch_ / "aside";
  fs::rename(log, aside);
  fs::create_directory(log);
  start(0);
  ASSERT_TRUE(
      eventually([&] { return status(0).dump().find("cannot read") != std::string::npos; }));
  EXPECT_THAT(operate("status", 0), Exits(1, "silent: it is opening its store"));
  EXPECT_THAT(operate("reload", 0), Exits(2, "it is opening its store"));
  EXPECT_THAT(relays_.at(0).stop(), Exits(0, "silent: it is opening its store"));

  start(0);
  ASSERT_TRUE(eventually([&] { return !status(0).empty(); }));
  ASSERT_EQ(renameat2(AT_FDCWD, aside.c_str(), AT_FDCWD, log.c_str(), RENAME_EXCHANGE), 0);
  EXPECT_TRUE(eventually([&] { return status(0)["tip"]["hash"] == saved.hash.hex(); }));
  EXPECT_THAT(relays_.at(0).err(), testing::Not(testing::HasSubstr("damaged")));
}

TEST_F(Restart, DataOfAnUnknownVersionIsRefusedAndLeftAlone) {
  ASSERT_NO_FATAL_FAILURE(bring_up(2));
  EXPECT_THAT(relays_.at(0).stop(), Succeeds());
  for (auto [file, bytes] : contents_of(files_.data_dir(0))) {
    if (bytes.size() < sizeof(store::Frame)) continue;
    auto frame = Reader(bytes).get<store::Frame>();
    ++frame.version;
    frame.checksum = frame.own_checksum();
    std::ranges::copy(bytes_of(frame), bytes.begin());
    write_file(file, bytes);
  }
  const auto before = contents_of(files_.data_dir(0));
  EXPECT_THAT(operate("run", 0), Exits(2, "has format version 3"));
  EXPECT_TRUE(contents_of(files_.data_dir(0)) == before);
}

TEST_F(Restart, DataOfAnotherChainIsRefusedAndLeftAlone) {
  ASSERT_NO_FATAL_FAILURE(bring_up(2));
  EXPECT_THAT(relays_.at(0).stop(), Succeeds());
  replace_in(files_.roster_file(), "\"tessera\"", "\"regtest\"");
  const auto before = contents_of(files_.data_dir(0));
  EXPECT_THAT(operate("run", 0), Exits(2, "another chain"));
  EXPECT_TRUE(contents_of(files_.data_dir(0)) == before);
}

TEST_F(Restart, OnlyARelayWithARetentionForgetsOldBlocks) {
  create(2);
  replace_in(files_.relay_file(0), "id = 0", "id = 0\nretain_blocks = 100");
  for (const size_t relay : {0, 1}) start(relay);
  submit_prefix();
  extend(350, 1000);
  ASSERT_NO_FATAL_FAILURE(restart_pruned({0}));
  ASSERT_TRUE(advertises(1, miner_->tip()));
  crash(1);
  start(1);
  ASSERT_TRUE(advertises(1, miner_->tip()));
  // A snapshot can be made at exactly the blocks that are held.
  EXPECT_THAT(operate("snapshot", 0, {"--depth", "99"}), Succeeds());
  EXPECT_THAT(operate("snapshot", 0, {"--depth", "300"}), Exits(2, "no block is held"));
  EXPECT_THAT(operate("snapshot", 1, {"--depth", "300"}), Succeeds());
  EXPECT_TRUE(Follower(files_.roster_file()).reaches(extend()));
}

TEST_F(Restart, ASecondCopyOfARelayDoesNotDisturbTheFirst) {
  ASSERT_NO_FATAL_FAILURE(bring_up(2));
  EXPECT_EQ(operate("run", 0).code, 2);
  EXPECT_TRUE(advertises(0, extend(1, 3000, {"--relay", "0"}).hash));
}

}  // namespace
}  // namespace tessera::e2e
