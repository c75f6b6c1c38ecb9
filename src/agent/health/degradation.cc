#include "agent/health/degradation.h"

#include "agent/term/handover.h"
#include "catalog/candidates.h"
#include "common/address.h"

namespace baton::agent {
namespace {

constexpr Duration kReportInterval = 200ms;
/// Reports continue this long after the last high latency, so that the successors also see the low ones.
constexpr Duration kSuspicionDuration = 3s;
constexpr Duration kConnectTimeout = 5s;
constexpr Duration kReconnectInterval = 5s;
/// A new primary that receives this much is filling its cache. That traffic raises the latency, and would do
/// so again on a successor.
constexpr uint64_t kWarmupBytesPerSecond = 4 * kMiB;
constexpr Duration kMaxWarmupDuration = 15s;

Task<> connect_and_send(rpc::Client* client, std::string address,
                        std::optional<proto::DegradationReport> report) {
  const auto connection = co_await client->get_connection(std::move(address), kConnectTimeout);
  if (connection.ok() && report) (*connection)->send(*report);
}

}  // namespace

Task<> report_degradation(Context* context, std::shared_ptr<const Primary> primary) {
  node::Node& node = context->node;
  TimePoint suspicion_end_time = TimePoint::min();
  TimePoint reconnect_time = TimePoint::min();
  TimePoint warmup_end_time;
  for (; !primary->get_end_cause(); co_await sleep_for(kReportInterval)) {
    if (!primary->was_ready()) warmup_end_time = Clock::now() + kMaxWarmupDuration;
    const proto::TenantRecord& tenant = *primary->get_tenant();
    std::vector<proto::NodeAddress> successors = list_successors(node, tenant);
    std::erase_if(successors, [&](const proto::NodeAddress& successor) {
      return parse_address(successor.address()).value_or(HostPort()).host == node.advertised_host;
    });
    if (successors.empty() || !primary->get_term()) continue;
    const TimePoint now = Clock::now();
    auto latency = context->machine_monitor.measure_latency(tenant.keepers(), now < suspicion_end_time);
    if (latency && primary->was_ready() && now < warmup_end_time &&
        context->machine_monitor.get_transfer_rates().received_bytes >= kWarmupBytesPerSecond) {
      latency->network = {};
    }
    if (latency && consensus::is_suspect(*latency)) suspicion_end_time = now + kSuspicionDuration;

    std::optional<proto::DegradationReport> report;
    if (latency && now < suspicion_end_time) {
      report.emplace().set_timeline(tenant.timeline());
      report->set_term(primary->get_term()->value);
      report->set_agent_id(node.get_id());
      report->set_network_latency_us(latency->network / 1us);
      report->set_disk_latency_us(latency->disk / 1us);
      report->set_sent_bytes_per_second(context->machine_monitor.get_transfer_rates().sent_bytes);
      report->set_received_bytes_per_second(context->machine_monitor.get_transfer_rates().received_bytes);
    }
    // The connections are opened in advance, because that takes several round trips.
    if (!report && now < reconnect_time) continue;
    reconnect_time = now + kReconnectInterval;
    for (const proto::NodeAddress& successor : successors)
      spawn(node.executor, connect_and_send(node.client.get(), successor.address(), report));
  }
}

Task<std::optional<std::string>> DegradationDetector::handle_report(proto::DegradationReport report,
                                                                    catalog::TenantPtr tenant) {
  const auto own = context_.machine_monitor.measure_latency(tenant->keepers(), /*is_urgent=*/true);
  if (is_checking_capacity_) co_return std::nullopt;
  const consensus::MachineLatency primary{std::chrono::microseconds(report.network_latency_us()),
                                          std::chrono::microseconds(report.disk_latency_us())};
  std::vector<std::string> successor_ids = catalog::rank_candidates(*tenant);
  std::erase(successor_ids, report.agent_id());
  const size_t rank = std::ranges::find(successor_ids, context_.node.get_id()) - successor_ids.begin();
  const auto cause = policy_.handle_report(Term(report.term()), primary, own, rank, Clock::now());
  if (!cause) co_return std::nullopt;

  is_checking_capacity_ = true;
  const bool has_capacity =
      co_await context_.capacity_check.check_capacity(report, *cause, tenant->keepers(), own->network);
  is_checking_capacity_ = false;
  policy_.handle_capacity_result(has_capacity, Clock::now());
  if (!has_capacity) co_return std::nullopt;
  const bool is_disk = cause == consensus::DegradationPolicy::Cause::kDisk;
  co_return fmt::format("{} is degraded: its {} latency is {} ms, against {} ms here", report.agent_id(),
                        is_disk ? "disk" : "network",
                        to_milliseconds(is_disk ? primary.disk : primary.network),
                        to_milliseconds(is_disk ? own->disk : own->network));
}

}  // namespace baton::agent
