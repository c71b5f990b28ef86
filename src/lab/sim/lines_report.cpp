// The figures of lines.h, as text.
#include <fmt/ranges.h>

#include "sim/lines.h"

namespace tessera::sim {
namespace {

using Throttled = LineCase::Throttled;

struct Kind {
  std::string_view name;
  bool (*has)(const LineCase&);
};
constexpr std::array<Kind, 8> kFaults{{
    {"loss", [](auto& line) { return line.way.loss > 0; }},
    {"reordering", [](auto& line) { return line.way.reordering > 0s; }},
    {"shaper", [](auto& line) { return line.way.burst_bytes > 0 && line.way.queue > 0s; }},
    {"policer", [](auto& line) { return line.way.queue == 0s; }},
    {"growing queue", [](auto& line) { return line.way.growth + line.way_back.growth > 0s; }},
    {"rival", [](auto& line) { return line.way.rival; }},
    {"one throttled", [](auto& line) { return line.throttled == Throttled::nearest_relay; }},
    {"all throttled", [](auto& line) { return line.throttled == Throttled::all_relays; }},
}};

bool is_clean(const LineCase& line) {
  return std::ranges::none_of(kFaults, [&](const Kind& kind) { return kind.has(line); });
}

double quantile(std::vector<double>& values, double share) {
  std::ranges::sort(values);
  return values.at(static_cast<size_t>(share * static_cast<double>(values.size() - 1)));
}

// Nothing if no result is of that kind.
std::string row(std::span<const LineResult> results, bool upload, const Kind& kind) {
  std::vector<double> ratios;
  std::vector<double> copies;
  double near = 0;
  size_t missed = 0;
  for (const auto& [line, took, sent] : results) {
    if (line.upload != upload || !kind.has(line)) continue;
    copies.push_back(sent);
    for (const Duration each : took) {
      ratios.push_back(to_seconds(each) / to_seconds(line.floor()));
      near += each <= 2 * line.floor() + line.sound_rtt() ? 1 : 0;
      missed += each > line.deadline() && 2 * line.floor() < line.deadline() ? 1 : 0;
    }
  }
  if (ratios.empty()) return {};
  return fmt::format("{:<5}{:<14}{:>7}{:>8.2f}{:>7.2f}{:>7.2f}{:>7.1f}%{:>8}{:>8.2f}{:>7.2f}\n",
                     upload ? "up" : "down", kind.name, ratios.size(), quantile(ratios, 0.5),
                     quantile(ratios, 0.9), quantile(ratios, 0.99),
                     100 * near / static_cast<double>(ratios.size()), missed, quantile(copies, 0.5),
                     quantile(copies, 0.9));
}

}  // namespace

std::string summary(const LineResult& result) {
  const LineCase& line = result.line;
  const WayShape& way = line.way;
  std::string text =
      fmt::format("{} {} KB, {:.1f} Mbit/s, rtt {} ms, queue {} ms", line.upload ? "up" : "down",
                  line.block_bytes / 1000, way.mbit, line.sound_rtt() / 1ms, way.queue / 1ms);
  const auto add = [&](bool drawn, const std::string& words) { text += drawn ? ", " + words : ""; };
  add(way.burst_bytes > 0, fmt::format("burst {} KB", way.burst_bytes / 1000));
  add(way.loss > 0, fmt::format("loss {:.1f}% by {}", 100 * way.loss, way.loss_run));
  add(way.reordering > 0s, fmt::format("reordering {} ms", way.reordering / 1ms));
  add(way.growth > 0s, fmt::format("growth {} ms", way.growth / 1ms));
  add(line.way_back.growth > 0s, fmt::format("growth back {} ms", line.way_back.growth / 1ms));
  add(way.rival, "rival");
  add(line.throttled != Throttled::nothing,
      fmt::format("{} throttled to {:.1f}", line.throttled == Throttled::all_relays ? "all" : "one",
                  line.throttled_mbit));
  std::vector<int64_t> took_ms(result.took.size());
  std::ranges::transform(result.took, took_ms.begin(), [](Duration each) { return each / 1ms; });
  return fmt::format("{}: floor {} ms, took {}, worst {:.2f} floors, copies {:.2f}", text,
                     line.floor() / 1ms, fmt::join(took_ms, " "),
                     to_seconds(result.worst()) / to_seconds(line.floor()), result.copies);
}

std::string summary(std::span<const LineResult> results) {
  std::string text = fmt::format("{:<19}{:>7}{:>8}{:>7}{:>7}{:>8}{:>8}{:>8}{:>7}\n", "", "blocks",
                                 "median", "p90", "p99", "near", "missed", "copies", "p90");
  for (const bool upload : {false, true}) {
    text += row(results, upload, {"all", [](auto& /*line*/) { return true; }});
    text += row(results, upload, {"clean", is_clean});
    for (const Kind& kind : kFaults) text += row(results, upload, kind);
  }
  return text;
}

}  // namespace tessera::sim
