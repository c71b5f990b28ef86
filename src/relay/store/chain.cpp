#include "store/chain.h"

#include <ranges>

#include "base/error.h"
#include "store/lost_base.h"
#include "store/misfit.h"
#include "store/scrubber.h"
#include "store/signature_checker.h"

namespace tessera::store {
namespace {

using ledger::Entry;
using ledger::Violation;

// Enough to keep an SSD busy: 7,000 coins that are not in memory take 45 ms at 100 us each.
constexpr unsigned kReaderThreads = 16;
// A few megabytes each.
constexpr size_t kMostSearches = 4;
// Longer than any run of empty blocks.
constexpr size_t kBlocksSearchedForWitnesses = 16;

// Of all files that are written as drafts. The directory may have others, which are not ours.
constexpr std::array<std::string_view, 6> kFilePrefixes{"base",     "blocks-", "coins",
                                                        "headers-", "scrub",   "snapshot"};

Outcome invalid(std::string_view reason) {
  return {.kind = Outcome::Kind::invalid, .reason = std::string(reason)};
}

Outcome unavailable(std::string reason) {
  return {.kind = Outcome::Kind::unavailable, .reason = std::move(reason)};
}

std::optional<Outcome> refusal_of(const Verdict& verdict) {
  if (verdict.kind == Verdict::Kind::valid) return std::nullopt;
  if (verdict.kind == Verdict::Kind::invalid) return invalid(verdict.reason);
  if (verdict.kind == Verdict::Kind::wrong_body) {
    return Outcome{.kind = Outcome::Kind::wrong_body, .reason = verdict.reason};
  }
  Outcome outcome = unavailable(verdict.reason);
  outcome.inconclusive = verdict.kind == Verdict::Kind::inconclusive;
  outcome.body_unknown = verdict.kind == Verdict::Kind::body_unknown;
  return outcome;
}

}  // namespace

class Chain::Impl {
 public:
  Impl(Disk& disk, const ledger::ChainParams& params, Options chosen)
      : options(std::move(chosen)),
        records(disk, params, options.validator != nullptr),
        log(records, options.segment_bytes),
        images(records),
        readers(options.threads > 0 ? kReaderThreads : 0),
        held(log, params,
             read_old_headers(records,
                              images.anchor(kBaseFile).value_or(ledger::Anchor::genesis(params)),
                              readers),
             readers),
        base_is_damaged(held.base()->height == 0 &&
                        find_lost_base(records, images, held, readers, options.retain_blocks != 0)),
        coins(images, held, readers, options),
        workers(options.threads),
        writer(std::min(options.threads, 2U)),
        background(std::max(options.threads, 1U) - 1, kBackgroundNiceness),
        signatures(workers, background, options.signature_cache),
        opened(recover()),
        housekeeper(records, log, held, images, coins, options),
        scrubber({records, log, held, images, options.validator ? nullptr : &coins, housekeeper,
                  [this](const ledger::Hash& block) { write_snapshot(block); },
                  std::bind_front(&Impl::store_again, this),
                  [this] { write([&] { log.prepare_to_write(); }); }}) {}
  ~Impl() { coins.stop(); }

