#include "slowpath/mesh/floor.h"

namespace tessera::slowpath {
namespace {

// A record on disk covers this many signatures after its seq: three days of refreshes.
constexpr uint64_t kSeqMargin = 1 << 20;

}  // namespace

Floor::Floor(Context& context) : context_(context) {
  const store::StoredState state = context.chain.read_state();
  stored_ = Reader(state.bytes).get<Record>();
  wanted_ = stored_;
  if (state.status != store::StoredState::Status::intact ||
      context.chain.opened() == store::Opened::damaged) {
    wanted_.trusted = 0;
  }
  seq_ = stored_.seq + kSeqMargin;
}

bool Floor::covers(const ledger::Work& work) const {
  return trusted() && stored_.trusted != 0 && work <= stored_.work &&
         seq_ < stored_.seq + kSeqMargin;
}

bool Floor::witness(const wire::Announcement& announcement) {
  seq_ = std::max(seq_, announcement.seq + kSeqMargin);
  if (announcement.holdings.work <= wanted_.work) return false;
  wanted_.work = announcement.holdings.work;
  wanted_.trusted = 0;
  return true;
}

Bytes Floor::record_with(const ledger::Work& work) const {
  Bytes record;
  append_plain(record, Record{std::max(wanted_.work, work), seq_, wanted_.trusted});
  return record;
}

void Floor::on_stored(ByteView record) {
  stored_ = Reader(record).get<Record>();
  raise(stored_.work);
}

Instant Floor::advance(Instant now) {
  // With an empty disk and no witness, the clock is all that keeps seq growing.
  if (stored_.trusted == 0 || seq_ == stored_.seq + kSeqMargin) {
    const int64_t wall_ms = std::max<int64_t>(context_.wall.time_since_epoch().count(), 0);
    seq_ = std::max(seq_, static_cast<uint64_t>(wall_ms) * 1000);
  }
  const bool changed = wanted_.work != stored_.work || wanted_.trusted != stored_.trusted ||
                       (trusted() && seq_ >= stored_.seq + kSeqMargin / 2);
  if (writing_ || !changed) return kNever;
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
        if (error->empty()) return on_stored(record);
        retry_at_ = done + 250ms;
      });
  return kNever;
}

}  // namespace tessera::slowpath
