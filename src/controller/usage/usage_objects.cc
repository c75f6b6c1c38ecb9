#include "controller/usage/usage_objects.h"

#include <absl/strings/numbers.h>
#include <google/protobuf/util/message_differencer.h>

#include <set>

#include "common/file.h"

namespace baton::controller {
namespace {

using google::protobuf::util::MessageDifferencer;
using object_store::ObjectStore;

constexpr std::string_view kHourPrefix = "usage.";
constexpr std::string_view kDayPrefix = "usage-day.";
constexpr int64_t kHoursPerDay = 24;

std::string make_key(std::string_view prefix, int64_t index) { return fmt::format("{}{:08}", prefix, index); }

bool is_day_closed(int64_t day, int64_t current_hour) {
  return is_hour_closed((day + 1) * kHoursPerDay - 1, current_hour);
}

/// Returns the object's ETag, or nullopt if there is no object.
template <class Message>
StatusOr<std::optional<std::string>> read_object(ObjectStore& store, const std::string& key,
                                                 Message& message) {
  const StatusOr<object_store::Object> object = store.get(key);
  if (absl::IsNotFound(object.status())) return std::nullopt;
  RETURN_IF_ERROR(object.status());
  RETURN_IF_ERROR(add_context(decode_stored_message(object->content, message), key));
  return object->etag;
}

/// Returns the hours or the days from `first_index` on that have an object.
StatusOr<std::set<int64_t>> list_indexes(ObjectStore& store, std::string_view prefix, int64_t first_index) {
  ASSIGN_OR_RETURN(const auto objects,
                   store.list(std::string(prefix), make_key(prefix, std::max<int64_t>(first_index, 1) - 1)));
  std::set<int64_t> indexes;
  for (const object_store::ObjectInfo& object : objects) {
    if (int64_t index = 0; absl::SimpleAtoi(object.key.substr(prefix.size()), &index)) indexes.insert(index);
  }
  return indexes;
}

Status store_hour(ObjectStore& store, int64_t hour, const proto::HourlyUsage& usage) {
  const std::string key = make_key(kHourPrefix, hour);
  proto::HourlyUsage stored;
  ASSIGN_OR_RETURN(const std::optional<std::string> etag, read_object(store, key, stored));
  proto::HourlyUsage merged = stored;
  merge_usage(usage, merged);
  if (MessageDifferencer::Equals(stored, merged)) return OkStatus();
  return store.put_conditionally(key, encode_stored_message(merged), etag).status();
}

/// The ETag is read before the hours, so a summary never replaces one that was built from later versions.
Status summarize_day(ObjectStore& store, int64_t day) {
  const std::string key = make_key(kDayPrefix, day);
  proto::UsageList stored;
  ASSIGN_OR_RETURN(const std::optional<std::string> etag, read_object(store, key, stored));
  proto::UsageList summary;
  // By tenant id: the hour under which `summary` has the tenant's latest total.
  std::map<uint64_t, int64_t> last_hours;
  for (int64_t hour = day * kHoursPerDay; hour < (day + 1) * kHoursPerDay; ++hour) {
    ASSIGN_OR_RETURN(const proto::HourlyUsage hourly_usage, read_hour(store, hour));
    for (const auto& [tenant_id, usage] : hourly_usage.tenants()) {
      proto::TenantUsage total;
      if (last_hours.contains(tenant_id)) {
        auto& totals = *summary.mutable_hours()->at(last_hours[tenant_id]).mutable_tenants();
        if (auto& previous = totals.at(tenant_id);
            previous.name() == usage.name() && previous.project() == usage.project()) {
          total = std::move(previous);
          totals.erase(tenant_id);
        }
      }
      total.set_name(usage.name());
      total.set_project(usage.project());
      add_compute_usage(sum_compute_usage(usage), (*total.mutable_computes())[0]);
      merge_sample(usage.current(), *total.mutable_current());
      merge_sample(usage.retained(), *total.mutable_retained());
      (*(*summary.mutable_hours())[hour].mutable_tenants())[tenant_id] = std::move(total);
      last_hours[tenant_id] = hour;
    }
  }
  if (MessageDifferencer::Equals(stored, summary)) return OkStatus();
  return store.put_conditionally(key, encode_stored_message(summary), etag).status();
}

}  // namespace

Status store_hours(ObjectStore& store, const UsageHours& hours, int64_t current_hour) {
  std::set<int64_t> closed_days;
  for (const auto& [hour, usage] : hours) {
    RETURN_IF_ERROR(store_hour(store, hour, usage));
    if (is_day_closed(hour / kHoursPerDay, current_hour)) closed_days.insert(hour / kHoursPerDay);
  }
  for (const int64_t day : closed_days) RETURN_IF_ERROR(summarize_day(store, day));
  return OkStatus();
}

Status summarize_missing_days(ObjectStore& store, int64_t current_hour) {
  const int64_t first_day = current_hour / kHoursPerDay - kMaxSummarizedDayCount;
  ASSIGN_OR_RETURN(std::set<int64_t> days, list_indexes(store, kDayPrefix, first_day));
  ASSIGN_OR_RETURN(const std::set<int64_t> hours, list_indexes(store, kHourPrefix, first_day * kHoursPerDay));
  for (const int64_t hour : hours) {
    const int64_t day = hour / kHoursPerDay;
    if (is_day_closed(day, current_hour) && days.insert(day).second)
      RETURN_IF_ERROR(summarize_day(store, day));
  }
  return OkStatus();
}

StatusOr<proto::HourlyUsage> read_hour(ObjectStore& store, int64_t hour) {
  proto::HourlyUsage usage;
  RETURN_IF_ERROR(read_object(store, make_key(kHourPrefix, hour), usage).status());
  return usage;
}

Status visit_usage(ObjectStore& store, const UsageHours& recent_hours, int64_t first_hour,
                   UsageResolution resolution,
                   const std::function<bool(int64_t hour, const proto::HourlyUsage&)>& visit_hour) {
  ASSIGN_OR_RETURN(std::set<int64_t> hours, list_indexes(store, kHourPrefix, first_hour));
  std::set<int64_t> summarized_days;
  if (resolution == UsageResolution::kTotal) {
    ASSIGN_OR_RETURN(summarized_days,
                     list_indexes(store, kDayPrefix, (first_hour + kHoursPerDay - 1) / kHoursPerDay));
  }
  for (auto entry = recent_hours.lower_bound(first_hour); entry != recent_hours.end(); ++entry) {
    hours.insert(entry->first);
    summarized_days.erase(entry->first / kHoursPerDay);
  }
  for (auto hour = hours.begin(); hour != hours.end();) {
    if (const int64_t day = *hour / kHoursPerDay; summarized_days.contains(day)) {
      proto::UsageList summary;
      RETURN_IF_ERROR(read_object(store, make_key(kDayPrefix, day), summary).status());
      for (int64_t last_hour = day * kHoursPerDay; last_hour < (day + 1) * kHoursPerDay; ++last_hour) {
        if (summary.hours().contains(last_hour) && !visit_hour(last_hour, summary.hours().at(last_hour)))
          return OkStatus();
      }
      hour = hours.lower_bound((day + 1) * kHoursPerDay);
      continue;
    }
    ASSIGN_OR_RETURN(proto::HourlyUsage usage, read_hour(store, *hour));
    if (recent_hours.contains(*hour)) merge_usage(recent_hours.at(*hour), usage);
    if (!visit_hour(*hour++, usage)) break;
  }
  return OkStatus();
}

}  // namespace baton::controller
