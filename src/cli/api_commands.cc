#include "cli/commands.h"
#include "http/url.h"

namespace baton::cli {
namespace {

struct Options {
  std::string name;
  Json arguments = Json::object();
  bool is_json = false;
  bool lists_all = false;
  uint32_t max_query_count = 20;
};

template <class Value>
CLI::Option* add_argument(CLI::App* command, const std::string& name, Json& arguments,
                          const std::string& description) {
  return command->add_option_function<Value>(
      "--" + name, [name, &arguments](const Value& value) { arguments[name] = value; }, description);
}

void add_duration_argument(CLI::App* command, const std::string& flag, const std::string& name,
                           Json& arguments, const std::string& description) {
  const auto store_seconds = [=, &arguments](const std::string& text) {
    const StatusOr<Duration> duration = parse_duration(text);
    if (!duration.ok()) throw CLI::ValidationError(flag, std::string(duration.status().message()));
    arguments[name] = std::chrono::ceil<std::chrono::seconds>(*duration).count();
  };
  command->add_option_function<std::string>(flag, store_seconds, description)->type_name("DURATION");
}

Status print_api_url(ClusterClient& cluster, const Options& options) {
  ASSIGN_OR_RETURN(auto controllers, cluster.list_nodes("controller"));
  std::erase_if(controllers, [](const auto& record) { return record.http_address().empty(); });
  ASSIGN_OR_RETURN(const auto live_node,
                   cluster.select_live_node(controllers, "controller with http_listen"));
  std::vector<std::string> urls;
  for (const proto::NodeRecord& record : controllers) {
    if (options.lists_all || record.node().id() == live_node.id())
      urls.push_back(make_http_url(record.http_address()));
  }
  fmt::print("{}\n", fmt::join(urls, ","));
  return OkStatus();
}

Status create_token(ApiClient& api, const Options& options) {
  ASSIGN_OR_RETURN(
      const Json token,
      api.send_request("PUT", "/v1/tokens/" + http::encode_percent(options.name), options.arguments));
  fmt::print("{}\n", token.value("token", ""));
  return OkStatus();
}

Status revoke_token(ApiClient& api, const Options& options) {
  return api.send_request("DELETE", "/v1/tokens/" + http::encode_percent(options.name)).status();
}

Status list_tokens(ApiClient& api, const Options& options) {
  ASSIGN_OR_RETURN(const Json tokens, api.list_items("/v1/tokens", "tokens"));
  options.is_json ? print_json(tokens) : print_table(tokens, {"name", "project", "allow", "expires_at"});
  return OkStatus();
}

Status print_audit_log(ApiClient& api, const Options& options) {
  ASSIGN_OR_RETURN(const Json entries, api.list_items("/v1/audit", "entries", options.arguments));
  options.is_json ? print_json(entries)
                  : print_table(entries, {"time", "actor", "address", "tenant", "action", "result"});
  return OkStatus();
}

Status print_usage(ApiClient& api, const Options& options) {
  ASSIGN_OR_RETURN(const Json rows, api.list_items("/v1/usage", "usage", options.arguments));
  std::vector<std::string> columns = {"hour",          "project",          "tenant",    "compute_seconds",
                                      "cpu_seconds",   "memory_gib_hours", "wal_bytes", "current_bytes",
                                      "retained_bytes"};
  if (!options.arguments.contains("hourly")) std::erase(columns, "hour");
  if (options.arguments.contains("by_project")) std::erase(columns, "tenant");
  options.is_json ? print_json(rows) : print_table(rows, columns);
  return OkStatus();
}

Status print_queries(ApiClient& api, const Options& options) {
  ASSIGN_OR_RETURN(Json document, api.send_request("GET", make_tenant_path(options.name, "/queries"),
                                                   {{"limit", options.max_query_count}}));
  options.is_json ? print_json(document["queries"])
                  : print_table(document["queries"], {"seconds", "percent", "main_state", "query"});
  return OkStatus();
}

}  // namespace

void add_api_commands(CLI::App& app, CLI::App& tenant, CommandLine& command_line) {
  const auto options = std::make_shared<Options>();
  const auto add_command = [&](CLI::App& parent, const char* name, const char* description,
                               Status (*action)(ApiClient&, const Options&)) {
    return command_line.add_api_command(parent, name, description,
                                        [=](ApiClient& api) { return action(api, *options); });
  };
  command_line
      .add_cluster_command(add_group(app, "api", "Find the HTTP API"), "url",
                           "Print the base URL at a running controller",
                           [options](ClusterClient& cluster) { return print_api_url(cluster, *options); })
      ->add_flag("--all", options->lists_all, "Print those of all controllers, as BATON_URL accepts them");

  CLI::App& token = add_group(app, "token", "Manage the tokens of the HTTP API");
  CLI::App* create = add_command(token, "create", "Create a token, and print it once", create_token);
  create->add_option("NAME", options->name)->required();
  add_argument<std::vector<std::string>>(create, "allow", options->arguments,
                                         "Some of read, url, create, branch, set, restore, delete and admin")
      ->type_name("ACTION,...")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->required();
  add_argument<std::string>(create, "project", options->arguments,
                            "Limit the token to this project's tenants");
  add_duration_argument(create, "--expires", "expires_in_seconds", options->arguments,
                        "Its lifetime (default: unlimited)");
  add_command(token, "list", "List tokens", list_tokens)->add_flag("--json", options->is_json, "Print JSON");
  add_command(token, "revoke", "Revoke a token at once", revoke_token)
      ->add_option("NAME", options->name)
      ->required();

  CLI::App* audit = add_command(app, "audit", "Show who changed what, and what was refused", print_audit_log);
  add_argument<std::string>(audit, "tenant", options->arguments, "Only the tenants of this name");
  add_duration_argument(audit, "--since", "since_seconds", options->arguments,
                        "Only entries of this recent period");
  audit->add_flag("--json", options->is_json, "Print JSON, with the old and new values");

  CLI::App* usage =
      add_command(app, "usage", "Show the CPU time, memory, WAL and storage of each tenant", print_usage);
  add_argument<std::string>(usage, "tenant", options->arguments, "Only the tenants of this name");
  add_argument<std::string>(usage, "project", options->arguments, "Only the tenants of this project");
  add_duration_argument(usage, "--since", "since_seconds", options->arguments,
                        "The period, extended to the start of an hour (default 24h)");
  usage->add_flag_callback(
      "--hourly", [options] { options->arguments["hourly"] = true; }, "One row per hour");
  usage->add_flag_callback(
      "--by-project", [options] { options->arguments["by_project"] = true; }, "One row per project");
  usage->add_flag("--json", options->is_json, "Print JSON");

  CLI::App* queries =
      add_command(tenant, "queries", "Show the most expensive statements of the last hour", print_queries);
  queries->add_option("NAME", options->name)->required();
  queries->add_option("--limit", options->max_query_count, "The number of statements (default 20)");
  queries->add_flag("--json", options->is_json, "Print JSON, with the time of each kind of wait");
}

}  // namespace baton::cli
