#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <string>

#include "log_client/log_watcher.h"
#include "node/node.h"
#include "protocol/agent.pb.h"
#include "proxy/routing/swap_limiter.h"

namespace baton::proxy {

/// Finds tenants' primaries through their keepers, and asks agents to start or replace them. It needs
/// neither the controller nor etcd. It belongs to the main event loop.
class PrimaryLocator {
 public:
  struct Location {
    /// The latest writer that a quorum of keepers could report; its phase is NONE without a quorum.
    proto::Writer writer;
    /// A writer in phase NONE or SUSPENDED, which only request_start ends.
    bool is_stopped = false;
    /// With is_stopped: the end of the log.
    Lsn commit_lsn;
    /// Why connections cannot use `writer`; empty if they can.
    std::string unavailable_reason;
  };

  explicit PrimaryLocator(node::Node& node);

  /// Starts watching the tenant's log if necessary.
  Location locate_primary(const proto::TenantRecord& tenant);
  /// Returns when the location may have changed, and at `deadline` at the latest.
  Task<> wait_for_change(TimelineId timeline, TimePoint deadline);
  [[nodiscard]] bool is_replaced(TimelineId timeline, Term term) const;
  void forget_timeline(TimelineId timeline);

  /// Asks the tenant's agents for a primary, unless a request is running. Never deposes a live one.
  void request_start(const catalog::TenantPtr& tenant);

  void report_response(TimelineId timeline, std::string_view agent_id = {});
  /// Records that the compute did not respond to an attempt that began at `start_time`. Requests a swap
  /// once attempts have failed for some seconds and none has succeeded.
  void report_failure(const catalog::TenantPtr& tenant, const proto::Writer& writer, TimePoint start_time);
  /// Connects to the tenant's primary, reporting each failure, until that succeeds or it is replaced.
  Task<> probe_primary(std::string tenant_name);

 private:
  struct TenantState {
    explicit TenantState(const Executor& executor) : changed(executor) {}

    AsyncCondition changed;
    bool is_request_running = false;
    bool is_probe_running = false;
    /// The last refusal of an agent, for error messages.
    Status request_error;
    TimePoint last_response_time;
    /// The current series of failed attempts.
    uint64_t failing_term = 0;
    TimePoint first_failure_time;
    TimePoint last_failure_time;
    SwapLimiter swap_limiter;
    /// By agent id: the address of a current or former compute, where a connection was not even refused.
    std::map<std::string, std::string> silent_addresses;
    bool is_recovery_check_running = false;
  };

  std::shared_ptr<TenantState> get_state(TimelineId timeline);
  void handle_view_change(TimelineId timeline);
  static Task<> record_if_silent(std::shared_ptr<TenantState> state, proto::Writer writer);
  /// Tells the swap limiter which of the silent_addresses answer again.
  static Task<> detect_recoveries(std::shared_ptr<TenantState> state, proto::Writer writer);
  Task<> send_start_request(std::shared_ptr<TenantState> state, std::vector<std::string> agent_ids,
                            proto::StartPrimaryRequest request);

  node::Node& node_;
  log_client::LogWatcher watcher_;
  absl::flat_hash_map<TimelineId, std::shared_ptr<TenantState>> states_;
};

}  // namespace baton::proxy
