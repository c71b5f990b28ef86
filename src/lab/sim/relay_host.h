// A machine that runs a relay: the production fast path, front and slow path as three processes,
// and the production store on a disk in memory.
#pragma once

#include <set>

#include "fastpath/fast_path.h"
#include "front/front.h"
#include "overview/overview.h"
#include "sim/blocks.h"
#include "sim/network.h"
#include "sim/process.h"
#include "slowpath/mesh/early_witnesses.h"
#include "store/memory_disk.h"

namespace tessera::sim {

class World;

enum class Part : uint8_t { all, fast, slow };
enum class DiskFault : uint8_t { empty, old, flipped_byte, cut_file };

class RelayHost final : slowpath::Host {
 public:
  RelayHost(World& world, const wire::RosterRelay& listed);
  ~RelayHost() override;

  // Starts whichever of its processes is not alive.
  void start();
  // The same, for a relay that is down and whose store takes so long to open. It runs the world.
  void start_slowly(Duration opening);
  // The disk keeps what was written. The cache lasts while either process does.
  void kill(Part part = Part::all);
  // Kills both, loses or tears what was not synced, and restarts the monotonic clock.
  void cut_power();
  // The same in the middle of the disk's work, after `changes` more. It starts again after
  // `outage`.
  void cut_power_after(uint64_t changes, Duration outage);
  void pause(Part part = Part::all);
  void resume(Part part = Part::all);

  // Puts every block mined so far on the disk and on the backup, before the first start.
  void preload();
  // DiskFault::old returns to the last backup: at first, the prefix alone.
  void back_up_disk() { backup_ = disk_; }
  // Kills the slow path first.
  // With `victim`, a flipped byte is one of that block.
  void harm_disk(DiskFault fault, const Block* victim = nullptr);
  // Flips a byte of the block on the disk of a running relay, whose scrub then finds that.
  void rot(const Block& victim);
  // Leaves `spare_bytes` free, or with nothing lifts the limit.
  void fill_disk(std::optional<uint64_t> spare_bytes);
  // The page cache goes on taking writes, and their syncs fail.
  void fail_device(bool fail);
  void set_skew(Duration skew);

  wire::RelayId id() const { return id_; }
  HostId host() const { return host_; }
  const Clock& clock() const { return clock_; }
  bool fast_running() const { return fast_process_.running(); }
  bool slow_running() const { return slow_process_.running(); }
  bool disk_refuses_writes() const { return disk_full_ || device_fails_; }
  uint64_t syncs() const { return disk_.syncs(); }
  // These three need a slow path that is alive.
  bool holds(const Block& block) const { return chain_ && chain_->holds(block.hash); }
  bool advertising() const { return slow_ && report().advertising; }
  slowpath::Report report() const { return slow_->report(clock_.now()); }
  // Those that it counts as held, and will find damaged only when it reads them.
  std::set<ledger::Hash> unreadable_blocks() const;
  const fastpath::Cache& cache() const;

  // The longest that a job takes on a worker.
  Duration job_time = 2ms;
  // A liar takes no notice when clients show it its own announcements.
  bool heeds_clients = true;
  store::Options store_options;
  overview::PoolPercent pool_percent;  // from its next start on

 private:
  struct Memory;

  void run(Worker worker, std::function<void()> work, std::function<void(Instant)> done) override;
  void on_given(const ledger::Hash& block, Instant last_byte) override;
  void on_held(const ledger::Entry& entry) override;
  void on_rejected(const ledger::Hash& block, std::string_view reason) override;
  void on_announced(const wire::Announcement& announcement) override;

  // Of the memos it keeps only the overview and the miners, at once and apart from the disk.
  ByteView kept(Memo memo) const override {
    return memos_.contains(memo) ? memos_.at(memo) : ByteView();
  }
  void keep(Memo memo, const Bytes& record, const OnWritten& done) override;

  store::MemoryDisk copy_of_disk() const;
  ledger::Work most_work_on_disk() const;
  ledger::Work floor_on_disk() const;
  void start_fast();
  void start_front();
  void open_feed();
  Instant advance_front();
  void read_front_socket();
  void feed_front();
  void start_slow();
  void end_slow_path();
  void receive_from_client(const wire::Path& path, const Packet& packet);
  void receive_from_peer(const wire::Path& path, const Packet& packet);
  void for_part(Part part, std::string_view verb, void (Process::*change)());

  World& world_;
  wire::RelayId id_;
  HostId host_;
  Clock clock_;
  Port clients_;
  Port mesh_;
  store::MemoryDisk disk_;
  store::MemoryDisk backup_;
  std::map<Memo, Bytes> memos_;
  bool disk_full_ = false;
  bool device_fails_ = false;
  std::optional<Duration> outage_;
  std::unique_ptr<Memory> memory_;
  std::unique_ptr<fastpath::FastPath> fast_;
  std::unique_ptr<slowpath::Fronts> fronts_;
  feed::LinePtr front_line_;
  feed::LinePtr slow_line_;
  std::optional<slowpath::EarlyWitnesses> witnesses_;  // while the store opens
  std::unique_ptr<store::Chain> chain_;
  std::unique_ptr<slowpath::SlowPath> slow_;
  Process fast_process_;
  Process front_process_;  // It is killed and paused only with both others.
  Process slow_process_;
  std::array<Time, 3> worker_free_at_{};
};

}  // namespace tessera::sim
