#include "virtual_time/relay/slow_host.h"

#include "daemon/host.h"
#include "daemon/signed_roster.h"

namespace tessera::virtual_time {
namespace {

namespace cost = model::cost;
using Kind = check::Record::Kind;

std::string file_of(slowpath::Host::Memo memo) {
  return fmt::format("memo-{}", static_cast<int>(memo));
}

}  // namespace

SlowHost::SlowHost(Supervisor& supervisor, Threads& threads, Thread& loop)
    : supervisor_(supervisor),
      hardware_(supervisor.hardware),
      loop_(loop),
      disk_(supervisor.config.data_dir),
      signatures_(std::make_shared<store::SignatureCache>(hardware_.all_relays_signatures)),
      floor_found_(hardware_.floor_copy),
      candidate_found_(hardware_.candidate) {
  constexpr std::array kNames{"slow validation", "slow archive", "slow precheck", "slow candidate",
                              "slow witness"};
  for (size_t i = 0; i < lanes_.size(); ++i) {
    lanes_[i].thread = &threads.add(
        kNames.at(i), [this, i](Thread&, Instant now) { return work(lanes_[i], now); });
  }
  while (joiners_.size() < supervisor.config.serving_threads) {
    Lane& lane = joiners_.emplace_back();
    lane.thread =
        &threads.add("slow joins", [this, &lane](Thread&, Instant now) { return work(lane, now); });
  }
}

store::Chain& SlowHost::open_chain() {
  const settings::RelayConfig& config = supervisor_.config;
  chain_.emplace(
      disk_, config.roster->chain,
      store::Options{.retain_blocks = config.retain_blocks, .signature_cache = signatures_});
  charge_for_store(true);
  for (const store::HeldBlock& block : chain_->held(daemon::kBlocksTracedAtStart))
    record({.kind = Kind::held, .block = block.header.hash()}, hardware_.part.now());
  return *chain_;
}

void SlowHost::run(Worker worker, std::function<void()> work, Done done) {
  add(lanes_.at(static_cast<size_t>(worker)), std::move(work), std::move(done));
}

void SlowHost::run_joins(size_t count, std::function<void()> work, Done done) {
  const auto charged = [this, count, work = std::move(work)] {
    hardware_.part.charge(static_cast<int64_t>(count) * cost::kJoin);
    work();
  };
  add(joiners_[join_jobs_++ % joiners_.size()], charged, std::move(done));
}

void SlowHost::add(Lane& lane, std::function<void()> work, Done done) {
  lane.jobs.push_back({std::move(work), std::move(done), hardware_.part.now()});
  lane.thread->wake(hardware_.part.now());
}

Instant SlowHost::work(Lane& lane, Instant now) {
  if (!lane.jobs.empty() && lane.jobs.front().from <= now) {
    Job job = std::move(lane.jobs.front());
    lane.jobs.pop_front();
    hardware_.part.charge(cost::kJob);
    job.work();
    charge_for_store(&lane == &lanes_[static_cast<size_t>(Worker::validation)]);
    mail_.emplace(hardware_.part.now(), std::move(job.done));
    loop_.wake(hardware_.part.now());
  }
  return lane.jobs.empty() ? kNever : lane.jobs.front().from;
}

// A block finds the signatures of a precheck cached from that job's start, so it waits for its end.
void SlowHost::charge_for_store(bool waits_for_signatures) {
  Part& machine = hardware_.part;
  const auto checked = static_cast<int64_t>(
      signatures_->added() - std::exchange(signatures_charged_, signatures_->added()));
  if (checked > 0 || waits_for_signatures) {
    const int64_t threads =
        has_announced_ ? supervisor_.config.validation_threads : hardware_.replay_threads;
    signatures_done_ = std::max(signatures_done_, machine.now()) +
                       (checked + threads - 1) / threads * cost::kSignatures;
    machine.charge(signatures_done_ - machine.now());
  }
  const MeteredDisk::Use use = disk_.take_use();
  machine.charge(cost::kLoadedByte.of(use.read_bytes) + cost::kStoredByte.of(use.written_bytes) +
                 (use.synced ? cost::kSync : 0ns));
}

void SlowHost::deliver_mail(Instant now) {
  while (next_mail() <= now) mail_.extract(mail_.begin()).mapped()(now);
}

void SlowHost::record(check::Record record, Instant at) {
  record.who = supervisor_.config.id;
  record.at = at.time_since_epoch();
  hardware_.history.push_back(std::move(record));
}

void SlowHost::on_given(const ledger::Hash& block, Instant last_byte) {
  record({.kind = Kind::given, .block = block}, last_byte);
  hardware_.part.charge(cost::kSlowGivenByte.of(hardware_.block_bytes(block)));
}

void SlowHost::on_coded(size_t body_bytes) {
  hardware_.part.charge(cost::kCodedByte.of(body_bytes));
}

void SlowHost::on_held(const ledger::Entry& entry) {
  record({.kind = Kind::held, .block = entry.hash}, turn_);
  hardware_.part.charge(cost::kSlowHeldByte.of(hardware_.block_bytes(entry.hash)));
}

void SlowHost::on_announced(const wire::Announcement& announcement) {
  has_announced_ = true;
  record({.kind = Kind::sign,
          .block = announcement.holdings.tip.header.hash(),
          .work = announcement.holdings.work,
          .seq = announcement.seq},
         turn_);
}

void SlowHost::copy_floor(const Bytes& record, const OnWritten& done) {
  const auto write = [this, record] {
    hardware_.part.charge(cost::kSync);
    hardware_.floor_copy = record;
  };
  add(lanes_.end()[-2], write, [done](Instant) { done({}); });
}

void SlowHost::keep_candidate(const std::function<Bytes()>& record, const OnWritten& done) {
  const auto write = [this, record] {
    hardware_.candidate = record();
    hardware_.part.charge(cost::kStoredByte.of(hardware_.candidate.size()) + cost::kSync);
  };
  add(lanes_.end()[-2], write, [done](Instant) { done({}); });
}

ByteView SlowHost::kept(Memo memo) const {
  return memos_found_.try_emplace(memo, read_whole(file_of(memo))).first->second;
}

void SlowHost::keep(Memo memo, const Bytes& record, const OnWritten& done) {
  const auto write = [this, memo, record] {
    hardware_.part.charge(cost::kSync);
    write_whole(memo == Memo::certificate ? kCertificate : file_of(memo), record);
  };
  add(lanes_.back(), write, [done](Instant) { done({}); });
}

void SlowHost::on_roster(const wire::RosterPtr& roster) {
  const auto propose = [this, roster] {
    std::ignore = daemon::keep_roster(supervisor_.config, *roster);  // As the real host does.
    supervisor_.propose(*roster);
  };
  run(Worker::archive, propose, [](Instant) {});
}

Bytes SlowHost::read_whole(const std::string& name) const {
  return disk_.read(name, 0, disk_.size(name));
}

void SlowHost::write_whole(const std::string& name, ByteView bytes) {
  disk_.write(name, 0, bytes);
  disk_.truncate(name, bytes.size());
}

}  // namespace tessera::virtual_time
