#include "lab_cli/meters.h"

#include <fstream>
#include <thread>

#include "lab_cli/process.h"

namespace tessera::lab {
namespace {

using scenario::Span;
using scenario::Spans;

constexpr Duration kPeriod = 200ms;
// The kernel tells the cores' times in hundredths of a second.
constexpr Duration kCoresPeriod = 50ms;

double seconds_in(const Spans& spans) {
  Duration total{};
  for (const Span& span : spans) total += span.length();
  return to_seconds(total);
}

// The packets that the scenario aims at the relay in that time.
double ordered(const scenario::Plan& plan, uint32_t relay, const Spans& when) {
  double packets = 0;
  for (const scenario::Event& event : plan.scenario.events) {
    const auto* flood = event.as<scenario::Flood>();
    if (!flood || !scenario::has(event.relays, relay)) continue;
    packets += flood->packets_per_s / std::popcount(event.relays) * seconds_in(when & event.when);
  }
  return packets;
}

}  // namespace

void measure_flood(const scenario::Plan& plan, scenario::RelaySet relays, uint64_t sent,
                   double most_share, check::Measurements& measured) {
  double all_ordered = 0;
  for (const uint32_t relay : scenario::members(relays))
    all_ordered += ordered(plan, relay, plan.run);
  if (all_ordered == 0) return;
  measured.flood_share = std::min(static_cast<double>(sent) / all_ordered, most_share);
  measured.flood_packets_per_s = measured.flood_share * all_ordered /
                                 seconds_in(plan.scenario.during<scenario::Flood>() & plan.run);
}

Meters::Meters(const scenario::Plan& plan, const Network& network, const RunClock& clock)
    : plan_(plan),
      network_(network),
      clock_(clock),
      reach_(plan),
      last_arrivals_(plan.scenario.relays, {-scenario::kForever, 0}),
      thread_(std::async(std::launch::async, &Meters::watch, this)),
      cores_(std::async(std::launch::async, &Meters::watch_cores, this)) {}

check::HostTimes Meters::watch_cores() const {
  check::HostTimes times;
  for (; !stopping_; std::this_thread::sleep_for(kCoresPeriod)) {
    std::ifstream stat("/proc/stat");
    stat.ignore(std::ssize("cpu"));
    std::array<int64_t, 8> fields{};
    for (int64_t& field : fields) stat >> field;
    const auto [user, nice, system, idle, iowait, irq, softirq, steal] = fields;
    times.push_back({clock_.now(), {user + nice, system + irq + softirq, iowait, steal, idle}});
  }
  return times;
}

void Meters::watch() {
  for (bool first = true; !stopping_; std::this_thread::sleep_for(kPeriod)) {
    if (clock_.now() < plan_.run.begin - kPeriod) continue;
    sample_processes(std::exchange(first, false));
    sample_flood();
  }
}

void Meters::sample_processes(bool first) {
  double used_s = 0;
  for (const ProcessInfo& process : list_processes()) {
    Usage& usage = processes_[process.pid];
    if (first)
      usage = {.cpu_before_s = process.cpu_s, .first_resident_bytes = process.resident_bytes};
    usage.name = process.name;
    used_s += process.cpu_s - std::exchange(usage.cpu_s, process.cpu_s);
    usage.most_resident_bytes = std::max(usage.most_resident_bytes, process.resident_bytes);
  }
  const Instant before = std::exchange(sampled_, monotonic_now());
  if (!first) peak_cores_ = std::max(peak_cores_, used_s / to_seconds(sampled_ - before));
}

// With no socket to take it, the kernel counts a whole train as one, so such time is left out.
void Meters::sample_flood() {
  for (const uint32_t relay : scenario::members(network_.relays())) {
    const Spans flooded = plan_.scenario.during<scenario::Flood>(scenario::only(relay));
    if (flooded.empty()) continue;
    uint64_t count = 0;
    for (uint32_t front = 0; front < plan_.scenario.fronts_per_relay; ++front)
      count += network_.datagrams_arrived(plan_.scenario.machine_of(relay, front));
    const Duration now = clock_.now();
    const auto [then, earlier] = std::exchange(last_arrivals_[relay], {now, count});
    const Spans whole =
        reach_.running(relay) & ~plan_.scenario.during<scenario::FrontFault>(scenario::only(relay));
    if (!(flooded & whole & plan_.run).covers({then, now})) continue;
    flood_arrived_ += static_cast<double>(count - earlier);
    flood_expected_ += ordered(plan_, relay, Span{then, now});
  }
}

void Meters::stop(uint64_t flood_sent, check::Measurements& measured) {
  stopping_ = true;
  thread_.get();
  measured.hosts = {cores_.get()};
  std::map<std::string, double> cpu_s;
  std::map<std::string, uint64_t> resident;
  uint64_t fast_growth = 0;
  for (const auto& [pid, usage] : processes_) {
    cpu_s[usage.name] += usage.cpu_s - usage.cpu_before_s;
    resident[usage.name] = std::max(resident[usage.name], usage.most_resident_bytes);
    if (usage.name != "tessera-fast" || usage.first_resident_bytes == 0) continue;
    fast_growth = std::max(fast_growth, usage.most_resident_bytes - usage.first_resident_bytes);
  }
  for (auto& [name, seconds] : cpu_s) seconds = std::round(seconds * 100) / 100;
  measured.details["fast_path_resident_bytes"] = resident["tessera-fast"];
  measured.details["fast_path_growth_bytes"] = fast_growth;
  measured.details["resident_bytes"] = resident;
  measured.details["cpu_s"] = cpu_s;
  measured.details["peak_cores"] = check::rounded(peak_cores_);
  measure_flood(plan_, network_.relays(), flood_sent,
                flood_expected_ > 0 ? flood_arrived_ / flood_expected_ : INFINITY, measured);
}

}  // namespace tessera::lab
