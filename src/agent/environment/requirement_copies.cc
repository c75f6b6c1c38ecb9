#include "agent/environment/requirement_copies.h"

#include <map>
#include <set>

#include "agent/term/pageserver_client.h"

namespace baton::agent {
namespace {

using RequirementsByTimeline = std::map<TimelineId, proto::Requirements>;

constexpr const char* kCopyFile = "requirements";
constexpr Duration kUpdateInterval = 2s;
constexpr Duration kRequestTimeout = 2s;

void add_copies(const proto::TenantRequirementsList& list, RequirementsByTimeline& copies) {
  for (const auto& tenant : list.tenants()) copies.emplace(tenant.timeline(), tenant.requirements());
}

Task<RequirementsByTimeline> fetch_copies(node::Node* node, std::set<std::string> agent_ids) {
  std::vector<Task<StatusOr<proto::TenantRequirementsList>>> calls;
  for (const std::string& agent_id : agent_ids) {
    const catalog::NodePtr agent = node->catalog->find_node(agent_id);
    if (!agent || agent_id == node->get_id()) continue;
    calls.push_back(node->client->call<proto::TenantRequirementsList>(
        agent->node().address(), proto::ListRequirementsRequest(), kRequestTimeout));
  }
  RequirementsByTimeline copies;
  for (const auto& list : co_await await_all(std::move(calls))) {
    if (list.ok()) add_copies(*list, copies);
  }
  co_return copies;
}

Task<> adopt_copy(Context* context, std::shared_ptr<TenantSupervisor> supervisor, proto::Requirements copy) {
  const TenantEnvironment& environment = supervisor->get_environment();
  const auto is_known = [&] { return !environment.get_recorded_requirements().entries().empty(); };
  if (is_known() ||
      (copy.entries().empty() && environment.get_requirements(*supervisor->get_tenant()).entries().empty()))
    co_return;
  if (absl::IsFailedPrecondition(co_await context->environment.check_requirements(copy))) {
    const auto status = co_await check_pageservers(&context->node, supervisor->get_tenant(), kRequestTimeout);
    if (status.ok()) copy = environment::parse_requirements(status->requirements_file()).value_or(copy);
  }
  if (!is_known()) supervisor->handle_requirements_notice(std::move(copy));
}

Task<> adopt_copies(Context* context, SupervisorMap new_supervisors, RequirementsByTimeline own_copies) {
  std::set<std::string> agent_ids;
  for (const auto& [timeline, supervisor] : new_supervisors)
    agent_ids.insert(supervisor->get_tenant()->agents().begin(), supervisor->get_tenant()->agents().end());
  RequirementsByTimeline copies = co_await fetch_copies(&context->node, std::move(agent_ids));
  copies.merge(own_copies);
  for (const auto& [timeline, supervisor] : new_supervisors)
    co_await adopt_copy(context, supervisor, copies[timeline]);
}

proto::TenantRequirementsList make_list(const RequirementsByTimeline& copies) {
  proto::TenantRequirementsList list;
  for (const auto& [timeline, requirements] : copies) {
    proto::TenantRequirementsList::Tenant& tenant = *list.add_tenants();
    tenant.set_timeline(timeline.value);
    *tenant.mutable_requirements() = requirements;
  }
  return list;
}

}  // namespace

Task<> maintain_requirement_copies(Context* context, const SupervisorMap* supervisors) {
  node::Node& node = context->node;
  const std::filesystem::path path = node.data_directory / kCopyFile;
  proto::TenantRequirementsList saved_list;
  RequirementsByTimeline copies;
  if (read_message_file(path, saved_list).ok()) add_copies(saved_list, copies);
  for (std::set<TimelineId> adopted_timelines;;) {
    co_await sleep_for(kUpdateInterval);
    if (!node.catalog->is_loaded() || context->is_stopping) continue;
    std::erase_if(adopted_timelines, [&](TimelineId timeline) { return !supervisors->contains(timeline); });
    SupervisorMap new_supervisors;
    for (const auto& entry : *supervisors) {
      if (adopted_timelines.insert(entry.first).second) new_supervisors.insert(entry);
    }
    if (!new_supervisors.empty()) co_await adopt_copies(context, std::move(new_supervisors), copies);

    copies.clear();
    for (const auto& [timeline, supervisor] : *supervisors) {
      const proto::Requirements& requirements = supervisor->get_environment().get_recorded_requirements();
      if (!requirements.entries().empty()) copies[timeline] = requirements;
    }
    const proto::TenantRequirementsList list = make_list(copies);
    if (list.SerializeAsString() == saved_list.SerializeAsString()) continue;
    const Status status = co_await run_blocking(
        node.blocking_executor, [&] { return write_message_file(path, list, Durability::kUnsynced); });
    if (status.ok()) saved_list = list;
  }
}

}  // namespace baton::agent
