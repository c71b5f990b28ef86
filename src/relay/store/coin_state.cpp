#include "store/coin_state.h"

#include <boost/scope_exit.hpp>
#include <ranges>

#include "ledger/rules.h"

namespace tessera::store {
namespace {

using ledger::Coin;
using ledger::Entry;
using ledger::HeaderTree;
using ledger::OutPoint;

// As much as this many batches: by default about 100 typical blocks, the fork window.
constexpr size_t kRecentBatches = 4;
// A view that differs from the database in many coins is walked in several passes. Each notes one
// coin, in 150 bytes, for so many bytes of a batch: by default a million.
constexpr size_t kBatchBytesPerDifference = 32;
// A side branch of this many blocks will probably go on. Merging a layer costs about as much as
// reading it four times.
constexpr ledger::Height kLongBranch = 4;
// By default a typical block at a time, so that a child of the tip waits for no more.
constexpr size_t kMergesPerBatch = 32;
// More blocks than these during a change-over are a backlog, which must not outrun the database.
constexpr ledger::Height kChangeOverBlocks = 100;

// The most room that a database's files can take. A file system adds under 1% for its own records,
// and rounds a few small files up to its blocks of at most 1 MB.
uint64_t with_overhead(uint64_t bytes) { return bytes + bytes / 16 + (4 << 20); }

}  // namespace

CoinState::CoinState(const Images& images, const HeldBlocks& held, Workers& readers,
                     const Options& options)
    : images_(images),
      held_(held),
      readers_(readers),
      batch_weight_(options.batch_bytes),
      on_step_(options.on_step),
      on_rebuild_(options.on_rebuild),
      stored_(images.disk(), options, readers),
      merged_side_(images.disk(), "fork-side-", options.threads > 0),
      merged_main_(images.disk(), "fork-main-", options.threads > 0) {
  open();
}

void CoinState::open() {
  on_step_("reading the coin database and the blocks above it");
  stored_.open([&](const ledger::Hash& hash) { return held_.find_or_base(hash); });
}

CoinState::View CoinState::view() const {
  View view{std::shared_lock(rebuilding_, std::try_to_lock)};
  if (!view.lock) throw DiskError("the coin database is being built again");
  view.position = stored_.position();
  if (!view.position) throw CoinDamage("there is no coin database");
  return view;
}

CoinState::View CoinState::view_of(const Entry* at) const {
  View view = this->view();
  if (held_.find_or_base(at->hash) != at) throw DiskError("block " + at->hash.hex() + " is pruned");
  return view;
}

void CoinState::add(const Entry* block, LayerPtr layer) {
  std::vector<LayerPtr> dropped;  // Freed after the lock.
  std::unique_lock lock(mutex_);
  recent_weight_ += layer->weight();
  recent_.emplace(block, std::move(layer));
  recent_order_.push_back(block);
  for (; recent_order_.size() > 1 && recent_weight_ > kRecentBatches * batch_weight_;
       recent_order_.pop_front()) {
    dropped.push_back(std::move(recent_.extract(recent_order_.front()).mapped()));
    recent_weight_ -= dropped.back()->weight();
  }
  const bool follows = change_over_.from || (near_.to && descends(held_.best(), near_.to));
  lock.unlock();
  if (!follows) begin_change_over();
}

// Whether the way leads over a fork, and through blocks that are not in memory.
bool CoinState::is_far(const Entry* stored, const Entry* best) const {
  const Entry* fork = HeaderTree::fork_point(stored, best);
  if (fork == stored) return false;
  for (const Entry* block : {stored, best}) {
    for (; block != fork; block = block->parent) {
      if (!layer_in_memory(block)) return true;
    }
  }
  return false;
}

void CoinState::begin_change_over() {
  const std::shared_lock open(rebuilding_, std::try_to_lock);
  const StoredCoins::PositionPtr position = open ? stored_.position() : nullptr;
  const Entry* best = held_.best();
  if (!position || !is_far(position->at, best)) return;
  const std::lock_guard lock(mutex_);
  change_over_ = {position, best->height + kChangeOverBlocks};
  near_.to = nullptr;
}

void CoinState::end_change_over() {
  const std::lock_guard lock(mutex_);
  change_over_ = {};
}

LayerPtr CoinState::layer_in_memory(const Entry* block) const {
  const std::lock_guard lock(mutex_);
  if (const auto found = near_.layers.find(block); found != near_.layers.end())
    return found->second;
  const auto found = recent_.find(block);
  return found != recent_.end() ? found->second : nullptr;
}

LayerPtr CoinState::layer_of(const Entry* block, bool forward) const {
  LayerPtr layer = layer_in_memory(block);
  if (!layer) {
    throw_if_stopped(stopping_.get_token());
    const ledger::BlockPtr body = held_.read_block(block);
    if (!body) throw UnreadableBlock(block);
    const ledger::BlockContext context = held_.context_after(block->parent);
    const std::optional<Bytes> undo = held_.read_undo(block);
    layer = std::make_shared<CoinLayer>(
        ledger::CoinChange::restore(*body, context, undo.value_or(Bytes{})), block->height,
        body->bytes().size(), undo.has_value());
  }
  if (forward || layer->reversible()) return layer;
  throw CoinDamage("the coins that block " + block->hash.hex() + " spent are damaged");
}

// Returns the weight of what it looked at.
size_t CoinState::search_layer(Search& search, const Entry* block, const Entry* fork,
                               bool forward) {
  if (search.read.contains(block)) return 0;
  const bool in_memory = layer_in_memory(block) != nullptr;
  const LayerPtr layer = layer_of(block, forward);
  if (!in_memory) search.read.insert(block);
  search.look_in(*layer, forward, fork->height);
  return layer->weight();
}

void CoinState::Search::look_in(const CoinLayer& layer, bool forward, ledger::Height fork) {
  const auto take = [&](const Coin& coin) {
    if (layer.leaves(coin, forward, fork)) found.insert(coin);
  };
  if (layer.coins().size() < wanted.size()) {
    for (const Coin& coin : layer.coins()) {
      if (wanted.erase(coin.at) > 0) take(coin);
    }
    return;
  }
  erase_if(wanted, [&](const OutPoint& outpoint) {
    const auto coin = layer.coins().find(outpoint);
    if (coin != layer.coins().end()) take(*coin);
    return coin != layer.coins().end();
  });
}

// Without the database: in the blocks from `fork` down to an image, and then in that.
void CoinState::search_below(Search& search, const Entry* fork, const std::stop_token& stop) {
  const std::map<std::string, ledger::Anchor> images = images_.list();
  for (const Entry* block = fork; block->height > 0; block = block->parent) {
    if (search.wanted.empty()) return;
    for (const auto& [name, anchor] : images) {
      if (anchor.header == block->header && search_image(search, name, block, stop)) return;
    }
    if (stop.stop_requested()) return;
    if (block == held_.base()) throw BaseLost();
    search.pace(search_layer(search, block, fork, true));
  }
}

void CoinState::restore_undo(std::span<const Entry* const> run,
                             const std::function<void(const ledger::Block&, ByteView undo)>& take,
                             const Pace& pace) {
  Search search{.at = run.back(), .pace = pace};
  try {
    // A block's inputs are sought only below it, where they are still unspent.
    for (const Entry* entry : std::views::reverse(run)) {
      if (!search.wanted.empty()) pace(search_layer(search, entry, run.back(), true));
      const ledger::BlockPtr block = held_.read_block(entry);
      if (!block) return;
      for (const OutPoint& input : ledger::earlier_inputs(*block)) search.wanted.insert(input);
    }
    search_below(search, run.front()->parent, {});
  } catch (const UnreadableBlock&) {
    return;
  } catch (const BaseLost&) {
    return;
  }
  for (const Entry* entry : run) {
    const ledger::BlockPtr block = held_.read_block(entry);
    if (!block) continue;
    const ledger::CheckedBlock checked = ledger::check_spending(
        *block, held_.context_after(entry->parent), held_.params(), search.found);
    if (checked.violation == ledger::Violation::none) take(*block, checked.change.undo_record());
  }
}

// False if the image is damaged or has been replaced, or if the search was stopped.
bool CoinState::search_image(Search& search, const std::string& name, const Entry* at,
                             const std::stop_token& stop) const {
  std::vector<Coin> found;
  const auto take = [&](std::span<const Coin> coins) {
    throw_if_stopped(stop);
    throw_if_stopped(stopping_.get_token());
    search.pace(coins.size_bytes());
    std::ranges::copy_if(coins, std::back_inserter(found),
                         [&](const Coin& coin) { return search.wanted.contains(coin.at); });
  };
  try {
    if (!images_.read_at(name, at->header, Images::kImportCoins, take)) return false;
  } catch (const DiskError&) {
    if (stop.stop_requested()) return false;
    throw;
  }
  search.found.insert(found.begin(), found.end());
  return true;
}

// Merges blocks up to `end`, until one is in memory or damaged. Returns the last that is merged.
const Entry* CoinState::merge(MergedLayers& merged, const Entry* fork, const Entry* end,
                              bool forward, const std::stop_token& stop) {
  const auto next_after = [&](const Entry* block) -> const Entry* {
    const Entry* next = HeaderTree::ancestor(end, block->height + 1);
    return next && !layer_in_memory(next) && !held_.is_damaged(next->hash) ? next : nullptr;
  };
  const Entry* top = merged.top(fork, end);
  ledger::CoinSet coins;
  size_t weight = 0;
  for (const Entry* block = next_after(top); block && !stop.stop_requested();) {
    const LayerPtr layer = layer_of(block, forward);
    for (Coin coin : layer->coins()) {
      if (!layer->leaves(coin, forward, fork->height)) coin.value = MergedLayers::kAbsent;
      coins.erase(coin);
      coins.insert(coin);
    }
    weight += layer->weight();
    const Entry* next = next_after(block);
    if ((!next || weight >= batch_weight_ / kMergesPerBatch) && !stop.stop_requested()) {
      merged.add(std::exchange(coins, {}), top = block);
      weight = 0;
    }
    block = next;
  }
  return top;
}

// From `end` down to the child of `fork`.
void CoinState::search_layers(Search& search, const Entry* fork, const Entry* end, bool forward,
                              bool may_merge, const std::stop_token& stop) {
  const auto goes_on = [&] { return !search.wanted.empty() && !stop.stop_requested(); };
  if (end == fork || !goes_on()) return;
  MergedLayers& merged = forward ? merged_side_ : merged_main_;
  std::unique_lock lock(merging_, std::defer_lock);
  if (may_merge && !layer_in_memory(HeaderTree::ancestor(end, fork->height + 1))) lock.lock();
  const Entry* top = lock ? merge(merged, fork, end, forward, stop) : fork;

  for (const Entry* block = end; block != top && goes_on(); block = block->parent) {
    // Whoever finds damage first throws, which has the block fetched. But nobody may have it.
    if (!forward && held_.is_damaged(block->hash) && !layer_in_memory(block)) {
      return search_below(search, fork, stop);
    }
    search_layer(search, block, fork, forward);
  }
  if (top == fork || !goes_on()) return;
  const std::vector<OutPoint> wanted(search.wanted.begin(), search.wanted.end());
  for (const Coin& coin : merged.find(wanted, readers_, stop)) {
    search.wanted.erase(coin.at);
    if (coin.value != MergedLayers::kAbsent) search.found.insert(coin);
  }
}

bool CoinState::search(Search& search, bool keep, const std::stop_token& stop) {
  if (search.wanted.empty()) return true;
  View view = view_of(search.at);
  if (const std::lock_guard lock(mutex_); change_over_.from) view.position = change_over_.from;
  const Entry* fork = HeaderTree::fork_point(view.position->at, search.at);
  const bool may_merge = !keep && search.at->height >= fork->height + kLongBranch;
  search.found.reserve(search.found.size() + search.wanted.size());

  search_layers(search, fork, search.at, true, may_merge, stop);
  if (!search.wanted.empty() && !stop.stop_requested()) {
    const std::vector<OutPoint> wanted(search.wanted.begin(), search.wanted.end());
    for (const Coin& coin : stored_.find(*view.position, wanted, keep, stop)) {
      search.wanted.erase(coin.at);
      if (coin.height <= fork->height) search.found.insert(coin);
    }
  }
  search_layers(search, fork, view.position->at, false, may_merge, stop);
  if (stop.stop_requested()) return false;
  search.wanted.clear();
  return true;
}

bool CoinState::run(Search& search, const std::stop_token& stop) {
  return this->search(search, false, stop);
}

ledger::CoinSet CoinState::warm(ledger::OutPointSet outpoints) {
  Search search{.at = held_.best(), .wanted = std::move(outpoints)};
  {
    const std::lock_guard lock(mutex_);
    if (!near_.to) return {};
  }
  try {
    this->search(search, true, {});
  } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): the block will report it.
  }
  return std::move(search.found);
}

