#include "store/chain.h"

#include "base/error.h"
#include "store/housekeeper.h"
#include "store/old_headers.h"
#include "store/signature_checker.h"

namespace tessera::store {
namespace {

using ledger::Entry;
using ledger::Violation;

// A `snapshot` record that describes it, then the image.
const std::string kSnapshotFile = "snapshot";
constexpr uint64_t kSnapshotImageOffset = 2 * sizeof(Frame) + sizeof(Snapshot);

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
  return outcome;
}

}  // namespace

class Chain::Impl {
 public:
  Impl(Disk& disk, const ledger::ChainParams& params, Options chosen)
      : options(std::move(chosen)),
        records(disk, params, options.validator != nullptr),
        log(records, options.segment_bytes),
        held(log, params, read_base(params)),
        coins(records, held),
        workers(options.threads),
        background(std::max(options.threads, 1U) - 1, kBackgroundNiceness),
        signatures(workers, background, options.signature_cache),
        opened(recover()),
        housekeeper(records, log, held, coins, options) {}

  Outcome accept(const ledger::BlockPtr& block, ByteView note, std::optional<ByteView> state) {
    if (const Entry* entry = held.find(block->hash())) {
      if (options.validator && block->witnesses_in_doubt()) {
        if (auto refusal = refusal_of(options.validator->verdict(*block))) return *refusal;
      }
      // The hash fixes every byte, so a new copy of a damaged block is as valid as the old was.
      if (held.is_damaged(entry->hash)) {
        log.begin_block(block->bytes());
        commit(*block, note, std::nullopt, state);
      } else if (state) {
        write_state(*state);
      }
      return accepted(block, entry);
    }
    const Entry* parent = held.find_or_base(block->header().parent);
    if (!parent) return refuse_orphan(*block);
    const auto verdict = held.tree().check(block->header(), WallTime::max());
    if (verdict != ledger::HeaderVerdict::ok && verdict != ledger::HeaderVerdict::known) {
      return invalid(to_string(verdict));
    }
    const Violation size = ledger::check_size(*block, held.tree().params());
    if (size != Violation::none) return invalid(to_string(size));
    if (!options.validator) return validate_and_store(block, parent, note, state);

    if (auto refusal = refusal_of(options.validator->verdict(*block))) return *refusal;
    log.begin_block(block->bytes());
    return accepted(block, commit(*block, note, std::nullopt, state));
  }

  void write_state(ByteView state) {
    remove_damaged_base();
    log.write_state(state);
  }

  // Its damage must be on record before the evidence goes.
  void remove_damaged_base() {
    if (!base_is_damaged) return;
    log.prepare_to_write();
    records.disk().remove(kBaseFile);
    base_is_damaged = false;
  }

  void move_coins_to(const Entry* entry) {
    if (const Entry* blocker = coins.move_to(entry)) {
      throw DiskError("the stored block " + blocker->hash.hex() + " is damaged");
    }
  }

  Snapshot save_snapshot(const CoinImage& image) const {
    const Snapshot snapshot{image.anchor(), ledger::sha256(image.bytes()), image.bytes().size()};
    records.replace(kSnapshotFile, {{RecordKind::snapshot, bytes_of(snapshot)},
                                    {RecordKind::coins, image.bytes()}});
    return snapshot;
  }

  Options options;
  Records records;
  BlockLog log;
  bool base_is_damaged = false;
  HeldBlocks held;
  CoinState coins;
  Workers workers;
  // One thread fewer: even behind a nice thread, one that wakes for a datagram waits milliseconds.
  Workers background;
  SignatureChecker signatures;
  Busy accepting;
  Opened opened;
  Housekeeper housekeeper;  // Last, so that its thread ends first.

 private:
  ledger::Anchor read_base(const ledger::ChainParams& params) {
    if (const auto image = read_image(records, kBaseFile)) return image->anchor();
    const std::vector<std::string> files = records.disk().list();
    base_is_damaged = std::ranges::binary_search(files, kBaseFile);
    if (base_is_damaged) log.report_damage();
    return ledger::Anchor::genesis(params);
  }

  Opened recover() {
    while (const Entry* unreadable = options.validator ? nullptr : coins.move_to(held.best())) {
      held.drop_branch(unreadable);
      log.report_damage();
    }
    if (held.is_detached()) log.report_damage();
    const StoredState::Status status = log.state().status;
    if (status == StoredState::Status::damaged) return Opened::damaged;
    return held.empty() && status == StoredState::Status::absent ? Opened::empty : Opened::intact;
  }

  // A full node validates a side branch only once it has the descendants that make it the best.
  // So it is shown those too, but nothing is held before its parent.
  Outcome refuse_orphan(const ledger::Block& block) const {
    Outcome outcome = unavailable("the parent block is not held");
    outcome.inconclusive =
        options.validator && options.validator->verdict(block).kind != Verdict::Kind::unavailable;
    return outcome;
  }

