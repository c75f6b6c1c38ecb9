#include "agent/term/slot_protection.h"

#include <algorithm>

#include "wal/replication_files.h"

namespace baton::agent {
namespace {

/// Delays the start.
constexpr Duration kConfirmationTimeout = 2s;
constexpr Duration kRetryDelay = 1s;

bool has_stored_slots(const Compute& compute) {
  std::error_code error;
  return std::ranges::any_of(
      std::filesystem::directory_iterator(compute.get_directory(), error),
      [](const auto& file) { return file.path().filename().native().starts_with(wal::kSlotFilePrefix); });
}

/// Returns null if etcd does not answer or lacks the tenant.
Task<catalog::TenantPtr> read_current_tenant(node::Node* node, TimelineId timeline) {
  // Requests to an unreachable etcd must not occupy the threads that other tenants' starts need.
  static auto* const pool = new asio::thread_pool(1);
  const Status status = co_await run_blocking(pool->get_executor(), [&] { return node->catalog->refresh(); });
  co_return status.ok() ? node->catalog->find_tenant(timeline) : nullptr;
}

struct Confirmation {
  explicit Confirmation(const Executor& executor) : completed(executor) {}

  AsyncCondition completed;
  bool is_confirmed = false;
};

Task<> confirm_replica_level(node::Node* node, TimelineId timeline, std::shared_ptr<Confirmation> result) {
  const catalog::TenantPtr tenant = co_await read_current_tenant(node, timeline);
  result->is_confirmed = tenant && !catalog::has_logical_wal(*tenant);
  result->completed.notify_all();
}

Task<> apply_current_settings(node::Node* node, TimelineId timeline, std::weak_ptr<Compute> weak_compute) {
  catalog::TenantPtr tenant = co_await read_current_tenant(node, timeline);
  while (!tenant && !weak_compute.expired()) {
    co_await sleep_for(kRetryDelay);
    tenant = co_await read_current_tenant(node, timeline);
  }
  if (const auto compute = weak_compute.lock()) {
    if (tenant->options_version() > compute->get_tenant()->options_version()) compute->update_tenant(tenant);
    compute->confirm_settings();
  }
}

}  // namespace

Task<bool> would_drop_slots_unconfirmed(node::Node* node, std::shared_ptr<const Compute> compute) {
  if (compute->has_started_with_logical_wal() || !has_stored_slots(*compute)) co_return false;
  const auto confirmation = std::make_shared<Confirmation>(node->executor);
  spawn(node->executor,
        confirm_replica_level(node, TimelineId(compute->get_tenant()->timeline()), confirmation));
  co_await confirmation->completed.wait(Clock::now() + kConfirmationTimeout);
  co_return !confirmation->is_confirmed;
}

void keep_slots_until_confirmed(Compute& compute) {
  spdlog::warn("{}: keeping wal_level=logical and the slots until etcd confirms the settings",
               compute.get_label());
  compute.keep_logical_wal();
}

void start_confirming_settings(node::Node* node, const std::shared_ptr<Compute>& compute) {
  if (!compute->has_started_with_logical_wal()) return;
  spawn(node->executor, apply_current_settings(node, TimelineId(compute->get_tenant()->timeline()), compute));
}

}  // namespace baton::agent