// Returns where the next pass starts, if one is needed.
std::optional<OutPoint> CoinState::visit_some(const Position& stored, const Entry* at,
                                              const OutPoint& from, const Visit& visit) {
  const Entry* fork = HeaderTree::fork_point(stored.at, at);
  std::map<OutPoint, std::optional<Coin>> differences;
  std::optional<OutPoint> until;
  const auto note = [&](const Coin& coin, bool exists) {
    if (coin.at < from || (until && coin.at >= *until)) return;
    differences.try_emplace(coin.at, exists ? std::optional(coin) : std::nullopt);
    if (differences.size() <= batch_weight_ / kBatchBytesPerDifference) return;
    until = differences.extract(std::prev(differences.end())).key();
  };
  for (const Entry* block = at; block != fork; block = block->parent) {
    const LayerPtr layer = layer_of(block, true);
    for (const Coin& coin : layer->coins()) note(coin, layer->creates(coin));
  }
  for (const Entry* block = stored.at; block != fork; block = block->parent) {
    const LayerPtr layer = layer_of(block, false);
    for (const Coin& coin : layer->coins()) {
      if (coin.height <= fork->height) note(coin, true);
    }
  }

  auto next = differences.begin();
  const auto visit_next = [&] {
    if (next->second) visit(*next->second);
    return next++->first;
  };
  if (stored.coins) {
    stored.coins->for_each(from, [&](const Coin& coin) {
      if (until && coin.at >= *until) return false;
      bool differs = false;
      while (next != differences.end() && next->first <= coin.at) differs = visit_next() == coin.at;
      if (!differs && coin.height <= fork->height) visit(coin);
      return true;
    });
  }
  while (next != differences.end()) visit_next();
  return until;
}