  Outcome validate_and_store(const ledger::BlockPtr& block, const Entry* parent, ByteView note,
                             std::optional<ByteView> state) {
    move_coins_to(parent);
    ledger::CheckedBlock checked;
    std::vector<size_t> unseen;
    workers.both(
        [&] {
          checked = ledger::check_spending(*block, held.context_after(parent), held.tree().params(),
                                           coins.coins());
        },
        [&] {
          log.begin_block(block->bytes());
          unseen = signatures.unseen(*block);
        });
    if (checked.violation == Violation::none)
      checked.violation = signatures.check(*block, checked, unseen);
    if (checked.violation != Violation::none) {
      log.abandon();
      return invalid(to_string(checked.violation));
    }
    const Bytes undo = checked.change.undo_record();
    const auto store = [&] { return commit(*block, note, undo, state); };
    return accepted(block, coins.advance_while(store, std::move(checked.change), workers));
  }

  const Entry* commit(const ledger::Block& block, ByteView note, std::optional<ByteView> undo,
                      std::optional<ByteView> state) {
    return held.add(block.header(), log.commit_block(block.header(), note, undo, state));
  }

  static Outcome accepted(const ledger::BlockPtr& block, const Entry* entry) {
    return {.kind = Outcome::Kind::accepted, .block = ValidBlock(block, *entry)};
  }
};

Chain::Chain(Disk& disk, const ledger::ChainParams& params, Options options)
    : impl_(std::make_unique<Impl>(disk, params, std::move(options))) {}

Chain::~Chain() = default;

Opened Chain::opened() const { return impl_->opened; }
ledger::Anchor Chain::base() const { return impl_->held.tree().anchor_at(impl_->held.base()); }
OldHeaders Chain::old_headers() const { return read_old_headers(impl_->records, base()); }
std::vector<HeldBlock> Chain::held() const { return impl_->held.list(); }
std::vector<ledger::Hash> Chain::damaged() const { return impl_->held.damaged(); }
StoredState Chain::read_state() const { return impl_->log.state(); }

bool Chain::holds(const ledger::Hash& hash) const {
  return impl_->held.find(hash) && !impl_->held.is_damaged(hash);
}

Outcome Chain::accept(const ledger::BlockPtr& block, ByteView note, std::optional<ByteView> state) {
  const Busy::Spell accepting(impl_->accepting);
  try {
    impl_->remove_damaged_base();
    Outcome outcome = impl_->accept(block, note, state);
    impl_->housekeeper.return_to_tip();
    if (outcome.block) impl_->housekeeper.after_block(block->bytes().size());
    return outcome;
  } catch (const DiskError& error) {
    impl_->log.abandon();
    return unavailable(error.what());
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

std::vector<Precheck> Chain::precheck(std::span<const ledger::TxPtr> transactions) {
  if (impl_->options.validator) return std::vector(transactions.size(), Precheck::unknown_input);
  return impl_->signatures.precheck(transactions, impl_->coins, impl_->accepting);
}

void Chain::check_early(ByteView pieces) {
  if (impl_->options.validator) return;
  impl_->signatures.check_early(ledger::find_transactions(pieces), impl_->coins);
}

void Chain::write_state(ByteView state) {
  try {
    impl_->write_state(state);
  } catch (const DiskError&) {
    impl_->log.abandon();
    throw;
  }
}

Snapshot Chain::write_snapshot(const ledger::Hash& block) {
  if (impl_->options.validator) {
    throw InputError("a relay with an external validator has no coin set to take a snapshot of");
  }
  const Entry* entry = impl_->held.find_or_base(block);
  if (!entry) throw InputError("cannot take a snapshot at {}: the block is not held", block.hex());
  impl_->housekeeper.wait();
  impl_->move_coins_to(entry);
  CoinImage image = impl_->coins.image().value();
  impl_->move_coins_to(impl_->held.best());
  image.sort();
  return impl_->save_snapshot(image);
}

std::optional<Snapshot> Chain::snapshot() const {
  const std::optional<Bytes> record = impl_->records.read(kSnapshotFile, 0, RecordKind::snapshot);
  if (!record) return std::nullopt;
  return Reader(*record).get<Snapshot>();
}

Bytes Chain::read_snapshot(uint64_t offset, size_t size) const {
  const uint64_t total = snapshot().value_or(Snapshot{}).size;
  if (offset >= total) return {};
  return impl_->records.disk().read(kSnapshotFile, kSnapshotImageOffset + offset,
                                    std::min<uint64_t>(size, total - offset));
}

bool Chain::start_from_snapshot(ByteView bytes, const ledger::Hash& digest) {
  if (!impl_->held.empty()) throw InputError("cannot start from a snapshot: blocks are held");
  if (ledger::sha256(bytes) != digest) return false;
  const std::optional<CoinImage> image = CoinImage::from_bytes({bytes.begin(), bytes.end()});
  if (!image) return false;
  impl_->remove_damaged_base();
  impl_->save_snapshot(*image);
  impl_->records.replace(kBaseFile, {{RecordKind::coins, bytes}});
  impl_->coins.forget_position();
  impl_->held.restart(image->anchor());
  if (!impl_->options.validator) impl_->move_coins_to(impl_->held.base());
  return true;
}

}  // namespace tessera::store
