#include "agent/process/settings_fallback.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace baton::agent {
namespace {

/// Exceeds the longest delay between two consecutive starts.
constexpr Duration kMinRetryDelay = 15s;
constexpr Duration kMaxRetryDelay = 24h;
constexpr int kRetryDelayFactor = 4;

/// These size what a machine may be unable to provide. Another value costs speed or causes an error, but
/// never changes a result.
constexpr std::string_view kCapacityParameters[] = {
    "autovacuum_max_workers", "baton.file_cache_size", "baton.max_sessions", "baton.size_cache_entries",
    "commit_timestamp_buffers", "huge_page_size", "huge_pages", "max_connections", "max_files_per_process",
    "max_locks_per_transaction", "max_logical_replication_workers", "max_pred_locks_per_transaction",
    "max_prepared_transactions", "max_stack_depth", "max_worker_processes", "min_dynamic_shared_memory",
    "multixact_member_buffers", "multixact_offset_buffers", "notify_buffers", "pg_stat_statements.max",
    "reserved_connections", "serializable_buffers", "shared_buffers", "subtransaction_buffers",
    "transaction_buffers", "wal_buffers",
    // It only truncates the text in pg_stat_activity.
    "track_activity_query_size"};

bool is_capacity_setting(const catalog::Parameters::value_type& setting) {
  return std::ranges::count(kCapacityParameters, absl::AsciiStrToLower(setting.first)) > 0;
}

catalog::Parameters replace_capacity_settings(catalog::Parameters settings,
                                              const catalog::Parameters& replacements) {
  std::erase_if(settings, is_capacity_setting);
  std::ranges::copy_if(replacements, std::inserter(settings, settings.end()), is_capacity_setting);
  return settings;
}

}  // namespace

void SettingsFallback::update_tenant(const proto::TenantRecord& tenant) {
  const catalog::Parameters settings(tenant.settings().begin(), tenant.settings().end());
  if (!choices_.empty() && choices_.front() == settings) return;
  *this = {};
  const catalog::Parameters previous(tenant.previous_settings().begin(), tenant.previous_settings().end());
  for (const catalog::Parameters& replacements : {settings, previous, catalog::Parameters()}) {
    const catalog::Parameters choice = replace_capacity_settings(settings, replacements);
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
