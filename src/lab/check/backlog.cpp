#include "check/backlog.h"

#include "transfer/coding/packer.h"

namespace tessera::check {
namespace {

constexpr double kNoLimit = std::numeric_limits<double>::infinity();

double port_bytes_per_s(const scenario::Scenario& scenario) {
  const auto limit = [](double rate) { return rate > 0 ? rate : kNoLimit; };
  double packets_per_s = 0;
  for (uint32_t relay = 0; relay < scenario.relays; ++relay) {
    packets_per_s += std::min(
        limit(scenario.relay_port_packets_per_s[relay]),
        limit(scenario.relay_port_mbit[relay]) * 1e6 / 8 / transfer::kWireBytesPerDatagram);
  }
  return scenario.fronts_per_relay * packets_per_s * wire::kPieceBytes;
}

double bytes_completed(const PlannedDuties& duties, Span within) {
  double bytes = 0;
  for (const BlockFacts& block : duties.facts.blocks) {
    const Duration mined = block.submit->at;
    for (uint32_t client = 0; client < block.have.size(); ++client) {
      if (!within.contains(block.have[client])) continue;
      const bool missed_transactions =
          duties.ways_of(client).cut_off.covers({mined - scenario::kSendAheadLead, mined});
      const double known = missed_transactions ? 0 : duties.plan.clients[client].known_tx_percent;
      bytes += static_cast<double>(block.submit->amount) * (1 - known / 100);
    }
  }
  return bytes;
}

}  // namespace

std::optional<Backlog> backlog_of(const PlannedDuties& duties) {
  const scenario::Scenario& scenario = duties.plan.scenario;
  Backlog backlog{.begin = -kForever, .end = -kForever};
  for (const Span& span : scenario.during<scenario::Hijack>() | scenario.during<scenario::Cut>()) {
    if (span.end < kForever) backlog.begin = span.end;
  }
  for (uint32_t client = 0; client < scenario.clients(); ++client) {
    const Spans& cut_off = duties.ways_of(client).cut_off;
    if (!cut_off.contains(backlog.begin - 1ns) || cut_off.covers(Span{backlog.begin})) continue;
    Duration last = -kForever;
    for (const BlockFacts& block : duties.facts.blocks) {
      if (block.valid && block.submit->at < backlog.begin && !duties.predates(block, client))
        last = std::max(last, block.have[client]);
    }
    backlog.clients += last > backlog.begin ? 1 : 0;
    backlog.end = std::max(backlog.end, last);
  }
  if (backlog.clients == 0) return std::nullopt;
  const Span window{backlog.begin, std::min(backlog.end, duties.plan.run.end) + 1ns};
  const double capacity = port_bytes_per_s(scenario) * to_seconds(window.length());
  if (capacity != kNoLimit)
    backlog.useful_percent = 100 * bytes_completed(duties, window) / capacity;
  return backlog;
}

}  // namespace tessera::check
