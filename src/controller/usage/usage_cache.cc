#include "controller/usage/usage_cache.h"

#include <google/protobuf/util/message_differencer.h>

#include "catalog/timeline_records.h"

namespace baton::controller {

proto::TenantUsage& UsageCache::update_usage(const proto::TenantRecord& tenant, int64_t time_us) {
  proto::TenantUsage& usage =
      (*hours_[get_hour(time_us)].mutable_tenants())[catalog::get_tenant_id(tenant).value];
  usage.set_name(tenant.name());
  usage.set_project(tenant.project());
  usage.set_update_time_us(time_us);
  return usage;
}

void UsageCache::carry_sizes_over(const proto::TenantRecord& tenant, int64_t time_us) {
  const uint64_t tenant_id = catalog::get_tenant_id(tenant).value;
  const proto::TenantUsage& previous = find_usage(get_hour(time_us) - 1, tenant_id);
  const proto::TenantUsage& usage = find_usage(get_hour(time_us), tenant_id);
  if (previous.current().time_us() <= usage.current().time_us() &&
      previous.retained().time_us() <= usage.retained().time_us())
    return;
  proto::TenantUsage& updated = update_usage(tenant, time_us);
  merge_sample(previous.current(), *updated.mutable_current());
  merge_sample(previous.retained(), *updated.mutable_retained());
}

void UsageCache::end_sizes(Size size, const std::set<uint64_t>& tenant_ids, int64_t time_us) {
  const auto hour = hours_.find(get_hour(time_us));
  if (hour == hours_.end()) return;
  for (auto& [tenant_id, usage] : *hour->second.mutable_tenants()) {
    const bool is_current = size == Size::kCurrent;
    if (tenant_ids.contains(tenant_id) || (is_current ? usage.current() : usage.retained()).size_bytes() == 0)
      continue;
    proto::SizeSample& sample = is_current ? *usage.mutable_current() : *usage.mutable_retained();
    const int64_t previous_time_us = sample.time_us();
    sample.Clear();
    sample.set_time_us(std::max(time_us, previous_time_us + 1));
  }
}

UsageHours UsageCache::select_uploads(int64_t current_hour, bool is_leader) const {
  UsageHours uploads;
  for (const auto& entry : hours_) {
    if (is_leader || is_hour_closed(entry.first, current_hour)) uploads.insert(entry);
  }
  return uploads;
}

void UsageCache::confirm_uploads(const UsageHours& uploads, int64_t current_hour) {
  std::erase_if(hours_, [&](const auto& entry) {
    return is_hour_closed(entry.first, current_hour) && uploads.contains(entry.first) &&
           google::protobuf::util::MessageDifferencer::Equals(uploads.at(entry.first), entry.second);
  });
}

const proto::TenantUsage& UsageCache::find_usage(int64_t hour, uint64_t tenant_id) const {
  const auto entry = hours_.find(hour);
  return entry != hours_.end() && entry->second.tenants().contains(tenant_id)
             ? entry->second.tenants().at(tenant_id)
             : proto::TenantUsage::default_instance();
}

}  // namespace baton::controller
