#include "controller/usage/usage_records.h"

#include <absl/strings/numbers.h>
#include <google/protobuf/util/message_differencer.h>

#include "common/file.h"

namespace baton::controller {
namespace {

constexpr std::string_view kObjectPrefix = "usage.";

std::string get_usage_key(int64_t hour) { return fmt::format("{}{:08}", kObjectPrefix, hour); }

void merge_sample(const proto::SizeSample& source, proto::SizeSample& target) {
  if (source.time_us() > target.time_us()) target = source;
}

/// Returns the object's ETag, or nullopt if there is no object.
StatusOr<std::optional<std::string>> read_object(object_store::ObjectStore& store, int64_t hour,
                                                 proto::HourlyUsage& usage) {
  const StatusOr<object_store::Object> object = store.get(get_usage_key(hour));
  if (absl::IsNotFound(object.status())) return std::nullopt;
  RETURN_IF_ERROR(object.status());
  RETURN_IF_ERROR(add_context(decode_stored_message(object->content, usage), get_usage_key(hour)));
  return object->etag;
}

}  // namespace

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

Status store_usage(object_store::ObjectStore& store, int64_t hour, const proto::HourlyUsage& usage) {
  proto::HourlyUsage stored;
  ASSIGN_OR_RETURN(const std::optional<std::string> etag, read_object(store, hour, stored));
  proto::HourlyUsage merged = stored;
  merge_usage(usage, merged);
  if (google::protobuf::util::MessageDifferencer::Equals(stored, merged)) return OkStatus();
  return store.put_conditionally(get_usage_key(hour), encode_stored_message(merged), etag).status();
}

StatusOr<proto::HourlyUsage> read_usage(object_store::ObjectStore& store, int64_t hour) {
  proto::HourlyUsage usage;
  RETURN_IF_ERROR(read_object(store, hour, usage).status());
  return usage;
}

StatusOr<std::vector<int64_t>> list_usage_hours(object_store::ObjectStore& store, int64_t first_hour) {
  ASSIGN_OR_RETURN(const auto objects, store.list(std::string(kObjectPrefix),
                                                  get_usage_key(std::max<int64_t>(first_hour, 1) - 1)));
  std::vector<int64_t> hours;
  for (const object_store::ObjectInfo& object : objects) {
    if (int64_t hour = 0; absl::SimpleAtoi(object.key.substr(kObjectPrefix.size()), &hour))
      hours.push_back(hour);
  }
  return hours;
}

}  // namespace baton::controller
