// The coin set after one block, on disk, in RocksDB.
//
// Each write is one sorted table that also names the block, and RocksDB takes it whole or not at
// all. So there is no write-ahead log to replay, and a power cut leaves the coins of some block.
// Opening writes nothing, and so works on a full disk. Memory is about half a byte a coin.
//
// Tables are merged in the background. A merge leaves room on the disk for blocks, and one that
// fails is not tried again before a later write. If it has met damage, each write checks its tables
// first, and throws CoinDamage for as long as that shows.
#pragma once

#include <atomic>
#include <functional>

#include "base/workers.h"
#include "ledger/coin.h"
#include "store/disk.h"

namespace rocksdb {
class DB;
class Snapshot;
}  // namespace rocksdb

namespace tessera::store {

// The coins cannot be had from the database as it is open. If it is opened anew and they still
// cannot, it must be built again.
class CoinDamage : public DiskError {
 public:
  using DiskError::DiskError;
};

// One thread at a time may call it. Everything here may throw DiskError or CoinDamage.
class CoinDb {
  struct Instance;
  class MergeWatch;

 public:
  // What the database held at one moment. Safe to use from several threads.
  class Version {
   public:
    explicit Version(std::shared_ptr<Instance> instance);
    Version(const Version&) = delete;
    ~Version();

    // Nothing while an import is unfinished.
    std::optional<ledger::Hash> block() const;
    std::vector<ledger::Coin> find(std::span<const ledger::OutPoint> outpoints) const;
    // The same on several threads. It finds only some if it is stopped.
    std::vector<ledger::Coin> find(std::span<const ledger::OutPoint> outpoints, Workers& readers,
                                   const std::stop_token& stop) const;
    // In order, for as long as `visit` returns true.
    void for_each(const ledger::OutPoint& from,
                  const std::function<bool(const ledger::Coin&)>& visit) const;

   private:
    std::shared_ptr<Instance> instance_;
    const rocksdb::Snapshot* snapshot_ = nullptr;
  };
  using VersionPtr = std::shared_ptr<const Version>;

  struct Change {
    const ledger::Coin* coin = nullptr;
    bool exists = false;
  };

  // Without `threads`, tables are merged inside write(), and the same calls give the same writes.
  // The names of its files start with `prefix`.
  CoinDb(Disk& disk, bool threads, std::string prefix = "coindb-");

  // Null if there is no database.
  VersionPtr open();
  // `changes` are in order of their outpoints, one for each. Without `block` they are a part of an
  // import into an empty database, and there must be some.
  VersionPtr write(std::span<const Change> changes, const std::optional<ledger::Hash>& block);
  // No Version may be in use during these. After close(), open() reads from the device.
  void close();
  void clear();
  // What its files take, with the table that the last write had to give up. Any thread.
  uint64_t bytes_taken() const;

 private:
  void heed_failed_merge();
  void stop_writing();
  void prepare_to_write();
  void compact();
  void ingest(std::span<const Change> changes, const std::optional<ledger::Hash>& block) const;

  Disk& disk_;
  bool threads_;
  bool closed_ = false;
  std::atomic<uint64_t> given_up_bytes_ = 0;
  std::string prefix_;
  std::shared_ptr<MergeWatch> merges_;
  std::shared_ptr<Instance> instance_;
  std::vector<std::weak_ptr<Instance>> retired_;
  std::optional<ledger::Hash> block_;
};

}  // namespace tessera::store
