#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/labels.h>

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

/// Returns all metrics in the text exposition format.
std::string render_text();

}  // namespace baton::metrics
