#pragma once

#include <set>

#include "controller/usage/usage_records.h"
#include "protocol/catalog.pb.h"

namespace baton::controller {

/// One controller's copy of the recent hours. Performs no I/O and reads no clock.
///
/// Invariant: a record leaves only after this controller has stored it, since the leader may have failed.
class UsageCache {
 public:
  enum class Size : uint8_t { kCurrent, kRetained };

  void merge_hour(int64_t hour, const proto::HourlyUsage& usage) { merge_usage(usage, hours_[hour]); }
  proto::TenantUsage& update_usage(const proto::TenantRecord& tenant, int64_t time_us);
  /// Copies the tenant's sizes from the previous hour, unless it has later ones.
  void carry_sizes_over(const proto::TenantRecord& tenant, int64_t time_us);
  /// Sets `size` to 0 for the tenants that have one in the hour of `time_us`, but are not among `tenant_ids`.
  void end_sizes(Size size, const std::set<uint64_t>& tenant_ids, int64_t time_us);

  /// The leader uploads every hour, and the other controllers only the closed ones.
  [[nodiscard]] UsageHours select_uploads(int64_t current_hour, bool is_leader) const;
  /// Removes the closed hours that have not changed since select_uploads returned `uploads`.
  void confirm_uploads(const UsageHours& uploads, int64_t current_hour);

  [[nodiscard]] const UsageHours& get_hours() const { return hours_; }
  [[nodiscard]] const proto::TenantUsage& find_usage(int64_t hour, uint64_t tenant_id) const;

 private:
  UsageHours hours_;
};

}  // namespace baton::controller
