#include "store/housekeeper.h"

#include <unistd.h>

#include "store/old_headers.h"

namespace tessera::store {
namespace {

using ledger::Entry;

// An image that failed has probably filled the disk, and would do so again.
constexpr ledger::Height kRetryBlocks = 100;
// In retentions. The next base is chosen a little after each pruning, so two are often passed.
constexpr uint64_t kMostHeld = 3;
constexpr uint64_t kMostHeldOnAFullDisk = 2;
// The image, and as much again for the database and the blocks to grow meanwhile.
constexpr uint64_t kImagesOfRoom = 2;
// One part is 4 MiB of blocks, and less is not worth pruning.
constexpr size_t kPartsOfABatch = 32;
// The image, the database, the base, the logs.
constexpr unsigned kStepsOfAPruning = 4;

void try_to(const std::function<void()>& job) {
  try {
    job();
  } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): accept() reports a bad disk.
  }
}

}  // namespace

bool Housekeeper::Lane::idle() {
  if (job_.valid() && job_.wait_for(0s) != std::future_status::ready) return false;
  wait();
  return true;
}

void Housekeeper::Lane::wait() {
  if (job_.valid()) job_.get();
}

void Housekeeper::Lane::run(std::function<void()> job) {
  if (!threads_) return try_to(job);
  try {
    job_ = std::async(std::launch::async, [niceness = niceness_, job = std::move(job)] {
      [[maybe_unused]] const int now_at = nice(niceness);  // Of this thread alone.
      try_to(job);
    });
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): no thread is to be had now.
  }
}

Housekeeper::Housekeeper(const Records& records, BlockLog& log, HeldBlocks& held, Images& images,
                         CoinState& coins, const Options& options)
    : records_(records),
      log_(log),
      held_(held),
      images_(images),
      coins_(coins),
      options_(options),
      stored_base_(held.base()),
      // A stop may have come before the logs were removed.
      log_follows_base_(options.retain_blocks == 0 || held.base()->height == 0),
      database_lane_(options.threads > 0, 0),
      image_lane_(options.threads > 0, kBackgroundNiceness) {}

void Housekeeper::wait() {
  database_lane_.wait();
  image_lane_.wait();
}

ledger::Height Housekeeper::highest_base() const {
  return was_full_ ? highest_base_.load() : std::min(highest_base_.load(), spared_above_.load());
}

void Housekeeper::settle() {
  database_lane_.run([this] { coins_.mending(held_.best(), [&] { coins_.settle(); }); });
}

// Only logs that the database has passed can be pruned, and on a full disk it cannot move.
bool Housekeeper::database_trails_a_log() const {
  const Entry* best = held_.best();
  const Entry* stored = options_.validator ? nullptr : coins_.stored_at();
  if (!stored || stored->height >= best->height) return false;
  const auto next = held_.location_of(ledger::HeaderTree::ancestor(best, stored->height + 1));
  const auto last = held_.location_of(best);
  return next && last && last->segment > next->segment + 1;
}

void Housekeeper::after_block() {
  steps_on_full_disk_ = 0;
  was_full_ = false;
  if (database_lane_.idle() && coins_.has_batch(database_trails_a_log() ? kPartsOfABatch : 1))
    settle();
  prune();
}

void Housekeeper::prune() {
  try_to([&] { tend_images(kMostHeld); });
}

void Housekeeper::after_disk_error(bool full) {
  if (options_.retain_blocks == 0) return;
  was_full_ |= full;
  if (image_lane_.idle()) next_try_ = 0;  // It counts blocks, and none comes.
  if (full && image_lane_.idle() && database_lane_.idle() &&
      ++steps_on_full_disk_ > kStepsOfAPruning) {
    steps_on_full_disk_ = 0;
    try_to([&] { prune_without_room(); });
  }
  try_to([&] { tend_images(kMostHeldOnAFullDisk); });
}

void Housekeeper::read_images() {
  std::map<std::string, ledger::Anchor> images;
  try {
    images = images_.list();
  } catch (const DiskError&) {
    review_images();
    throw;
  }
  next_base_ = nullptr;
  checkpoint_at_ = held_.base()->height == 0 ? options_.checkpoint_blocks : 0;
  for (const auto& [name, anchor] : images) {
    const Entry* at = held_.find_or_base(anchor.header.hash());
    if (!at || name == kSnapshotFile) continue;
    if (name == kNextBaseFile) next_base_ = at;
    checkpoint_at_ = std::max(checkpoint_at_, at->height + options_.checkpoint_blocks);
  }
  stored_base_ = stored_base();
}

const Entry* Housekeeper::stored_base() const {
  const Entry* stored = stored_base_;
  const Entry* base = held_.base();
  return descends(base, stored) ? stored : base;  // Otherwise a snapshot has become the base.
}

void Housekeeper::write_image(const std::string& name, const Entry* at) {
  if (held_.best()->height < next_try_) return;
  next_try_ = held_.best()->height + kRetryBlocks;
  image_lane_.run([this, name, at] {
    review_images();
    if (name == kCheckpointFile && records_.disk().size(name) > 0) {
      images_.rename(name, kOlderCheckpointFile);
    }
    images_.write(name, held_.anchor_at(at), [&](const CoinState::Visit& visit) {
      if (!options_.validator) coins_.for_each(at, visit);
    });
    next_try_ = 0;
  });
}