void CoinState::for_each(const Entry* at, const Visit& visit) {
  const View view = view_of(at);
  const std::stop_token stop = stopping_.get_token();
  for (std::optional from = OutPoint{}; from;) {
    from = visit_some(*view.position, at, *from, [&](const Coin& coin) {
      throw_if_stopped(stop);
      visit(coin);
    });
  }
}

std::optional<OutPoint> CoinState::check(const OutPoint& from, size_t count) {
  const View view = this->view();
  std::optional<OutPoint> next;
  if (!view.position->coins) return next;
  view.position->coins->for_each(from, [&](const Coin& coin) {
    if (count-- == 0) next = coin.at;
    return !next;
  });
  return next;
}

// It ends early with the step that takes it to `most_weight`.
CoinState::Way CoinState::way(const Entry* from, const Entry* to, size_t most_weight) const {
  Way way;
  const Entry* fork = HeaderTree::fork_point(from, to);
  for (bool forward = false; from != to && way.weight < most_weight;
       from = way.steps.back().end()) {
    forward |= from == fork;
    const Entry* block = forward ? HeaderTree::ancestor(to, from->height + 1) : from;
    try {
      way.steps.push_back({block, layer_of(block, forward), forward});
    } catch (const UnreadableBlock& error) {
      if (forward) throw;
      throw CoinDamage(error.what());  // No peer need have a block of a branch that lost.
    }
    way.weight += way.steps.back().layer->weight();
  }
  return way;
}

