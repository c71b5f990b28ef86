// `tessera-slow` on a virtual machine: the production slow path and store, and the loop of
// daemon/slow_daemon.cpp.
#pragma once

#include "slowpath/mesh/early_witnesses.h"
#include "virtual_time/relay/slow_host.h"

namespace tessera::virtual_time {

class SlowProcess {
 public:
  // The supervisor must outlive it.
  SlowProcess(Supervisor& supervisor, Instant start);
  ~SlowProcess();

  // Its pages /metrics and /findings. Empty while its store opens.
  std::string metrics(Instant now) const;
  Bytes findings(Instant now) const;

  Threads threads;

 private:
  slowpath::Identity identity() const;
  Instant open(Instant now);
  Instant take_turn(Instant now);
  Instant step(Instant now);
  Instant listen_while_opening(Instant now);
  void read(Instant now);
  Instant advance(Instant now);
  Instant next_arrival() const;
  bool has_input(Instant now);

  Supervisor& supervisor_;
  Part& machine_;
  Thread& loop_;
  RelayPort::Outbox mesh_;
  SlowHost host_;
  slowpath::Fronts fronts_;
  std::map<std::string, std::unique_ptr<FeedEnd>> feeds_;
  store::Chain* chain_ = nullptr;
  Instant opened_at_ = kNever;
  std::optional<slowpath::EarlyWitnesses> witnesses_;
  std::optional<slowpath::SlowPath> logic_;
  uint64_t reloads_taken_ = 0;
  Duration clock_skew_{};
  bool has_read_ = true;  // since it last advanced
};

}  // namespace tessera::virtual_time
