#include "agent/environment/tenant_environment.h"

#include <absl/strings/match.h>

#include "catalog/parameters.h"
#include "catalog/upgrade_agent.h"

namespace baton::agent {
namespace {

constexpr Duration kNoticeInterval = 2s;

Task<> send_notice(rpc::Client* client, std::string address, proto::RequirementsNotice notice) {
  const auto connection = co_await client->get_connection(std::move(address), kNoticeInterval);
  if (connection.ok()) (*connection)->send(notice);
}

catalog::Parameters get_settings(const proto::TenantRecord& tenant) {
  return {tenant.settings().begin(), tenant.settings().end()};
}

}  // namespace

Task<Status> TenantEnvironment::check_start(catalog::TenantPtr tenant, std::string requirements_file,
                                            bool is_replica) {
  CO_ASSIGN_OR_RETURN(recorded_, environment::parse_requirements(requirements_file));
  const std::string agent_id = catalog::get_upgrade_agent_id(*tenant);
  // The reset of the parameter confirms the rebuilt indexes of one timeline only.
  if (agent_id.empty() && recorded_.upgrade_timeline() != 0 &&
      recorded_.upgrade_timeline() != tenant->timeline()) {
    co_return make_error(StatusCode::kFailedPrecondition,
                         "the data is from an unfinished collation upgrade: set {} and rebuild the indexes",
                         environment::kUpgradeAgentParameter);
  }
  if (!agent_id.empty() && !is_replica) {
    if (agent_id != context_.node.get_id()) {
      co_return make_error(StatusCode::kFailedPrecondition, "{} reserves the primary for {:?}",
                           environment::kUpgradeAgentParameter, agent_id);
    }
    recorded_.Clear();
  }
  co_return co_await update_error(get_requirements(*tenant));
}

Task<Status> TenantEnvironment::check_running_computes(catalog::TenantPtr tenant) {
  if ((co_await update_error(get_requirements(*tenant))).ok()) co_return OkStatus();
  catalog::Parameters settings = get_settings(*tenant);
  std::erase_if(settings, [](const auto& setting) {
    return absl::EqualsIgnoreCase(setting.first, "shared_preload_libraries");
  });
  co_return co_await context_.environment.check_requirements(
      environment::apply_settings(recorded_, settings));
}

void TenantEnvironment::publish_requirements(const proto::TenantRecord& tenant,
                                             proto::Requirements requirements) {
  const bool has_changed = recorded_.SerializeAsString() != requirements.SerializeAsString();
  recorded_ = std::move(requirements);
  const bool is_due = next_notice_time_ ? has_changed || Clock::now() >= *next_notice_time_
                                        : !get_requirements(tenant).entries().empty();
  if (!is_due) return;
  next_notice_time_ = Clock::now() + kNoticeInterval;
  proto::RequirementsNotice notice;
  notice.set_timeline(tenant.timeline());
  *notice.mutable_requirements() = recorded_;
  std::set<std::string> agent_ids(tenant.agents().begin(), tenant.agents().end());
  agent_ids.insert(tenant.replica_agents().begin(), tenant.replica_agents().end());
  agent_ids.erase(context_.node.get_id());
  for (const std::string& agent_id : agent_ids) {
    if (const catalog::NodePtr agent = context_.node.catalog->find_node(agent_id))
      spawn(context_.node.executor, send_notice(context_.node.client.get(), agent->node().address(), notice));
  }
}

proto::Requirements TenantEnvironment::get_requirements(const proto::TenantRecord& tenant) const {
  return environment::apply_settings(recorded_, get_settings(tenant));
}

Task<Status> TenantEnvironment::update_error(proto::Requirements requirements) {
  const Status status = co_await context_.environment.check_requirements(std::move(requirements));
  if (status.ok() || absl::IsFailedPrecondition(status)) error_ = status;
  co_return status;
}

}  // namespace baton::agent