  // Whatever writes to the log goes through this, since the scrub does so too.
  void write(const std::function<void()>& action) {
    const std::lock_guard lock(writing);
    try {
      replace_damaged_base();
      action();
    } catch (const DiskError&) {
      log.abandon();
      throw;
    }
    try {
      for (const Commit& commit : log.take_suspects()) {
        if (const Entry* entry = held.find(commit.hash)) held.read_body(entry);
      }
    } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): the scrub finds the others.
    }
  }

  Outcome accept(const ledger::BlockPtr& block, ByteView note, std::optional<ByteView> state,
                 const std::stop_token& interrupt, bool vouched,
                 const std::function<void()>& on_valid) {
    if (const Entry* entry = held.find(block->hash())) {
      if (options.validator && block->witnesses_in_doubt(held.params().witness_time)) {
        if (auto refusal = ask_validator(*block, entry->parent, vouched)) return *refusal;
      }
      // The hash fixes every byte, so a new copy of a damaged block is as valid as the old was.
      if (held.is_damaged(entry->hash)) {
        const std::optional<Bytes> undo = undo_if_readable(entry);
        log.begin_block(block->bytes());
        commit(*block, note, undo, state);
      } else if (state) {
        log.write_state(*state);
      }
      return accepted(block, entry);
    }
    const Entry* parent = held.find_or_base(block->header().parent);
    if (!parent) return refuse_orphan(*block);
    if (auto refusal = check_header_and_size(*block))
      return options.validator ? refuse_misfit(*block, *refusal) : *refusal;
    if (!options.validator)
      return validate_and_store(block, parent, note, state, interrupt, on_valid);

    std::optional<Outcome> refusal;
    writer.both(
        [&] {
          refusal = ask_validator(*block, parent, vouched);
          if (!refusal && on_valid) on_valid();
        },
        [&] {
          if (on_valid) log.begin_block(block->bytes());
        });
    if (refusal) {
      log.abandon();
      return *refusal;
    }
    if (!on_valid) log.begin_block(block->bytes());
    return accepted(block, commit(*block, note, std::nullopt, state));
  }

  void look_ahead(const ledger::Block& block) {
    const std::lock_guard lock(writing);
    const Entry* parent = held.best();
    if (!options.validator && parent->hash == block.header().parent) find_coins(block, parent, {});
  }

  // No block of the run is held until all are synced, so each sees those before it by their layers.
  std::vector<ValidBlock> accept_run(std::span<const NewBlock> run) {
    const Entry* root = held.find_or_base(run.front().block->header().parent);
    if (!root) return {};
    keep_up();
    std::vector<BlockLog::Validated> valid;
    std::vector<LayerPtr> layers;
    for (const Entry* parent = root; const auto& [block, note] : run) {
      if (block->header().parent != parent->hash || held.find(block->hash())) break;
      if (held.is_awaited(block->hash()) || check_header_and_size(*block)) break;
      CoinState::Search search{.at = root, .wanted = ledger::earlier_inputs(*block)};
      for (const LayerPtr& layer : std::views::reverse(layers))
        search.look_in(*layer, true, root->height);
      coins.mending(root, [&] { coins.run(search, {}); });
      const ledger::CheckedBlock checked =
          ledger::check_spending(*block, held.context_after(parent), held.params(), search.found);
      if (checked.violation != Violation::none) break;
      if (signatures.check(*block, checked, signatures.unseen(*block), {}) != Violation::none)
        break;
      parent = held.add_header(*block);
      valid.push_back({block.get(), note, checked.change.undo_record()});
      layers.push_back(
          std::make_shared<CoinLayer>(checked.change, parent->height, block->bytes().size()));
    }
    std::vector<ValidBlock> taken;
    if (valid.empty()) return taken;
    for (Commit& commit : log.commit_run(valid)) {
      const Entry* entry = held.add(std::move(commit));
      coins.add(entry, std::move(layers[taken.size()]));
      taken.push_back({run[taken.size()].block, *entry});
    }
    return taken;
  }

  // Its damage must be on record before the evidence goes.
  void replace_damaged_base() {
    if (!base_is_damaged) return;
    log.prepare_to_write();
    housekeeper.wait();
    if (const Entry* base = housekeeper.stored_base(); base->height == 0) {
      records.disk().remove(kBaseFile);
    } else if (!images.anchor(kBaseFile)) {
      images.write_base_without_coins(held.anchor_at(base));
    }
    base_is_damaged = false;
  }

  Snapshot write_snapshot(const ledger::Hash& block) {
    if (options.validator) {
      throw InputError("a relay with an external validator has no coin set to take a snapshot of");
    }
    const Entry* entry = held.find_or_base(block);
    if (!entry)
      throw InputError("cannot take a snapshot at {}: the block is not held", block.hex());
    const std::lock_guard lock(snapshot_mutex);
    Snapshot written;
    coins.mending(entry, [&] {
      written = images.write_snapshot(held.anchor_at(entry), [&](const CoinState::Visit& visit) {
        coins.for_each(entry, visit);
      });
    });
    return written;
  }

  bool start_from_snapshot(const ledger::Hash& digest) {
    const std::scoped_lock lock(snapshot_mutex, writing);
    const auto draft = std::move(received);
    const std::optional<Snapshot> snapshot = draft ? draft->finish() : std::nullopt;
    if (!snapshot || snapshot->digest != digest || snapshot->anchor.work <= held.best()->work) {
      return false;
    }
    housekeeper.wait();
    replace_damaged_base();
    images.keep(*draft);
    images.copy(kSnapshotFile, kBaseFile);
    {
      const auto no_views = coins.close();
      held.restart({snapshot->anchor});
    }
    housekeeper.review_images();
    try {
      if (!options.validator) keep_up();
    } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): accept() tries again.
    }
    return true;
  }

  Options options;
  Records records;
  BlockLog log;
  Images images;
  Workers readers;
  HeldBlocks held;
  bool base_is_damaged;
  CoinState coins;
  Workers workers;
  // Always the same thread writes beside the validation, since its memory has been touched.
  Workers writer;
  // One thread fewer: even behind a nice thread, one that wakes for a datagram waits milliseconds.
  Workers background;
  SignatureChecker signatures;
  Busy accepting;
  std::mutex writing;
  Opened opened;
  std::mutex snapshot_mutex;
  std::unique_ptr<Images::SnapshotDraft> received;
  Housekeeper housekeeper;  // After all that its threads use.
  Scrubber scrubber;

 private:
  void keep_up() {
    coins.mending(held.best(), [&] { coins.keep_up(); });
  }

  // False if it had to give up blocks first.
  bool recover_coins() {
    try {
      keep_up();
      return true;
    } catch (const UnreadableBlock& error) {
      held.drop_branch(error.entry);
    } catch (const BaseLost&) {
      held.restart({ledger::Anchor::genesis(held.params())});
      base_is_damaged = true;
    } catch (const DiskError&) {
      return true;  // Blocks can be served, and accept() tries again.
    }
    return false;
  }

  Opened recover() {
    Draft::remove_left(records.disk(), kFilePrefixes);
    if (base_is_damaged) log.report_damage();
    while (!options.validator && !recover_coins()) log.report_damage();
    if (held.is_detached() && held.base()->height == 0) log.report_damage();
    const StoredState::Status status = log.state().status;
    if (status == StoredState::Status::damaged) return Opened::damaged;
    return held.empty() && status == StoredState::Status::absent ? Opened::empty : Opened::intact;
  }

  std::optional<Outcome> check_header_and_size(const ledger::Block& block) const {
    const auto verdict = held.check(block.header());
    if (verdict != ledger::HeaderVerdict::ok && verdict != ledger::HeaderVerdict::known) {
      return invalid(to_string(verdict));
    }
    const Violation size = ledger::check_size(block, held.params());
    return size != Violation::none ? std::optional(invalid(to_string(size))) : std::nullopt;
  }

  std::optional<Outcome> ask_validator(const ledger::Block& block, const Entry* parent,
                                       bool vouched) const {
    std::optional<Outcome> refusal = refusal_of(options.validator->verdict(block));
    if (!refusal || !refusal->body_unknown) return refusal;
    if (vouched) return std::nullopt;
    for (size_t read = 0; parent && read < kBlocksSearchedForWitnesses;
         ++read, parent = parent->parent) {
      const ledger::BlockPtr before = held.read_block(parent);
      if (!before || !before->witnesses_in_doubt(ledger::kNoWitnessTime)) continue;
      // Once BIP141 is in force it stays so, and the body with witnesses is the valid one.
      if (has_witnesses_of_spends(*before) && !block.lacks_witnesses()) return std::nullopt;
    }
    return refusal;
  }

  Outcome refuse_misfit(const ledger::Block& block, const Outcome& by_roster) const {
    const ledger::HeaderVerdict header = held.check(block.header());
    if (header == ledger::HeaderVerdict::no_work) return by_roster;
    const bool by_size =
        header == ledger::HeaderVerdict::ok || header == ledger::HeaderVerdict::known;
    const std::string rule = by_size ? "it exceeds the roster's max_block_bytes or max_block_weight"
                                     : misfit_because(header);
    std::optional<Outcome> refusal = refusal_of(options.validator->verdict(block));
    if (!refusal || refusal->body_unknown)
      return {.reason = "the validating node accepts it, but " + rule, .misfit = true};
    if (refusal->kind == Outcome::Kind::unavailable) refusal->reason = rule;
    return *refusal;
  }

  // A full node validates a side branch only once it has the descendants that make it the best.
  // So it is shown those too, but nothing is held before its parent.
  Outcome refuse_orphan(const ledger::Block& block) const {
    Outcome outcome = unavailable("the parent block is not held");
    const Verdict verdict = options.validator ? options.validator->verdict(block) : Verdict{};
    outcome.inconclusive = verdict.kind != Verdict::Kind::unavailable;
    if (verdict.kind == Verdict::Kind::inconclusive) outcome.reason = verdict.reason;
    return outcome;
  }

  CoinState::Search& search_for(const ledger::Block& block, const Entry* parent) {
    for (auto& [hash, search] : searches_) {
      if (hash == block.hash() && search.at == parent) return search;
    }
    std::erase_if(searches_, [](const auto& each) { return each.second.wanted.empty(); });
    if (searches_.size() == kMostSearches) searches_.pop_front();
    searches_.push_back({block.hash(), {.at = parent, .wanted = ledger::earlier_inputs(block)}});
    return searches_.back().second;
  }

  // Null if it was interrupted.
  const ledger::CoinSet* find_coins(const ledger::Block& block, const Entry* parent,
                                    const std::stop_token& interrupt) {
    keep_up();
    CoinState::Search& search = search_for(block, parent);
    bool finished = false;
    coins.mending(parent, [&] { finished = coins.run(search, interrupt); });
    return finished ? &search.found : nullptr;
  }

  std::optional<ledger::CheckedBlock> check_spending(const ledger::Block& block,
                                                     const Entry* parent,
                                                     const std::stop_token& interrupt) {
    const ledger::CoinSet* found = find_coins(block, parent, interrupt);
    if (found == nullptr) return std::nullopt;
    return ledger::check_spending(block, held.context_after(parent), held.params(), *found);
  }

  Outcome validate_and_store(const ledger::BlockPtr& block, const Entry* parent, ByteView note,
                             std::optional<ByteView> state, const std::stop_token& interrupt,
                             const std::function<void()>& on_valid) {
    // Taking a write back needs a sync, which a block that gives way must not make others wait for.
    const bool writes_early = !interrupt.stop_possible();
    std::optional<ledger::CheckedBlock> checked;
    std::optional<Violation> violation;
    writer.both(
        [&] {
          std::vector<size_t> unseen;
          workers.both([&] { checked = check_spending(*block, parent, interrupt); },
                       [&] { unseen = signatures.unseen(*block); });
          if (!checked) return;
          violation = checked->violation != Violation::none
                          ? checked->violation
                          : signatures.check(*block, *checked, unseen, interrupt);
          if (violation == Violation::none && on_valid) on_valid();
        },
        [&] {
          if (writes_early) log.begin_block(block->bytes());
        });
    if (!checked || !violation)
      return {.reason = "a block on the tip came first", .interrupted = true};
    if (violation != Violation::none) {
      log.abandon();
      return invalid(to_string(*violation));
    }
    if (!writes_early) log.begin_block(block->bytes());
    Commit stored;
    LayerPtr layer;
    // The layer first, and so on this thread: spread over malloc's arenas, each would keep some.
    writer.both(
        [&] {
          layer = std::make_shared<CoinLayer>(checked->change, parent->height + 1,
                                              block->bytes().size());
        },
        [&] { stored = log.commit_block(*block, note, checked->change.undo_record(), state); });
    const Entry* entry = held.add(std::move(stored));
    coins.add(entry, std::move(layer));
    return accepted(block, entry);
  }

  const Entry* commit(const ledger::Block& block, ByteView note, std::optional<ByteView> undo,
                      std::optional<ByteView> state) {
    return held.add(log.commit_block(block, note, undo, state));
  }

  // A repair does not wait for it: the scrub can work it out again.
  std::optional<Bytes> undo_if_readable(const Entry* entry) const {
    try {
      return held.read_undo(entry);
    } catch (const DiskError&) {
      return std::nullopt;
    }
  }

  void store_again(const ledger::Block& block, std::optional<ByteView> undo) {
    write([&] {
      const std::optional<Bytes> note = held.note(block.hash());
      if (!note) return;
      log.begin_block(block.bytes());
      commit(block, *note, undo, std::nullopt);
    });
  }

  Outcome accepted(const ledger::BlockPtr& block, const Entry* entry) {
    Outcome outcome{.kind = Outcome::Kind::accepted, .block = ValidBlock(block, *entry)};
    for (const Entry* each : held.regain_after(entry)) outcome.regained.push_back(each->header);
    return outcome;
  }

  // For the inputs of the block that was validated last, and of those that were interrupted.
  std::deque<std::pair<ledger::Hash, CoinState::Search>> searches_;
};

