#include "store/images.h"

#include <openssl/evp.h>

namespace tessera::store {
namespace {

using ledger::Anchor;
using ledger::Coin;

// It is under a snapshot's digest, and so does not follow the frames' version.
constexpr uint64_t kImageVersion = 1;

struct Preamble {
  uint64_t version = kImageVersion;
  Anchor anchor;
};
static_assert(sizeof(Preamble) % alignof(Coin) == 0);

const std::array kFiles{kBaseFile, kNextBaseFile, kCheckpointFile, kOlderCheckpointFile,
                        kSnapshotFile};
constexpr uint64_t kSnapshotCoinsOffset = sizeof(Frame) + sizeof(Snapshot);
constexpr size_t kPieceCoins = 1 << 14;

// Hands on the image's bytes, about a megabyte at a time.
void serialise(const Anchor& anchor, const Images::Source& source,
               const std::function<void(ByteView)>& sink) {
  Bytes piece;
  append_plain(piece, Preamble{.anchor = anchor});
  source([&](const Coin& coin) {
    append_plain(piece, coin);
    if (piece.size() < kPieceCoins * sizeof(Coin)) return;
    sink(piece);
    piece.clear();
  });
  sink(piece);
}

}  // namespace

Images::SnapshotDraft::SnapshotDraft(const Records& records, const std::string& name)
    : draft_(records, name),
      record_(draft_, kSnapshotCoinsOffset, RecordKind::coins),
      digest_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  EVP_DigestInit(digest_.get(), EVP_sha256());
}

void Images::SnapshotDraft::append(ByteView bytes) {
  record_.append(bytes);
  EVP_DigestUpdate(digest_.get(), bytes.data(), bytes.size());
  tessera::append(preamble_,
                  bytes.first(std::min(bytes.size(), sizeof(Preamble) - preamble_.size())));
  size_ += bytes.size();
}

std::optional<Snapshot> Images::SnapshotDraft::finish() {
  if (size_ < sizeof(Preamble) || (size_ - sizeof(Preamble)) % sizeof(Coin) != 0) {
    return std::nullopt;
  }
  const auto preamble = Reader(preamble_).get<Preamble>();
  if (preamble.version != kImageVersion) return std::nullopt;
  Snapshot snapshot{.anchor = preamble.anchor, .size = size_};
  EVP_DigestFinal(digest_.get(), snapshot.digest.bytes.data(), nullptr);
  record_.finish();
  draft_.write(0, {RecordKind::snapshot, bytes_of(snapshot)});
  return snapshot;
}

Images::Images(const Records& records) : records_(records) {
  for (const std::string& name : disk().list()) {
    if (std::ranges::count(kFiles, name) > 0 && !anchor(name)) add_missing_anchor(name);
  }
}

void Images::add_missing_anchor(const std::string& name) {
  if (coins_offset(name) != 0) return;
  const std::optional<Anchor> anchor =
      believing_damage_twice([&] { return read(name, kPieceCoins, [](Coins) {}); });
  const std::optional<Frame> coins = records_.read_frame(name, 0);
  if (!anchor || !coins) return;
  try {
    records_.write(name, sizeof(Frame) + coins->size, {RecordKind::anchor, bytes_of(*anchor)});
    disk().sync(name);
  } catch (const DiskError&) {
    unwritten_anchors_.emplace(name, *anchor);
  }
}

std::optional<uint64_t> Images::coins_offset(const std::string& name) const {
  const std::optional<Frame> first = records_.read_frame(name, 0);
  if (!first || first->kind == RecordKind::anchor) return std::nullopt;
  return first->kind == RecordKind::snapshot ? kSnapshotCoinsOffset : 0;
}

std::optional<Anchor> Images::anchor(const std::string& name) const {
  const std::optional<Frame> first = records_.read_frame(name, 0);
  if (!first) return std::nullopt;
  static_assert(offsetof(Snapshot, anchor) == 0);
  const std::optional<Bytes> record =
      first->kind == RecordKind::coins
          ? records_.read(name, sizeof(Frame) + first->size, RecordKind::anchor)
          : records_.read(name, 0, first->kind);
  if (record) return Reader(*record).get<Anchor>();
  const auto found = unwritten_anchors_.find(name);
  return found != unwritten_anchors_.end() ? std::optional(found->second) : std::nullopt;
}

std::optional<Anchor> Images::anchor_at_end(const std::string& name) const {
  constexpr uint64_t kRecordBytes = sizeof(Frame) + sizeof(Anchor);
  const uint64_t offset = std::max(disk().size(name), kRecordBytes) - kRecordBytes;
  const std::optional<Bytes> record = records_.read(name, offset, RecordKind::anchor);
  return record ? std::optional(Reader(*record).get<Anchor>()) : std::nullopt;
}

