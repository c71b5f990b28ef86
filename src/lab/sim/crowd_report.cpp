#include "model/type_names.h"
#include "sim/crowd.h"

namespace tessera::sim {

size_t CrowdResult::broken(std::string_view promise) const {
  size_t cases = 0;
  for (const Violation& violation : outcome.violations)
    cases += violation.promise == promise ? violation.count : 0;
  return cases;
}

std::string summary(const CrowdResult& result) {
  return fmt::format(
      "goodput={:.0f}% reach={:.1f}% time_to_all_s={:.2f} longest_wait_s={}{:.1f} never={} "
      "datagrams_per_client_s={:.1f} sends_per_client={:.1f} mesh_s={:.2f} P1={} P2={} P3={} P8={} "
      "recovery_s={}",
      100 * result.goodput, 100 * result.reach, to_seconds(result.time_to_all),
      result.never > 0 ? ">" : "", to_seconds(result.longest_wait), result.never,
      result.datagrams_per_client_s, result.sends_per_client, to_seconds(result.mesh),
      result.broken("P1"), result.broken("P2"), result.broken("P3"), result.broken("P8"),
      result.recovery ? fmt::format("{:.1f}", to_seconds(*result.recovery)) : "never");
}

std::string traffic_table(const CrowdResult& result) {
  constexpr auto kRow = "{:<18}{:>14}{:>14}{:>14}{:>14}\n";
  std::string table =
      fmt::format("Each port is sized for {:.0f} packets a second.\n", result.port_packets_per_s);
  table += fmt::format(kRow, "type", "client sends", "ports sent", "dropped out", "dropped in");
  const PortCounts& ports = result.ports;
  for (size_t type = 0; type < result.sends.size(); ++type) {
    if (result.sends[type] + ports.sent[type] + ports.dropped_out[type] == 0) continue;
    table += fmt::format(kRow, model::type_name(static_cast<wire::Type>(type)), result.sends[type],
                         ports.sent[type], ports.dropped_out[type], ports.dropped_in[type]);
  }
  return table;
}

}  // namespace tessera::sim
