#include "proxy/compute_connector.h"

#include <absl/strings/escaping.h>

#include "common/crypto.h"
#include "log_client/log_reader.h"
#include "proxy/scram.h"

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

/// Returns whether a compute's first message says that another attempt, or another compute, may succeed.
bool is_temporary_refusal(const Message& message) {
  if (message.type != backend::kError) return false;
  const std::string_view code = find_error_field(message.body, error_field::kSqlState);
  // A compute refuses the token if it has taken over the port of an earlier one.
  return code.starts_with("57P") ||
         find_error_field(message.body, error_field::kMessage).find("proxy") != std::string_view::npos;
}

}  // namespace

ComputeConnector::ComputeConnector(node::Node& node, Options options)
    : node_(node),
      options_(std::move(options)),
      primaries_(node),
      replicas_(node),
      refresh_finished_(node.executor) {}

void ComputeConnector::forget_timeline(TimelineId timeline) {
  primaries_.forget_timeline(timeline);
  replicas_.forget_timeline(timeline);
}

Task<StatusOr<SessionSetup>> ComputeConnector::connect_to_compute(AsyncSocket* client, StartupPacket packet,
                                                                  bool is_replica) {
  const TimePoint now = Clock::now();
  Request request{.client = client,
                  .packet = std::move(packet),
                  .start_time = now,
                  .deadline = now + options_.wait_limit};
  Status error;
  // An attempt that the deadline cuts short would hide the cause of the earlier failures.
  while (error.ok() || Clock::now() + kRecheckInterval < request.deadline) {
    error = co_await resolve_tenant(&request);
    if (error.ok()) {
      auto setup = co_await (is_replica ? try_replica(&request) : try_primary(&request));
      if (setup.ok()) co_return setup;
      error = setup.status();
    }
    if (get_sqlstate(error)) co_return error;
  }
  co_return make_client_error(
      sqlstate::kCannotConnectNow,
      fmt::format("tenant \"{}\" has no {} after {} s: {}", request.packet.tenant,
                  is_replica ? "caught-up replica" : "primary", to_seconds(options_.wait_limit), error));
}

Task<Status> ComputeConnector::resolve_tenant(Request* request) {
  const std::string& name = request->packet.tenant;
  request->tenant = node_.catalog->find_tenant(name);
  Status status;
  if (request->tenant == nullptr && validate_tenant_name(name).ok()) {
    status =
        add_context(co_await refresh_catalog(request->deadline), "cannot look up the tenant in the catalog");
    request->tenant = node_.catalog->find_tenant(name);
  }
  if (request->tenant != nullptr && request->tenant->state() == proto::TenantRecord::ACTIVE)
    co_return OkStatus();
  if (request->tenant != nullptr && request->tenant->state() == proto::TenantRecord::CREATING) {
    status = absl::UnavailableError("it is still being created");
  }
  if (status.ok()) {
    co_return make_client_error(
        sqlstate::kUnknownDatabase,
        fmt::format("tenant \"{}\" does not exist: the database name selects the tenant, unless "
                    "options='-c baton.tenant=NAME' is given",
                    absl::CHexEscape(name)));
  }
  co_await sleep_for(kRetryDelay);
  co_return status;
}

Task<Status> ComputeConnector::refresh_catalog(TimePoint deadline) {
  // A refresh that is already running may miss a change made just before this call.
  const uint64_t required_count = started_refresh_count_ + 1;
  while (finished_refresh_count_ < required_count) {
    if (started_refresh_count_ == finished_refresh_count_) {
      ++started_refresh_count_;
      spawn(node_.executor, run_catalog_refresh());
    }
    if (!co_await refresh_finished_.wait(deadline))
      co_return absl::DeadlineExceededError("etcd does not answer");
  }
  co_return refresh_status_;
}

