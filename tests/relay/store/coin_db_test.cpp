#include "store/coin_db.h"

#include <gtest/gtest.h>

#include <thread>

#include "store/flaky_disk.h"
#include "store/memory_disk.h"

namespace tessera::store {
namespace {

TEST(CoinDb, EveryVersionKeepsItsCoinsWhileTablesAreMerged) {
  for (const bool imported : {false, true}) {
    MemoryDisk disk;
    CoinDb db(disk, false);
    std::vector<ledger::OutPoint> written;
    std::vector<CoinDb::VersionPtr> versions;
    for (uint32_t number = 0; number < 10; ++number) {
      const ledger::Coin coin{.at = {ledger::sha256(bytes_of(number)), number}};
      const std::array changes{CoinDb::Change{&coin, true}};
      const bool in_two = imported && number == 0;
      if (in_two) db.write(changes, std::nullopt);
      versions.push_back(db.write(std::span(changes).first(in_two ? 0 : 1), coin.at.txid));
      written.push_back(coin.at);
    }
    for (size_t number = 0; number < versions.size(); ++number) {
      EXPECT_EQ(versions[number]->find(written).size(), number + 1);
      EXPECT_EQ(versions[number]->block(), written[number].txid);
    }
  }
}

// Three tables side by side in the last level, and above them one that spends every third coin.
class CoinTables : public testing::Test {
 protected:
  static constexpr uint32_t kEach = 300;

  CoinTables() {
    for (uint32_t number = 0; number < 3 * kEach; ++number)
      coins_.push_back({.at = {ledger::sha256(bytes_of(number)), number}});
    std::ranges::sort(coins_, {}, &ledger::Coin::at);
    std::vector<CoinDb::Change> made;
    std::vector<CoinDb::Change> spent;
    for (const ledger::Coin& coin : coins_) {
      made.push_back({&coin, true});
      made.size() % 3 == 0 ? spent.push_back({&coin, false}) : left_.push_back(coin.at);
    }
    CoinDb db(sound_, false);
    for (size_t table = 0; table < 3; ++table)
      db.write(std::span(made).subspan(table * kEach, kEach), std::nullopt);
    db.write(spent, ledger::Hash{});
  }

  // Returns whether it was refused. With `merge`, the tables are merged first.
  bool expect_right_or_refused(Disk& disk, bool merge) const {
    std::vector<ledger::OutPoint> seen;
    try {
      CoinDb db(disk, false);
      CoinDb::VersionPtr version = db.open();
      if (!version) return true;
      if (merge) version.reset();
      for (int write = 0; merge && write < 2; ++write) version = db.write({}, ledger::Hash{});
      version->for_each({}, [&](const ledger::Coin& coin) {
        seen.push_back(coin.at);
        return true;
      });
    } catch (const DiskError&) {
      return true;
    }
    EXPECT_TRUE(seen == left_) << seen.size() << " coins of " << left_.size();
    return false;
  }

  std::vector<std::string> tables() const {
    std::vector<std::string> names = sound_.list();
    std::erase_if(names, [](const std::string& name) { return !name.ends_with(".sst"); });
    return names;
  }

  MemoryDisk sound_;
  std::vector<ledger::Coin> coins_;
  std::vector<ledger::OutPoint> left_;
};

TEST_F(CoinTables, AFlippedByteAnywhereNeverHidesOrBringsBackACoin) {
  ASSERT_EQ(tables().size(), 4);
  for (const bool merge : {false, true}) {
    for (const std::string& name : tables()) {
      for (uint64_t offset = 100; offset < sound_.size(name); offset += 1500) {
        SCOPED_TRACE(testing::Message() << name << " at " << offset << ", merge " << merge);
        MemoryDisk disk = sound_;
        disk.write(name, offset, Bytes{static_cast<uint8_t>(~disk.read(name, offset, 1).at(0))});
        EXPECT_TRUE(expect_right_or_refused(disk, merge) || offset > 100);
      }
    }
  }
}

TEST_F(CoinTables, NorDoesAnyOneCallThatFails) {
  for (const bool merge : {false, true}) {
    for (uint64_t call = 0;; ++call) {
      SCOPED_TRACE(testing::Message() << "call " << call << ", merge " << merge);
      MemoryDisk disk = sound_;
      FlakyDisk flaky(disk, {.first_call = call});
      const bool refused = expect_right_or_refused(flaky, merge);
      if (flaky.struck()) continue;
      EXPECT_FALSE(refused);
      break;
    }
  }
}

TEST_F(CoinTables, OneThatIsCutWhileOpenIsDamage) {
  for (const std::string& name : tables()) {
    MemoryDisk disk = sound_;
    CoinDb db(disk, false);
    const CoinDb::VersionPtr version = db.open();
    disk.truncate(name, 5000);
    EXPECT_THROW(version->for_each({}, [](const ledger::Coin&) { return true; }), CoinDamage);
  }
}

// Each table spans all keys, so a merge must read them all.
class BackgroundMerges : public testing::Test {
 protected:
  void write() {
    std::vector<ledger::Coin> coins;
    for (const uint32_t end = count_ + 2000; count_ < end; ++count_)
      coins.push_back({.at = {ledger::sha256(bytes_of(count_)), count_}});
    std::ranges::sort(coins, {}, &ledger::Coin::at);
    std::vector<CoinDb::Change> changes;
    changes.reserve(coins.size());
    for (const ledger::Coin& coin : coins) changes.push_back({&coin, true});
    db_.write(changes, ledger::Hash{});
  }
  std::string oldest_table() const {
    const std::vector<std::string> names = disk_.list();
    return *std::ranges::find_if(names, [](const auto& name) { return name.ends_with(".sst"); });
  }

  MemoryDisk disk_;
  CoinDb db_{disk_, true};
  uint32_t count_ = 0;
};

TEST_F(BackgroundMerges, DamageThatOneMeetsOutlastsAReopening) {
  write();
  const std::string table = oldest_table();
  const uint64_t middle = disk_.size(table) / 2;
  disk_.write(table, middle, Bytes{static_cast<uint8_t>(~disk_.read(table, middle, 1).at(0))});
  const auto write_until_refused = [&] {
    for (int writes = 0; writes < 100; ++writes) {
      write();
      std::this_thread::sleep_for(std::chrono::milliseconds(writes));
    }
  };
  EXPECT_THROW(write_until_refused(), CoinDamage);
  db_.close();
  db_.open();
  EXPECT_THROW(write(), CoinDamage);
  db_.clear();
  EXPECT_NO_THROW(write());
}

}  // namespace
}  // namespace tessera::store
