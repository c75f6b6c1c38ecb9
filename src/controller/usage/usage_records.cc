#include "controller/usage/usage_records.h"

#include <algorithm>

namespace baton::controller {

void merge_sample(const proto::SizeSample& source, proto::SizeSample& target) {
  if (source.time_us() > target.time_us()) target = source;
}

void merge_usage(const proto::HourlyUsage& source, proto::HourlyUsage& target) {
  for (const auto& [tenant_id, usage] : source.tenants()) {
    proto::TenantUsage& merged = (*target.mutable_tenants())[tenant_id];
    if (usage.update_time_us() > merged.update_time_us()) {
      merged.set_name(usage.name());
      merged.set_project(usage.project());
      merged.set_update_time_us(usage.update_time_us());
    }
    for (const auto& [process_id, counters] : usage.computes()) {
      proto::ComputeUsage& maximum = (*merged.mutable_computes())[process_id];
      maximum.set_compute_seconds(std::max(maximum.compute_seconds(), counters.compute_seconds()));
      maximum.set_cpu_seconds(std::max(maximum.cpu_seconds(), counters.cpu_seconds()));
      maximum.set_memory_byte_seconds(
          std::max(maximum.memory_byte_seconds(), counters.memory_byte_seconds()));
      maximum.set_wal_bytes(std::max(maximum.wal_bytes(), counters.wal_bytes()));
    }
    merge_sample(usage.current(), *merged.mutable_current());
    merge_sample(usage.retained(), *merged.mutable_retained());
  }
}

void add_compute_usage(const proto::ComputeUsage& usage, proto::ComputeUsage& total) {
  total.set_compute_seconds(total.compute_seconds() + usage.compute_seconds());
  total.set_cpu_seconds(total.cpu_seconds() + usage.cpu_seconds());
  total.set_memory_byte_seconds(total.memory_byte_seconds() + usage.memory_byte_seconds());
  total.set_wal_bytes(total.wal_bytes() + usage.wal_bytes());
}

proto::ComputeUsage sum_compute_usage(const proto::TenantUsage& usage) {
  proto::ComputeUsage total;
  for (const auto& [process_id, counters] : usage.computes()) add_compute_usage(counters, total);
  return total;
}

}  // namespace baton::controller
