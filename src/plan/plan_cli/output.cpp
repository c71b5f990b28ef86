#include "plan_cli/output.h"

#include <algorithm>

#include "base/log.h"
#include "base/time.h"

namespace tessera::plan {
namespace {

std::string visible(const std::string& cell) {
  const auto control = [](unsigned char byte) { return std::iscntrl(byte) != 0; };
  return std::ranges::any_of(cell, control) ? fmt::format("{:?}", cell) : cell;
}

}  // namespace

std::string render(const Table& table) {
  std::vector<size_t> widths(table.at(0).size());
  for (const auto& row : table) {
    for (size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], visible(row[i]).size());
  }
  std::string text;
  for (const auto& row : table) {
    for (size_t i = 0; i + 1 < row.size(); ++i) {
      text += fmt::format("{:{}}", visible(row[i]), widths[i] + 2);
    }
    text += visible(row.back()) + '\n';
  }
  return text;
}

std::string percent(double share) {
  constexpr double kRounding = 1e-9;
  constexpr double kLastDigit = 1e-4;
  if (share > kRounding && share < kLastDigit) return "<0.01%";
  if (share < 1 - kRounding && share > 1 - kLastDigit) return ">99.99%";
  return fmt::format("{:.2f}%", 100 * share);
}

std::string as_list(std::span<const routing::Asn> asns, std::string_view separator) {
  std::string text;
  for (const routing::Asn asn : asns) {
    text += fmt::format("{}AS{}", text.empty() ? "" : separator, asn);
  }
  return text;
}

routing::Progress progress_on_stderr() {
  return [next = monotonic_now() + 1s](std::string_view step, double done) mutable {
    if (monotonic_now() < next) return;
    next = monotonic_now() + 1s;
    log_line("{}: {:.0f}%", step, 100 * done);
  };
}

}  // namespace tessera::plan
