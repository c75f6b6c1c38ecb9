#include "proxy/routing/partition_monitor.h"

#include <algorithm>
#include <map>
#include <random>

#include "common/address.h"
#include "common/crypto.h"
#include "consensus/quorum.h"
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
    if (!responsive_address.empty() && co_await probe_remote_node(responsive_address, kSingleProbeTimeout))
      continue;
    const Sample sample = select_nodes();
    const std::vector<std::string>& addresses = sample.remote_addresses;
    std::vector<Task<bool>> probes;
    probes.reserve(addresses.size() + sample.local_keepers.size());
    for (const std::string& address : addresses)
      probes.push_back(probe_remote_node(address, kSampleProbeTimeout));
    for (const catalog::NodePtr& keeper : sample.local_keepers)
      probes.push_back(probe_node(keeper->node().address(), kSampleProbeTimeout));
    const TimePoint start_time = Clock::now();
    const std::vector<bool> answers = co_await await_all(std::move(probes));
    const size_t index = std::find(answers.begin(), answers.end(), true) - answers.begin();
    responsive_address = index < addresses.size() ? addresses[index] : "";
    // A pause of this process expires the timeouts too.
    if (Clock::now() - start_time > kSampleProbeTimeout + kProbeInterval) continue;
    local_keeper_ids_.clear();
    for (size_t answer_index = addresses.size(); const catalog::NodePtr& keeper : sample.local_keepers) {
      if (answers[answer_index++]) local_keeper_ids_.insert(keeper->node().id());
    }
    const bool was_cut_off = std::exchange(is_cut_off_, !addresses.empty() && responsive_address.empty());
    if (is_cut_off_ && !was_cut_off) spdlog::warn("this proxy is cut off from the other zones");
  }
}

PartitionMonitor::Sample PartitionMonitor::select_nodes() {
  const std::vector<catalog::NodePtr> keepers = node_.catalog->list_nodes("keeper");
  const auto get_domain = count_domains(keepers, get_zone) >= kMinDomainCount ? get_zone : get_host;
  if (count_domains(keepers, get_domain) < kMinDomainCount) return {};
  const std::string own_domain = get_domain(std::make_shared<proto::NodeRecord>(node_.record));
  const auto is_local = [&](const catalog::NodePtr& record) { return get_domain(record) == own_domain; };
  Sample sample;
  std::ranges::copy_if(keepers, std::back_inserter(sample.local_keepers), is_local);
  for (const std::string role : {"keeper", "agent", "proxy"}) {
    std::vector<catalog::NodePtr> records = node_.catalog->list_nodes(role);
    std::erase_if(records, is_local);
    if (role == "proxy") has_remote_proxy_ = !records.empty();
    std::ranges::shuffle(records, std::mt19937_64(generate_random_id()));
    records.resize(std::min(records.size(), kSampleCountPerRole));
    for (const catalog::NodePtr& record : records)
      sample.remote_addresses.push_back(record->node().address());
  }
  return sample;
}

Task<bool> PartitionMonitor::probe_node(std::string address, Duration timeout) {
  const auto status =
      co_await client_.call<proto::NodeStatus>(std::move(address), proto::GetNodeStatusRequest(), timeout);
  co_return status.ok();
}

Task<bool> PartitionMonitor::probe_remote_node(std::string address, Duration timeout) {
  const bool has_answered = co_await probe_node(std::move(address), timeout);
  if (has_answered && std::exchange(is_cut_off_, false)) spdlog::info("this proxy is no longer cut off");
  co_return has_answered;
}

Status PartitionMonitor::check_connectivity(const std::string& tenant_name) const {
  if (!is_cut_off_) return OkStatus();
  // The replacement of a lost zone's keeper puts two of a tenant's keepers into one zone.
  const auto has_local_quorum = [this](const catalog::TenantPtr& tenant) {
    return tenant->state() == proto::TenantRecord::ACTIVE &&
           consensus::has_quorum(tenant->keepers(),
                                 [this](const std::string& id) { return local_keeper_ids_.contains(id); });
  };
  const catalog::TenantPtr tenant = node_.catalog->find_tenant(tenant_name);
  if (tenant != nullptr ? has_local_quorum(tenant)
                        : std::ranges::any_of(node_.catalog->list_tenants(), has_local_quorum))
    return OkStatus();
  return absl::UnavailableError("this proxy is cut off from the other zones: connect to another one");
}

}  // namespace baton::proxy
