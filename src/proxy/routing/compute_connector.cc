#include "proxy/routing/compute_connector.h"

#include "log_client/log_reader.h"
#include "proxy/relay/relay_loop.h"

namespace baton::proxy {
namespace {

constexpr Duration kRetryDelay = 20ms;
constexpr Duration kRecheckInterval = 100ms;
/// After this long without a response, an attempt to reach a primary counts toward a swap.
constexpr Duration kSlowAttemptTime = 500ms;
/// Limits the first attempt to reach a replica. Later ones get as long as the client has already waited.
constexpr Duration kReplicaAttemptTimeout = 2s;
/// Agents replace a lost primary by themselves; a request after this long only covers their failure to.
constexpr Duration kStartRequestDelay = 3s;

template <class Result>
Task<> run_with_callback(Task<Result> task, std::function<void(Result)> callback) {
  callback(co_await std::move(task));
}

/// Leaves `end` unchanged if the compute's agent does not answer.
Task<> fetch_term_end(node::Node* node, ComputeAddress compute, TimePoint deadline,
                      std::shared_ptr<proto::TermEnd> end) {
  const catalog::NodePtr agent = node->catalog->find_node(compute.agent_id);
  if (agent == nullptr) co_return;
  proto::GetTermEndRequest request;
  request.set_timeline(compute.timeline.value);
  request.set_term(compute.term.value);
  const auto reply =
      co_await node->client->call<proto::TermEnd>(agent->node().address(), request, deadline - Clock::now());
  if (reply.ok()) *end = *reply;
}

}  // namespace

void ComputeConnector::forget_timeline(TimelineId timeline) {
  primaries_.forget_timeline(timeline);
  replicas_.forget_timeline(timeline);
}

void ComputeConnector::find_destination(RelayLoop* loop, Route route, TimePoint start_time,
                                        std::function<void(StatusOr<Destination>)> callback) {
  spawn(node_.executor,
        run_with_callback(try_route(loop, std::move(route), start_time), std::move(callback)));
}

void ComputeConnector::find_outcome(LinkPtr link, OutcomeQuery query,
                                    std::function<void(StatusOr<TermOutcome>)> callback) {
  spawn(node_.executor,
        run_with_callback(resolve_link(std::move(link), std::move(query)), std::move(callback)));
}

void ComputeConnector::suspect_compute(LinkPtr link) {
  if (!link->compute.is_replica())
    return spawn(node_.executor, primaries_.probe_primary(link->tenant->name()));
  asio::post(node_.executor,
             [this, link] { replicas_.report_failure(link->compute.timeline, link->compute.address); });
}

void ComputeConnector::watch_suspension(LinkPtr link) { spawn(node_.executor, wait_for_resumption(link)); }

Task<> ComputeConnector::wait_for_resumption(std::weak_ptr<LinkHandle> weak_link) {
  // A primary that is still READY after this time has abandoned its suspension.
  constexpr Duration kSuspensionTimeout = 5s;
  constexpr Duration kCatalogCheckInterval = 2s;
  const TimePoint deadline = Clock::now() + kSuspensionTimeout;
  while (const LinkPtr link = weak_link.lock()) {
    const catalog::TenantPtr tenant = node_.catalog->find_tenant(link->compute.timeline);
    const bool is_active = tenant && tenant->state() == proto::TenantRecord::ACTIVE;
    const auto location = is_active ? primaries_.locate_primary(*tenant) : PrimaryLocator::Location();
    if (!is_active || (Term(location.writer.term()) > link->compute.term && !location.is_stopped) ||
        (location.unavailable_reason.empty() && Clock::now() >= deadline)) {
      link->is_suspended = false;
      co_return;
    }
    co_await primaries_.wait_for_change(link->compute.timeline, Clock::now() + kCatalogCheckInterval);
  }
}

Task<StatusOr<Destination>> ComputeConnector::try_route(RelayLoop* loop, Route route, TimePoint start_time) {
  const catalog::TenantPtr tenant = node_.catalog->find_tenant(route.tenant_name);
  if (tenant == nullptr || tenant->state() != proto::TenantRecord::ACTIVE ||
      TimelineId(tenant->timeline()) != route.timeline) {
    co_return make_client_error(sqlstate::kAdminShutdown,
                                fmt::format("tenant \"{}\" was deleted or restored", route.tenant_name));
  }
  const TimePoint deadline = Clock::now() + wait_limit_;
  std::optional<Lsn> min_replay_lsn;
  co_return co_await (route.is_replica ? try_replica(loop, tenant, start_time, deadline, &min_replay_lsn)
                                       : try_primary(loop, tenant, start_time, deadline));
}

Task<StatusOr<Destination>> ComputeConnector::try_primary(RelayLoop* loop, catalog::TenantPtr tenant,
                                                          TimePoint start_time, TimePoint deadline) {
  const PrimaryLocator::Location location = primaries_.locate_primary(*tenant);
  if (!location.unavailable_reason.empty())
    co_return co_await wait_for_primary(tenant, location, start_time, deadline);
  const proto::Writer& writer = location.writer;
  const catalog::NodePtr agent = node_.catalog->find_node(writer.agent_id());
  const ComputeAddress compute{TimelineId(tenant->timeline()), Term(writer.term()), writer.address(),
                               agent != nullptr ? agent->node().zone() : "", writer.agent_id()};
  if (LinkPtr link = links_.find_link(loop, compute)) co_return Destination{link};

  const TimePoint attempt_time = Clock::now();
  // The attempt has no timeout of its own: repeating it would add to the backlog of an overloaded compute.
  const auto signal = start_attempt(tenant, writer);
  const auto link = co_await links_.get_link(loop, tenant, compute, {deadline, signal});
  signal->abandon();
  if (!link.ok()) co_return co_await handle_failed_attempt(tenant, writer, attempt_time, link.status());
  primaries_.report_response(compute.timeline, writer.agent_id());
  co_return Destination{*link};
}

Task<Status> ComputeConnector::wait_for_primary(catalog::TenantPtr tenant, PrimaryLocator::Location location,
                                                TimePoint start_time, TimePoint deadline) {
  const TimePoint now = Clock::now();
  if (location.is_stopped || (location.writer.term() != 0 && now > start_time + kStartRequestDelay))
    primaries_.request_start(tenant);
  co_await primaries_.wait_for_change(TimelineId(tenant->timeline()),
                                      std::min(deadline, now + kRecheckInterval));
  co_return absl::UnavailableError(location.unavailable_reason);
}

std::shared_ptr<AbandonSignal> ComputeConnector::start_attempt(const catalog::TenantPtr& tenant,
                                                               const proto::Writer& writer,
                                                               std::optional<ComputeAddress> probed_compute) {
  auto signal = std::make_shared<AbandonSignal>();
  spawn(node_.executor, supervise_attempt(tenant, writer, std::move(probed_compute), signal));
  return signal;
}

Task<> ComputeConnector::supervise_attempt(catalog::TenantPtr tenant, proto::Writer writer,
                                           std::optional<ComputeAddress> probed_compute,
                                           std::shared_ptr<AbandonSignal> signal) {
  const TimelineId timeline(tenant->timeline());
  const TimePoint start_time = Clock::now();
  while (!signal->is_abandoned() && !partition_monitor_.should_refuse_clients(tenant->name()) &&
         !primaries_.is_replaced(timeline, Term(writer.term()))) {
    if (Clock::now() >= start_time + kSlowAttemptTime) {
      probed_compute ? spawn(node_.executor, probe_gateway(tenant, writer, *probed_compute))
                     : primaries_.report_failure(tenant, writer, start_time);
    }
    co_await primaries_.wait_for_change(timeline, Clock::now() + kSlowAttemptTime);
  }
  signal->abandon();
}

Task<> ComputeConnector::probe_gateway(catalog::TenantPtr tenant, proto::Writer writer,
                                       ComputeAddress compute) {
  if (!probed_computes_.insert(compute).second) co_return;
  const TimePoint start_time = Clock::now();
  const auto signal = start_attempt(tenant, writer);
  const Status status = co_await links_.probe_gateway(compute, {start_time + wait_limit_, signal});
  signal->abandon();
  if (status.ok()) {
    primaries_.report_response(compute.timeline);
  } else {
    (co_await handle_failed_attempt(tenant, writer, start_time, status)).IgnoreError();
  }
  probed_computes_.erase(compute);
}

Task<Status> ComputeConnector::handle_failed_attempt(catalog::TenantPtr tenant, proto::Writer writer,
                                                     TimePoint start_time, Status error) {
  const TimelineId timeline(tenant->timeline());
  if (!primaries_.is_replaced(timeline, Term(writer.term()))) {
    if (!absl::IsResourceExhausted(error) && !absl::IsFailedPrecondition(error))
      primaries_.report_failure(tenant, writer, start_time);
    co_await primaries_.wait_for_change(timeline, Clock::now() + kRetryDelay);
  }
  co_return make_error(StatusCode::kUnavailable, "the compute of term {} on {} is unreachable: {}",
                       writer.term(), writer.agent_id(), error);
}

Task<StatusOr<Destination>> ComputeConnector::try_replica(RelayLoop* loop, catalog::TenantPtr tenant,
                                                          TimePoint start_time, TimePoint deadline,
                                                          std::optional<Lsn>* min_replay_lsn, bool is_dump) {
  const TimelineId timeline(tenant->timeline());
  if (tenant->replica_agents().empty()) {
    co_return make_client_error(sqlstate::kCannotConnectNow,
                                fmt::format("tenant \"{}\" has no replicas configured", tenant->name()));
  }
  const auto get_attempt_timeout = [&] {
    const TimePoint now = Clock::now();
    return std::min(deadline - now, std::max(kReplicaAttemptTimeout, now - start_time));
  };
  if (!*min_replay_lsn) {
    const auto lsn = co_await log_client::find_current_commit_lsn(
        node_.client.get(), timeline, tenant->keepers(), get_attempt_timeout(), /*refuses_sealed_log=*/true);
    if (!lsn.ok()) co_await sleep_for(kRetryDelay);
    CO_ASSIGN_OR_RETURN(*min_replay_lsn, lsn);
  }
  // A replica cannot start from a log that no primary has written yet.
  if (primaries_.locate_primary(*tenant).is_stopped) primaries_.request_start(tenant);
  CO_ASSIGN_OR_RETURN(const ComputeAddress replica, co_await replicas_.select_replica(tenant, is_dump));
  const Duration timeout = get_attempt_timeout();
  const auto link = co_await links_.get_link(loop, tenant, replica, {Clock::now() + timeout});
  // A lagging replica refuses before the attempt times out, and the next attempt tries another one.
  if (link.ok()) co_return Destination{*link, **min_replay_lsn, timeout / 2};
  replicas_.report_failure(timeline, replica.address);
  co_await sleep_for(kRetryDelay);
  co_return make_error(StatusCode::kUnavailable, "cannot use the replica at {}: {}", replica.address,
                       link.status());
}

Task<StatusOr<RoleLogin>> ComputeConnector::fetch_login(Destination destination, StartupPacket packet,
                                                        TimePoint deadline) {
  struct Answer {
    AsyncCondition arrived;
    std::optional<StatusOr<RoleLogin>> login;
  };
  const auto answer = std::make_shared<Answer>(AsyncCondition(node_.executor));
  const LinkPtr link = destination.link;
  const ComputeAddress& compute = link->compute;
  link->loop->request_login(destination, packet, [answer, this](StatusOr<RoleLogin> login) {
    asio::post(node_.executor, [answer, login] {
      answer->login = login;
      answer->arrived.notify_all();
    });
  });
  const TimePoint start_time = Clock::now();
  if (compute.is_replica()) deadline = std::min(deadline, start_time + 2 * destination.replay_timeout);
  while (!co_await answer->arrived.wait_until([&] { return answer->login.has_value(); },
                                              std::min(deadline, Clock::now() + kSlowAttemptTime))) {
    if (Clock::now() >= deadline) answer->login = absl::DeadlineExceededError("it did not respond in time");
    CO_RETURN_IF_ERROR(partition_monitor_.check_connectivity(link->tenant->name()));
    if (compute.is_replica()) continue;
    const PrimaryLocator::Location location = primaries_.locate_primary(*link->tenant);
    if (!location.unavailable_reason.empty()) co_return absl::UnavailableError(location.unavailable_reason);
    if (Term(location.writer.term()) == compute.term)
      spawn(node_.executor, probe_gateway(link->tenant, location.writer, compute));
  }
  StatusOr<RoleLogin> login = *answer->login;
  if (login.ok()) {
    if (!compute.is_replica()) primaries_.report_response(compute.timeline);
    co_return login;
  }
  if (get_sqlstate(login.status())) co_return login;
  if (compute.is_replica()) replicas_.report_failure(compute.timeline, compute.address);
  co_await sleep_for(kRetryDelay);
  co_return make_error(StatusCode::kUnavailable, "cannot use the compute at {}: {}", compute.address,
                       login.status());
}

/// The requests can no longer take effect once their term is replaced, or once their compute has retired the
/// link. Whichever comes first decides.
Task<StatusOr<TermOutcome>> ComputeConnector::resolve_link(LinkPtr link, OutcomeQuery query) {
  const TimePoint start_time = Clock::now();
  // A live agent answers before it elects a successor, so the outcome need not wait for a lost one.
  const auto term_end = std::make_shared<proto::TermEnd>();
  spawn(node_.executor, fetch_term_end(&node_, link->compute, query.deadline, term_end));
  std::set<uint64_t> remaining_session_keys;
  while (!query.end_lsn) {
    const catalog::TenantPtr tenant = node_.catalog->find_tenant(link->tenant->name());
    if (tenant == nullptr || TimelineId(tenant->timeline()) != query.timeline)
      co_return absl::NotFoundError("the tenant was deleted or restored");
    const PrimaryLocator::Location location = primaries_.locate_primary(*tenant);
    if (Term(location.writer.term()) > query.term) break;
    Status error;
    if (location.unavailable_reason.empty()) {
      const TimePoint attempt_time = Clock::now();
      // A primary resumes after a handover if a backend does not end and a swap would lose unlogged rows.
      // That backend also delays the retirement, which therefore must not cause a swap.
      const auto signal = start_attempt(tenant, location.writer,
                                        link->is_handed_over ? std::optional(link->compute) : std::nullopt);
      const auto reply = co_await links_.retire_link(link, {query.deadline, signal});
      signal->abandon();
      if (!reply.ok()) {
        error = co_await handle_failed_attempt(tenant, location.writer, attempt_time, reply.status());
      } else if (std::set<uint64_t> keys(reply->remaining_session_keys().begin(),
                                         reply->remaining_session_keys().end());
                 std::all_of(query.session_keys.begin(), query.session_keys.end(),
                             [&](uint64_t key) { return keys.contains(key); })) {
        error = absl::DeadlineExceededError("the backend of the interrupted request has not ended");
      } else {
        query.end_lsn = Lsn(reply->retired_end_lsn());
        remaining_session_keys = std::move(keys);
      }
    } else {
      error = co_await wait_for_primary(tenant, location, start_time, query.deadline);
    }
    if (Clock::now() >= query.deadline) CO_RETURN_IF_ERROR(error);
  }
  query.zone = node_.record.node().zone();
  CO_ASSIGN_OR_RETURN(TermOutcome outcome,
                      co_await resolve_term_outcome(node_.client.get(), std::move(query)));
  outcome.has_crashed = term_end->has_crashed();
  outcome.remaining_session_keys = std::move(remaining_session_keys);
  co_return outcome;
}

}  // namespace baton::proxy
