#include "agent/process/settings_fallback.h"

#include <algorithm>

namespace baton::agent {
namespace {

/// Exceeds the longest delay between two consecutive starts.
constexpr Duration kMinRetryDelay = 15s;
constexpr Duration kMaxRetryDelay = 24h;
constexpr int kRetryDelayFactor = 4;

}  // namespace

void SettingsFallback::update_tenant(const proto::TenantRecord& tenant) {
  const catalog::Parameters settings(tenant.settings().begin(), tenant.settings().end());
  if (!choices_.empty() && choices_.front() == settings) return;
  *this = {};
  const catalog::Parameters previous(tenant.previous_settings().begin(), tenant.previous_settings().end());
  for (const catalog::Parameters& choice : {settings, previous, catalog::Parameters()}) {
    if (std::ranges::count(choices_, choice) == 0) choices_.push_back(choice);
  }
}

FallbackSettings SettingsFallback::select_settings(TimePoint now) const {
  return choice_index_ == 0 || now >= retry_time_ ? FallbackSettings() : choices_[choice_index_];
}

void SettingsFallback::handle_failure(const FallbackSettings& settings, const Status& cause, TimePoint now) {
  if (!settings) {
    error_ = cause;
    choice_index_ = 0;
    retry_delay_ = std::clamp(retry_delay_ * kRetryDelayFactor, kMinRetryDelay, kMaxRetryDelay);
  }
  choice_index_ = (choice_index_ + 1) % choices_.size();
  // If every choice has failed, the cause is not in the settings.
  if (choice_index_ == 0) retry_delay_ = {};
  retry_time_ = now + retry_delay_;
}

void SettingsFallback::handle_success(const FallbackSettings& settings) {
  if (settings) return;
  choice_index_ = 0;
  retry_delay_ = {};
  error_ = OkStatus();
}

}  // namespace baton::agent