Task<> ComputeConnector::run_catalog_refresh() {
  refresh_status_ = co_await run_blocking(node_.blocking_executor,
                                          [catalog = node_.catalog] { return catalog->refresh(); });
  ++finished_refresh_count_;
  refresh_finished_.notify_all();
}

Task<StatusOr<SessionSetup>> ComputeConnector::try_primary(Request* request) {
  const catalog::TenantPtr tenant = request->tenant;
  const TimelineId timeline(tenant->timeline());
  const PrimaryLocator::Location location = primaries_.locate_primary(*tenant);
  const proto::Writer& writer = location.writer;
  const TimePoint now = Clock::now();
  if (!location.unavailable_reason.empty()) {
    // Verifiers from before a password change would refuse the new password.
    if (location.is_stopped && !request->client_key && !writer.logins().roles().empty() &&
        writer.logins().credentials_version() == tenant->credentials_version()) {
      CO_RETURN_IF_ERROR(co_await authenticate_before_resume(request, writer.logins()));
      co_return absl::UnavailableError(location.unavailable_reason);
    }
    if (location.is_stopped || (writer.term() != 0 && now > request->start_time + kStartRequestDelay)) {
      primaries_.request_start(tenant);
    }
    co_await primaries_.wait_for_change(timeline, std::min(request->deadline, now + kRecheckInterval));
    co_return absl::UnavailableError(location.unavailable_reason);
  }

  const Term term(writer.term());
  const auto is_replaced = [&] { return primaries_.is_replaced(timeline, term); };
  // The attempt has no timeout of its own: repeating it would add to the backlog of an overloaded compute.
  const auto signal = std::make_shared<AbandonSignal>();
  spawn(node_.executor, supervise_attempt(tenant, writer, signal));
  auto setup = co_await open_compute(request, writer.address(), term, {}, {request->deadline, signal});
  signal->abandon();
  if (setup.ok() && !is_replaced()) {
    primaries_.report_response(timeline);
    co_return setup;
  }
  if (!is_replaced()) {
    if (!absl::IsResourceExhausted(setup.status())) primaries_.report_failure(tenant, writer, now);
    co_await primaries_.wait_for_change(timeline, Clock::now() + kRetryDelay);
  }
  co_return make_error(StatusCode::kUnavailable, "the compute of term {} on {} is unreachable: {}", term,
                       writer.agent_id(),
                       setup.ok() ? absl::AbortedError("it was replaced") : setup.status());
}

Task<> ComputeConnector::supervise_attempt(catalog::TenantPtr tenant, proto::Writer writer,
                                           std::shared_ptr<AbandonSignal> signal) {
  const TimelineId timeline(tenant->timeline());
  const TimePoint start_time = Clock::now();
  while (!signal->is_abandoned() && !primaries_.is_replaced(timeline, Term(writer.term()))) {
    if (Clock::now() >= start_time + kSlowAttemptTime) primaries_.report_failure(tenant, writer, start_time);
    co_await primaries_.wait_for_change(timeline, Clock::now() + kSlowAttemptTime);
  }
  signal->abandon();
}

Task<Status> ComputeConnector::authenticate_before_resume(Request* request, proto::LoginVerifiers logins) {
  const std::string& user = request->packet.user;
  const auto role = logins.roles().find(user);
  const ScramVerifier verifier = parse_scram_verifier(role == logins.roles().end() ? "" : role->second)
                                     .value_or(make_mock_verifier(node_.secret.derive_secret(
                                         fmt::format("mock/{}/{}", request->tenant->name(), user))));
  const TimePoint start_time = Clock::now();
  auto client_key =
      co_await authenticate_client(request->client, user, verifier, {start_time + options_.startup_timeout});
  if (!client_key.ok() && !get_sqlstate(client_key.status())) {
    co_return make_client_error(sqlstate::kProtocolViolation,
                                fmt::format("authentication did not finish: {}", client_key.status()));
  }
  CO_ASSIGN_OR_RETURN(request->client_key, std::move(client_key));
  request->deadline += Clock::now() - start_time;
  co_return OkStatus();
}

