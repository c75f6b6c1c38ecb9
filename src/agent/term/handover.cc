#include "agent/term/handover.h"

#include "agent/term/pageserver_client.h"
#include "catalog/candidates.h"
#include "protocol/fleet.pb.h"

namespace baton::agent {
namespace {

constexpr Duration kLivenessTimeout = 500ms;
constexpr Duration kHandoverTimeout = 10s;
constexpr Duration kCrashHandoverTimeout = 1s;
/// Exceeds the lease of a stop in another mode.
constexpr Duration kBlockedStopTimeout = 5s;
constexpr Duration kReadinessCheckInterval = 10ms;
/// No new transaction may commit on a timeline that has left the catalog.
constexpr consensus::DrainOptions kImmediateDrain{.timeout = 1ms};
constexpr Duration kAccessCheckInterval = 2s;
constexpr Duration kAccessCheckTimeout = 2s;
/// Exceeds the time in which a successor takes over, so that the further check delays no handover.
constexpr Duration kAccessErrorDelay = 10s;
/// A crash has already used up part of the time for a recovery, so a new primary is checked sooner.
constexpr Duration kRecoveryDuration = 10s;
constexpr Duration kRecoveryCheckInterval = 500ms;
constexpr Duration kRecoveryCheckTimeout = 1s;

Task<bool> request_takeover(node::Node* node, std::shared_ptr<const Primary> primary,
                            proto::NodeAddress successor, std::string reason, consensus::DrainOptions drain) {
  if (primary->get_end_cause() || (primary->was_ready() && !primary->is_serving())) co_return true;
  proto::StartPrimaryRequest request;
  request.set_timeline(primary->get_tenant()->timeline());
  request.set_replaces_term(primary->get_term()->value);
  request.set_reason(std::move(reason));
  request.set_drain_timeout_ms(to_milliseconds(drain.timeout));
  request.set_is_optional(drain.is_optional);
  StatusOr<proto::Writer> writer;
  // The copy of unlogged relations can take any time. A repeated request joins the successor's start.
  do {
    writer = co_await node->client->call<proto::Writer>(successor.address(), request, kHandoverTimeout);
  } while (absl::IsDeadlineExceeded(writer.status()) && primary->is_serving() &&
           primary->get_clean_stop()->is_in_progress());
  if (!writer.ok()) {
    spdlog::debug("{}: {} did not take the primary over: {}", primary->get_tenant()->name(), successor.id(),
                  writer.status());
  }
  co_return writer.ok();
}

/// Returns the successor with the most free memory, if that suffices for `buffers_bytes`.
Task<std::optional<proto::NodeAddress>> find_successor_with_memory(node::Node* node,
                                                                   catalog::TenantPtr tenant,
                                                                   uint64_t buffers_bytes) {
  const std::vector<proto::NodeAddress> successors = list_successors(*node, *tenant);
  std::vector<Task<StatusOr<proto::FreeMemory>>> calls;
  calls.reserve(successors.size());
  for (const proto::NodeAddress& successor : successors) {
    calls.push_back(node->client->call<proto::FreeMemory>(successor.address(), proto::GetFreeMemoryRequest(),
                                                          kLivenessTimeout));
  }
  const auto replies = co_await await_all(std::move(calls));
  const auto get_size_bytes = [](const auto& reply) { return reply.ok() ? reply->size_bytes() : 0; };
  const auto best_reply = std::ranges::max_element(replies, {}, get_size_bytes);
  if (best_reply == replies.end() || get_size_bytes(*best_reply) < buffers_bytes) co_return std::nullopt;
  co_return successors[best_reply - replies.begin()];
}

/// Until `process_deadline`, a stop that a busy process has prevented is repeated.
Task<Status> run_final_stop(std::shared_ptr<const Primary> primary, consensus::DrainOptions drain,
                            TimePoint process_deadline) {
  const std::shared_ptr<CleanStop> clean_stop = primary->get_clean_stop();
  for (TimePoint deadline = Clock::now() + kBlockedStopTimeout; primary->is_serving();) {
    const StatusOr<std::optional<Lsn>> stop_lsn =
        co_await clean_stop->request_stop(drain, {.is_final = true});
    if (absl::IsDataLoss(stop_lsn.status()) && Clock::now() < process_deadline) {
      deadline = Clock::now() + kBlockedStopTimeout;
      // The failed stop resumes the compute first.
      co_await sleep_for(CleanStop::kReplyDelay);
      continue;
    }
    // A suspension may have stopped the compute meanwhile.
    if (!stop_lsn.ok()) co_return clean_stop->is_complete() ? OkStatus() : stop_lsn.status();
    if (*stop_lsn) co_return OkStatus();
    // An earlier stop that cannot resume blocks this one.
    if (!clean_stop->is_in_progress() && Clock::now() >= deadline)
      co_return absl::UnavailableError("the compute does not respond");
    if (clean_stop->is_in_progress()) deadline = Clock::now() + kBlockedStopTimeout;
  }
  co_return clean_stop->is_complete() ? OkStatus() : absl::UnavailableError("its term ended first");
}

}  // namespace

std::vector<proto::NodeAddress> list_successors(const node::Node& node, const proto::TenantRecord& tenant) {
  std::vector<proto::NodeAddress> successors;
  for (const std::string& agent_id : catalog::rank_candidates(tenant)) {
    const catalog::NodePtr agent = node.catalog->find_node(agent_id);
    if (agent && !agent->is_draining() && agent_id != node.get_id()) successors.push_back(agent->node());
  }
  return successors;
}

Task<> hand_over_primary(node::Node* node, std::shared_ptr<const Primary> primary, std::string reason,
                         consensus::DrainOptions drain) {
  for (const proto::NodeAddress& successor : list_successors(*node, *primary->get_tenant())) {
    // A frozen successor would cost the whole handover timeout.
    const auto status = co_await node->client->call<proto::NodeStatus>(
        successor.address(), proto::GetNodeStatusRequest(), kLivenessTimeout);
    if (!status.ok() || !status->health_error().empty()) continue;
    if (co_await request_takeover(node, primary, successor, reason, drain)) co_return;
  }
}

Task<bool> move_primary_to_free_memory(node::Node* node, std::shared_ptr<const Primary> primary,
                                       std::string reason) {
  const auto successor = co_await find_successor_with_memory(
      node, primary->get_tenant(), primary->get_compute()->get_shared_buffers_bytes());
  if (!successor) co_return false;
  // Growth within a memory range never ends a transaction or a session.
  const bool has_memory_range = primary->get_tenant()->min_memory_bytes() != 0;
  co_return co_await request_takeover(node, primary, *successor, std::move(reason),
                                      has_memory_range ? consensus::kOptionalDrain : consensus::kForcedDrain);
}

Task<> move_crashed_primary(node::Node* node, catalog::TenantPtr tenant, Term term, uint64_t buffers_bytes,
                            std::string reason) {
  const auto successor = co_await find_successor_with_memory(node, tenant, buffers_bytes);
  if (!successor) co_return;
  proto::StartPrimaryRequest request;
  request.set_timeline(tenant->timeline());
  request.set_replaces_term(term.value);
  request.set_reason(std::move(reason));
  (co_await node->client->call<proto::Writer>(successor->address(), request, kCrashHandoverTimeout))
      .IgnoreError();
}

Task<Status> stop_primary_cleanly(node::Node* node, std::shared_ptr<const Primary> primary,
                                  std::string reason, Duration process_timeout) {
  const TimePoint process_deadline = Clock::now() + process_timeout;
  co_await hand_over_primary(node, primary, std::move(reason), consensus::kForcedDrain);
  co_return co_await run_final_stop(primary, consensus::kForcedDrain, process_deadline);
}

Task<Status> stop_primary_of_ended_timeline(std::shared_ptr<const Primary> primary) {
  for (const TimePoint deadline = Clock::now() + kHandoverTimeout; !primary->was_ready();
       co_await sleep_for(kReadinessCheckInterval)) {
    if (primary->get_end_cause() || Clock::now() >= deadline)
      co_return absl::UnavailableError("the primary did not become ready");
  }
  co_return co_await run_final_stop(primary, kImmediateDrain, Clock::now());
}

Task<> watch_pageserver_access(node::Node* node, std::shared_ptr<const Primary> primary,
                               std::function<void(Term, Status)> report_access) {
  const TimePoint recovery_end_time = Clock::now() + kRecoveryDuration;
  for (TimePoint access_time = Clock::now();;) {
    const bool is_new = Clock::now() < recovery_end_time;
    co_await sleep_for(is_new ? kRecoveryCheckInterval : kAccessCheckInterval);
    if (primary->get_end_cause()) co_return;
    if (!primary->get_term()) continue;
    const catalog::TenantPtr tenant = primary->get_tenant();
    const Duration timeout = is_new ? kRecoveryCheckTimeout : kAccessCheckTimeout;
    const Status status =
        (co_await check_pageservers(node, tenant, timeout, /*requires_wal_access=*/true)).status();
    if (status.ok()) {
      access_time = Clock::now();
      report_access(*primary->get_term(), status);
      continue;
    }
    proto::CheckPageserversRequest request;
    request.set_timeline(tenant->timeline());
    for (const proto::NodeAddress& successor : list_successors(*node, *tenant)) {
      if (!(co_await node->client->call<proto::Empty>(successor.address(), request, kAccessCheckTimeout))
               .ok())
        continue;
      // The page servers may have come back for everyone.
      if (co_await has_pageserver_access(node, tenant, kAccessCheckTimeout)) break;
      if (co_await request_takeover(node, primary, successor, node->get_id() + " reaches no page server", {}))
        break;
    }
    if (Clock::now() < access_time + kAccessErrorDelay) continue;
    const bool has_access = co_await has_pageserver_access(node, tenant, kAccessCheckTimeout);
    report_access(*primary->get_term(), has_access ? OkStatus() : status);
  }
}

}  // namespace baton::agent
