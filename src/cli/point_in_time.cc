#include "cli/point_in_time.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>

#include "catalog/parameters.h"
#include "cli/tenant_access.h"
#include "common/crypto.h"
#include "common/postgres_runtime.h"

namespace baton::cli {
namespace {

/// The hexadecimal literal needs no quoting and has no line break.
std::string make_time_query(const std::string& text) {
  return fmt::format(
      "SELECT (extract(epoch FROM convert_from(decode('{}', 'hex'), 'UTF8')::timestamptz) * 1e6)::int8",
      encode_hex(text));
}

/// Runs `query` in a new single-user PostgreSQL that has the date and time parameters of `tenant`.
StatusOr<std::string> run_local_query(const proto::TenantRecord& tenant, const std::string& query) {
  ASSIGN_OR_RETURN(const PostgresRuntime runtime, PostgresRuntime::open());
  const std::filesystem::path directory =
      std::filesystem::temp_directory_path() / ("baton-time-" + encode_hex(generate_random_bytes(6)));
  const absl::Cleanup remove_directory = [&] { remove_tree(directory).IgnoreError(); };
  RETURN_IF_ERROR(runtime.create_private_directory(directory));
  const auto run_program = [&](const char* program, std::vector<std::string> arguments,
                               const std::string& input) {
    return run_process(runtime.make_options(program, std::move(arguments), directory), input).status();
  };
  RETURN_IF_ERROR(run_program(
      "initdb", {"-D", PostgresRuntime::kDataDirectory, "--no-sync", "--auth=reject", "--username=postgres"},
      ""));

  std::vector<std::string> arguments = {"--single",
                                        "-F",
                                        "-D",
                                        PostgresRuntime::kDataDirectory,
                                        "--exit_on_error=on",
                                        "--log_min_error_statement=panic",
                                        "--log_checkpoints=off",
                                        "--log_line_prefix="};
  const catalog::Parameters parameters = catalog::get_effective_parameters(tenant);
  for (const char* name : {"timezone", "timezone_abbreviations", "datestyle"}) {
    if (parameters.contains(name)) arguments.push_back(fmt::format("--{}={}", name, parameters.at(name)));
  }
  arguments.emplace_back("postgres");
  RETURN_IF_ERROR(
      run_program("postgres", std::move(arguments),
                  fmt::format("COPY ({}) TO '{}/result'\n", query, PostgresRuntime::kDataDirectory)));
  fmt::print(stderr,
             "tenant {} accepts no connection, so the default time zone is its parameter timezone={}\n",
             tenant.name(), parameters.at("timezone"));
  return read_file(directory / "result");
}

}  // namespace

StatusOr<int64_t> parse_time_us(ClusterClient& cluster, const proto::TenantRecord& tenant,
                                const std::string& text) {
  // libpq would pass these on, and they could replace the tenant's time zone or date style.
  for (const char* variable : {"PGTZ", "PGDATESTYLE", "PGOPTIONS", "PGSERVICE"}) unsetenv(variable);
  // Only the tenant knows a time zone that ALTER DATABASE has set.
  const std::string query = make_time_query(text);
  const StatusOr<std::string> url = make_tenant_url(cluster, tenant, {.is_admin = true});
  StatusOr<std::string> result = url.ok() ? run_query(*url, query) : url;
  if (!url.ok() || absl::IsUnavailable(result.status())) result = run_local_query(tenant, query);
  RETURN_IF_ERROR(result.status());
  int64_t time_us = 0;
  if (absl::SimpleAtoi(*result, &time_us)) return time_us;
  return make_error(StatusCode::kInternal, "PostgreSQL returned {:?} instead of a number", *result);
}

}  // namespace baton::cli
