#include "proxy/login/client_login.h"

#include "log_client/log_reader.h"
#include "node/catalog_peers.h"
#include "proxy/login/stopped_tenant_logins.h"

namespace baton::proxy {
namespace {

constexpr Duration kRetryDelay = 20ms;
constexpr Duration kMinAttemptTime = 100ms;
constexpr Duration kConfirmationTimeout = 2s;

/// For a client that has failed an exchange whose verifier may be outdated. It cannot repeat the exchange.
Status make_uncertain_error(const Status& refusal, std::string_view reason) {
  return make_client_error(sqlstate::kCannotConnectNow,
                           fmt::format("{}, but {}: connect again", refusal.message(), reason));
}

}  // namespace

Task<StatusOr<ClientLogin::Result>> ClientLogin::log_in(AsyncSocket* client, StartupPacket packet,
                                                        bool is_replica) {
  const TimePoint now = Clock::now();
  Request request{.client = client, .start_time = now, .deadline = now + options_.wait_limit};
  request.identity.route = {.tenant_name = packet.tenant, .is_replica = is_replica};
  request.identity.wait_limit = options_.wait_limit;
  request.identity.packet = std::move(packet);
  Status error;
  // An attempt that the deadline cuts short would hide the cause of the earlier failures.
  while (error.ok() || Clock::now() + kMinAttemptTime < request.deadline) {
    // On this SQLSTATE, libpq tries the next host of its URL.
    const std::string& tenant_name = request.identity.route.tenant_name;
    if (partition_monitor_.should_refuse_clients(tenant_name)) {
      co_return make_client_error(sqlstate::kCannotConnectNow,
                                  std::string(partition_monitor_.check_connectivity(tenant_name).message()));
    }
    const StatusOr<Destination> destination = co_await try_login(&request);
    request.identity.login_wait_time = options_.wait_limit - (request.deadline - Clock::now());
    if (destination.ok()) co_return Result{std::move(request.identity), *destination};
    error = destination.status();
    if (get_sqlstate(error)) co_return error;
  }
  co_await sleep_for(request.deadline - Clock::now());
  co_return make_client_error(
      sqlstate::kCannotConnectNow,
      describe_missing_compute(request.identity.route, options_.wait_limit, std::string(error.message())));
}

Task<StatusOr<Destination>> ClientLogin::try_login(Request* request) {
  SessionIdentity& identity = request->identity;
  const auto found_tenant = co_await find_tenant(request);
  if (!found_tenant.ok() && !get_sqlstate(found_tenant.status())) co_await sleep_for(kRetryDelay);
  CO_ASSIGN_OR_RETURN(const catalog::TenantPtr tenant, found_tenant);
  const TimelineId timeline(tenant->timeline());
  if (std::exchange(identity.route.timeline, timeline) != timeline) request->min_replay_lsn.reset();

  if (!identity.route.is_replica) {
    const Status status = co_await check_password_before_resume(request, tenant);
    if (!status.ok() && !get_sqlstate(status)) co_await sleep_for(kRetryDelay);
    CO_RETURN_IF_ERROR(status);
  }
  RelayLoop* loop = balancer_.select_loop(timeline);
  const bool is_dump = std::ranges::any_of(identity.packet.parameters, [](const auto& parameter) {
    return parameter.first == "application_name" && parameter.second == "pg_dump";
  });
  CO_ASSIGN_OR_RETURN(
      const Destination destination,
      co_await (identity.route.is_replica
                    ? connector_.try_replica(loop, tenant, request->start_time, request->deadline,
                                             &request->min_replay_lsn, is_dump)
                    : connector_.try_primary(loop, tenant, request->start_time, request->deadline)));
  CO_ASSIGN_OR_RETURN(const RoleLogin login,
                      co_await connector_.fetch_login(destination, identity.packet, request->deadline));
  CO_RETURN_IF_ERROR(co_await check_password(request, login.verifier));
  if (login.database_oid == 0) {
    co_return make_client_error(sqlstate::kUnknownDatabase,
                                fmt::format("database \"{}\" does not exist", identity.packet.database));
  }
  identity.role_oid = login.role_oid;
  identity.database_oid = login.database_oid;
  co_return destination;
}

Task<StatusOr<catalog::TenantPtr>> ClientLogin::find_tenant(Request* request) {
  StartupPacket& packet = request->identity.packet;
  const auto tenant = co_await tenants_.resolve_tenant(packet.tenant, request->deadline);
  if (get_sqlstate(tenant.status()) != sqlstate::kUnknownDatabase || request->proved_verifier ||
      request->proved_password || !PasswordIndex::is_applicable(packet)) {
    co_return tenant;
  }
  const TimePoint start_time = Clock::now();
  const auto match = co_await password_index_.identify_tenant(request->client, packet.user, tenant.status(),
                                                              {start_time + options_.startup_timeout});
  CO_RETURN_IF_ERROR(convert_exchange_error(match.status()));
  request->identity.route.tenant_name = packet.tenant = match->tenant_name;
  request->proved_password = match->password;
  request->deadline += Clock::now() - start_time;
  co_return co_await tenants_.resolve_tenant(packet.tenant, request->deadline);
}

Status ClientLogin::convert_exchange_error(const Status& status) const {
  if (absl::IsDeadlineExceeded(status)) {
    return make_client_error(
        sqlstate::kCannotConnectNow,
        fmt::format("the connection was not established within {} s", to_seconds(options_.startup_timeout)));
  }
  if (!status.ok() && !get_sqlstate(status)) {
    return make_client_error(sqlstate::kProtocolViolation,
                             fmt::format("authentication did not finish: {}", status));
  }
  return status;
}

Task<Status> ClientLogin::check_password_before_resume(Request* request, catalog::TenantPtr tenant) {
  const PrimaryLocator::Location location = primaries_.locate_primary(*tenant);
  const std::pair credentials(tenant->timeline(), tenant->credentials_version());
  if (!location.is_stopped || request->resumable_credentials == credentials) co_return OkStatus();
  CO_ASSIGN_OR_RETURN(const std::optional<roles::Credential> expected,
                      co_await predict_credential(&node_, tenant, location, request->identity.packet.user,
                                                  request->deadline));
  Status status;
  if (expected && expected->password) {
    status = co_await check_generated_password(request, *expected->password);
  } else if (expected) {
    status = co_await check_password(request, expected->verifier);
  }
  if (get_sqlstate(status) == sqlstate::kInvalidPassword)
    co_return co_await confirm_refusal(tenant, location.writer, status);
  if (status.ok()) request->resumable_credentials = credentials;
  co_return status;
}

Task<Status> ClientLogin::confirm_refusal(catalog::TenantPtr tenant, proto::Writer writer, Status refusal) {
  Status status = absl::UnavailableError("the catalog does not follow etcd");
  if (node_.catalog->is_current())
    status = co_await tenants_.refresh_catalog(Clock::now() + kConfirmationTimeout);
  if (!status.ok()) {
    co_await node::adopt_later_catalog(&node_);
    co_return make_uncertain_error(refusal,
                                   "this proxy cannot reach etcd and may have missed a password rotation");
  }
  const catalog::TenantPtr current = node_.catalog->find_tenant(tenant->name());
  if (!current || current->timeline() != tenant->timeline() ||
      current->credentials_version() != tenant->credentials_version())
    co_return make_uncertain_error(refusal, "the tenant has changed meanwhile");
  const auto states = co_await log_client::read_quorum_states(
      node_.client.get(), TimelineId(tenant->timeline()), current->keepers(), kConfirmationTimeout);
  const auto has_later_writer = [&](const proto::LogState& state) {
    return state.writer().term() > writer.term();
  };
  if (!states.ok() || std::ranges::any_of(*states, has_later_writer))
    co_return make_uncertain_error(refusal,
                                   "the tenant may have started and changed that password meanwhile");
  co_return refusal;
}

Task<Status> ClientLogin::check_generated_password(Request* request, std::string password) {
  // The exchange cannot be repeated. The compute's verifier decides about its result.
  if (request->proved_verifier || request->proved_password) co_return OkStatus();
  CO_ASSIGN_OR_RETURN(
      const ScramVerifier verifier,
      co_await password_index_.compute_verifier(password, make_mock_for_role(request->identity.packet)));
  CO_RETURN_IF_ERROR(co_await run_exchange(request, verifier));
  // The compute's verifier will have another salt.
  request->proved_password = password;
  co_return OkStatus();
}

ScramVerifier ClientLogin::make_mock_for_role(const StartupPacket& packet) const {
  return make_mock_verifier(
      node_.secret.derive_secret(fmt::format("mock/{}/{}", packet.tenant, packet.user)));
}

Task<Status> ClientLogin::check_password(Request* request, std::string verifier_text) {
  const StartupPacket& packet = request->identity.packet;
  const ScramVerifier verifier = parse_scram_verifier(verifier_text).value_or(make_mock_for_role(packet));
  if (request->proved_password) {
    const bool is_valid = co_await password_index_.matches_verifier(*request->proved_password, verifier);
    co_return is_valid ? OkStatus() : make_password_error(packet.user);
  }
  if (request->proved_verifier) {
    if (request->proved_verifier->stored_key == verifier.stored_key) co_return OkStatus();
    co_return make_uncertain_error(make_password_error(packet.user), "its verifier has changed meanwhile");
  }
  co_return co_await run_exchange(request, verifier);
}

Task<Status> ClientLogin::run_exchange(Request* request, ScramVerifier verifier) {
  const StartupPacket& packet = request->identity.packet;
  const TimePoint start_time = Clock::now();
  const Deadline deadline = {start_time + options_.startup_timeout};
  const StatusOr<ScramProof> proof = co_await receive_proof(request->client, verifier, deadline);
  CO_RETURN_IF_ERROR(convert_exchange_error(proof.status()));
  if (!is_valid_proof(*proof, verifier)) {
    spdlog::info("password authentication failed for user {:?} of tenant {}", packet.user, packet.tenant);
    co_return make_password_error(packet.user);
  }
  CO_RETURN_IF_ERROR(
      convert_exchange_error(co_await send_server_signature(request->client, *proof, verifier, deadline)));
  request->proved_verifier = verifier;
  request->deadline += Clock::now() - start_time;
  co_return OkStatus();
}

}  // namespace baton::proxy
