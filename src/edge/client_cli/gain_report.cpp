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

// While it leads, an instant template earns what it pays, in place of nothing. While it is kept
// after that, it loses what the node's would pay more. One that was called off has earned nothing.
std::optional<double> revenue_percent(const Gain& gain) {
  if (!gain.instant || gain.interval_s == 0) return std::nullopt;
  if (*gain.instant < 0s) return 100 * to_seconds(*gain.instant) / gain.interval_s;
  if (!gain.reward || !gain.instant_fees || !gain.nodes_fees || !gain.kept ||
      *gain.reward + *gain.nodes_fees == 0)
    return std::nullopt;
  const double share = static_cast<double>(*gain.reward + *gain.instant_fees) /
                       static_cast<double>(*gain.reward + *gain.nodes_fees);
  return 100 * (to_seconds(*gain.instant) * share - to_seconds(*gain.kept) * (1 - share)) /
         gain.interval_s;
}

Json sum_instant_templates(const std::vector<Gain>& gains) {
  double instant_fees = 0;
  double nodes_fees = 0;
  double percent = 0;
  int priced = 0;
  for (const Gain& gain : gains) {
    if (gain.instant_fees && gain.nodes_fees) {
      instant_fees += static_cast<double>(*gain.instant_fees);
      nodes_fees += static_cast<double>(*gain.nodes_fees);
    }
    if (const std::optional<double> own = revenue_percent(gain)) {
      percent += *own;
      ++priced;
    }
  }
  Json sums = sum_times(gains, &Gain::instant);
  sums["fees_percent"] = nodes_fees > 0 ? Json(100 * instant_fees / nodes_fees) : Json();
  sums["revenue_gained_percent"] = priced > 0 ? Json(percent / priced) : Json();
  return sums;
}

std::string describe_fees(const Json& sums) {
  if (sums["blocks"] == 0) return "";
  const auto percent = [&](const char* key, int digits) {
    return sums[key].is_null() ? "an unknown share"
                               : fmt::format("{:.{}f}%", sums[key].get<double>(), digits);
  };
  return fmt::format("with their fees:    {} of the node's fees; {} of revenue gained\n",
                     percent("fees_percent", 0), percent("revenue_gained_percent", 2));
}

std::string describe_times(const Json& times, std::string_view flag) {
  if (times["blocks"] == 0) return fmt::format("no block was timed (see `bridge {}`)", flag);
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
          {"instant_templates", sum_instant_templates(gains)}};
}

std::string describe_gains(const Json& sums) {
  return fmt::format(
      "blocks:             {} since {:%F %R} UTC\n"
      "the node had:       {} from the bridge, {} from another peer, {} unknown\n"
      "against the peer:   {}\n"
      "instant templates:  {}\n{}",
      sums["blocks"].dump(), fmt::gmtime(sums["since_ms"].get<int64_t>() / 1000),
      sums["bridge_first"].dump(), sums["other_peer_first"].dump(), sums["unknown_first"].dump(),
      describe_times(sums["compare_peer"], "--compare-peer"),
      describe_times(sums["instant_templates"], "--instant-templates"),
      describe_fees(sums["instant_templates"]));
}

std::string to_csv(const std::vector<Gain>& gains) {
  const auto ms = [](const std::optional<Duration>& time) {
    return time ? fmt::format("{:.1f}", ms_of(*time)) : "";
  };
  const auto number = [](const auto& value) { return value ? std::to_string(*value) : ""; };
  std::string text =
      "time_ms,height,hash,first,peer_lead_ms,instant_lead_ms,instant_fees,nodes_fees,kept_ms\n";
  for (const Gain& gain : gains) {
    const char* first = !gain.bridge_first ? "" : *gain.bridge_first ? "bridge" : "other_peer";
    text += fmt::format("{},{},{},{},{},{},{},{},{}\n", gain.time.time_since_epoch() / 1ms,
                        number(gain.height), gain.block.hex(), first, ms(gain.peer_lead),
                        ms(gain.instant), number(gain.instant_fees), number(gain.nodes_fees),
                        ms(gain.kept));
  }
  return text;
}

}  // namespace tessera::client_cli
