#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/labels.h>
#include <prometheus/metric_family.h>

#include <map>
#include <span>
#include <string>

/// The process's Prometheus metrics. A lookup takes a lock, so hot paths keep the reference.
namespace baton::metrics {

prometheus::Counter& get_counter(const std::string& name, const std::string& help,
                                 const prometheus::Labels& labels = {});
prometheus::Gauge& get_gauge(const std::string& name, const std::string& help,
                             const prometheus::Labels& labels = {});
/// A histogram of seconds, with buckets from 25 µs to 100 s.
prometheus::Histogram& get_latency_histogram(const std::string& name, const std::string& help,
                                             const prometheus::Labels& labels = {});

/// Series that are computed for one scrape, so they cost nothing in between and need no removal.
class Snapshot {
 public:
  void add_gauge(const std::string& name, const char* help, const prometheus::Labels& labels, double value);
  void add_counter(const std::string& name, const char* help, const prometheus::Labels& labels, double value);
  /// `counts` is not cumulative, and has one more element than `upper_bounds`.
  void add_histogram(const std::string& name, const char* help, const prometheus::Labels& labels,
                     std::span<const double> upper_bounds, std::span<const uint64_t> counts, double sum);

  [[nodiscard]] const std::map<std::string, prometheus::MetricFamily>& get_families() const {
    return families_;
  }

 private:
  prometheus::ClientMetric& add_series(const std::string& name, const char* help, prometheus::MetricType type,
                                       const prometheus::Labels& labels);

  std::map<std::string, prometheus::MetricFamily> families_;
};

/// Returns the process's metrics and `snapshot` in the text exposition format.
std::string render_text(const Snapshot& snapshot = {});

}  // namespace baton::metrics
