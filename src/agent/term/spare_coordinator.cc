#include "agent/term/spare_coordinator.h"

#include "agent/term/handover.h"

namespace baton::agent {
namespace {

/// Also keeps the spares' start out of the first seconds of a term, when the primary has a backlog.
constexpr Duration kSampleInterval = 3s;
constexpr Duration kRequestTimeout = 2s;

Task<> renew_remote_spare(node::Node* node, catalog::TenantPtr tenant, proto::KeepSpareRequest request) {
  for (const proto::NodeAddress& successor : list_successors(*node, *tenant)) {
    if ((co_await node->client->call<proto::Empty>(successor.address(), request, kRequestTimeout)).ok())
      co_return;
  }
}

}  // namespace

Task<> SpareCoordinator::update_spares(std::shared_ptr<const Compute> primary, HealthProbe* probe) {
  const TimePoint now = Clock::now();
  if (sample_time_ && now < *sample_time_ + kSampleInterval) co_return;
  const Lsn flush_lsn(probe->get_status().flush_lsn());
  const double wal_rate =
      sample_time_ ? static_cast<double>(flush_lsn - sample_lsn_) / to_seconds(now - *sample_time_) : 0;
  sample_time_ = now;
  sample_lsn_ = flush_lsn;

  // The lower threshold for existing spares keeps a rate near the limit from starting them repeatedly.
  const double threshold = static_cast<double>(context_.spare_wal_bytes_per_second) / (is_busy_ ? 2 : 1);
  is_busy_ = threshold > 0 && wal_rate >= threshold;
  if (!is_busy_) {
    local_spare_.stop();
    co_return;
  }
  proto::KeepSpareRequest request;
  request.set_timeline(primary->get_tenant()->timeline());
  request.set_buffers_bytes(primary->get_shared_buffers_bytes());
  if (!hot_pages_.empty()) {
    const auto status = co_await probe->get_connection().run_control_command(proto::MARK_LOG_POSITION);
    if (!status.ok() || !primary->get_end_cause().ok()) co_return;
    proto::WarmCachePlan plan;
    *plan.mutable_log_position() = status->log_position();
    plan.set_hot_pages(hot_pages_);
    request.set_warm_cache_plan(encode_stored_message(plan));
  }
  local_spare_.renew(primary->get_tenant(), primary->get_shared_buffers_bytes(), request).IgnoreError();
  spawn(context_.node.executor,
        renew_remote_spare(&context_.node, primary->get_tenant(), std::move(request)));
}

}  // namespace baton::agent
