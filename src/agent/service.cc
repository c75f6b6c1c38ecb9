#include "agent/service.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <boost/asio/as_tuple.hpp>

#include "agent/environment/requirement_copies.h"
#include "agent/health/disk_check.h"
#include "agent/health/disk_growth.h"
#include "agent/options.h"
#include "agent/process/memory_limit.h"
#include "agent/process/settings_trial.h"
#include "agent/tenant_supervisor.h"
#include "agent/term/handover.h"
#include "agent/term/pageserver_client.h"
#include "agent/term/predecessor.h"
#include "catalog/tenant_size.h"
#include "node/clock_monitor.h"
#include "node/disk_monitor.h"
#include "node/role_reads.h"
#include "node/tenant_exchange.h"
#include "protocol/disaster_recovery.pb.h"
#include "protocol/fleet.pb.h"
#include "protocol/planned_swap.pb.h"
#include "runtime/metrics.h"

namespace baton::agent {
namespace {

constexpr Duration kStartPermitDuration = 2s;
constexpr Duration kHousekeepingInterval = 1s;
constexpr Duration kMemoryCheckInterval = 500ms;
constexpr Duration kShortageCheckInterval = 250ms;
constexpr Duration kDiskCheckInterval = 250ms;
constexpr Duration kDirectoryRemovalTimeout = 5s;
constexpr Duration kCatalogRefreshTimeout = 1s;
constexpr Duration kPageserverCheckTimeout = 1500ms;
constexpr Duration kStartSettlingTimeout = 10s;
constexpr Duration kReplicaRetirementTimeout = 10s;
constexpr Duration kStopReportInterval = 1s;
constexpr Duration kExitTimeout = 3s;
/// Far above any term that elections reach, and far below an overflow.
constexpr uint64_t kMaxTerm = uint64_t{1} << 48;

Task<> poll_until(std::function<bool()> condition, Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  while (!condition() && Clock::now() < deadline) co_await sleep_for(2ms);
}

class AgentService : public node::Service {
 public:
  explicit AgentService(Options options) : options_(std::move(options)) {}

  Status start(node::Node& node) override;
  void collect_metrics(metrics::Snapshot& snapshot) const override {
    context_->monitor.collect_metrics(snapshot);
    context_->usage_meter.collect_metrics(snapshot);
  }
  [[nodiscard]] Status check_health() const override { return context_->disk_status; }
  Task<> stop() override;

 private:
  using SupervisorPtr = std::shared_ptr<TenantSupervisor>;

  void add_handlers(node::Node& node);
  void add_requirement_handlers(rpc::Router& router);
  void update_tenant(TimelineId timeline);
  /// etcd can apply a deletion or a restore at any time after the controller's clean stop has expired.
  void end_timeline(const SupervisorPtr& supervisor);
  Task<> save_unlogged_relations(std::shared_ptr<Primary> primary, Status cause);
  void schedule_update_of_all_tenants();
  Task<StatusOr<proto::Writer>> start_primary(proto::StartPrimaryRequest request);
  Task<StatusOr<proto::StopProgress>> stop_primary(proto::StopPrimaryRequest request);
  Task<StatusOr<proto::SwapResult>> get_swap_result(proto::GetSwapResultRequest request);
  Task<StatusOr<proto::TermEnd>> get_term_end(proto::GetTermEndRequest request);
  Task<StatusOr<proto::Empty>> check_options_applied(proto::CheckOptionsAppliedRequest request);
  Task<StatusOr<proto::Empty>> check_pageserver_access(TimelineId timeline);
  Task<StatusOr<proto::Empty>> flush_wal(proto::FlushWalRequest request);
  Task<StatusOr<proto::Empty>> start_checkpoint(proto::StartCheckpointRequest request);
  Task<StatusOr<proto::UnloggedRelations>> find_unlogged_relations(
      proto::FindUnloggedRelationsRequest request);
  /// Every error is Unavailable, so that a repeated request reaches the primary's successor.
  Task<StatusOr<proto::ControlStatus>> run_on_primary(uint64_t timeline, proto::ControlCommand command);
  /// Returns null if this agent has no part in the tenant.
  [[nodiscard]] SupervisorPtr find_supervisor(uint64_t timeline) const;
  Task<> stop_tenant(SupervisorPtr supervisor, Status cause);
  Task<> record_unclean_stop(std::shared_ptr<const Primary> primary, Status error);
  void write_stop_report();
  Task<> refresh_catalog();
  [[nodiscard]] proto::ComputeList list_computes(TimelineId timeline) const;
  [[nodiscard]] proto::PrimaryLoadList list_load(TimelineId timeline) const;
  Task<> run_housekeeping();
  [[nodiscard]] uint64_t get_private_memory_limit(TimelineId timeline) const;
  Task<> run_memory_checks();
  Task<> run_shortage_checks();
  Task<> relieve_memory_shortage();
  Task<> run_disk_checks();
  /// Ends the compute that has `directory`, and waits until its files are removed. Returns whether it ran.
  Task<bool> reclaim_disk_space(std::filesystem::path directory);
  void update_disk_status(Status status);

