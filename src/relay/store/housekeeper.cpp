#include "store/housekeeper.h"

#include "store/old_headers.h"

namespace tessera::store {
namespace {

const std::string kNextBaseFile = "base-next";

// Counted for each block, so that the default interval is at most 4,096 of them, however small.
constexpr uint64_t kReplayOverheadBytes = 16 << 10;

void try_to(const std::function<void()>& job) {
  try {
    job();
  } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): accept() reports a bad disk.
  }
}

}  // namespace

Housekeeper::Housekeeper(const Records& records, BlockLog& log, HeldBlocks& held, CoinState& coins,
                         const Options& options)
    : records_(records),
      log_(log),
      held_(held),
      coins_(coins),
      options_(options),
      bytes_since_checkpoint_(coins.replayed().bytes +
                              coins.replayed().blocks * kReplayOverheadBytes),
      checkpoint_segment_(log.active_segment()) {
  if (options.retain_blocks == 0) return;
  if (const auto image = read_image(records, kNextBaseFile)) {
    prune_at_ = image->anchor().height + options.retain_blocks;
  }
}

void Housekeeper::wait() {
  if (background_.valid()) background_.get();
}

void Housekeeper::in_background(std::function<void()> job) {
  if (options_.threads == 0) return try_to(job);
  background_ = std::async(std::launch::async, try_to, std::move(job));
}

void Housekeeper::return_to_tip() {
  try_to([&] { coins_.move_if_near(held_.best()); });
}

void Housekeeper::after_block(size_t block_bytes) {
  bytes_since_checkpoint_ += block_bytes + kReplayOverheadBytes;

  if (background_.valid() && background_.wait_for(0s) != std::future_status::ready) return;
  wait();
  // Never more checkpoint than block is written.
  const uint64_t checkpoint_every =
      std::max<uint64_t>(options_.checkpoint_bytes, coins_.coins().size() * sizeof(ledger::Coin));
  if (options_.retain_blocks != 0 && !prune_at_) {
    write_next_base();
  } else if (prune_at_ && held_.best()->height >= *prune_at_) {
    try_to([&] { prune(); });
  } else if (!options_.validator && bytes_since_checkpoint_ >= checkpoint_every) {
    write_checkpoint();
  }
}

void Housekeeper::write_checkpoint() {
  bytes_since_checkpoint_ = 0;
  const bool rotate =
      std::exchange(checkpoint_segment_, log_.active_segment()) != log_.active_segment();
  in_background([this, rotate] {
    const std::optional<CoinImage> image = coins_.image();
    if (rotate && records_.disk().size(kCheckpointFile) > 0) {
      records_.disk().rename(kCheckpointFile, kOlderCheckpointFile);
    }
    if (image) records_.replace(kCheckpointFile, {{RecordKind::coins, image->bytes()}});
  });
}

void Housekeeper::write_next_base() {
  prune_at_ = held_.best()->height + options_.retain_blocks;
  std::optional<CoinImage> without_coins;
  if (options_.validator) without_coins = CoinImage(held_.tree().anchor_at(held_.best()), {});
  in_background([this, without_coins] {
    const std::optional<CoinImage> image = without_coins ? without_coins : coins_.image();
    if (image) records_.replace(kNextBaseFile, {{RecordKind::coins, image->bytes()}});
  });
}

void Housekeeper::prune() {
  prune_at_.reset();
  const std::optional<CoinImage> image = read_image(records_, kNextBaseFile);
  const ledger::Entry* base = image ? held_.find(image->anchor().header.hash()) : nullptr;
  if (!base || ledger::HeaderTree::ancestor(held_.best(), base->height) != base) return;
  if (held_.best()->height < base->height + options_.retain_blocks) {
    prune_at_ = base->height + options_.retain_blocks;
    return;
  }
  save_old_headers(records_, held_.tree().anchor_at(held_.base()), base);
  records_.disk().rename(kNextBaseFile, kBaseFile);
  held_.move_base(base);
  in_background([this, files = log_.release_before(held_.oldest_segment().value())] {
    for (const std::string& file : files) records_.disk().remove(file);
  });
}

}  // namespace tessera::store