std::map<std::string, Anchor> Images::list() const {
  std::map<std::string, Anchor> images;
  for (const std::string& name : kFiles) {
    const std::optional<Anchor> at = coins_offset(name) ? anchor(name) : std::nullopt;
    if (at) images.emplace(name, *at);
  }
  return images;
}

std::optional<Anchor> Images::read(const std::string& name, size_t coins_at_once,
                                   const std::function<void(Coins)>& visit) const {
  const std::optional<uint64_t> offset = coins_offset(name);
  if (!offset) return std::nullopt;
  LongRecordReader reader(records_, name, *offset, RecordKind::coins);
  const auto preamble = Reader(reader.read(sizeof(Preamble))).get<Preamble>();
  for (Bytes piece; !(piece = reader.read(coins_at_once * sizeof(Coin))).empty();) {
    if (piece.size() % sizeof(Coin) != 0) return std::nullopt;
    visit({reinterpret_cast<const Coin*>(piece.data()), piece.size() / sizeof(Coin)});
  }
  if (reader.sound()) return preamble.anchor;
  disk().drop_cached(name);
  return std::nullopt;
}

bool Images::read_at(const std::string& name, const ledger::Header& block, size_t coins_at_once,
                     const std::function<void(Coins)>& visit) const {
  const std::optional<Anchor> at = read(name, coins_at_once, visit);
  return at && at->header == block;
}

// It is counted on both sides, since a reader does not wait for its sync.
void Images::replace(const std::function<void()>& renaming) {
  const std::lock_guard lock(mutex_);
  ++replacements_;
  renaming();
  ++replacements_;
}

void Images::write(const std::string& name, const Anchor& anchor, const Source& source) {
  Draft draft(records_, name);
  LongRecord record(draft, 0, RecordKind::coins);
  serialise(anchor, source, [&](ByteView piece) { record.append(piece); });
  draft.write(record.finish(), {RecordKind::anchor, bytes_of(anchor)});
  replace([&] { draft.keep_as(name); });
}

void Images::write_base_without_coins(const Anchor& anchor) {
  replace([&] { records_.replace(kBaseFile, {{RecordKind::anchor, bytes_of(anchor)}}); });
}

void Images::copy(const std::string& from, const std::string& to) {
  const std::optional<Anchor> at = anchor(from);
  write(to, at.value_or(Anchor{}), [&](const auto& visit) {
    if (!at || !read_at(from, at->header, kPieceCoins,
                        [&](Coins coins) { std::ranges::for_each(coins, visit); })) {
      throw DiskError(from + " in the data directory is damaged");
    }
  });
}

void Images::rename(const std::string& from, const std::string& to) {
  replace([&] { disk().rename(from, to); });
}

bool Images::discard_if_damaged(const std::string& name, const std::function<Anchor()>& base,
                                const Pace& pace) {
  const uint64_t before = replacements();
  const bool expected =
      (name == kBaseFile && base().height > 0) || std::ranges::binary_search(disk().list(), name);
  if (!expected || records_.read(name, 0, RecordKind::anchor)) return false;
  const std::optional<Anchor> at = anchor(name);
  const auto paced = [&](Coins coins) { pace(coins.size_bytes()); };
  if (at && believing_damage_twice([&] { return read(name, kPieceCoins, paced); })) return false;

  const std::lock_guard lock(mutex_);
  if (before != replacements_) return false;  // It may have been two files that were read.
  if (name == kBaseFile) {
    records_.replace(name, {{RecordKind::anchor, bytes_of(at ? *at : base())}});
  } else {
    disk().remove(name);
  }
  return true;
}

Snapshot Images::write_snapshot(const Anchor& anchor, const Source& source) {
  SnapshotDraft draft(records_, kSnapshotFile);
  serialise(anchor, source, [&](ByteView piece) { draft.append(piece); });
  const Snapshot snapshot = draft.finish().value();
  keep(draft);
  return snapshot;
}

void Images::keep(SnapshotDraft& finished) {
  replace([&] { finished.draft_.keep_as(kSnapshotFile); });
}

std::optional<Snapshot> Images::snapshot() const {
  const std::optional<Bytes> record = records_.read(kSnapshotFile, 0, RecordKind::snapshot);
  if (!record) return std::nullopt;
  return Reader(*record).get<Snapshot>();
}

Bytes Images::read_snapshot(uint64_t offset, size_t size) const {
  const uint64_t total = snapshot().value_or(Snapshot{}).size;
  if (offset >= total) return {};
  return disk().read(kSnapshotFile, kSnapshotCoinsOffset + sizeof(Frame) + offset,
                     std::min<uint64_t>(size, total - offset));
}

}  // namespace tessera::store
