// One scrape's worth of Prometheus metrics.
#pragma once

#include <prometheus/metric_family.h>

#include <map>

#include "monitor/http.h"

namespace tessera::monitor {

class Metrics {
 public:
  using Labels = std::map<std::string, std::string>;

  // Call again with other labels to add a series to the same name.
  template <class Number>
  void gauge(std::string_view name, std::string_view help, Number value,
             const Labels& labels = {}) {
    add(name, help, prometheus::MetricType::Gauge, labels).gauge.value = static_cast<double>(value);
  }
  template <class Number>
  void counter(std::string_view name, std::string_view help, Number value,
               const Labels& labels = {}) {
    add(name, help, prometheus::MetricType::Counter, labels).counter.value =
        static_cast<double>(value);
  }
  // Takes what a prometheus::Registry collected, such as histograms.
  void include(std::vector<prometheus::MetricFamily> families);

  Response response() const;

 private:
  prometheus::ClientMetric& add(std::string_view name, std::string_view help,
                                prometheus::MetricType type, const Labels& labels);

  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace tessera::monitor