bool Housekeeper::pruning_pays() {
  const std::optional<Location> tip = held_.location_of(held_.best());
  if (was_full_ || options_.validator || !tip) return true;
  const uint64_t held =
      (tip->segment - held_.oldest_segment().value()) * options_.segment_bytes + tip->body;
  const auto pays = [&] {
    return coin_bytes_ <= std::max(held, options_.cheap_image_bytes) ||
           records_.disk().room() < kImagesOfRoom * coin_bytes_;
  };
  if (!pays()) return false;
  coin_bytes_ = coins_.stored_bytes();
  return pays();
}

void Housekeeper::choose_deep_base() {
  const Entry* best = held_.best();
  const Entry* highest = ledger::HeaderTree::ancestor(best, best->height - options_.retain_blocks);
  // An image that exists needs no room.
  for (const std::string& name : {kCheckpointFile, kOlderCheckpointFile}) {
    const std::optional<ledger::Anchor> anchor = images_.anchor(name);
    const Entry* at = anchor ? held_.find(anchor->header.hash()) : nullptr;
    if (!at || !descends(highest, at)) continue;
    return image_lane_.run([this, name] {
      review_images();
      images_.rename(name, kNextBaseFile);
      records_.disk().remove(kOlderCheckpointFile);
    });
  }
  write_image(kNextBaseFile, highest);
}

// The database must be past the new base, since it could not cross pruned blocks.
bool Housekeeper::move_base() {
  if (next_base_->height > highest_base()) return false;
  if (!options_.validator) {
    if (!database_lane_.idle()) return false;
    if (!descends(coins_.stored_at(), next_base_)) settle();
    if (!database_lane_.idle() || !descends(coins_.stored_at(), next_base_)) return false;
  }
  held_.move_base(next_base_);
  return true;
}

void Housekeeper::store_base() {
  image_lane_.run([this, base = held_.base()] {
    review_images();
    if (base != stored_base_) save_old_headers(records_, held_.anchor_at(stored_base_), base);
    images_.rename(kNextBaseFile, kBaseFile);
    stored_base_ = base;
    log_follows_base_ = false;
  });
}

void Housekeeper::remove_pruned_files() {
  if (!image_lane_.idle() || log_follows_base_ || held_.empty()) return;
  const uint32_t oldest = held_.oldest_segment().value();
  held_.forget_waiting_before(oldest);
  std::vector<std::string> files = log_.release_before(oldest);
  log_follows_base_ = true;
  for (const std::string& name : {kCheckpointFile, kOlderCheckpointFile}) {
    const std::optional<ledger::Anchor> at = images_.anchor(name);
    if (at && at->height < held_.base()->height) files.push_back(name);
  }
  image_lane_.run([this, files = std::move(files)] {
    for (const std::string& file : files) records_.disk().remove(file);
  });
}

// The highest block that the retention and the database allow as the base, and that ends a log.
const Entry* Housekeeper::last_of_spare_logs() const {
  using ledger::HeaderTree;
  const Entry* best = held_.best();
  const Entry* base = held_.base();
  const Entry* coins = options_.validator ? best : coins_.stored_at();
  if (!coins || best == base) return stored_base();
  const ledger::Height allowed =
      std::min({best->height - std::min(best->height, options_.retain_blocks),
                HeaderTree::fork_point(best, coins)->height, highest_base()});
  const Entry* kept = HeaderTree::ancestor(best, std::max(allowed, base->height) + 1);
  const std::set<ledger::Hash> beside = log_.blocks_in(held_.location_of(kept).value().segment);
  const Entry* last = kept->parent;
  while (last != stored_base() && beside.contains(last->hash)) last = last->parent;
  return last;
}

// On the writer's thread, so that no block takes the room meanwhile.
void Housekeeper::prune_without_room() {
  const Entry* old_base = stored_base_ = stored_base();
  const Entry* base = last_of_spare_logs();
  if (base->height > held_.base()->height) held_.move_base(base);
  review_images();
  if (const std::optional<uint32_t> oldest = held_.oldest_segment())
    log_.remove_indexes_before(*oldest);
  if (base != old_base) {
    save_old_headers(records_, held_.anchor_at(old_base), base);
    images_.write_base_without_coins(held_.anchor_at(base));
    stored_base_ = base;
    log_follows_base_ = false;
  }
  remove_pruned_files();
}

void Housekeeper::tend_images(uint64_t most_retentions) {
  remove_pruned_files();
  if (!image_lane_.idle()) return;
  if (!images_known_.exchange(true)) read_images();
  const ledger::Height height = held_.best()->height;
  const ledger::Height retained = options_.retain_blocks;
  const bool chosen = next_base_ && descends(held_.best(), next_base_);
  const bool ripe =
      chosen && (next_base_ == held_.base() || height >= next_base_->height + retained);
  const bool overdue = !ripe && height - held_.base()->height > most_retentions * retained;
  if (retained != 0 && (overdue || !chosen) && pruning_pays()) {
    overdue ? choose_deep_base() : write_image(kNextBaseFile, held_.best());
  } else if (retained != 0 && ripe && (next_base_ == held_.base() || move_base())) {
    store_base();
    remove_pruned_files();
  } else if (!options_.validator && height >= checkpoint_at_) {
    write_image(kCheckpointFile, held_.best());
  }
}

}  // namespace tessera::store
