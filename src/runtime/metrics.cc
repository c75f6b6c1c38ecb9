#include "runtime/metrics.h"

#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include <cmath>

namespace baton::metrics {
namespace {

prometheus::Registry& get_registry() {
  static auto* registry = new prometheus::Registry();
  return *registry;
}

}  // namespace

prometheus::Counter& get_counter(const std::string& name, const std::string& help,
                                 const prometheus::Labels& labels) {
  return prometheus::BuildCounter().Name(name).Help(help).Register(get_registry()).Add(labels);
}

prometheus::Gauge& get_gauge(const std::string& name, const std::string& help,
                             const prometheus::Labels& labels) {
  return prometheus::BuildGauge().Name(name).Help(help).Register(get_registry()).Add(labels);
}

prometheus::Histogram& get_latency_histogram(const std::string& name, const std::string& help,
                                             const prometheus::Labels& labels) {
  const prometheus::Histogram::BucketBoundaries boundaries = {
      25e-6, 50e-6, 100e-6, 250e-6, 500e-6, 1e-3, 2.5e-3, 5e-3, 10e-3, 25e-3,
      50e-3, 0.1,   0.25,   0.5,    1,      2.5,  5,      10,   100};
  return prometheus::BuildHistogram().Name(name).Help(help).Register(get_registry()).Add(labels, boundaries);
}

void Snapshot::add_gauge(const std::string& name, const char* help, const prometheus::Labels& labels,
                         double value) {
  add_series(name, help, prometheus::MetricType::Gauge, labels).gauge.value = value;
}

void Snapshot::add_counter(const std::string& name, const char* help, const prometheus::Labels& labels,
                           double value) {
  add_series(name, help, prometheus::MetricType::Counter, labels).counter.value = value;
}

void Snapshot::add_histogram(const std::string& name, const char* help, const prometheus::Labels& labels,
                             std::span<const double> upper_bounds, std::span<const uint64_t> counts,
                             double sum) {
  auto& histogram = add_series(name, help, prometheus::MetricType::Histogram, labels).histogram;
  histogram.sample_sum = sum;
  for (size_t index = 0; index < counts.size(); ++index) {
    histogram.sample_count += counts[index];
    histogram.bucket.push_back(
        {histogram.sample_count, index < upper_bounds.size() ? upper_bounds[index] : INFINITY});
  }
}

prometheus::ClientMetric& Snapshot::add_series(const std::string& name, const char* help,
                                               prometheus::MetricType type,
                                               const prometheus::Labels& labels) {
  prometheus::MetricFamily& family = families_[name];
  if (family.name.empty()) family = {name, help, type};
  prometheus::ClientMetric& series = family.metric.emplace_back();
  for (const auto& [label, value] : labels) series.label.push_back({label, value});
  return series;
}

std::string render_text(const Snapshot& snapshot) {
  std::vector<prometheus::MetricFamily> families = get_registry().Collect();
  for (const auto& [name, family] : snapshot.get_families()) families.push_back(family);
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace baton::metrics
