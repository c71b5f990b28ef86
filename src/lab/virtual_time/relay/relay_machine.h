// A machine that runs a relay or a front in virtual time: its port, its kernel, and its four or
// three processes, which read the same files as real ones do.
//
// Every thread has a core of its own, and so have the kernel's queues. The children die with the
// supervisor. The sockets stay open, and fill, while only a child is down or paused.
#pragma once

#include "scenario/mesh_inlet.h"
#include "scenario/relay_condition.h"
#include "virtual_time/relay/fast_process.h"
#include "virtual_time/relay/front_process.h"
#include "virtual_time/relay/slow_process.h"

namespace tessera::virtual_time {

class RelayMachine {
 public:
  struct Setup {
    const scenario::Plan& plan;
    uint32_t id = 0;                        // of the relay
    wire::RosterPtr roster;                 // for the addresses
    std::vector<wire::Endpoint> addresses;  // those of them that are its own
    std::filesystem::path config_file;
    std::function<Duration(Instant)> since_first_block;
    // These four are as in Hardware.
    std::function<size_t(const ledger::Hash&)> block_bytes;
    std::shared_ptr<store::SignatureCache> all_relays_signatures;
    unsigned replay_threads = 1;
    double fast_cores = 0;
  };

  // No process runs yet. The plan must outlive it. `feeder` has the slow path, if this one has not.
  RelayMachine(Engine& engine, Part& site, Setup setup, RelayMachine* feeder);
  RelayMachine(const RelayMachine&) = delete;

  // These three are for its site, which has gone on to the event that step() is given.
  void receive(Packet* packet);
  Instant next_event() const;
  void step(Instant event);

  // All of these are for the thread that drives the engine.
  // Kills what the condition has dead. The data directory is then free, if that is the slow path.
  void strike(const scenario::RelayCondition& condition);
  // Starts what it has alive, and pauses or resumes each process.
  void restore(const scenario::RelayCondition& condition);
  // As SIGHUP to the supervisor.
  void reload();

  // Its pages /metrics and /findings, if it can answer.
  std::string metrics() const;
  Bytes findings() const;
  const BusyTimes& busy() const { return hardware_.busy; }
  // Datagrams that its kernel had no time or no room for.
  uint64_t kernel_drops() const;
  // Its milestones and crashes, timed from the engine's zero.
  check::History take_history() { return std::exchange(hardware_.history, {}); }

 private:
  std::pair<Threads*, Instant> next_turn() const;
  void arrive(Packet* packet);
  std::optional<Instant> pass_kernel(const Packet& packet);
  void take_turn(Threads& threads);
  void end_all();

  Engine& engine_;
  Part& site_;
  Setup setup_;
  scenario::MeshInlet mesh_;
  swarm::ByEndpoint<uint32_t> peers_;
  swarm::TimerHeap<Packet*> arrivals_;
  Instant kernel_free_at_ = kLongAgo;
  uint64_t kernel_drops_ = 0;
  Hardware hardware_;
  Duration& kernel_busy_ = hardware_.busy["kernel"];
  std::unique_ptr<Supervisor> supervisor_;
  std::unique_ptr<FastProcess> fast_;
  std::unique_ptr<FrontProcess> front_;
  std::unique_ptr<SlowProcess> slow_;
};

}  // namespace tessera::virtual_time
