#include "lab_cli/output/charts.h"

#include <fmt/format.h>

#include "lab_cli/output/time_tables.h"

namespace tessera::lab {
namespace {

// Maps a range of values onto a range of pixels.
struct Scale {
  double least = 0;
  double most = 1;
  double from = 0;
  double to = 1;

  double operator()(double value) const {
    return from + (std::clamp(value, least, most) - least) / (most - least) * (to - from);
  }
  double operator()(Duration moment) const { return (*this)(to_seconds(moment)); }
};

std::string label(double x, double y, std::string_view anchor, std::string_view text) {
  return fmt::format(R"(<text x="{:.1f}" y="{:.1f}" text-anchor="{}">{}</text>)", x, y, anchor,
                     escaped(text));
}

std::string bar(double left, double right, double top, double height, std::string_view style,
                std::string_view title) {
  constexpr double kLeastWidth = 3;
  return fmt::format(
      R"(<rect class="{}" x="{:.1f}" y="{:.1f}" width="{:.1f}" height="{:.1f}"><title>{}</title></rect>)",
      style, left, top, std::max(right - left, kLeastWidth), height, escaped(title));
}

// Upright grid lines at round values, at most `most_ticks` of them, labelled below.
std::string time_axis(const Scale& x, double top, double bottom, double most_ticks,
                      std::string_view unit) {
  const double rough = (x.most - x.least) / most_ticks;
  const double decade = std::pow(10, std::floor(std::log10(rough)));
  const double step = decade * (rough > 5 * decade ? 10 : rough > 2 * decade ? 5 : 2);
  std::string svg;
  for (auto tick = static_cast<int>(std::ceil(x.least / step)); tick * step <= x.most; ++tick) {
    const double at = x(tick * step);
    svg += fmt::format(R"(<path class="grid" d="M{:.1f} {}V{}"/>)", at, top, bottom);
    svg += label(at, bottom + 15, "middle", fmt::format("{:g} {}", tick * step, unit));
  }
  return svg;
}

std::string picture(double width, double height, std::string_view name,
                    const std::string& content) {
  return fmt::format(R"(<svg viewBox="0 0 {} {}" role="img" aria-label="{}">{}</svg>)", width,
                     height, name, content);
}

}  // namespace

std::string escaped(std::string_view text) {
  std::string safe;
  for (const char c : text) {
    safe += std::string_view("<>&\"'").find(c) == std::string_view::npos
                ? std::string(1, c)
                : fmt::format("&#{};", int{c});
  }
  return safe;
}

std::string timeline_chart(const check::Verdict& verdict) {
  constexpr double kWidth = 1000;
  constexpr double kRow = 24;
  constexpr double kBar = 16;
  constexpr double kShareHeight = 50;
  const scenario::Plan& plan = verdict.duties.plan;
  const Scale x{to_seconds(plan.run.begin), to_seconds(plan.run.end), 340, kWidth - 20};
  double top = 4;
  std::string svg;
  const auto name_row = [&](std::string_view name) {
    svg += label(x.from - 10, top + 12, "end", name);
  };

  name_row("Blocks, from the first byte to the last client");
  for (const check::BlockTiming& timing : verdict.timings) {
    const check::BlockFacts& block = verdict.facts.blocks[timing.block];
    const double at = to_seconds(block.submit->at);
    svg += bar(x(at), x(at + timing.clients.worst() / 1000), top, kBar, "block",
               fmt::format("Block {}: {:.0f} ms, reach {:.2f}%", block.number,
                           timing.clients.worst(), timing.coverage.percent()));
  }
  for (const check::BlockFacts& block : verdict.facts.blocks) {
    if (!block.submit->valid)
      svg += bar(x(block.submit->at), 0, top, kBar, "fault", "An invalid block");
  }
  for (const scenario::Event& event : plan.scenario.events) {
    top += kRow;
    const std::string text = fmt::format("{}: {}", event.name, event.details);
    const bool momentary =
        event.as<scenario::Fork>() || event.as<scenario::Rebind>() || event.as<scenario::Revoke>();
    name_row(text);
    svg += bar(x(event.when.begin), x(momentary ? event.when.begin : event.when.end), top, kBar,
               "fault", text);
  }
  if (!verdict.findings.violations.empty()) {
    top += kRow;
    name_row("Broken promises");
    for (const check::Violation& violation : verdict.findings.violations) {
      svg += bar(x(violation.at), 0, top, kBar, "breach", violation.rule);
    }
  }
  top += kRow;
  name_row("Clients cut off (full height: all)");
  for (size_t i = 0; i < verdict.cut_off.size(); ++i) {
    const check::CutOffStep& step = verdict.cut_off[i];
    if (step.clients == 0) continue;
    const Duration until =
        i + 1 < verdict.cut_off.size() ? verdict.cut_off[i + 1].at : plan.run.end;
    const double height =
        std::max(1.0, kShareHeight * static_cast<double>(step.clients) / plan.scenario.clients());
    svg += bar(
        x(step.at), x(until), top + kShareHeight - height, height, "cut",
        fmt::format("{} clients, {:.1f}% of the mining power", step.clients, step.mining_percent));
  }
  top += kShareHeight;
  return picture(kWidth, top + kRow, "Blocks and faults over time",
                 time_axis(x, 0, top, 12, "s") + svg);
}

std::string step_chart(const check::Json& breakdown) {
  constexpr double kWidth = 1000;
  constexpr double kRow = 24;
  constexpr double kBar = 16;
  constexpr double kKeyWidth = 100;
  std::vector<std::pair<std::string, const check::Json*>> rows;
  for (const check::Json& group : breakdown["classes"])
    rows.emplace_back(class_name(group), &group);
  rows.emplace_back("The slowest 1%", &breakdown["slowest_percent"]);
  const auto mean = [](const check::Json& waits, const std::string& key) {
    return waits[key].is_null() ? 0 : waits[key]["mean"].get<double>();
  };
  double longest_ms = 1;
  for (const auto& [name, waits] : rows)
    longest_ms = std::max({longest_ms, mean(*waits, "total_ms"), mean(*waits, "floor_ms")});
  const Scale x{0, longest_ms * 1.05, 220, kWidth - 20};
  std::string svg;
  for (size_t step = 0; step <= check::kSteps.size(); ++step) {
    const bool floor = step == check::kSteps.size();
    const double left = x.from + kKeyWidth * static_cast<double>(step);
    svg += bar(left, left + (floor ? 0 : kBar), 0, kBar,
               floor ? "step" : fmt::format("step c{}", step), "");
    svg += label(left + kBar + 5, 12, "start", floor ? "floor" : check::kSteps[step]);
  }
  double top = kRow;
  for (const auto& [name, waits] : rows) {
    svg += label(x.from - 10, top + 12, "end", name);
    double at = 0;
    for (size_t step = 0; step < check::kSteps.size(); ++step) {
      const double ms = mean(*waits, check::key_of_step(check::kSteps[step]));
      if (ms == 0) continue;
      svg += bar(x(at), x(at + ms), top, kBar, fmt::format("step c{}", step),
                 fmt::format("{}: {:.0f} ms", check::kSteps[step], ms));
      at += ms;
    }
    const double floor = mean(*waits, "floor_ms");
    svg += bar(x(floor), 0, top - 2, kBar + 4, "step", fmt::format("floor: {:.0f} ms", floor));
    top += kRow;
  }
  return picture(kWidth, top + kRow, "The mean of each step, by class",
                 time_axis(x, kRow, top, 10, "ms") + svg);
}

std::string arrival_chart(const check::Verdict& verdict, const check::BlockTiming& timing,
                          double longest_ms) {
  constexpr double kWidth = 330;
  constexpr double kHeight = 170;
  constexpr int kPoints = 100;
  const Scale x{0, longest_ms, 40, kWidth - 25};
  const Scale y{0, 1, kHeight - 22, 8};
  std::string svg = time_axis(x, y.to, y.from, 5, "ms");
  for (const double share : {0.0, 0.5, 1.0}) {
    svg += fmt::format(R"(<path class="grid" d="M{} {}H{}"/>)", x.from, y(share), x.to);
    svg += label(x.from - 5, y(share) + 4, "end", fmt::format("{:g}%", 100 * share));
  }
  for (size_t i = 0; i < timing.classes.size(); ++i) {
    const check::Waits& waits = timing.classes[i];
    if (waits.empty()) continue;
    std::string points;
    for (int point = 0; point <= kPoints; ++point) {
      const double share = static_cast<double>(point) / kPoints;
      points += fmt::format("{:.1f},{:.1f} ", x(waits.quantile(share)), y(share));
    }
    svg += fmt::format(
        R"(<polyline class="c{}" points="{}"><title>{}: all after {:.0f} ms</title></polyline>)",
        i % kColours, points, escaped(verdict.duties.plan.scenario.classes[i].name), waits.worst());
  }
  return picture(kWidth, kHeight, "Share of clients that hold the block over time", svg);
}

}  // namespace tessera::lab
