#include "agent/environment/requirement_scans.h"

#include "wal/replication_files.h"

namespace baton::agent {
namespace {

constexpr Duration kMinRetryDelay = 500ms;
constexpr Duration kMaxRetryDelay = 5min;
/// A tenant's superuser can replace the file.
constexpr uint64_t kMaxFileBytes = 4 * kMiB;

bool needs_scan(const proto::Requirements& requirements, const proto::TenantRecord& tenant) {
  environment::Resources locales;
  for (const auto& [name, value] : tenant.settings()) environment::add_setting_locale(name, value, locales);
  return !requirements.is_initialized() || !requirements.unscanned_owners().empty() ||
         environment::list_owned_resources(requirements, environment::kSettingsOwner) != locales;
}

/// A superuser may have dropped a database, and the machine may lack its locale.
Task<StatusOr<SqlConnection::Rows>> execute_in_any_database(std::shared_ptr<const Compute> primary,
                                                            std::string sql) {
  const std::array<std::string, 4> databases = {"postgres", "template0", "template1",
                                                primary->get_tenant()->name()};
  Status error;
  for (const std::string& database : databases) {
    SqlConnection connection = primary->make_connection(database);
    const Status status = co_await connection.connect();
    if (status.ok()) co_return co_await connection.fetch_rows(sql, 1);
    error.Update(status);
  }
  co_return error;
}

/// See compute/environment/requirement_recorder.cc.
std::string make_scan_statement(std::string_view request) {
  return fmt::format("BEGIN; SET LOCAL baton.requirement_scan = {}; COMMIT", request);
}

Task<Status> scan_catalogs(std::shared_ptr<const Compute> primary) {
  CO_RETURN_IF_ERROR((co_await execute_in_any_database(primary, make_scan_statement("shared"))).status());
  CO_ASSIGN_OR_RETURN(const proto::Requirements requirements, read_requirements(*primary));
  const std::string query = fmt::format("SELECT datname FROM pg_database WHERE oid = ANY ('{{{}}}')",
                                        fmt::join(requirements.unscanned_owners(), ","));
  CO_ASSIGN_OR_RETURN(const auto databases, co_await execute_in_any_database(primary, query));
  Status error;
  for (const auto& database : databases) {
    SqlConnection connection = primary->make_connection(database[0]);
    error.Update((co_await connection.execute(make_scan_statement("database"))).status());
  }
  co_return error;
}

}  // namespace

StatusOr<proto::Requirements> read_requirements(const Compute& primary) {
  const std::filesystem::path path = primary.get_directory() / wal::kRequirementsFile;
  std::error_code error;
  const uint64_t size_bytes = std::filesystem::file_size(path, error);
  if (error == std::errc::no_such_file_or_directory) return proto::Requirements();
  if (size_bytes > kMaxFileBytes)
    return make_error(StatusCode::kOutOfRange, "{} is no file of at most {} bytes", path.string(),
                      kMaxFileBytes);
  ASSIGN_OR_RETURN(const std::string content, read_file(path));
  return environment::parse_requirements(content);
}

Task<Status> RequirementScanner::scan_if_needed() {
  CO_ASSIGN_OR_RETURN(const proto::Requirements requirements, read_requirements(*primary_));
  if (!needs_scan(requirements, *primary_->get_tenant())) {
    scanned_state_.clear();
    co_return OkStatus();
  }
  // A scan changes nothing while a resource is missing or a prepared transaction has requirements.
  const std::string state =
      fmt::format("{} {}", primary_->get_tenant()->options_version(), requirements.SerializeAsString());
  const bool is_repeated = std::exchange(scanned_state_, state) == state;
  if (is_repeated && Clock::now() < retry_time_) co_return OkStatus();
  const Status status = co_await scan_catalogs(primary_);
  retry_delay_ = is_repeated ? std::min(2 * retry_delay_, kMaxRetryDelay) : kMinRetryDelay;
  retry_time_ = Clock::now() + retry_delay_;
  co_return status;
}

Task<Status> record_upgrade_state(std::shared_ptr<const Compute> primary, bool is_upgrading) {
  CO_ASSIGN_OR_RETURN(const proto::Requirements requirements, read_requirements(*primary));
  if (!is_upgrading && requirements.upgrade_timeline() == 0) co_return OkStatus();
  const auto result = co_await execute_in_any_database(
      primary, make_scan_statement(is_upgrading ? "start_upgrade" : "end_upgrade"));
  co_return add_context(result.status(), "cannot record the state of the collation upgrade");
}

}  // namespace baton::agent
