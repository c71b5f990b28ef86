// Whole coin sets as files: what the coin database is built from, and what a snapshot is.
//
// An image is a format version, an Anchor, and 72 bytes for each coin. Its file is one of:
//
//   coins anchor     the second record lets opening trust the Anchor without reading the coins
//   snapshot coins   the first record has the Anchor, and the image's digest and size
//   anchor           a base whose coins were found damaged, or had no room
//
// Release 0.1.0 wrote no `anchor` record. Such a file is checked once and then given one.
// Images are read and written in pieces, so their size is limited only by the disk.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "ledger/coin.h"
#include "store/chain.h"
#include "store/records.h"

struct evp_md_ctx_st;

namespace tessera::store {

// What the held blocks build on, if not the genesis.
inline const std::string kBaseFile = "base";
inline const std::string kNextBaseFile = "base-next";
inline const std::string kCheckpointFile = "coins";
inline const std::string kOlderCheckpointFile = "coins-older";
inline const std::string kSnapshotFile = "snapshot";

// Safe to use from several threads. Any member may throw DiskError.
class Images {
 public:
  using Coins = std::span<const ledger::Coin>;
  // Calls its argument for each coin.
  using Source = std::function<void(const std::function<void(const ledger::Coin&)>&)>;
  static constexpr size_t kImportCoins = 1 << 20;

  // A snapshot's bytes on their way to the disk.
  class SnapshotDraft {
   public:
    SnapshotDraft(const Records& records, const std::string& name);
    void append(ByteView bytes);
    // Nothing if the bytes are no image of this format.
    std::optional<Snapshot> finish();

   private:
    friend class Images;
    Draft draft_;
    LongRecord record_;
    std::unique_ptr<evp_md_ctx_st, void (*)(evp_md_ctx_st*)> digest_;
    Bytes preamble_;
    uint64_t size_ = 0;
  };

  explicit Images(const Records& records);

  Disk& disk() const { return records_.disk(); }
  // Nothing if the file is missing or what names its block is damaged.
  std::optional<ledger::Anchor> anchor(const std::string& name) const;
  // The same by the file's last record alone.
  std::optional<ledger::Anchor> anchor_at_end(const std::string& name) const;
  // The files that have coins.
  std::map<std::string, ledger::Anchor> list() const;
  // False if the image is missing, looks damaged or is not at this block, which may show only after
  // all of it was visited: a name can pass to another image at any time. Read it again before
  // giving it up.
  bool read_at(const std::string& name, const ledger::Header& block, size_t coins_at_once,
               const std::function<void(Coins)>& visit) const;
  // It grows whenever a name passes to another image.
  uint64_t replacements() const { return replacements_; }

  void write(const std::string& name, const ledger::Anchor& anchor, const Source& source);
  void write_base_without_coins(const ledger::Anchor& anchor);
  void copy(const std::string& from, const std::string& to);
  void rename(const std::string& from, const std::string& to);
  // Reads it all, and gives up its coins if they are damaged. The base keeps `base`, and gets it
  // back if the file is gone.
  bool discard_if_damaged(const std::string& name, const std::function<ledger::Anchor()>& base,
                          const Pace& pace);

  // `source` must give the coins in order.
  Snapshot write_snapshot(const ledger::Anchor& anchor, const Source& source);
  void keep(SnapshotDraft& finished);
  std::optional<Snapshot> snapshot() const;
  Bytes read_snapshot(uint64_t offset, size_t size) const;

 private:
  std::optional<ledger::Anchor> read(const std::string& name, size_t coins_at_once,
                                     const std::function<void(Coins)>& visit) const;
  std::optional<uint64_t> coins_offset(const std::string& name) const;
  void replace(const std::function<void()>& renaming);
  void add_missing_anchor(const std::string& name);

  const Records& records_;
  std::map<std::string, ledger::Anchor> unwritten_anchors_;  // The disk had no room for them.
  mutable std::mutex mutex_;
  std::atomic<uint64_t> replacements_ = 0;
};

}  // namespace tessera::store