Chain::Chain(Disk& disk, const ledger::ChainParams& params, Options options) {
  options.on_step("reading the block log");
  impl_ = std::make_unique<Impl>(disk, params, std::move(options));
}

Chain::~Chain() = default;

Opened Chain::opened() const { return impl_->opened; }
ledger::Anchor Chain::base() const { return impl_->held.anchor_at(impl_->held.base()); }
Headers Chain::headers() const { return impl_->held.share_headers(); }
std::optional<Bytes> Chain::note(const ledger::Hash& hash) const { return impl_->held.note(hash); }
std::vector<ledger::Hash> Chain::damaged() const { return impl_->held.damaged(); }
StoredState Chain::read_state() const { return impl_->log.state(); }

std::vector<HeldBlock> Chain::held(size_t most) const {
  const HeldBlocks& held = impl_->held;
  std::vector<HeldBlock> blocks;
  for (size_t number = held.numbers_given(); number-- > 0 && blocks.size() < most;) {
    const Entry* entry = held.numbered(number);
    if (entry) blocks.push_back({entry->header, held.note(entry->hash).value()});
  }
  std::ranges::reverse(blocks);
  return blocks;
}

ledger::Anchor Chain::below_best(ledger::Height depth) const {
  const Entry* best = impl_->held.best();
  const Entry* entry =
      ledger::HeaderTree::ancestor(best, best->height - std::min(best->height, depth));
  return entry && impl_->held.find(entry->hash) ? impl_->held.anchor_at(entry) : base();
}

