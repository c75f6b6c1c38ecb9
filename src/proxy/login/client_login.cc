#include "proxy/login/client_login.h"

#include "node/catalog_peers.h"
#include "proxy/login/stopped_tenant_logins.h"

namespace baton::proxy {
namespace {

constexpr Duration kRetryDelay = 20ms;
constexpr Duration kMinAttemptTime = 100ms;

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
    if (get_sqlstate(status) == sqlstate::kInvalidPassword && !node_.catalog->is_current()) {
      // The cached record may predate a password rotation, and the exchange cannot be repeated.
      co_await node::adopt_later_catalog(&node_);
      co_return make_client_error(
          sqlstate::kCannotConnectNow,
          fmt::format(
              "{}, but this proxy cannot reach etcd and may have missed a password rotation: connect again",
              status.message()));
    }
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
  if (get_sqlstate(tenant.status()) != sqlstate::kUnknownDatabase || request->proved_key ||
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
  if (!location.is_stopped) co_return OkStatus();
  const StartupPacket& packet = request->identity.packet;
  const std::optional<ExpectedCredential> expected =
      predict_credential(*tenant, location.writer, packet.user, get_unix_time_us());
  if (!expected) co_return OkStatus();
  if (expected->password.empty()) co_return co_await check_password(request, expected->verifier);
  // The exchange cannot be repeated. The compute's verifier decides about its result.
  if (request->proved_key || request->proved_password) co_return OkStatus();
  CO_ASSIGN_OR_RETURN(const ScramVerifier verifier, co_await password_index_.compute_verifier(
                                                        expected->password, make_mock_for_role(packet)));
  CO_RETURN_IF_ERROR(co_await run_exchange(request, verifier));
  // The compute's verifier will have another salt.
  request->proved_password = expected->password;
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
  if (request->proved_key)
    co_return request->proved_key == verifier.stored_key ? OkStatus() : make_password_error(packet.user);
  co_return co_await run_exchange(request, verifier);
}

Task<Status> ClientLogin::run_exchange(Request* request, ScramVerifier verifier) {
  const StartupPacket& packet = request->identity.packet;
  const TimePoint start_time = Clock::now();
  const Status status = co_await authenticate_client(request->client, packet.user, verifier,
                                                     {start_time + options_.startup_timeout});
  if (get_sqlstate(status) == sqlstate::kInvalidPassword)
    spdlog::info("password authentication failed for user {:?} of tenant {}", packet.user, packet.tenant);
  CO_RETURN_IF_ERROR(convert_exchange_error(status));
  request->proved_key = verifier.stored_key;
  request->deadline += Clock::now() - start_time;
  co_return OkStatus();
}

}  // namespace baton::proxy
