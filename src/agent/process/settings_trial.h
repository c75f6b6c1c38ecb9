#pragma once

#include <map>

#include "agent/context.h"
#include "catalog/parameters.h"

namespace baton::agent {

/// Answers CheckSettingsRequest by running a postmaster up to its start gate.
class SettingsTrial {
 public:
  explicit SettingsTrial(Context& context) : context_(context) {}

  Task<StatusOr<proto::Empty>> check_settings(proto::CheckSettingsRequest request);

 private:
  Task<Status> run_postmaster(catalog::TenantPtr tenant);

  Context& context_;
  /// When recent trials succeeded. Many tenants are created with equal settings.
  std::map<catalog::Parameters, TimePoint> success_times_;
};

}  // namespace baton::agent
