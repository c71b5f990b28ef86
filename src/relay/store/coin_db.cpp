#include "store/coin_db.h"

#include <rocksdb/convenience.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/listener.h>
#include <rocksdb/snapshot.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/table.h>

#include "store/disk_file_system.h"

namespace tessera::store {
namespace {

using ledger::Coin;
using ledger::OutPoint;
using rocksdb::Slice;

const std::string kDirectory = "/coindb";
const std::string kNewTable = DiskFileSystem::kStagedFile;
// It sorts before every coin.
const Slice kBlockKey = "";
constexpr size_t kMostUnmergedTables = 4;
constexpr size_t kReadAheadBytes = 2 << 20;
// What a merge leaves free: the table of a batch, or eight of the largest blocks.
constexpr uint64_t kSpareBytes = 32 << 20;
// A thread's share of the lookups: 0.5 ms from the page cache, 10 ms from a slow SSD.
constexpr size_t kLookupsAtOnce = 64;

// A key is the outpoint with its index big-endian, so that both sort alike.
OutPoint swap_index(OutPoint at) {
  at.index = __builtin_bswap32(at.index);
  return at;
}

Slice slice_of(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

Coin coin_of(const OutPoint& at, const Slice& value) {
  std::array<uint8_t, sizeof(Coin)> bytes{};
  if (value.size() != sizeof(Coin) - sizeof(OutPoint)) throw CoinDamage("a coin has a wrong size");
  copy_bytes(bytes_of_text(value.ToStringView()), copy_bytes(bytes_of(at), bytes));
  return std::bit_cast<Coin>(bytes);
}

struct NoLog final : rocksdb::Logger {
  NoLog() : Logger(rocksdb::InfoLogLevel::HEADER_LEVEL) {}
  using Logger::Logv;
  void Logv(const char* /*format*/, va_list /*arguments*/) override {}
};

rocksdb::Options options_for(rocksdb::Env* env, bool threads) {
  rocksdb::Options options;
  options.env = env;
  options.db_host_id = "";
  options.info_log = std::make_shared<NoLog>();
  options.stats_dump_period_sec = options.stats_persist_period_sec = 0;
  options.max_bgerror_resume_count = 0;
  options.max_file_opening_threads = threads ? 8 : 1;
  options.max_manifest_file_size = 4 << 20;
  options.compression = rocksdb::kNoCompression;  // Keys and owners are hashes.
  options.disable_auto_compactions = true;
  options.level_compaction_dynamic_level_bytes = true;
  options.compaction_readahead_size = kReadAheadBytes;
  // Nearly every coin that is looked for exists, so the last level needs no filter.
  options.optimize_filters_for_hits = true;
  rocksdb::BlockBasedTableOptions tables;
  tables.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  tables.no_block_cache = true;  // A coin is read once, and its neighbours are strangers.
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(tables));
  return options;
}

}  // namespace

// RocksDB forgets why a merge failed when it is closed. This outlives it.
class CoinDb::MergeWatch final : public rocksdb::EventListener {
 public:
  void OnCompactionCompleted(rocksdb::DB* /*db*/, const rocksdb::CompactionJobInfo& job) override {
    if (job.status.ok()) return;
    const std::lock_guard lock(mutex_);
    failed_ = true;
    if (job.status.IsCorruption()) suspects_ = job.input_files;
  }

  bool failed() const { return failed_; }
  std::vector<std::string> suspects() const {
    const std::lock_guard lock(mutex_);
    return suspects_;
  }
  void reset() {
    const std::lock_guard lock(mutex_);
    failed_ = false;
    suspects_.clear();
  }

 private:
  mutable std::mutex mutex_;
  std::atomic<bool> failed_ = false;
  std::vector<std::string> suspects_;
};

struct CoinDb::Instance {
  // A merge inside write() gives the room back before a block can want it.
  Instance(const CoinDb& owner, bool for_writing)
      : files(std::make_shared<DiskFileSystem>(owner.disk_, owner.prefix_,
                                               owner.threads_ ? kSpareBytes : 0)),
        env(rocksdb::NewCompositeEnv(files)),
        options(options_for(env.get(), owner.threads_)),
        writable(for_writing) {
    options.listeners = {owner.merges_};
    rocksdb::DB* opened = nullptr;
    options.create_if_missing = writable;
    const rocksdb::Status status = carefully([&] {
      return writable ? rocksdb::DB::Open(options, kDirectory, &opened)
                      : rocksdb::DB::OpenForReadOnly(options, kDirectory, &opened);
    });
    db.reset(opened);
    check_change(status);
  }
  // A merge that is under way ends at once, and the next opening removes what it leaves.
  ~Instance() { files->freeze(); }

