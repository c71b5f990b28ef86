#include "daemon/host.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/warm_heap.h"
#include "config/kept_roster.h"
#include "daemon/signed_roster.h"
#include "overview/record.h"
#include "settings/shared_file.h"

namespace tessera::daemon {
namespace {

using slowpath::Written;

constexpr auto kOverviewFile = "overview";
constexpr auto kClientsFile = "clients";
constexpr auto kMinersFile = "miners";
constexpr auto kCertificateFile = "certificate";
constexpr auto kOlderHeadersFile = "older-headers";

// Without it, the peers give theirs.
Bytes read_memo(const std::filesystem::path& file, size_t most_bytes) try {
  return read_file(file, most_bytes);
} catch (const std::exception&) {
  return {};
}

// The floor's own copy goes last, so the next start ends a move that is cut short.
void move_copies_to_keys(const settings::RelayConfig& config) try {
  namespace fs = std::filesystem;
  const ledger::ChainParams& chain = config.roster->chain;
  const fs::path floor = config.copy_of("floor", chain);
  const auto former = [&](const fs::path& copy) {
    return config.spare_floor_dir / copy.filename();
  };
  if (config.spare_floor_dir.empty() || former(floor) == floor || !exists(former(floor)) ||
      exists(floor))
    return;
  for (const fs::path& copy :
       {config.copy_of("validated", chain), config.copy_of(config::kKeptRoster, chain),
        fs::path(floor) += "-block", floor}) {
    if (!exists(former(copy))) continue;
    write_file(copy, read_file(former(copy), file_size(former(copy))));
    std::error_code read_only;
    remove(former(copy), read_only);
  }
} catch (const std::runtime_error& error) {
  throw store::DiskError(error.what());
}

}  // namespace

Host::Host(const settings::RelayConfig& config, const store::Chain& chain, Mailbox& mailbox,
           int editions_file, Opening& opening)
    : config_(config),
      mailbox_(mailbox),
      id_(config.id),
      data_dir_(config.data_dir),
      editions_file_(editions_file),
      floor_(config.copy_of("floor", config.roster->chain), config.roster->chain,
             "the floor's copy in floor_dir"),
      candidate_(config.copy_of("floor", config.roster->chain) += "-block", config.roster->chain,
                 "the newest block's copy in floor_dir",
                 sizeof(ledger::Work) + config.roster->chain.max_block_bytes),
      memos_{
          {{data_dir_ / "witnessed", config.roster->chain, "what the peers have announced"},
           {data_dir_ / "rejected", config.roster->chain, "the list of invalid branches"},
           {data_dir_ / "refill", config.roster->chain, "the list of peers that refill this relay"},
           {data_dir_ / "laggards", config.roster->chain, "the list of peers that catch up"},
           {data_dir_ / "owed", config.roster->chain, "the note that it has lost blocks"}}},
      overview_(read_memo(data_dir_ / kOverviewFile, overview::kMostRecordBytes)),
      clients_(read_memo(data_dir_ / kClientsFile, overview::kMostRecordBytes)),
      miners_(read_memo(data_dir_ / kMinersFile, overview::kMostRecordBytes)),
      workers_{{{"validation", 0, mailbox},
                {"archive", 0, mailbox},
                {"precheck", store::kBackgroundNiceness, mailbox}}},
      witness_("witness", store::kBackgroundNiceness, mailbox),
      floor_writer_("floor", 0, mailbox) {
  opening.read("the copies beside its settings", [&] { move_copies_to_keys(config); });
  KeptRecord::read_all({&floor_, &candidate_, &memos_.at(0), &memos_.at(1), &memos_.at(2),
                        &memos_.at(3), &memos_.at(4)},
                       opening);
  floor_.guard_unseen_content();
  if (config.lab.trace.empty()) return;
  trace_ = Descriptor(
      checked(open(config.lab.trace.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644),
              "cannot write " + config.lab.trace.string()));
  for (const store::HeldBlock& block : chain.held(kBlocksTracedAtStart)) {
    trace("held", block.header.hash(), {});
  }
}

void Host::run(Worker worker, std::function<void()> work, Callback done) {
  workers_.at(static_cast<size_t>(worker)).run(std::move(work), std::move(done));
}

void Host::stop_workers() {
  for (daemon::Worker& worker : workers_) worker.stop();
  witness_.stop();
  floor_writer_.stop();
}

// A block's coins and their tables take five times its size.
void Host::keep_heaps_warm() {
  if (!keep_heap_warm(2)) return;
  run(Worker::validation, [] { keep_heap_warm(6); }, [](Instant) {});
  run(Worker::archive, [] { keep_heap_warm(2); }, [](Instant) {});
}

void Host::write_on(daemon::Worker& worker, const std::function<Written()>& write,
                    const OnWritten& done) {
  struct Job {
    std::function<Written()> write;
    OnWritten done;
    Written written;
  };
  const auto job = std::make_shared<Job>(Job{write, done});
  worker.run([job] { job->written = job->write(); }, [job](Instant) { job->done(job->written); });
}

void Host::watch_floor_dir() {
  if (std::exchange(watching_floor_dir_, true)) return;
  floor_writer_.run([this] { floor_.check_folder(); },
                    [this](Instant) { watching_floor_dir_ = false; });
}

void Host::copy_floor(const Bytes& record, const OnWritten& done) {
  const auto copy = [this, record, folder = config_.floor_dir] {
    return floor_.write(folder, record);
  };
  write_on(floor_writer_, copy, done);
}

void Host::keep_candidate(const std::function<Bytes()>& record, const OnWritten& done) {
  const auto copy = [this, record, folder = config_.floor_dir] {
    return floor_.is_failing() ? Written{"it counts only beside the floor's copy"}
                               : candidate_.write(folder, record());
  };
  write_on(floor_writer_, copy, done);
}

ByteView Host::kept(Memo memo) const {
  if (memo == Memo::clients) return clients_;
  if (memo == Memo::miners) return miners_;
  return memo == Memo::overview ? overview_ : memos_.at(static_cast<size_t>(memo)).found();
}

Bytes Host::read_older_headers() const {
  return read_memo(data_dir_ / kOlderHeadersFile, size_t{UINT32_MAX} * sizeof(ledger::Header));
}

Written Host::write(Memo memo, ByteView record) {
  if (memo == Memo::overview)
    return overview_log_.attempt([&] { write_file(data_dir_ / kOverviewFile, record, 0600); });
  if (memo == Memo::clients)
    return clients_log_.attempt([&] { write_file(data_dir_ / kClientsFile, record, 0600); });
  if (memo == Memo::miners)
    return miners_log_.attempt([&] { write_file(data_dir_ / kMinersFile, record); });
  if (memo == Memo::certificate)
    return certificate_log_.attempt([&] { write_file(data_dir_ / kCertificateFile, record); });
  if (memo == Memo::older_headers)
    return older_headers_log_.attempt([&] { write_file(data_dir_ / kOlderHeadersFile, record); });
  return memos_.at(static_cast<size_t>(memo)).write(data_dir_, record);
}

void Host::write_last(Memo memo, ByteView record) { std::ignore = write(memo, record); }

void Host::keep(Memo memo, const Bytes& record, const OnWritten& done) {
  write_on(witness_, [this, memo, record] { return write(memo, record); }, done);
}

void Host::on_given(const ledger::Hash& block, Instant last_byte) {
  trace("given", block, {}, monotonic_now() - last_byte);
}

void Host::on_held(const ledger::Entry& entry) {
  trace("held", entry.hash, {});
  block_lines_.held(entry, monotonic_now());
}

void Host::on_rejected(const ledger::Hash& block, std::string_view reason) {
  trace("rejected", block, {{"reason", reason}});
}

void Host::on_refused(const slowpath::Refusal& refusal) {
  block_lines_.refused(refusal, monotonic_now());
}

void Host::on_roster(const wire::RosterPtr& roster) {
  spdlog::info("a peer has given the signed roster of serial {}", roster->serial());
  propose(roster);
}

// The supervisor checks it once more, and then has this process reload. That keeps it on disk too,
// and tries until it can; it is kept here for a roster which the supervisor refuses.
void Host::propose(const wire::RosterPtr& roster) {
  const auto keep = [this, roster, config = config_] {
    std::ignore = keep_roster(config, *roster);
    settings::write_shared(editions_file_, config::keep_roster(*roster));
    kill(getppid(), SIGUSR1);
  };
  run(Worker::archive, keep, [](Instant) {});
}

Bytes Host::stored_certificate() const {
  return try_read_file(data_dir_ / kCertificateFile).value_or(Bytes{});
}

void Host::on_announced(const wire::Announcement& announcement) {
  trace("signed", announcement.holdings.tip.header.hash(),
        {{"work", announcement.holdings.work.hex()},
         {"seq", announcement.seq},
         {"time_ms", announcement.time_ms}});
}

void Host::trace(std::string_view event, const ledger::Hash& block,
                 const nlohmann::ordered_json& more, Duration ago) {
  if (trace_.get() < 0) return;
  nlohmann::ordered_json record{
      {"t_us", (monotonic_now() - ago).time_since_epoch() / 1us},
      {"wall_us", (std::chrono::system_clock::now() - ago).time_since_epoch() / 1us},
      {"event", event},
      {"relay", id_},
      {"block", block.hex()}};
  if (more.is_object()) record.update(more);
  // One write, so that the line is whole whenever the process is killed.
  const std::string line =
      record.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
  checked(::write(trace_.get(), line.data(), line.size()), "cannot write the trace");
}

}  // namespace tessera::daemon
