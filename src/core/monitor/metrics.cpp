#include "monitor/metrics.h"

#include <prometheus/text_serializer.h>

#include <algorithm>

namespace tessera::monitor {

prometheus::ClientMetric& Metrics::add(std::string_view name, std::string_view help,
                                       prometheus::MetricType type, const Labels& labels) {
  auto family = std::ranges::find(families_, name, &prometheus::MetricFamily::name);
  if (family == families_.end()) {
    family = families_.insert(family, {std::string(name), std::string(help), type});
  }
  prometheus::ClientMetric& series = family->metric.emplace_back();
  for (const auto& [label, value] : labels) series.label.push_back({label, value});
  return series;
}

void Metrics::include(std::vector<prometheus::MetricFamily> families) {
  std::ranges::move(families, std::back_inserter(families_));
}

Response Metrics::response() const {
  return {.body = prometheus::TextSerializer().Serialize(families_),
          .content_type = "text/plain; version=0.0.4; charset=utf-8"};
}

}  // namespace tessera::monitor
