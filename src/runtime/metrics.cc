#include "runtime/metrics.h"

#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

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

std::string render_text() { return prometheus::TextSerializer().Serialize(get_registry().Collect()); }

}  // namespace baton::metrics
