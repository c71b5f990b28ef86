#include "slowpath/mesh/floor.h"

namespace tessera::slowpath {
namespace {

// A record on disk covers this many signatures after its seq: three days of refreshes.
constexpr uint64_t kSeqMargin = 1 << 20;
// Far above any clock's microseconds. A thief's seq must leave room for the relay's own.
constexpr uint64_t kMostShownSeq = uint64_t{1} << 62;
// Half of what P1 allows a block.
constexpr Duration kLongestCopy = 1s;

}  // namespace

// Earlier releases wrote only the first three fields.
Floor::Record Floor::Record::read(ByteView bytes) {
  Reader reader(bytes);
  Record record{reader.get<ledger::Work>(), reader.get<uint64_t>(), reader.get<uint64_t>()};
  record.own = reader.rest().empty() ? record.work : reader.get<ledger::Work>();
  record.signer = reader.get<wire::PublicKey>();
  return record;
}

Floor::Floor(Context& context) : context_(context), candidate_(context) {
  const store::StoredState state = context.chain.read_state();
  stored_ = Record::read(state.bytes);
  wanted_ = stored_;
  if (state.status != store::StoredState::Status::intact ||
      context.chain.opened() == store::Opened::damaged) {
    wanted_.trusted = 0;
  }
  const Record copy = Record::read(context.host.floor_copy());
  if (copy.own > wanted_.own) wanted_.trusted = 0;
  wanted_.raise(copy.own);
  seq_ = std::max(stored_.seq, copy.seq) + kSeqMargin;
}

bool Floor::covers(const ledger::Work& work) const {
  // A candidate counts at the next start only beside a copy.
  const ledger::Work candidate = copier_.failure().empty() ? candidate_.covered() : ledger::Work{};
  return trusted() && stored_.trusted != 0 && work <= stored_.own &&
         work <= std::max(copied_.own, candidate) &&
         seq_ < std::min(stored_.seq, copied_.seq) + kSeqMargin;
}

bool Floor::witness(const wire::Announcement& announcement, const wire::PublicKey& signer) {
  seq_ = std::max(seq_, std::min(announcement.seq, kMostShownSeq) + kSeqMargin);
  if (announcement.holdings.work <= wanted_.work) return false;
  wanted_.work = announcement.holdings.work;
  wanted_.signer = signer;
  wanted_.trusted = 0;
  return true;
}

Bytes Floor::record_with(const ledger::Work& work) const {
  Record next = wanted_;
  next.seq = seq_;
  next.raise(work);
  Bytes record;
  append_plain(record, next);
  return record;
}

void Floor::on_stored(const Bytes& record, Instant now) {
  stored_ = Record::read(record);
  raise(stored_.own);
  copier_.on_changed();
  copy(now);
}

// Until this run has stored a record, the copy may have more than the store.
void Floor::on_reload(Instant now) {
  if (copier_.began() != kLongAgo) copier_.on_changed();
  copy(now);
}

void Floor::copy(Instant now) {
  copier_.advance(now, [&](const Host::OnWritten& done) {
    Bytes record;
    append_plain(record, stored_);
    context_.host.copy_floor(record, [this, copy = stored_, done](const Written& written) {
      if (written.durable()) copied_ = copy;
      done(written);
    });
  });
}

const std::string& Floor::trouble() const {
  static const std::string hangs = "a write to floor_dir does not end";
  return !trouble_.empty() ? trouble_ : copy_hangs_ ? hangs : copier_.failure();
}

Instant Floor::awaits_copy_until() const {
  return copier_.writing() && copier_.failure().empty() ? copier_.began() + kLongestCopy : kLongAgo;
}

Instant Floor::advance(Instant now) {
  if (wanted_.work > wanted_.own &&
      std::ranges::count(context_.identity.keys, wanted_.signer, &wire::SecretKey::public_key) == 0)
    wanted_.work = wanted_.own;
  copy(now);
  copy_hangs_ = copier_.writing() && now > copier_.began() + 2 * kLongestCopy;
  candidate_.advance(copied_.own);
  if (writing_) return kNever;
  // With an empty disk and no witness, the clock is all that keeps seq growing. It is not read
  // during a write, which it would outrun on a slow disk.
  if (stored_.trusted == 0 || seq_ >= stored_.seq + kSeqMargin) {
    const int64_t wall_ms = std::max<int64_t>(context_.wall.time_since_epoch().count(), 0);
    seq_ = std::max(seq_, static_cast<uint64_t>(wall_ms) * 1000);
  }
  const bool changed = wanted_.work != stored_.work || wanted_.own != stored_.own ||
                       wanted_.trusted != stored_.trusted ||
                       (trusted() && seq_ >= stored_.seq + kSeqMargin / 2);
  if (!changed) return kNever;
  if (now < retry_at_) return retry_at_;
  writing_ = true;
  const auto error = std::make_shared<std::string>();
  const Bytes record = record_with({});
  context_.host.run(
      Host::Worker::validation,
      [&chain = context_.chain, record, error] {
        try {
          chain.write_state(record);
        } catch (const store::DiskError& failure) {
          *error = failure.what();
        }
      },
      [this, record, error](Instant done) {
        writing_ = false;
        trouble_ = *error;
        if (error->empty()) return on_stored(record, done);
        retry_at_ = done + 250ms;
      });
  return kNever;
}

}  // namespace tessera::slowpath
