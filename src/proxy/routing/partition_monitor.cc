#include "proxy/routing/partition_monitor.h"

#include <algorithm>
#include <map>
#include <random>
#include <set>

#include "common/address.h"
#include "common/crypto.h"
#include "protocol/common.pb.h"

namespace baton::proxy {
namespace {

constexpr Duration kProbeInterval = 200ms;
/// One node is probed until it misses the first timeout; then a sample gets the second.
constexpr Duration kSingleProbeTimeout = 250ms;
constexpr Duration kSampleProbeTimeout = 1s;
constexpr size_t kSampleCountPerRole = 4;
constexpr size_t kMinDomainCount = 3;

std::string get_zone(const catalog::NodePtr& record) { return record->node().zone(); }

std::string get_host(const catalog::NodePtr& record) {
  return parse_address(record->node().address()).value_or(HostPort()).host;
}

size_t count_domains(const std::vector<catalog::NodePtr>& records, decltype(&get_zone) get_domain) {
  std::set<std::string> domains;
  for (const catalog::NodePtr& record : records) domains.insert(get_domain(record));
  return domains.size();
}

}  // namespace

Task<> PartitionMonitor::run() {
  for (std::string responsive_address;; co_await sleep_for(kProbeInterval)) {
    if (!responsive_address.empty() && co_await probe_node(responsive_address, kSingleProbeTimeout)) continue;
    const std::vector<std::string> addresses = select_remote_nodes();
    std::vector<Task<bool>> probes;
    probes.reserve(addresses.size());
    for (const std::string& address : addresses) probes.push_back(probe_node(address, kSampleProbeTimeout));
    const TimePoint start_time = Clock::now();
    const std::vector<bool> answers = co_await await_all(std::move(probes));
    const size_t index = std::find(answers.begin(), answers.end(), true) - answers.begin();
    responsive_address = index < addresses.size() ? addresses[index] : "";
    // A pause of this process expires the timeouts too.
    if (Clock::now() - start_time > kSampleProbeTimeout + kProbeInterval) continue;
    const bool was_cut_off = std::exchange(is_cut_off_, !addresses.empty() && responsive_address.empty());
    if (is_cut_off_ && !was_cut_off) spdlog::warn("{}", check_connectivity());
  }
}

std::vector<std::string> PartitionMonitor::select_remote_nodes() {
  const std::vector<catalog::NodePtr> keepers = node_.catalog->list_nodes("keeper");
  const auto get_domain = count_domains(keepers, get_zone) >= kMinDomainCount ? get_zone : get_host;
  if (count_domains(keepers, get_domain) < kMinDomainCount) return {};
  const std::string own_domain = get_domain(std::make_shared<proto::NodeRecord>(node_.record));
  std::vector<std::string> addresses;
  for (const std::string role : {"keeper", "agent", "proxy"}) {
    std::vector<catalog::NodePtr> records = node_.catalog->list_nodes(role);
    std::erase_if(records, [&](const auto& record) { return get_domain(record) == own_domain; });
    if (role == "proxy") has_remote_proxy_ = !records.empty();
    std::ranges::shuffle(records, std::mt19937_64(generate_random_id()));
    records.resize(std::min(records.size(), kSampleCountPerRole));
    for (const catalog::NodePtr& record : records) addresses.push_back(record->node().address());
  }
  return addresses;
}

Task<bool> PartitionMonitor::probe_node(std::string address, Duration timeout) {
  const auto status =
      co_await client_.call<proto::NodeStatus>(std::move(address), proto::GetNodeStatusRequest(), timeout);
  if (status.ok() && std::exchange(is_cut_off_, false)) spdlog::info("this proxy is no longer cut off");
  co_return status.ok();
}

Status PartitionMonitor::check_connectivity() const {
  if (!is_cut_off_) return OkStatus();
  return absl::UnavailableError("this proxy is cut off from the other zones: connect to another one");
}

}  // namespace baton::proxy
