#pragma once

#include <optional>
#include <vector>

#include "catalog/parameters.h"
#include "common/units.h"

namespace baton::agent {

/// The settings that a postmaster starts with; unset for the tenant's own.
using FallbackSettings = std::optional<catalog::Parameters>;

/// Selects the settings for a tenant's next start: its own, after a failure those with its previous sizes of
/// buffers and other capacities, and then with the default ones. No other setting is ever replaced. Its own
/// are tried again after a delay that grows with each failure. Performs no I/O.
class SettingsFallback {
 public:
  /// Forgets all failures if the settings have changed.
  void update_tenant(const proto::TenantRecord& tenant);

  [[nodiscard]] FallbackSettings select_settings(TimePoint now) const;
  /// `settings` is what select_settings returned for the start.
  void handle_failure(const FallbackSettings& settings, const Status& cause, TimePoint now);
  void handle_success(const FallbackSettings& settings);

  /// Why the last start with the tenant's own settings failed; OK if it did not.
  [[nodiscard]] const Status& get_error() const { return error_; }

 private:
  /// Distinct, in order of preference.
  std::vector<catalog::Parameters> choices_;
  size_t choice_index_ = 0;
  Duration retry_delay_{};
  TimePoint retry_time_;
  Status error_;
};

}  // namespace baton::agent
