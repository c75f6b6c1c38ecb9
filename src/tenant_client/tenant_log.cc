#include "tenant_client/tenant_log.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <span>

#include "protocol/tenant_log.pb.h"

namespace baton::tenant_client {
namespace {

constexpr Duration kReadTimeout = 5s;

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

}  // namespace

Task<StatusOr<nlohmann::ordered_json>> fetch_log(rpc::Client* client, std::vector<proto::NodeRecord> nodes,
                                                 proto::TenantRecord tenant, size_t max_line_count) {
  // Every agent is asked, because the tenant may have had other candidates earlier.
  std::erase_if(nodes, [](const auto& record) { return record.role() != "agent"; });
  std::vector<uint64_t> timelines(tenant.former_timelines().begin(), tenant.former_timelines().end());
  timelines.push_back(tenant.timeline());
  std::vector<Task<StatusOr<rpc::Response<proto::Empty>>>> calls;
  for (const proto::NodeRecord& agent : nodes) {
    for (const uint64_t timeline : timelines) {
      proto::ReadTenantLogRequest request;
      request.set_timeline(timeline);
      calls.push_back(client->call_with_payload<proto::Empty>(agent.node().address(), request, kReadTimeout));
    }
  }
  const auto responses = co_await await_all(std::move(calls));
  std::vector<std::string> warnings;
  std::vector<LogLine> lines;
  for (size_t index = 0; index < responses.size(); ++index) {
    if (responses[index].ok()) {
      parse_lines(responses[index]->payload, lines);
    } else {
      warnings.push_back(fmt::format("the lines from {} are missing: {}",
                                     nodes[index / timelines.size()].node().id(), responses[index].status()));
    }
  }
  if (std::ranges::none_of(responses, [](const auto& response) { return response.ok(); }))
    co_return make_error(StatusCode::kUnavailable, "cannot read the log of tenant {:?}: no agent answers",
                         tenant.name());
  std::ranges::stable_sort(lines, {}, &LogLine::time_us);
  std::vector<std::string> texts;
  for (LogLine& line : std::span(lines).last(std::min(lines.size(), max_line_count)))
    texts.push_back(std::move(line.text));
  co_return nlohmann::ordered_json{{"lines", texts}, {"warnings", warnings}};
}

}  // namespace baton::tenant_client
