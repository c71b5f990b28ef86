#include "overview/views/page.h"

#include <fmt/format.h>

#include <boost/property_tree/detail/xml_parser_utils.hpp>
#include <cmath>

#include "overview/views/document.h"

namespace tessera::overview {
namespace {

constexpr std::string_view kHead = R"(<!doctype html>
<html lang="en"><meta charset="utf-8">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>Tessera report</title>
<style>
:root { color-scheme: light dark; }
body { font: 15px/1.45 system-ui, sans-serif; max-width: 70rem; margin: 2rem auto; padding: 0 1rem; }
h2 { font-size: 1.15rem; margin: 2rem 0 .3rem; }
p { white-space: pre-line; margin: .5rem 0; }
table { border-collapse: collapse; display: inline-block; vertical-align: top; max-width: 100%;
  overflow-x: auto; margin: .4rem 2rem .8rem 0; font-size: .9rem; }
th, td { text-align: left; padding: .15rem 1rem .15rem 0; border-bottom: 1px solid #8884;
  white-space: nowrap; }
td.long { font: .7rem monospace; }
svg { width: 100%; font-size: 12px; fill: currentColor; }
.grid { stroke: #8884; } .promise { stroke: #d33; stroke-dasharray: 5 4; }
.incident { fill: #f903; } .most { fill: #8bd; } .half { fill: #26a; }
.last { fill: #888; } .late { fill: #d33; }
</style>
<h1>Tessera report</h1>
)";

std::string escaped(const std::string& text) {
  return boost::property_tree::xml_parser::encode_char_entities(text);
}

std::string html_of(const Section& section) {
  constexpr size_t kLongCell = 48;
  std::string html;
  if (!section.heading.empty()) html += fmt::format("<h2>{}</h2>\n", escaped(section.heading));
  if (!section.text.empty()) html += fmt::format("<p>{}</p>\n", escaped(section.text));
  if (section.table.empty()) return html;
  html += "<table>\n";
  for (const Section::Row& row : section.table) {
    html += "<tr>";
    for (const std::string& cell : row) {
      html += fmt::format("<{0}{1}>{2}</{0}>", &row == section.table.data() ? "th" : "td",
                          cell.size() > kLongCell ? " class=\"long\"" : "", escaped(cell));
    }
    html += "</tr>\n";
  }
  return html + "</table>\n";
}

// Clients' waits over time, from 1 ms to 100 s on a logarithmic scale, with the incidents behind.
class Chart {
 public:
  explicit Chart(const Json& report) : report_(report), until_ms_(report["until_ms"]) {
    for (const char* list : {"periods", "incidents"}) {
      for (const Json& each : report[list])
        since_ms_ = std::min<double>(since_ms_, each["since_ms"]);
    }
    since_ms_ = std::max<double>(since_ms_, report["since_ms"]);
  }

  std::string draw() {
    for (const Json& incident : report_["incidents"]) {
      const double left = x_of(incident["since_ms"]);
      const double right = incident["until_ms"].is_null() ? kRight : x_of(incident["until_ms"]);
      box("incident", left, kTop, std::max(right - left, 2.0), kBottom);
    }
    draw_axes();
    for (const Json& period : report_["periods"]) {
      if (period["clients"]["reports"] != 0) draw_period(period);
    }
    draw_legend();
    return fmt::format(
        R"(<svg viewBox="0 0 1000 290" role="img" aria-label="Clients' waits over time">{}</svg>)",
        svg_);
  }

 private:
  static constexpr double kLeft = 56;
  static constexpr double kRight = 990;
  static constexpr double kTop = 32;
  static constexpr double kBottom = 262;
  static constexpr int kDecades = 5;

  double x_of(double ms) const {
    return std::lerp(kLeft, kRight,
                     std::clamp((ms - since_ms_) / (until_ms_ - since_ms_ + 1), 0.0, 1.0));
  }
  static double y_of(double ms) {
    return std::lerp(kBottom, kTop, std::min(std::log10(std::max(ms, 1.0)) / kDecades, 1.0));
  }
  void box(std::string_view kind, double x, double top, double width, double bottom) {
    svg_ +=
        fmt::format(R"(<rect class="{}" x="{:.1f}" y="{:.1f}" width="{:.1f}" height="{:.1f}"/>)",
                    kind, x, top, width, bottom - top);
  }
  void label(std::string_view anchor, double x, double y, std::string_view text) {
    svg_ += fmt::format(R"(<text text-anchor="{}" x="{:.0f}" y="{:.0f}">{}</text>)", anchor, x, y,
                        text);
  }
  void level(std::string_view kind, double ms) {
    svg_ += fmt::format(R"(<path class="{}" d="M{} {:.1f}H{}"/>)", kind, kLeft, y_of(ms), kRight);
    label("end", kLeft - 6, y_of(ms) + 4, time_of(ms));
  }

  void draw_axes() {
    for (int decade = 0; decade <= kDecades; ++decade) level("grid", std::pow(10, decade));
    level("promise", 1000 * to_seconds(kClientDeadline));
    for (double share = 0; const char* anchor : {"start", "middle", "end"}) {
      const double ms = std::lerp(since_ms_, until_ms_, std::exchange(share, share + 0.5));
      label(anchor, x_of(ms), kBottom + 20, date_of(static_cast<int64_t>(ms)));
    }
  }

  void draw_period(const Json& period) {
    const Json& clients = period["clients"];
    const double x = x_of(period["since_ms"]);
    const double width =
        std::clamp(x_of(since_ms_ + report_["period_ms"].get<double>()) - kLeft - 1, 2.0, 10.0);
    svg_ +=
        fmt::format("\n<g><title>{}: half {}, 99% {}, all {}; {} late</title>",
                    date_of(period["since_ms"]), time_of(clients["p50_ms"]),
                    time_of(clients["p99_ms"]), time_of(clients["max_ms"]), clients["late"].dump());
    box("most", x, y_of(clients["p99_ms"]), width, kBottom);
    box("half", x, y_of(clients["p50_ms"]), width, kBottom);
    const double last = y_of(clients["max_ms"]);
    box(clients["late"] != 0 ? "late" : "last", x, last - 2, width, last + 2);
    svg_ += "</g>";
  }

  void draw_legend() {
    constexpr std::array<std::pair<const char*, const char*>, 5> kEntries{
        {{"half", "half of the clients"},
         {"most", "99% of them"},
         {"last", "the last one"},
         {"late", "the last, and late"},
         {"incident", "an incident"}}};
    for (double x = kLeft; const auto& [kind, text] : kEntries) {
      box(kind, x, 6, 12, 18);
      label("start", x + 18, 16, text);
      x += 160;
    }
  }

  const Json& report_;
  double until_ms_;
  double since_ms_ = until_ms_;
  std::string svg_;
};

}  // namespace

std::string page_of(const Json& report) {
  const Document document = describe_report(report);
  std::string html = std::string(kHead) + html_of(document.front()) + Chart(report).draw() + '\n';
  for (const Section& section : std::span(document).subspan(1)) html += html_of(section);
  return html + "</html>\n";
}

}  // namespace tessera::overview
