#include "client_cli/gain_report.h"

#include <fmt/chrono.h>

namespace tessera::client_cli {
namespace {

using bridge::Gain;
using Json = nlohmann::ordered_json;

double ms_of(Duration time) { return static_cast<double>(time / 1us) / 1000; }

// Miners work on an old tip for as long as they lack the new one, so a block's gain over the
// chain's interval is the share of their work that it saves.
Json sum_times(const std::vector<Gain>& gains, std::optional<Duration> Gain::* field) {
  std::vector<double> times;
  double sum = 0;
  double percent = 0;
  for (const Gain& gain : gains) {
    const std::optional<Duration>& time = gain.*field;
    if (!time) continue;
    sum += times.emplace_back(ms_of(*time));
    if (gain.interval_s > 0) percent += 100 * to_seconds(*time) / gain.interval_s;
  }
  std::ranges::sort(times);
  const size_t count = times.size();
  const auto mean = [&](double all) {
    return count > 0 ? Json(all / static_cast<double>(count)) : Json();
  };
  return {{"blocks", count},
          {"ahead", std::ranges::count_if(times, [](double ms) { return ms > 0; })},
          {"median_lead_ms",
           count > 0 ? Json((times[(count - 1) / 2] + times[count / 2]) / 2) : Json()},
          {"mean_lead_ms", mean(sum)},
          {"work_saved_percent", mean(percent)}};
}

std::string describe_times(const Json& times, std::string_view flag) {
  if (times["blocks"] == 0) return fmt::format("no block; it needs `bridge {}`", flag);
  return fmt::format(
      "ahead on {} of {}; median lead {:.0f} ms, mean {:.0f} ms; {:.2f}% of work saved",
      times["ahead"].dump(), times["blocks"].dump(), times["median_lead_ms"].get<double>(),
      times["mean_lead_ms"].get<double>(), times["work_saved_percent"].get<double>());
}

}  // namespace

Json sum_up(const std::vector<Gain>& gains, WallTime since) {
  const auto count = [&](std::optional<bool> first) {
    return std::ranges::count_if(gains,
                                 [&](const Gain& gain) { return gain.bridge_first == first; });
  };
  return {{"since_ms", since.time_since_epoch() / 1ms},
          {"blocks", gains.size()},
          {"bridge_first", count(true)},
          {"other_peer_first", count(false)},
          {"unknown_first", count(std::nullopt)},
          {"compare_peer", sum_times(gains, &Gain::peer_lead)},
          {"instant_templates", sum_times(gains, &Gain::instant)}};
}

std::string describe_gains(const Json& sums) {
  return fmt::format(
      "blocks:             {} since {:%F %R} UTC\n"
      "the node had:       {} from the bridge, {} from another peer, {} unknown\n"
      "against the peer:   {}\n"
      "instant templates:  {}\n",
      sums["blocks"].dump(), fmt::gmtime(sums["since_ms"].get<int64_t>() / 1000),
      sums["bridge_first"].dump(), sums["other_peer_first"].dump(), sums["unknown_first"].dump(),
      describe_times(sums["compare_peer"], "--compare-peer"),
      describe_times(sums["instant_templates"], "--instant-templates"));
}

std::string to_csv(const std::vector<Gain>& gains) {
  const auto ms = [](const std::optional<Duration>& time) {
    return time ? fmt::format("{:.1f}", ms_of(*time)) : "";
  };
  std::string text = "time_ms,height,hash,first,peer_lead_ms,instant_lead_ms\n";
  for (const Gain& gain : gains) {
    const char* first = !gain.bridge_first ? "" : *gain.bridge_first ? "bridge" : "other_peer";
    text += fmt::format("{},{},{},{},{},{}\n", gain.time.time_since_epoch() / 1ms,
                        gain.height ? std::to_string(*gain.height) : "", gain.block.hex(), first,
                        ms(gain.peer_lead), ms(gain.instant));
  }
  return text;
}

}  // namespace tessera::client_cli
