#include "simulation/quorum_invariants.h"

#include "consensus/quorum.h"

namespace baton::simulation {
namespace {

using keeper::Log;
using Members = google::protobuf::RepeatedPtrField<proto::NodeAddress>;
using ActiveLogs = std::map<std::string_view, const Log*>;

/// Returns whether the keepers that would accept `configuration` and satisfy `predicate` are a quorum.
/// It does not use consensus::has_quorum, so that a bug there cannot hide a violation.
bool can_form_quorum(const ActiveLogs& logs, const proto::Configuration& configuration,
                     const auto& predicate) {
  const auto has_majority = [&](const Members& members) {
    return 2 * std::ranges::count_if(members,
                                     [&](const proto::NodeAddress& member) {
                                       const auto log = logs.find(member.id());
                                       return log != logs.end() && predicate(*log->second) &&
                                              log->second->acceptor.get_configuration().generation() <=
                                                  configuration.generation();
                                     }) >
           members.size();
  };
  return has_majority(configuration.members()) &&
         (configuration.new_members().empty() || has_majority(configuration.new_members()));
}

void check_configuration(Checker& checker, const ActiveLogs& logs,
                         const proto::Configuration& configuration) {
  const Term term = checker.get_latest_term();
  if (can_form_quorum(logs, configuration, [&](const Log& log) { return log.acceptor.get_term() < term; })) {
    checker.report_violation(
        fmt::format("P2: term {} was won, but a quorum of generation {} has not promised it", term,
                    configuration.generation()));
  }
  for (const auto& [keeper_id, donor] : logs) {
    const consensus::LogPosition position = donor->get_position();
    if (!consensus::is_voter(configuration, std::string(keeper_id)) ||
        donor->acceptor.get_configuration().generation() > configuration.generation() ||
        !can_form_quorum(logs, configuration,
                         [&](const Log& log) { return log.get_position() <= position; }) ||
        checker.contains_commits(donor->durable_metadata.history(), donor->flush_lsn)) {
      continue;
    }
    checker.report_violation(
        fmt::format("P1: a quorum of generation {} can elect the log of {}, which lacks commit_lsn={}",
                    configuration.generation(), keeper_id, checker.get_commit_lsn()));
  }
}

}  // namespace

void check_quorums(World& world) {
  ActiveLogs logs;
  const proto::Configuration& stored = world.get_tenant().keepers();
  std::map<uint64_t, const proto::Configuration*> configurations{{stored.generation(), &stored}};
  for (SimulatedHost& host : world.hosts) {
    const Log* log = host.is_running() ? host.get_keeper().find_log(kTimeline) : nullptr;
    if (log == nullptr || !log->is_active()) continue;
    logs[host.get_id()] = log;
    configurations.emplace(log->acceptor.get_configuration().generation(),
                           &log->acceptor.get_configuration());
  }
  for (const auto& [generation, configuration] : configurations)
    check_configuration(world.checker, logs, *configuration);
}

}  // namespace baton::simulation
