// What the slow path's logic needs from a real process: threads, a log, and the lab's trace.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "daemon/block_lines.h"
#include "daemon/kept_record.h"
#include "daemon/stage_times.h"
#include "daemon/workers.h"
#include "settings/relay_config.h"
#include "slowpath/slow_path.h"

namespace tessera::daemon {

inline constexpr size_t kBlocksTracedAtStart = 300;

class Host final : public slowpath::Host {
 public:
  // Traces the newest blocks of `chain` as held: the last run may have died between a block's
  // fsync and its line.
  Host(const settings::RelayConfig& config, const store::Chain& chain, Mailbox& mailbox,
       int editions_file, Opening& opening);

  void run(Worker worker, std::function<void()> work, Callback done) override;
  void post(const Callback& news) override { mailbox_.post(news); }
  // Call it before destroying anything that a job refers to.
  void stop_workers();
  // Of the calling thread, and of the workers on a block's way: see base/warm_heap.h.
  void keep_heaps_warm();

  // A few times a second. It ends the process as KeptRecord::check_folder() says.
  void watch_floor_dir();

  void on_given(const ledger::Hash& block, Instant last_byte) override;
  void on_held(const ledger::Entry& entry) override;
  void on_rejected(const ledger::Hash& block, std::string_view reason) override;
  void on_refused(const slowpath::Refusal& refusal) override;
  void on_timed(const slowpath::Stages& stages) override { stage_times_.add(stages); }
  void on_announced(const wire::Announcement& announcement) override;
  void on_roster(const wire::RosterPtr& roster) override;
  // Has the supervisor put its editions and dismissals in force.
  void propose(const wire::RosterPtr& roster);
  ByteView floor_copy() const override { return floor_.found(); }
  void copy_floor(const Bytes& record, const OnWritten& done) override;
  ByteView candidate() const override { return candidate_.found(); }
  void keep_candidate(const std::function<Bytes()>& record, const OnWritten& done) override;
  ByteView kept(Memo memo) const override;
  Bytes read_older_headers() const override;
  void keep(Memo memo, const Bytes& record, const OnWritten& done) override;
  // For the process's end. It waits for the disk, and a failure is only logged.
  void write_last(Memo memo, ByteView record);
  // Empty if there is none, or it cannot be read: the peers then give another.
  Bytes stored_certificate() const;

  BlockLines& block_lines() { return block_lines_; }
  const StageTimes& stage_times() const { return stage_times_; }

 private:
  static void write_on(daemon::Worker& worker, const std::function<slowpath::Written()>& write,
                       const OnWritten& done);
  slowpath::Written write(Memo memo, ByteView record);
  void trace(std::string_view event, const ledger::Hash& block, const nlohmann::ordered_json& more,
             Duration ago = {});

  const settings::RelayConfig& config_;  // A reload replaces it.
  Mailbox& mailbox_;
  wire::RelayId id_;
  std::filesystem::path data_dir_;
  int editions_file_;
  Descriptor trace_;
  BlockLines block_lines_;
  StageTimes stage_times_;
  KeptRecord floor_;
  bool watching_floor_dir_ = false;
  KeptRecord candidate_;
  std::array<KeptRecord, 5> memos_;
  Bytes overview_;  // as it was at the start
  Bytes clients_;   // likewise
  Bytes miners_;    // likewise
  WriteLog miners_log_{"the record of who mined each block"};
  WriteLog clients_log_{"the list of clients' addresses"};
  WriteLog overview_log_{"the history of blocks and incidents"};
  WriteLog older_headers_log_{"the chain of headers below the snapshot"};
  WriteLog certificate_log_{"the checkpoint's certificate"};
  std::array<daemon::Worker, 3> workers_;
  daemon::Worker witness_;
  daemon::Worker floor_writer_;  // Its disk may hang alone.
};

}  // namespace tessera::daemon