  Options options_;
  std::unique_ptr<Context> context_;
  std::optional<SettingsTrial> settings_trial_;
  std::optional<node::DiskMonitor> disk_monitor_;
  /// Separate from the node's pool, so that waiting for etcd never delays a start.
  std::optional<asio::thread_pool> refresh_pool_;
  /// Separate from the node's pool, whose threads may all wait for the disk that is checked.
  std::optional<asio::thread_pool> disk_check_pool_;
  absl::flat_hash_map<TimelineId, SupervisorPtr> supervisors_;
  /// After SIGTERM, the tenants whose primary may still be stopping.
  absl::flat_hash_set<SupervisorPtr> stopping_tenants_;
  /// The timelines that have left the catalog, and whose primary is still saving its unlogged relations.
  absl::flat_hash_set<TimelineId> ending_timelines_;
  proto::StopReport stop_report_;
  bool is_update_scheduled_ = false;
};

Status AgentService::start(node::Node& node) {
  ASSIGN_OR_RETURN(auto confinement, adapt_to_kernel(options_.confinement, node.listen_host));
  ASSIGN_OR_RETURN(auto runtime, PostgresRuntime::open(options_.compute_user));
  const auto computes_directory = std::filesystem::weakly_canonical(node.data_directory / "computes");
  RETURN_IF_ERROR(remove_stale_computes(computes_directory));
  RETURN_IF_ERROR(make_directories(computes_directory));
  const auto handle_view_change = [this](TimelineId timeline) {
    if (const auto entry = supervisors_.find(timeline); entry != supervisors_.end())
      entry->second->handle_view_change();
  };
  context_.reset(new Context{
      .node = node,
      .runtime = std::move(runtime),
      .computes_directory = computes_directory,
      .policy_options = options_.policy,
      .hang_timeout = options_.hang_timeout,
      .stop_keeper_timeout = options_.stop_keeper_timeout,
      .spare_wal_bytes_per_second = options_.spare_wal_bytes_per_second,
      .private_memory_limit_bytes = options_.private_memory_limit_bytes,
      .min_free_disk_bytes = options_.min_free_disk_bytes,
      .confinement = std::move(confinement),
      .prewarm_worker_count = options_.prewarm_worker_count,
      .reaper = ProcessReaper(node.executor),
      .resources = ResourcePool(node.listen_host, options_.compute_ports, options_.compute_memory_bytes,
                                options_.max_compute_count, options_.min_free_memory_bytes),
      .start_queue = StartQueue(node.executor, options_.max_concurrent_start_count, kStartPermitDuration),
      .watcher =
          log_client::LogWatcher(node.executor, node.secret.get_cluster_credential(), handle_view_change)});
  if (const auto group = claim_delegated_group(); group.ok()) {
    context_->delegated_group = *group;
    spdlog::info("computes get control groups below {}", group->directory.string());
  } else {
    spdlog::info("computes get no control groups, so CPU weights have no effect: {}", group.status());
  }
  update_disk_status(check_disk(node.data_directory, options_.min_free_disk_bytes));
  node.record.set_capacity_bytes(options_.compute_memory_bytes);
  settings_trial_.emplace(*context_);
  refresh_pool_.emplace(2);
  disk_check_pool_.emplace(1);
  disk_monitor_.emplace(node);
  node::start_clock_monitor(node);
  add_handlers(node);
  add_requirement_handlers(*node.router);
  spawn(node.executor, maintain_requirement_copies(context_.get(), &supervisors_));
  spawn(node.executor, run_housekeeping());
  spawn(node.executor, run_memory_checks());
  spawn(node.executor, run_shortage_checks());
  spawn(node.executor, run_disk_checks());
  return OkStatus();
}

Task<> AgentService::stop() {
  context_->is_stopping = true;
  const Status cause = make_error(StatusCode::kUnavailable, "{} is stopping", context_->node.get_id());
  for (const auto& [timeline, supervisor] : supervisors_) {
    stopping_tenants_.insert(supervisor);
    spawn(context_->node.executor, stop_tenant(supervisor, cause));
  }
  const auto have_primaries_stopped = [&] { return stopping_tenants_.empty() && ending_timelines_.empty(); };
  const TimePoint replica_deadline = Clock::now() + kReplicaRetirementTimeout;
  do {
    node::extend_stop_timeout();
    write_stop_report();
    co_await poll_until(have_primaries_stopped, kStopReportInterval);
  } while (!have_primaries_stopped());
  write_stop_report();
  co_await poll_until([&] { return list_computes(TimelineId()).computes().empty(); },
                      replica_deadline - Clock::now());
  for (const auto& [timeline, supervisor] : supervisors_) supervisor->shut_down(cause);

  co_await poll_until(ProcessReaper::is_idle, kExitTimeout);
  // This also waits for the stop report.
  const Status status = co_await run_blocking(context_->file_pool.get_executor(),
                                              [this] { return remove_tree(context_->computes_directory); });
  if (!status.ok()) spdlog::warn("{}", status);
}

Task<> AgentService::stop_tenant(SupervisorPtr supervisor, Status cause) {
  co_await supervisor->settle_start(cause, Clock::now() + kStartSettlingTimeout);
  if (const auto primary = supervisor->get_primary(); primary && primary->is_serving()) {
    const Status status = co_await stop_primary_cleanly(
        &context_->node, primary, std::string(cause.message()), options_.stop_keeper_timeout);
    supervisor->end_primary(cause);
    if (!status.ok()) co_await record_unclean_stop(primary, status);
  }
  stopping_tenants_.erase(supervisor);
  co_await supervisor->retire_replicas();
  supervisor->shut_down(cause);
}

Task<> AgentService::record_unclean_stop(std::shared_ptr<const Primary> primary, Status error) {
  const bool loses_rows = co_await run_blocking(context_->node.blocking_executor, [&] {
    return primary->get_compute()->may_have_unlogged_relations();
  });
  const std::string message = fmt::format(
      "tenant {} did not stop cleanly and restarts as after a crash{}: {}", primary->get_tenant()->name(),
      loses_rows ? ", with empty unlogged tables" : "", error.message());
  spdlog::warn("{}", message);
  *(loses_rows ? stop_report_.add_errors() : stop_report_.add_warnings()) = message;
}

void AgentService::write_stop_report() {
  stop_report_.set_is_complete(stopping_tenants_.empty());
  asio::post(context_->file_pool, [path = context_->node.data_directory / node::kStopReportFile,
                                   report = stop_report_] {
    if (const Status status = write_message_file(path, report, Durability::kUnsynced); !status.ok())
      spdlog::warn("{}", status);
  });
}

void AgentService::add_handlers(node::Node& node) {
  node::add_role_relay_handler(node, [this](TimelineId timeline, const Status& error) {
    if (const SupervisorPtr supervisor = find_supervisor(timeline.value))
      supervisor->record_login_error(error);
  });
  node.router->add_async_handler<proto::CheckPageserversRequest>(
      [this](const proto::CheckPageserversRequest& request) {
        return check_pageserver_access(TimelineId(request.timeline()));
      });
  node.router->add_async_handler<proto::StartPrimaryRequest>(
      [this](proto::StartPrimaryRequest request) { return start_primary(std::move(request)); });
  node.router->add_async_handler<proto::StopPrimaryRequest>(
      std::bind_front(&AgentService::stop_primary, this));
  node.router->add_async_handler<proto::GetSwapResultRequest>(
      std::bind_front(&AgentService::get_swap_result, this));
  node.router->add_async_handler<proto::GetTermEndRequest>(
      std::bind_front(&AgentService::get_term_end, this));
  node.router->add_async_handler<proto::CheckOptionsAppliedRequest>(
      std::bind_front(&AgentService::check_options_applied, this));
  node.router->add_async_handler<proto::FlushWalRequest>(std::bind_front(&AgentService::flush_wal, this));
  node.router->add_async_handler<proto::StartCheckpointRequest>(
      std::bind_front(&AgentService::start_checkpoint, this));
  node.router->add_async_handler<proto::FindUnloggedRelationsRequest>(
      std::bind_front(&AgentService::find_unlogged_relations, this));
  node.router->add_async_handler<proto::CheckSettingsRequest>(
      std::bind_front(&SettingsTrial::check_settings, &*settings_trial_));
  node.router->add_handler<proto::DegradationReport>(
      [this](const rpc::Responder&, proto::DegradationReport&& report, std::string_view) {
        if (SupervisorPtr supervisor = find_supervisor(report.timeline()))
          spawn(context_->node.executor,
                TenantSupervisor::handle_degradation_report(std::move(supervisor), std::move(report)));
      });
  node.router->add_handler<proto::KeepSpareRequest>(
      [this](const rpc::Responder& responder, proto::KeepSpareRequest&& request, std::string_view) {
        const SupervisorPtr supervisor = find_supervisor(request.timeline());
        const Status status = supervisor ? supervisor->keep_spare(request)
                                         : absl::NotFoundError("the agent is not a candidate of the tenant");
        status.ok() ? responder.reply(proto::Empty()) : responder.fail(status);
      });
  node.router->add_handler<proto::GetFreeMemoryRequest>(
      [this](const rpc::Responder& responder, auto&&, auto) {
        proto::FreeMemory memory;
        if (context_->disk_status.ok() && !context_->is_stopping)
          memory.set_size_bytes(context_->resources.measure_free_memory_bytes());
        responder.reply(memory);
      });
  node.router->add_handler<proto::ListComputesRequest>(
      [this](const rpc::Responder& responder, proto::ListComputesRequest&& request, std::string_view) {
        responder.reply(list_computes(TimelineId(request.timeline())));
      });
  node.router->add_handler<proto::GetComputeActivityRequest>(
      [this](const rpc::Responder& responder, proto::GetComputeActivityRequest&& request, std::string_view) {
        responder.reply(context_->monitor.list_activity(TimelineId(request.timeline())));
      });
  node.router->add_handler<proto::ListTrafficRequest>(
      [this](const rpc::Responder& responder, proto::ListTrafficRequest&& request, std::string_view) {
        proto::TrafficList list =
            context_->monitor.list_traffic(std::chrono::milliseconds(request.window_ms()));
        list.set_is_full(!context_->resources.check_capacity().ok());
        responder.reply(list);
      });
  node.router->add_handler<proto::ListPrimaryLoadRequest>(
      [this](const rpc::Responder& responder, proto::ListPrimaryLoadRequest&& request, std::string_view) {
        responder.reply(list_load(TimelineId(request.timeline())));
      });
  node.catalog->add_tenant_listener(
      [this, &node](const catalog::TenantPtr& previous, const catalog::TenantPtr& current) {
        for (const auto& tenant : {previous, current}) {
          if (tenant)
            asio::post(node.executor, [this, tenant] { update_tenant(TimelineId(tenant->timeline())); });
        }
      });
  node.catalog->add_node_listener([this, &node](const catalog::NodePtr&) {
    asio::post(node.executor, [this] { schedule_update_of_all_tenants(); });
  });
}

void AgentService::add_requirement_handlers(rpc::Router& router) {
  router.add_handler<proto::RequirementsNotice>(
      [this](const rpc::Responder&, proto::RequirementsNotice&& notice, std::string_view) {
        if (const SupervisorPtr supervisor = find_supervisor(notice.timeline()))
          supervisor->handle_requirements_notice(notice.requirements());
      });
  router.add_handler<proto::ListRequirementsRequest>(
      [this](const rpc::Responder& responder, proto::ListRequirementsRequest&&, std::string_view) {
        proto::TenantRequirementsList list;
        for (const auto& [timeline, supervisor] : supervisors_) {
          proto::Requirements requirements =
              supervisor->get_environment().get_requirements(*supervisor->get_tenant());
          if (requirements.entries().empty()) continue;
          proto::TenantRequirementsList::Tenant& tenant = *list.add_tenants();
          tenant.set_timeline(timeline.value);
          *tenant.mutable_requirements() = std::move(requirements);
        }
        responder.reply(list);
      });
  router.add_async_handler<proto::CheckRequirementsRequest>(
      [this](const proto::CheckRequirementsRequest& request) {
        return context_->environment.list_errors(request.requirements());
      });
}

void AgentService::update_tenant(TimelineId timeline) {
  if (context_->is_stopping) return;
  const catalog::TenantPtr tenant = context_->node.catalog->find_tenant(timeline);
  auto entry = supervisors_.find(timeline);
  if (!tenant || tenant->state() != proto::TenantRecord::ACTIVE) {
    if (entry == supervisors_.end()) return;
    end_timeline(supervisors_.extract(entry).mapped());
    return;
  }
  if (entry == supervisors_.end()) {
    const std::string& agent_id = context_->node.get_id();
    if (std::ranges::count(tenant->agents(), agent_id) +
            std::ranges::count(tenant->replica_agents(), agent_id) ==
        0)
      return;
    entry = supervisors_.emplace(timeline, std::make_shared<TenantSupervisor>(*context_, tenant)).first;
  }
  entry->second->update_tenant(tenant);
}

void AgentService::end_timeline(const SupervisorPtr& supervisor) {
  const Status cause = absl::NotFoundError("the tenant was deleted");
  const TimelineId timeline(supervisor->get_tenant()->timeline());
  const catalog::TenantPtr successor = context_->node.catalog->find_tenant(supervisor->get_tenant()->name());
  // A recovery retains no history, and may be unable to seal the log.
  const bool is_recovery = successor && successor->restored_end_lsns().contains(timeline.value);
  if (auto primary = is_recovery ? nullptr : supervisor->release_unsaved_primary()) {
    ending_timelines_.insert(timeline);
    spawn(context_->node.executor, save_unlogged_relations(std::move(primary), cause));
  }
  supervisor->shut_down(cause);
}

Task<> AgentService::save_unlogged_relations(std::shared_ptr<Primary> primary, Status cause) {
  if (const Status status = co_await stop_primary_of_ended_timeline(primary); !status.ok())
    spdlog::warn("{}: cannot save the unlogged tables: {}", primary->get_tenant()->name(), status);
  primary->abandon(cause);
  primary->take_spare().reset();
  ending_timelines_.erase(TimelineId(primary->get_tenant()->timeline()));
}

void AgentService::schedule_update_of_all_tenants() {
  if (std::exchange(is_update_scheduled_, true)) return;
  asio::post(context_->node.executor, [this] {
    is_update_scheduled_ = false;
    if (context_->is_stopping) return;
    for (const auto& [timeline, supervisor] : supervisors_)
      supervisor->update_tenant(supervisor->get_tenant());
  });
}

Task<StatusOr<proto::Writer>> AgentService::start_primary(proto::StartPrimaryRequest request) {
  const TimelineId timeline(request.timeline());
  if (request.replaces_term() > kMaxTerm) {
    co_return make_error(StatusCode::kInvalidArgument, "replaces_term={} exceeds {}", request.replaces_term(),
                         kMaxTerm);
  }
  if (!supervisors_.contains(timeline)) {
    co_await refresh_catalog();
    update_tenant(timeline);
  }
  const auto entry = supervisors_.find(timeline);
  if (entry == supervisors_.end()) {
    co_return make_error(StatusCode::kUnavailable, "{} is not a candidate for timeline {}",
                         context_->node.get_id(), timeline);
  }
  const SupervisorPtr supervisor = entry->second;
  co_return co_await supervisor->start_primary(
      Term(request.replaces_term()), request.reason(),
      {std::chrono::milliseconds(request.drain_timeout_ms()), request.is_optional()});
}

Task<StatusOr<proto::SwapResult>> AgentService::get_swap_result(proto::GetSwapResultRequest request) {
  const SupervisorPtr supervisor = find_supervisor(request.timeline());
  // Another agent can learn from the keepers that the primary is ready before this one does.
  for (const TimePoint deadline = Clock::now() + 2s; !supervisor || !supervisor->get_primary();) {
    if (Clock::now() >= deadline)
      co_return make_error(StatusCode::kUnavailable, "{} runs no primary", context_->node.get_id());
    co_await sleep_for(10ms);
  }
  CO_ASSIGN_OR_RETURN(const bool has_emptied,
                      has_emptied_unlogged_relations(*supervisor->get_primary()->get_compute()));
  proto::SwapResult result;
  result.set_has_emptied_unlogged_relations(has_emptied);
  co_return result;
}

Task<StatusOr<proto::TermEnd>> AgentService::get_term_end(proto::GetTermEndRequest request) {
  const SupervisorPtr supervisor = find_supervisor(request.timeline());
  if (!supervisor) co_return proto::TermEnd();
  co_return co_await supervisor->wait_for_term_end(Term(request.term()));
}

Task<StatusOr<proto::StopProgress>> AgentService::stop_primary(proto::StopPrimaryRequest request) {
  proto::StopProgress progress;
  if (const TimelineId timeline(request.timeline());
      request.is_final() && ending_timelines_.contains(timeline)) {
    const auto has_ended = [&] { return !ending_timelines_.contains(timeline); };
    co_await poll_until(has_ended, CleanStop::kReplyDelay);
    progress.set_is_complete(has_ended());
    co_return progress;
  }
  const SupervisorPtr supervisor = find_supervisor(request.timeline());
  const auto primary = supervisor ? supervisor->get_primary() : nullptr;
  if (!primary || !primary->is_serving() || primary->get_term() != Term(request.term())) {
    co_return make_error(StatusCode::kNotFound, "{} runs no primary of term {}", context_->node.get_id(),
                         request.term());
  }
  const consensus::DrainOptions drain{std::chrono::milliseconds(request.drain_timeout_ms()),
                                      request.is_optional()};
  CleanStop::Conditions conditions{.can_increase_disk_bytes = request.can_increase_disk_bytes(),
                                   .is_final = request.is_final()};
  if (request.has_usable_disk_bytes()) conditions.usable_disk_bytes = request.usable_disk_bytes();
  CO_ASSIGN_OR_RETURN(const std::optional<Lsn> stop_lsn,
                      co_await primary->get_clean_stop()->request_stop(drain, conditions));
  progress.set_is_complete(stop_lsn.has_value());
  progress.set_required_disk_bytes(primary->get_clean_stop()->get_required_disk_bytes());
  co_return progress;
}

Task<StatusOr<proto::Empty>> AgentService::check_options_applied(proto::CheckOptionsAppliedRequest request) {
  const SupervisorPtr known_supervisor = find_supervisor(request.timeline());
  if (!known_supervisor || known_supervisor->get_tenant()->options_version() < request.options_version()) {
    co_await refresh_catalog();
    context_->node.catalog->adopt_tenant(request.tenant());
    update_tenant(TimelineId(request.timeline()));
  }
  if (const SupervisorPtr supervisor = find_supervisor(request.timeline()))
    CO_RETURN_IF_ERROR(supervisor->check_options_applied(request));
  CO_RETURN_IF_ERROR(co_await node::save_catalog(&context_->node));
  co_return proto::Empty();
}

Task<StatusOr<proto::ControlStatus>> AgentService::run_on_primary(uint64_t timeline,
                                                                  proto::ControlCommand command) {
  const SupervisorPtr supervisor = find_supervisor(timeline);
  const auto primary = supervisor ? supervisor->get_primary() : nullptr;
  if (!primary || !primary->is_serving()) co_return absl::UnavailableError("the agent runs no primary");
  SqlConnection connection = primary->get_compute()->make_connection(/*database=*/"");
  StatusOr<proto::ControlStatus> result = co_await connection.run_control_command(command);
  if (!result.ok()) co_return absl::UnavailableError(result.status().message());
  co_return result;
}

Task<StatusOr<proto::UnloggedRelations>> AgentService::find_unlogged_relations(
    proto::FindUnloggedRelationsRequest request) {
  proto::UnloggedRelations relations;
  const TimelineId timeline(request.timeline());
  if (!supervisors_.contains(timeline) && !context_->node.catalog->find_tenant(timeline)) {
    relations.set_exist(ending_timelines_.contains(timeline));
    co_return relations;
  }
  CO_ASSIGN_OR_RETURN(const proto::ControlStatus status,
                      co_await run_on_primary(request.timeline(), proto::MEASURE_UNLOGGED_RELATIONS));
  relations.set_exist(status.has_unlogged_relations());
  co_return relations;
}

Task<StatusOr<proto::Empty>> AgentService::flush_wal(proto::FlushWalRequest request) {
  CO_RETURN_IF_ERROR((co_await run_on_primary(request.timeline(), proto::FLUSH_WAL)).status());
  co_return proto::Empty();
}

Task<StatusOr<proto::Empty>> AgentService::start_checkpoint(proto::StartCheckpointRequest request) {
  CO_RETURN_IF_ERROR((co_await run_on_primary(request.timeline(), proto::START_CHECKPOINT)).status());
  co_return proto::Empty();
}

AgentService::SupervisorPtr AgentService::find_supervisor(uint64_t timeline) const {
  const auto entry = supervisors_.find(TimelineId(timeline));
  return entry == supervisors_.end() ? nullptr : entry->second;
}

Task<StatusOr<proto::Empty>> AgentService::check_pageserver_access(TimelineId timeline) {
  catalog::TenantPtr tenant = context_->node.catalog->find_tenant(timeline);
  if (!tenant) co_return make_error(StatusCode::kNotFound, "timeline {} is not in the catalog", timeline);
  CO_RETURN_IF_ERROR((co_await check_pageservers(&context_->node, std::move(tenant), kPageserverCheckTimeout,
                                                 /*requires_wal_access=*/true))
                         .status());
  co_return proto::Empty();
}

Task<> AgentService::refresh_catalog() {
  // The caller waits only briefly for an unreachable etcd.
  const auto timer = std::make_shared<asio::steady_timer>(context_->node.executor, kCatalogRefreshTimeout);
  asio::post(*refresh_pool_, [&node = context_->node, weak_timer = std::weak_ptr(timer)] {
    if (!weak_timer.expired()) node.catalog->refresh().IgnoreError();
    asio::post(node.executor, [weak_timer] {
      if (const auto pending_timer = weak_timer.lock()) pending_timer->cancel();
    });
  });
  (void)co_await timer->async_wait(asio::as_tuple(asio::use_awaitable));
}

proto::ComputeList AgentService::list_computes(TimelineId timeline) const {
  proto::ComputeList list;
  if (timeline == TimelineId()) {
    for (const auto& entry : supervisors_) entry.second->list_computes(list);
  } else if (const auto entry = supervisors_.find(timeline); entry != supervisors_.end()) {
    entry->second->list_computes(list);
  }
  return list;
}

proto::PrimaryLoadList AgentService::list_load(TimelineId timeline) const {
  proto::PrimaryLoadList list = context_->monitor.list_primary_load(timeline);
  const auto add_error = [](TimelineId failed_timeline, const Status& error, auto* starts) {
    if (error.ok()) return;
    proto::PrimaryLoadList::FailedStart& start = *starts->Add();
    start.set_timeline(failed_timeline.value);
    start.set_error(remove_invalid_utf8(std::string(error.message())));
  };
  for (const auto& [other_timeline, supervisor] : supervisors_) {
    if (timeline != TimelineId() && other_timeline != timeline) continue;
    add_error(other_timeline, supervisor->get_recent_start_error(), list.mutable_failed_starts());
    add_error(other_timeline, supervisor->get_environment().get_error(), list.mutable_declined_tenants());
    add_error(other_timeline, supervisor->get_pageserver_error(), list.mutable_pageserver_errors());
  }
  return list;
}

Task<> AgentService::run_housekeeping() {
  const auto get_gauge = [](const char* kind) -> prometheus::Gauge& {
    return metrics::get_gauge("baton_agent_computes", "Running computes", {{"kind", kind}});
  };
  while (!context_->is_stopping) {
    absl::erase_if(supervisors_, [](const auto& entry) {
      if (!entry.second->is_unneeded()) return false;
      entry.second->shut_down(absl::UnavailableError("the tenant has moved to other agents"));
      return true;
    });
    context_->monitor.expire_entries();
    context_->usage_meter.expire_entries();
    // A hung disk also blocks run_disk_checks.
    if (const Status status = disk_monitor_->check_health(); !status.ok()) update_disk_status(status);
    const proto::ComputeList list = list_computes(TimelineId());
    const auto replica_count = std::ranges::count_if(list.computes(), &proto::ComputeInfo::is_replica);
    get_gauge("replica").Set(static_cast<double>(replica_count));
    get_gauge("primary").Set(static_cast<double>(list.computes_size() - replica_count));
    co_await sleep_for(kHousekeepingInterval);
  }
}

uint64_t AgentService::get_private_memory_limit(TimelineId timeline) const {
  const catalog::TenantPtr tenant = context_->node.catalog->find_tenant(timeline);
  return get_private_memory_limit_bytes(tenant ? *tenant : proto::TenantRecord::default_instance(),
                                        options_.private_memory_limit_bytes);
}

Task<> AgentService::run_memory_checks() {
  for (; !context_->is_stopping; co_await sleep_for(kMemoryCheckInterval)) {
    const uint64_t total_bytes = read_total_private_memory_bytes();
    const proto::ComputeList list = list_computes(TimelineId());
    for (const proto::ComputeInfo& compute : list.computes()) {
      const TimelineId timeline(compute.timeline());
      const uint64_t limit_bytes = get_private_memory_limit(timeline);
      if (total_bytes <= limit_bytes || compute.system_pids().empty()) continue;
      const size_t count = co_await run_blocking(context_->node.blocking_executor, [&] {
        return enforce_memory_limit(
            compute.pid(), {compute.system_pids().data(), static_cast<size_t>(compute.system_pids_size())},
            limit_bytes);
      });
      if (count == 0) continue;
      spdlog::warn("terminated {} backends of timeline {}, whose private memory exceeds limit_bytes={}",
                   count, timeline, limit_bytes);
      context_->node.events->record_event(
          timeline, "memory_limit",
          fmt::format("terminated {} backends, because the compute's private memory exceeded {} MiB", count,
                      limit_bytes / kMiB),
          Term(compute.term()));
    }
  }
}

Task<> AgentService::run_shortage_checks() {
  for (; !context_->is_stopping; co_await sleep_for(kShortageCheckInterval)) {
    const bool was_short = context_->resources.had_memory_shortage();
    if (!context_->resources.detect_memory_shortage()) continue;
    if (!was_short)
      spdlog::warn("less than min_free_memory={} MiB is available", options_.min_free_memory_bytes / kMiB);
    co_await relieve_memory_shortage();
  }
}

/// Stops all spares, or else moves the largest primary that another agent has room for.
Task<> AgentService::relieve_memory_shortage() {
  bool had_spare = false;
  std::multimap<uint64_t, std::weak_ptr<const Primary>, std::greater<>> primaries_by_size;
  for (const auto& [timeline, supervisor] : supervisors_) {
    had_spare |= supervisor->stop_spares();
    if (const auto primary = supervisor->get_primary())
      primaries_by_size.emplace(primary->get_compute()->get_shared_buffers_bytes(), primary);
  }
  // A sole primary would cause the same shortage on its next machine.
  if (had_spare || primaries_by_size.size() < 2) co_return;
  for (const auto& [size_bytes, weak_primary] : primaries_by_size) {
    const std::shared_ptr<const Primary> primary = weak_primary.lock();
    if (!primary || !primary->is_serving()) continue;
    if (co_await move_primary_to_free_memory(&context_->node, primary,
                                             context_->node.get_id() + " is short of memory"))
      co_return;
  }
  co_await sleep_for(kHousekeepingInterval);
}

Task<bool> AgentService::reclaim_disk_space(std::filesystem::path directory) {
  const Status cause = make_error(StatusCode::kResourceExhausted,
                                  "the compute's files have left less than {} MiB of the disk of {}",
                                  options_.min_free_disk_bytes / kMiB, context_->node.get_id());
  bool has_ended_compute = false;
  for (const auto& [timeline, supervisor] : supervisors_)
    has_ended_compute |= supervisor->end_compute(directory, cause);
  if (!has_ended_compute) co_return false;
  const auto directory_exists = [&] {
    std::error_code error;
    return std::filesystem::exists(directory, error);
  };
  for (const TimePoint deadline = Clock::now() + kDirectoryRemovalTimeout;
       Clock::now() < deadline && co_await run_blocking(context_->node.blocking_executor, directory_exists);)
    co_await sleep_for(kDiskCheckInterval / 5);
  co_return true;
}

Task<> AgentService::run_disk_checks() {
  DiskGrowthTracker growth_tracker(context_->computes_directory, options_.min_free_disk_bytes);
  for (bool has_failed = false; !context_->is_stopping; co_await sleep_for(kDiskCheckInterval)) {
    if (auto directory = co_await run_blocking(disk_check_pool_->get_executor(),
                                               [&] { return growth_tracker.find_cause_of_shortage(); })) {
      if (co_await reclaim_disk_space(*std::move(directory))) has_failed = !context_->disk_status.ok();
    }
    // The higher threshold for a return keeps a compute from moving back and forth.
    const uint64_t required_bytes = options_.min_free_disk_bytes * (context_->disk_status.ok() ? 1 : 2);
    context_->disk_check_start_time = Clock::now();
    Status status = co_await run_blocking(disk_check_pool_->get_executor(), [&] {
      return check_disk(context_->node.data_directory, required_bytes);
    });
    context_->disk_check_start_time.reset();
    status.Update(disk_monitor_->check_health());
    // One error is ignored: a query that fills the disk with temporary files fails and removes them.
    const bool had_failed = std::exchange(has_failed, !status.ok());
    if (status.ok() || had_failed) update_disk_status(std::move(status));
  }
}

void AgentService::update_disk_status(Status status) {
  if (status.ok() == context_->disk_status.ok()) return;
  status.ok() ? spdlog::info("the disk can hold computes again")
              : spdlog::error("cannot run computes: {}", status);
  context_->disk_status = std::move(status);
  schedule_update_of_all_tenants();
}

}  // namespace

std::unique_ptr<node::Service> make_service(Settings& settings) {
  return std::make_unique<AgentService>(read_options(settings));
}

}  // namespace baton::agent