Task<StatusOr<SessionSetup>> ComputeConnector::try_replica(Request* request) {
  const catalog::TenantPtr tenant = request->tenant;
  const TimelineId timeline(tenant->timeline());
  if (tenant->replica_agents().empty()) {
    co_return make_client_error(sqlstate::kCannotConnectNow,
                                fmt::format("tenant \"{}\" has no replicas configured", tenant->name()));
  }
  if (!request->min_replay_lsn) {
    CO_ASSIGN_OR_RETURN(request->min_replay_lsn, co_await log_client::find_current_commit_lsn(
                                                     node_.client.get(), timeline, tenant->keepers(),
                                                     request->deadline - Clock::now()));
  }
  // A replica cannot start from a log that no primary has written yet.
  if (primaries_.locate_primary(*tenant).is_stopped) primaries_.request_start(tenant);
  CO_ASSIGN_OR_RETURN(const std::string address, co_await replicas_.select_replica(tenant));
  const TimePoint now = Clock::now();
  const Duration timeout =
      std::min(request->deadline - now, std::max(kReplicaAttemptTimeout, now - request->start_time));
  // A lagging replica refuses before the attempt times out, and the next attempt tries another one.
  const int64_t wait_timeout_ms = std::max<int64_t>(to_milliseconds(timeout / 2), 1);
  const Parameters parameters = {{std::string(kMinReplayLsnParameter), to_string(*request->min_replay_lsn)},
                                 {std::string(kWaitTimeoutParameter), std::to_string(wait_timeout_ms)}};
  auto setup = co_await open_compute(request, address, Term(), parameters, {now + timeout});
  if (setup.ok()) co_return setup;
  replicas_.report_failure(timeline, address);
  co_await sleep_for(kRetryDelay);
  co_return make_error(StatusCode::kUnavailable, "cannot use the replica at {}: {}", address, setup.status());
}

Task<StatusOr<AsyncSocket>> ComputeConnector::connect_socket(std::string address, TimelineId timeline,
                                                             Deadline deadline) {
  if (options_.has_local_sockets) {
    if (auto socket = AsyncSocket::connect_locally(node_.executor, address)) co_return *std::move(socket);
  }
  co_return co_await AsyncSocket::connect(std::move(address), timeline, &node_.secret, deadline);
}

Task<StatusOr<SessionSetup>> ComputeConnector::open_compute(Request* request, std::string address, Term term,
                                                            Parameters parameters, Deadline deadline) {
  const TimelineId timeline(request->tenant->timeline());
  parameters.emplace_back(kProxyTokenParameter, node_.secret.get_proxy_token(timeline, term));
  if (const std::string hash = request->client->get_channel_binding(); !hash.empty())
    parameters.emplace_back(kChannelBindingParameter, encode_hex(hash));
  CO_ASSIGN_OR_RETURN(AsyncSocket compute, co_await connect_socket(address, timeline, deadline));
  CO_RETURN_IF_ERROR(
      co_await compute.write_bytes(encode_startup_packet(request->packet.parameters, parameters), deadline));
  CO_ASSIGN_OR_RETURN(Message reply, co_await compute.read_message(deadline));
  if (request->client_key && reply.type == backend::kAuthentication) {
    CO_ASSIGN_OR_RETURN(reply, co_await authenticate_to_compute(&compute, *request->client_key, deadline));
  }
  if (is_temporary_refusal(reply)) {
    co_return make_error(StatusCode::kUnavailable, "{}", find_error_field(reply.body, error_field::kMessage));
  }
  co_return SessionSetup{.compute = compute.release_transport(),
                         .compute_address = std::move(address),
                         .first_reply = encode_message(reply.type, reply.body),
                         .tenant_name = request->tenant->name(),
                         .timeline = timeline,
                         .term = term,
                         .keepers = request->tenant->keepers()};
}

}  // namespace baton::proxy