bool Chain::holds(const ledger::Hash& hash) const {
  return impl_->held.find(hash) && !impl_->held.is_damaged(hash);
}

Outcome Chain::accept(const ledger::BlockPtr& block, ByteView note, std::optional<ByteView> state,
                      const std::stop_token& interrupt, bool vouched,
                      const std::function<void()>& on_valid) {
  std::optional<Busy::Spell> accepting;
  if (!interrupt.stop_possible()) accepting.emplace(impl_->accepting);
  try {
    Outcome outcome;
    impl_->write([&] {
      outcome = impl_->accept(block, note, state, interrupt, vouched, on_valid);
      if (outcome.block) impl_->housekeeper.after_block();
    });
    return outcome;
  } catch (const DiskError& error) {
    const std::lock_guard lock(impl_->writing);
    impl_->housekeeper.after_disk_error(dynamic_cast<const DiskFull*>(&error) != nullptr);
    return unavailable(error.what());
  }
}

void Chain::look_ahead(const ledger::Block& block) {
  try {
    impl_->look_ahead(block);
  } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): accept() tries again.
  }
}

std::vector<ValidBlock> Chain::accept_run(std::span<const NewBlock> run) {
  if (run.empty() || impl_->options.validator) return {};
  const Busy::Spell accepting(impl_->accepting);
  try {
    std::vector<ValidBlock> taken;
    impl_->write([&] {
      taken = impl_->accept_run(run);
      if (!taken.empty()) impl_->housekeeper.after_block();
    });
    return taken;
  } catch (const DiskError&) {
    return {};
  }
}

