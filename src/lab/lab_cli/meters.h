// Watches a run from outside its processes: memory, CPU time, and the flood where it arrives.
#pragma once

#include <future>

#include "check/verdict.h"
#include "lab_cli/network.h"
#include "lab_cli/timeline.h"

namespace tessera::lab {

// Sets the share and rate of the flood at these relays from the generators' count. No more than
// `most_share` of what was ordered is known to have arrived.
void measure_flood(const scenario::Plan& plan, scenario::RelaySet relays, uint64_t sent,
                   double most_share, check::Measurements& measured);

class Meters {
 public:
  // Starts at the run's beginning. The references must outlive it.
  Meters(const scenario::Plan& plan, const Network& network, const RunClock& clock);
  ~Meters() { stopping_ = true; }

  // `flood_sent` is the generators' own count. It caps the result, because the kernel's count of
  // arrivals includes honest traffic.
  void stop(uint64_t flood_sent, check::Measurements& measured);

 private:
  struct Usage {
    std::string name;
    double cpu_before_s = 0;
    double cpu_s = 0;
    uint64_t first_resident_bytes = 0;
    uint64_t most_resident_bytes = 0;
  };

  void watch();
  check::HostTimes watch_cores() const;
  void sample_processes(bool first);
  void sample_flood();

  const scenario::Plan& plan_;
  const Network& network_;
  const RunClock& clock_;
  scenario::Reach reach_;
  std::map<pid_t, Usage> processes_;
  std::vector<std::pair<Duration, uint64_t>> last_arrivals_;  // By relay.
  Instant sampled_;
  double peak_cores_ = 0;
  double flood_arrived_ = 0;
  double flood_expected_ = 0;
  std::atomic<bool> stopping_{false};
  std::future<void> thread_;
  std::future<check::HostTimes> cores_;
};

}  // namespace tessera::lab
