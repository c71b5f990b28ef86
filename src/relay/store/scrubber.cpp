#include "store/scrubber.h"

namespace tessera::store {
namespace {

using ledger::Entry;

const std::string kPlaceFile = "scrub";
constexpr uint64_t kBytesBetweenPlaces = 1 << 30;
// Reading a block costs the disk about this much, however small it is.
constexpr uint64_t kLeastBlockBytes = 4 << 10;
// Over one log of full blocks. The coins that a run spends are in memory together.
constexpr ptrdiff_t kLongestRun = 200;
constexpr size_t kCoinsAtOnce = 1 << 14;
// Making a snapshot reads all blocks above it, perhaps several times.
constexpr ledger::Height kDeepestSnapshot = 10'000;

}  // namespace

ScrubProgress Scrubber::progress() const {
  const uint64_t in_coins = setup_.coins ? setup_.coins->faults_found() : 0;
  return {passes_, blocks_checked_, blocks_in_pass_, bytes_read_, faults_found_ + in_coins};
}

// On a full disk the pass goes on, and the next one tries again.
void Scrubber::count_fault(const std::function<void()>& mend) {
  ++faults_found_;
  try {
    mend();
  } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch)
  }
}

// Returns how many bytes it read.
uint64_t Scrubber::check_block(const Entry* block) {
  const HeldBlocks& held = setup_.held;
  const auto end_broken_log = [&] {
    if (setup_.log.is_broken()) setup_.end_broken_log();
  };
  const std::optional<Bytes> body = held.read_body(block);
  if (!body) {
    if (held.is_damaged(block->hash)) count_fault(end_broken_log);
    return 0;
  }
  const std::optional<Bytes> undo = held.read_undo(block);
  const uint64_t bytes = body->size() + (undo ? undo->size() : 0);
  const std::optional<Location> location = held.location_of(block);
  const bool committed = location && setup_.log.has_commit(*location);
  const bool lacks_undo = setup_.coins && !undo;
  if ((committed && !lacks_undo) || !held.location_of(block)) return bytes;  // It may be pruned.
  count_fault([&] {
    end_broken_log();
    const ledger::BlockPtr whole = committed ? nullptr : held.read_block(block);
    if (whole) setup_.store_again(*whole, undo);
  });
  if (lacks_undo) without_undo_.push_back(block);
  return bytes;
}

// After the blocks are read, and a run at a time, since each walk may go far down.
void Scrubber::restore_undo(const Pace& pace) {
  const std::vector<const Entry*> blocks = std::exchange(without_undo_, {});
  for (auto first = blocks.begin(); first != blocks.end();) {
    auto end = first + 1;
    while (end != blocks.end() && end - first < kLongestRun && (*end)->parent == end[-1]) ++end;
    try {
      setup_.coins->restore_undo({std::exchange(first, end), end}, setup_.store_again, pace);
    } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): the next pass tries again.
    }
  }
}

void Scrubber::check_blocks(const Pace& pace) {
  const HeldBlocks& held = setup_.held;
  const Records& records = setup_.records;
  const auto resume_at =
      Reader(records.read(kPlaceFile, 0, RecordKind::mark).value_or(Bytes{})).get<ledger::Height>();
  blocks_checked_ = 0;
  without_undo_.clear();
  blocks_in_pass_ = held.numbers_given();
  uint64_t unsaved = 0;
  for (bool resumed = false; blocks_checked_ < blocks_in_pass_; ++blocks_checked_) {
    const Entry* block = held.numbered(blocks_checked_);
    resumed |= block && block->height >= resume_at;
    if (!block || !resumed || held.is_damaged(block->hash)) continue;
    const uint64_t bytes = std::max(check_block(block), kLeastBlockBytes);
    pace(bytes);
    unsaved += bytes;
    if (unsaved < kBytesBetweenPlaces) continue;
    unsaved = 0;
    records.replace(kPlaceFile, {{RecordKind::mark, bytes_of(block->height)}});
  }
}

void Scrubber::check_database(const Pace& pace) {
  CoinState& coins = *setup_.coins;
  for (std::optional from = ledger::OutPoint{}; from;) {
    coins.mending(setup_.held.best(), [&] { from = coins.check(*from, kCoinsAtOnce); });
    if (from) pace(kCoinsAtOnce * sizeof(ledger::Coin));
  }
}

void Scrubber::check_images(const Pace& pace) {
  const HeldBlocks& held = setup_.held;
  const auto base = [&] { return held.anchor_at(setup_.housekeeper.stored_base()); };
  for (const std::string& name :
       {kBaseFile, kNextBaseFile, kCheckpointFile, kOlderCheckpointFile}) {
    if (setup_.images.discard_if_damaged(name, base, pace)) ++faults_found_;
    setup_.housekeeper.review_images();  // It may also have gone missing.
  }
  const std::optional<Snapshot> snapshot = setup_.images.snapshot();
  if (!setup_.images.discard_if_damaged(kSnapshotFile, base, pace)) return;
  ++faults_found_;
  const Entry* at = snapshot ? held.find_or_base(snapshot->anchor.header.hash()) : nullptr;
  if (at && at->height + kDeepestSnapshot >= held.best()->height) setup_.write_snapshot(at->hash);
}

void Scrubber::run(const Pace& pace) {
  const Pace counted = [&](uint64_t bytes) {
    bytes_read_ += bytes;
    pace(bytes);
  };
  const HeldBlocks& held = setup_.held;
  check_blocks(counted);
  restore_undo(counted);
  if (!setup_.log.check_newest()) count_fault(setup_.end_broken_log);
  faults_found_ +=
      setup_.log.mend_indexes(std::bind_front(&HeldBlocks::commits_in, &held), counted);
  if (const std::optional<ledger::Anchor> base = setup_.images.anchor(kBaseFile)) {
    faults_found_ += mend_old_headers(
        setup_.records, ledger::HeaderTree::ancestor(held.base(), base->height),
        [&](const Entry* entry) { return held.anchor_at(entry); }, counted);
  }
  if (setup_.coins) check_database(counted);
  check_images(counted);
  if (setup_.records.disk().size(kPlaceFile) > 0) setup_.records.disk().remove(kPlaceFile);
  ++passes_;
}

}  // namespace tessera::store