void CoinState::keep_up() {
  const Entry* best = held_.best();
  if (const std::lock_guard lock(mutex_); best->height < change_over_.until) return;
  end_change_over();
  while (true) {
    const Entry* stored = view().position->at;
    std::unique_lock lock(mutex_);
    const bool extends = near_.from == stored && near_.to &&
                         HeaderTree::ancestor(best, near_.to->height) == near_.to;
    const Entry* from = extends ? near_.to : stored;
    const size_t weight = extends ? near_.weight : 0;
    lock.unlock();

    const size_t most = kMostBatches * batch_weight_;
    const Way more = way(from, best, most - std::min(most, weight));
    Near dropped;  // Freed after the lock.
    lock.lock();
    if (!extends) dropped = std::exchange(near_, {stored});
    for (const Step& step : more.steps) near_.layers.emplace(step.block, step.layer);
    near_.weight += more.weight;
    const bool arrived = (more.steps.empty() ? from : more.steps.back().end()) == best;
    near_.to = arrived ? best : nullptr;
    lock.unlock();
    if (arrived) return;

    move_on_from(stored, true);
  }
}

bool CoinState::has_batch(size_t parts) const {
  const Entry* stored = stored_at();
  const std::lock_guard lock(mutex_);
  return change_over_.from || (near_.from == stored && near_.weight >= batch_weight_ / parts);
}