std::optional<ValidBlock> Chain::load(const ledger::Hash& hash) const {
  try {
    const Entry* entry = impl_->held.find(hash);
    ledger::BlockPtr block = entry ? impl_->held.read_block(entry) : nullptr;
    if (!block) return std::nullopt;
    return ValidBlock(std::move(block), *entry);
  } catch (const DiskError&) {
    return std::nullopt;
  }
}

std::vector<Precheck> Chain::precheck(std::span<const ledger::TxPtr> transactions,
                                      std::span<ledger::Amount> fees) {
  if (impl_->options.validator) return std::vector(transactions.size(), Precheck::unknown_input);
  return impl_->signatures.precheck(transactions, impl_->coins, impl_->accepting, fees);
}

void Chain::check_early(ByteView pieces) {
  if (impl_->options.validator) return;
  impl_->signatures.check_early(ledger::find_transactions(pieces), impl_->coins);
}

void Chain::limit_base(ledger::Height highest) { impl_->housekeeper.limit_base(highest); }
void Chain::spare_above(ledger::Height height) { impl_->housekeeper.spare_above(height); }
ledger::Height Chain::retained_blocks() const { return impl_->options.retain_blocks; }

void Chain::prune() {
  const std::lock_guard lock(impl_->writing);
  impl_->housekeeper.prune();
}

