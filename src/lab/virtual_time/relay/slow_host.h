// What the slow path's logic needs from a process, on a virtual machine: its workers, the records
// that it keeps beside the store, and the lab's trace. It stands for daemon/host.h.
//
// A job does all its work when its worker takes it up, and is reported when the time for that work
// has passed. That time follows from the signatures that it checked and from its use of the disk.
#pragma once

#include "daemon/stage_times.h"
#include "virtual_time/relay/metered_disk.h"
#include "virtual_time/relay/supervisor.h"

namespace tessera::virtual_time {

class SlowHost final : public slowpath::Host {
 public:
  using Done = std::function<void(Instant)>;

  // Adds its workers to `threads`, and wakes `loop` for what they have done. All must outlive it.
  SlowHost(Supervisor& supervisor, Threads& threads, Thread& loop);

  // Opens the store, and charges for that.
  store::Chain& open_chain();
  // Ends the store without its last words.
  ~SlowHost() override { disk_.ignore_changes(); }

  // When the next job is to be reported; and the reports that are due.
  Instant next_mail() const { return mail_.empty() ? kNever : mail_.begin()->first; }
  void deliver_mail(Instant now);
  // Milestones bear the time of the turn, from which on other threads can see their effects.
  void begin_turn(Instant now) { turn_ = now; }

  Bytes stored_certificate() const { return read_whole(kCertificate); }
  const daemon::StageTimes& stage_times() const { return stage_times_; }

  // For slowpath::Fronts.
  void run_joins(size_t count, std::function<void()> work, Done done);
  void run(Worker worker, std::function<void()> work, Done done) override;
  void on_given(const ledger::Hash& block, Instant last_byte) override;
  void on_coded(size_t body_bytes) override;
  void on_held(const ledger::Entry& entry) override;
  void on_timed(const slowpath::Stages& stages) override { stage_times_.add(stages); }
  void on_announced(const wire::Announcement& announcement) override;
  ByteView floor_copy() const override { return floor_found_; }
  void copy_floor(const Bytes& record, const OnWritten& done) override;
  ByteView candidate() const override { return candidate_found_; }
  void keep_candidate(const std::function<Bytes()>& record, const OnWritten& done) override;
  ByteView kept(Memo memo) const override;
  void keep(Memo memo, const Bytes& record, const OnWritten& done) override;
  void on_roster(const wire::RosterPtr& roster) override;

 private:
  static constexpr const char* kCertificate = "certificate";
  struct Job {
    std::function<void()> work;
    Done done;
    Instant from;
  };
  struct Lane {
    Thread* thread = nullptr;
    std::deque<Job> jobs;
  };

  void add(Lane& lane, std::function<void()> work, Done done);
  Instant work(Lane& lane, Instant now);
  void charge_for_store(bool waits_for_signatures);
  void record(check::Record record, Instant at);
  Bytes read_whole(const std::string& name) const;
  void write_whole(const std::string& name, ByteView bytes);

  Supervisor& supervisor_;
  Hardware& hardware_;
  Thread& loop_;
  MeteredDisk disk_;
  std::shared_ptr<store::SignatureCache> signatures_;
  bool has_announced_ = false;
  uint64_t signatures_charged_ = 0;
  Instant signatures_done_ = kLongAgo;  // All workers share the validation threads.
  std::optional<store::Chain> chain_;
  Bytes floor_found_;
  Bytes candidate_found_;
  mutable std::map<Memo, Bytes> memos_found_;
  daemon::StageTimes stage_times_;
  Instant turn_;
  std::array<Lane, 5> lanes_;  // by Worker, and then those for the candidate and for memos
  std::deque<Lane> joiners_;
  size_t join_jobs_ = 0;
  std::multimap<Instant, Done> mail_;
};

}  // namespace tessera::virtual_time