  void check(const rocksdb::Status& status) const {
    if (status.ok()) return;
    files->rethrow();
    if (status.IsIOError() && files->found_no_room()) throw DiskFull(status.ToString());
    if (status.IsIOError()) throw DiskError(status.ToString());
    throw CoinDamage("the coin database is damaged: " + status.ToString());
  }

  // RocksDB may have carried on after a read that failed, or have called that corruption.
  void check_change(const rocksdb::Status& status) const {
    files->rethrow();
    files->throw_if_a_read_failed();
    check(status);
  }
  // For calls in which RocksDB 7.8 acts on reads that it does not check.
  rocksdb::Status carefully(const std::function<rocksdb::Status()>& call) const {
    files->read_twice(true);
    rocksdb::Status status = call();
    files->read_twice(false);
    return status;
  }

  std::shared_ptr<DiskFileSystem> files;
  std::unique_ptr<rocksdb::Env> env;
  rocksdb::Options options;
  bool writable;
  bool compacting = false;
  std::unique_ptr<rocksdb::DB> db;
};

CoinDb::Version::Version(std::shared_ptr<Instance> instance)
    : instance_(std::move(instance)),
      snapshot_(instance_->writable ? instance_->db->GetSnapshot() : nullptr) {}

CoinDb::Version::~Version() {
  if (snapshot_) instance_->db->ReleaseSnapshot(snapshot_);
}

std::optional<ledger::Hash> CoinDb::Version::block() const {
  rocksdb::ReadOptions options;
  options.snapshot = snapshot_;
  std::string value;
  const rocksdb::Status status = instance_->db->Get(options, kBlockKey, &value);
  if (status.IsNotFound()) return std::nullopt;
  instance_->check(status);
  return Reader(bytes_of_text(value)).get<ledger::Hash>();
}

std::vector<Coin> CoinDb::Version::find(std::span<const OutPoint> outpoints) const {
  rocksdb::ReadOptions options;
  options.snapshot = snapshot_;
  std::vector<Coin> coins;
  std::string value;
  for (const OutPoint& at : outpoints) {
    const rocksdb::Status status =
        instance_->db->Get(options, slice_of(bytes_of(swap_index(at))), &value);
    if (status.IsNotFound()) continue;
    instance_->check(status);
    coins.push_back(coin_of(at, value));
  }
  return coins;
}

std::vector<Coin> CoinDb::Version::find(std::span<const OutPoint> outpoints, Workers& readers,
                                        const std::stop_token& stop) const {
  std::vector<std::vector<Coin>> shares((outpoints.size() + kLookupsAtOnce - 1) / kLookupsAtOnce);
  readers.in_parallel(shares.size(), [&](size_t share) {
    const auto rest = outpoints.subspan(share * kLookupsAtOnce);
    if (stop.stop_requested()) return;
    shares[share] = find(rest.first(std::min(rest.size(), kLookupsAtOnce)));
  });
  std::vector<Coin> coins;
  for (const auto& share : shares) coins.insert(coins.end(), share.begin(), share.end());
  return coins;
}

void CoinDb::Version::for_each(const OutPoint& from,
                               const std::function<bool(const Coin&)>& visit) const {
  rocksdb::ReadOptions options;
  options.snapshot = snapshot_;
  options.readahead_size = kReadAheadBytes / 8;
  // There are none. RocksDB 7.8 would stop between tables to look for them, and then passes over a
  // table whose first block it cannot read, with no error.
  options.ignore_range_deletions = true;
  const std::unique_ptr<rocksdb::Iterator> cursor(instance_->db->NewIterator(options));
  for (cursor->Seek(slice_of(bytes_of(swap_index(from)))); cursor->Valid(); cursor->Next()) {
    const auto key = Reader(bytes_of_text(cursor->key().ToStringView())).get<OutPoint>();
    if (!visit(coin_of(swap_index(key), cursor->value()))) return;
  }
  instance_->check(cursor->status());
}

CoinDb::CoinDb(Disk& disk, bool threads, std::string prefix)
    : disk_(disk),
      threads_(threads),
      prefix_(std::move(prefix)),
      merges_(std::make_shared<MergeWatch>()) {}

CoinDb::VersionPtr CoinDb::open() {
  // The manifest's last sync may have failed, in an earlier process too.
  for (const std::string& name : disk_.list(closed_ ? prefix_ : prefix_ + "MANIFEST"))
    disk_.drop_cached(name);
  if (disk_.size(prefix_ + "CURRENT") == 0) return nullptr;
  instance_ = std::make_shared<Instance>(*this, false);
  VersionPtr version = std::make_shared<Version>(instance_);
  block_ = version->block();
  return version;
}

// DB::Resume() leaves RocksDB 7.8 unable to ingest, so the next write opens the database anew.
void CoinDb::stop_writing() {
  instance_->files->freeze();
  instance_->files->forget_staged();
  rocksdb::CancelAllBackgroundWork(instance_->db.get(), true);
  instance_->writable = false;
}

void CoinDb::heed_failed_merge() {
  if (!instance_ || !merges_->failed()) return;
  if (instance_->writable) stop_writing();
  rocksdb::ReadOptions reading;
  reading.readahead_size = kReadAheadBytes;
  for (const std::string& table : merges_->suspects())
    instance_->check(rocksdb::VerifySstFileChecksum(instance_->options, {}, reading, table));
  merges_->reset();
}

void CoinDb::prepare_to_write() {
  if (!instance_) clear();
  if (instance_ && instance_->writable) return;
  // Each opening starts a write-ahead log, which stays empty and so is never given up. One that
  // finds the disk full leaves an empty manifest.
  for (const std::string& name : disk_.list(prefix_)) {
    if (name.ends_with(".log") || disk_.size(name) == 0) disk_.remove(name);
  }
  auto opened = std::make_shared<Instance>(*this, true);
  if (Version(opened).block() != block_) throw CoinDamage("a write that failed has taken effect");
  retired_.push_back(std::exchange(instance_, std::move(opened)));
}

// A retired instance knows nothing of merges, and needs its tables for as long as it lives.
void CoinDb::compact() {
  std::erase_if(retired_, [](const auto& instance) { return instance.expired(); });
  if (!retired_.empty() || instance_->compacting) return;
  rocksdb::DB& db = *instance_->db;
  if (threads_) {
    instance_->env->LowerThreadPoolCPUPriority(rocksdb::Env::LOW, rocksdb::CpuPriority::kLow);
    // It reports that it could not record its options.
    db.EnableAutoCompaction({db.DefaultColumnFamily()}).PermitUncheckedError();
    instance_->compacting = true;
    return;
  }
  std::vector<rocksdb::LiveFileMetaData> tables;
  db.GetLiveFilesMetaData(&tables);
  if (tables.size() < kMostUnmergedTables) return;
  std::vector<std::string> names(tables.size());
  std::ranges::transform(tables, names.begin(), &rocksdb::LiveFileMetaData::name);
  rocksdb::CompactionOptions uncompressed;
  uncompressed.compression = rocksdb::kNoCompression;
  instance_->check_change(db.CompactFiles(uncompressed, names, db.NumberLevels() - 1));
}

void CoinDb::ingest(std::span<const Change> changes,
                    const std::optional<ledger::Hash>& block) const {
  const Instance& instance = *instance_;
  rocksdb::SstFileWriter table({}, instance.options);
  instance.check(table.Open(kNewTable));
  if (block) instance.check(table.Put(kBlockKey, slice_of(bytes_of(*block))));
  for (const auto& [coin, exists] : changes) {
    const OutPoint key = swap_index(coin->at);
    const Slice value = slice_of(bytes_of(*coin).subspan(sizeof(OutPoint)));
    instance.check(exists ? table.Put(slice_of(bytes_of(key)), value)
                          : table.Delete(slice_of(bytes_of(key))));
  }
  instance.check(table.Finish());
  // RocksDB takes the table's bounds from an iterator whose status it ignores. Wrong bounds would
  // hide coins for good, so it reads the copy in memory. Later damage fails a lookup's checksum.
  instance.files->verify_staged();
  rocksdb::IngestExternalFileOptions how;
  how.move_files = true;
  how.write_global_seqno = false;
  // With a snapshot alive, the table gets a sequence number above 0. A later Version at 0 would
  // make a merge drop its coins (RocksDB pull request 13155).
  const rocksdb::ManagedSnapshot alive(instance.db.get());
  instance.check_change(
      instance.carefully([&] { return instance.db->IngestExternalFile({kNewTable}, how); }));
  instance.files->forget_staged();
}

CoinDb::VersionPtr CoinDb::write(std::span<const Change> changes,
                                 const std::optional<ledger::Hash>& block) {
  given_up_bytes_ = 0;
  heed_failed_merge();
  prepare_to_write();
  try {
    compact();
    ingest(changes, block);
  } catch (const DiskError&) {
    stop_writing();
    given_up_bytes_ = disk_.size(prefix_ + kNewTable);
    disk_.remove(prefix_ + kNewTable);
    throw;
  }
  block_ = block;
  return std::make_shared<Version>(instance_);
}

uint64_t CoinDb::bytes_taken() const {
  uint64_t bytes = given_up_bytes_;
  for (const std::string& name : disk_.list(prefix_)) bytes += disk_.size(name);
  return bytes;
}

void CoinDb::close() {
  instance_.reset();
  block_.reset();
  closed_ = true;
}

void CoinDb::clear() {
  close();
  merges_->reset();
  const std::vector<std::string> names = disk_.list(prefix_);
  if (!names.empty()) disk_.remove(prefix_ + "CURRENT");  // Without it the rest is never read.
  for (const std::string& name : names) disk_.remove(name);
}

}  // namespace tessera::store