void Chain::write_state(ByteView state) {
  impl_->write([&] { impl_->log.write_state(state); });
}

Snapshot Chain::write_snapshot(const ledger::Hash& block) { return impl_->write_snapshot(block); }
std::optional<Snapshot> Chain::snapshot() const { return impl_->images.snapshot(); }

Bytes Chain::read_snapshot(uint64_t offset, size_t size) const {
  return impl_->images.read_snapshot(offset, size);
}

void Chain::receive_snapshot(uint64_t offset, ByteView bytes) {
  const std::lock_guard lock(impl_->snapshot_mutex);
  auto draft = std::move(impl_->received);  // It is discarded if the write fails.
  if (offset == 0) {
    draft.reset();
    draft = std::make_unique<Images::SnapshotDraft>(impl_->records, kSnapshotFile + "-received");
  }
  if (draft) draft->append(bytes);
  impl_->received = std::move(draft);
}

void Chain::discard_received_snapshot() {
  const std::lock_guard lock(impl_->snapshot_mutex);
  impl_->received.reset();
}

bool Chain::start_from_snapshot(const ledger::Hash& digest) {
  return impl_->start_from_snapshot(digest);
}

void Chain::scrub(const Pace& pace) { impl_->scrubber.run(pace); }
ScrubProgress Chain::scrub_progress() const { return impl_->scrubber.progress(); }
void Chain::begin_closing() { impl_->coins.stop(); }

}  // namespace tessera::store
