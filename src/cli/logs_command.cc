#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "cli/commands.h"
#include "cli/table.h"
#include "protocol/tenant_log.pb.h"

namespace baton::cli {
namespace {

constexpr Duration kReadTimeout = 5s;

struct LogOptions {
  std::string name;
  size_t max_line_count = SIZE_MAX;
  bool is_json = false;
};

struct LogLine {
  int64_t time_us = 0;
  std::string text;
};

void parse_lines(const std::string& content, std::vector<LogLine>& lines) {
  int64_t latest_time_us = 0;
  for (const absl::string_view line : absl::StrSplit(content, '\n', absl::SkipEmpty())) {
    std::pair<std::string, std::string> fields = absl::StrSplit(line, absl::MaxSplits(' ', 1));
    // One agent's lines keep their order even if its clock was set back.
    if (int64_t time_us = 0; absl::SimpleAtoi(fields.first, &time_us))
      latest_time_us = std::max(latest_time_us, time_us);
    lines.push_back({latest_time_us, std::move(fields.second)});
  }
}

Status print_log(ClusterClient& cluster, const LogOptions& options) {
  ASSIGN_OR_RETURN(const auto tenant, cluster.find_tenant(options.name));
  // Every agent is asked, because the tenant may have had other candidates earlier.
  ASSIGN_OR_RETURN(auto agents, cluster.list_nodes());
  std::erase_if(agents, [](const auto& record) { return record.role() != "agent"; });
  std::vector<uint64_t> timelines(tenant.former_timelines().begin(), tenant.former_timelines().end());
  timelines.push_back(tenant.timeline());
  std::vector<Task<StatusOr<rpc::Response<proto::Empty>>>> calls;
  for (const proto::NodeRecord& agent : agents) {
    for (const uint64_t timeline : timelines) {
      proto::ReadTenantLogRequest request;
      request.set_timeline(timeline);
      calls.push_back(cluster.get_client().call_with_payload<proto::Empty>(agent.node().address(), request,
                                                                           kReadTimeout));
    }
  }
  const auto responses = cluster.run(await_all(std::move(calls)));
  std::vector<LogLine> lines;
  for (size_t index = 0; index < responses.size(); ++index) {
    if (responses[index].ok()) {
      parse_lines(responses[index]->payload, lines);
    } else {
      fmt::print(stderr, "baton: the lines from {} are missing: {}\n",
                 agents[index / timelines.size()].node().id(), responses[index].status());
    }
  }
  if (std::ranges::none_of(responses, [](const auto& response) { return response.ok(); }))
    return make_error(StatusCode::kUnavailable, "cannot read the log of tenant {:?}: no agent answers",
                      options.name);
  std::ranges::stable_sort(lines, {}, &LogLine::time_us);
  Json entries = Json::array();
  for (const LogLine& line : std::span(lines).last(std::min(lines.size(), options.max_line_count)))
    options.is_json ? entries.push_back({{"time_us", line.time_us}, {"text", line.text}})
                    : fmt::print("{}\n", line.text);
  if (options.is_json) print_json(entries);
  return OkStatus();
}

}  // namespace

void add_logs_command(CLI::App& tenant, CommandLine& command_line) {
  const auto options = std::make_shared<LogOptions>();
  CLI::App* logs = command_line.add_cluster_command(
      tenant, "logs", "Print the PostgreSQL log of a tenant's current and earlier computes",
      [options](ClusterClient& cluster) { return print_log(cluster, *options); });
  logs->add_option("NAME", options->name)->required();
  add_json_flag(logs, options->is_json);
  logs->add_option("--tail", options->max_line_count, "Print only the last N lines")
      ->check(CLI::PositiveNumber);
}

}  // namespace baton::cli