// By one batch, or `by_less` if there is no more.
void CoinState::move_towards(const Entry* target, bool by_less) {
  const Way batch = way(stored_at(), target, batch_weight_);
  if (batch.weight >= (by_less ? 1 : batch_weight_)) stored_.move(batch.steps);
}

// Another thread's batch serves as well. A plain lock would wait for all of that thread's batches,
// since it takes the lock again at once.
void CoinState::move_on_from(const Entry* stored, bool by_less) {
  View view = this->view();
  view.position.reset();
  std::unique_lock lock(mutex_);
  written_.wait(lock, [&] { return !writing_ || stored_at() != stored; });
  if (stored_at() != stored) return;
  writing_ = true;
  lock.unlock();
  BOOST_SCOPE_EXIT_ALL(&) {
    lock.lock();
    writing_ = false;
    written_.notify_all();
  };
  move_towards(held_.best(), by_less);
}

void CoinState::move_to_best() {
  for (bool first = true;; first = false) {
    throw_if_stopped(stopping_.get_token());
    const Entry* before = stored_at();
    move_on_from(before, first);
    if (stored_at() == before) return;
  }
}

void CoinState::settle() {
  std::unique_lock lock(mutex_);
  const bool needs_merged = change_over_.from != nullptr;
  lock.unlock();
  if (const std::unique_lock merging(merging_, std::try_to_lock); merging && !needs_merged) {
    merged_side_.clear_if_idle();
    merged_main_.clear_if_idle();
  }
  try {
    move_to_best();
  } catch (const DiskError&) {
    end_change_over();
    throw;
  }
  const Entry* stored = stored_at();
  if (stored && descends(held_.best(), stored)) end_change_over();
}

bool CoinState::start_from_image(const Entry* target) {
  std::multimap<ledger::Height, std::pair<std::string, const Entry*>, std::greater<>> choices;
  for (const auto& [name, anchor] : images_.list()) {
    const Entry* at = held_.find_or_base(anchor.header.hash());
    if (at && HeaderTree::ancestor(target, at->height) == at)
      choices.insert({at->height, {name, at}});
  }
  for (const auto& choice : choices) {
    const auto& image = choice.second;
    const auto import = [&] {
      return stored_.start_from(images_, image.first, image.second, stopping_.get_token());
    };
    if (believing_damage_twice(import)) return true;
  }
  return false;
}

void CoinState::start_below(const Entry* target) {
  // An image that was renamed or replaced meanwhile is not lost.
  for (std::optional<uint64_t> listed; listed != images_.replacements();) {
    listed = images_.replacements();
    if (start_from_image(target)) return;
  }
  if (held_.base()->height != 0) throw BaseLost();
  stored_.start_empty(held_.base());
}

std::unique_lock<std::shared_mutex> CoinState::close() {
  std::unique_lock rebuilding(rebuilding_);
  {
    const std::lock_guard lock(mutex_);
    near_ = {};
    change_over_ = {};
  }
  stored_.close();
  return rebuilding;
}

void CoinState::mending(const Entry* target, const std::function<void()>& action) {
  std::string why;
  const auto finds_damage = [&] {
    try {
      action();
      return false;
    } catch (const CoinDamage& damage) {
      if (why.empty()) why = damage.what();
      return true;
    }
  };
  if (!finds_damage()) return;
  const bool was_in_use = stored_at() != nullptr;
  {
    const auto no_views = close();
    open();
  }
  if (!finds_damage()) return;
  if (was_in_use) {
    ++faults_found_;
    on_rebuild_(why);
  }
  rebuild(target);
  action();
}

// Each waiting block asks for this five times a second, so an import that has filled the disk gives
// the room back, and is repeated only with more.
void CoinState::rebuild(const Entry* target) {
  const auto no_views = close();
  on_step_("building the coin database");
  stored_.clear();
  const Disk& disk = images_.disk();
  if (disk.room() <= too_little_room_)
    throw DiskFull("the disk is too full to build the coin database");
  try {
    start_below(target);
  } catch (const DiskFull&) {
    // Room that it never got may be enough. Another program had it, or a thin volume lacked it.
    const uint64_t had = with_overhead(stored_.bytes_taken());
    stored_.clear();
    too_little_room_ = std::min(disk.room(), had);
    throw;
  }
  too_little_room_.reset();
  for (const Entry* before = nullptr; std::exchange(before, stored_at()) != stored_at();) {
    move_towards(target, false);
  }
}

}  // namespace tessera::store
