#include "controller/tenant/timeline_archival.h"

#include "controller/placement/placement.h"
#include "controller/recovery/surviving_pages.h"
#include "controller/tenant/archive_assessment.h"
#include "controller/tenant/deletion_records.h"
#include "controller/tenant/history_end.h"
#include "controller/tenant/tenant_flush.h"

namespace baton::controller {
namespace {

using proto::Deletion;
using proto::TenantRecord;

constexpr Duration kRequestTimeout = 3s;
/// Covers a page server's wait for its upload, and its reads of the bucket.
constexpr Duration kShardTimeout = 60s;
constexpr Duration kPreparationTimeout = 10s;

/// One round of requests to the nodes of an ended timeline.
class ArchivalAttempt {
 public:
  ArchivalAttempt(Cluster& cluster, Deletion stored) : deletion(std::move(stored)), cluster_(cluster) {}

  /// Succeeds if the history's end is stored and the bucket covers it. Nodes may still be awaited.
  Task<Status> run() {
    co_await cluster_.monitor.recheck_down_nodes();
    for (const std::string& node_id : list_storage_nodes(get_tenant())) {
      if (is_retired(cluster_, node_id)) evidence_.retired_ids.insert(node_id);
    }
    Status log_status;
    if (is_sealed()) {
      log_status = co_await store_log_end();
      // Without a keeper quorum, the page servers still upload once, so that they can be drained.
      if (!log_status.ok() && !awaits_live_pageserver()) co_return log_status;
      CO_RETURN_IF_ERROR(co_await store_owners(choose_successors_of_retired_owners()));
    }
    co_await assess_shards();
    if (is_sealed() && !assessment.new_owner_ids.empty()) {
      CO_RETURN_IF_ERROR(co_await store_owners(assessment.new_owner_ids));
      co_await assess_shards();
    }
    if (is_sealed()) CO_RETURN_IF_ERROR(co_await store_assessment());
    co_return get_tenant().history_end().lsn() == 0 ? log_status : check_coverage();
  }

  [[nodiscard]] bool is_sealed() const {
    return catalog::get_timeline_state(deletion) == proto::TIMELINE_SEALED;
  }

  Deletion deletion;
  ArchiveAssessment assessment;

 private:
  [[nodiscard]] const TenantRecord& get_tenant() const { return deletion.tenant(); }

  [[nodiscard]] bool awaits_live_pageserver() const {
    return std::ranges::any_of(list_awaited_nodes(cluster_, deletion), [&](const std::string& node_id) {
      return cluster_.is_live(node_id) && !consensus::is_listed(get_tenant().keepers(), node_id);
    });
  }

  /// A keeper outside the quorum that sealed the log has later commits if that quorum was restored from a
  /// backup.
  Task<Status> store_log_end() {
    if (get_tenant().history_end().lsn() == 0) {
      CO_ASSIGN_OR_RETURN(deletion, co_await store_history_end(&cluster_, get_tenant()));
    }
    proto::GetLogStateRequest request;
    request.set_timeline(get_tenant().timeline());
    const NodeIds keeper_ids = list_ids(consensus::list_keepers(get_tenant().keepers()));
    const auto states =
        co_await cluster_.call_live_nodes<proto::LogState>(keeper_ids, request, kRequestTimeout);
    bool has_later_commits = false;
    for (size_t index = 0; index < keeper_ids.size(); ++index) {
      if (!states[index].ok() && !absl::IsNotFound(states[index].status())) continue;
      const Lsn lsn(states[index].ok() ? states[index]->commit_lsn() : 0);
      evidence_.keeper_lsns[keeper_ids[index]] = lsn;
      has_later_commits |= lsn.value > get_tenant().history_end().lsn();
    }
    // After a failure, store_assessment raises the end to the commit position.
    if (has_later_commits)
      deletion = (co_await store_history_end(&cluster_, get_tenant())).value_or(deletion);
    co_return OkStatus();
  }

  [[nodiscard]] std::map<int, std::string> choose_successors_of_retired_owners() const {
    std::map<int, std::string> owner_ids;
    for (int index = 0; index < get_tenant().shards_size(); ++index) {
      if (!evidence_.retired_ids.contains(get_tenant().shards(index).pageservers(0))) continue;
      if (const auto node_id = find_live_pageserver(index)) owner_ids[index] = *node_id;
    }
    return owner_ids;
  }

  /// Prefers those of the shard.
  [[nodiscard]] std::optional<std::string> find_live_pageserver(int shard_index) const {
    for (const std::string& node_id : get_tenant().shards(shard_index).pageservers()) {
      if (cluster_.is_live(node_id)) return node_id;
    }
    for (const catalog::NodePtr& record : cluster_.node.catalog->list_nodes(kPageServer)) {
      if (cluster_.is_live(record->node().id())) return record->node().id();
    }
    return std::nullopt;
  }

  Task<Status> store_owners(std::map<int, std::string> owner_ids) {
    if (owner_ids.empty()) co_return OkStatus();
    CO_ASSIGN_OR_RETURN(deletion,
                        co_await modify_sealed_timeline(&cluster_, get_tenant(), [&](Deletion& current) {
                          for (const auto& [index, node_id] : owner_ids)
                            set_owner(*current.mutable_tenant()->mutable_shards(index), node_id);
                          return OkStatus();
                        }));
    co_return OkStatus();
  }

  /// The owner goes first, so that its followers need not read the WAL objects that its upload replaces.
  Task<std::vector<ShardReport>> collect_reports(int shard_index) {
    proto::ArchiveShardRequest request;
    *request.mutable_tenant() = get_tenant();
    request.set_shard_index(shard_index);
    const auto& assigned_ids = get_tenant().shards(shard_index).pageservers();
    NodeIds node_ids(assigned_ids.begin(), assigned_ids.end());
    // Any page server can read the bucket.
    if (const auto node_id = find_live_pageserver(shard_index);
        node_id && std::ranges::count(node_ids, *node_id) == 0)
      node_ids.push_back(*node_id);
    std::erase_if(node_ids,
                  [&](const std::string& node_id) { return evidence_.retired_ids.contains(node_id); });
    // A frozen node costs only the shorter timeout.
    const auto statuses = co_await cluster_.call_live_nodes<proto::NodeStatus>(
        node_ids, proto::GetNodeStatusRequest(), kRequestTimeout);
    std::vector<ShardReport> reports;
    for (size_t index = 0; index < node_ids.size(); ++index) {
      if (!statuses[index].ok()) {
        reports.push_back({node_ids[index], statuses[index].status()});
        continue;
      }
      auto coverage =
          co_await cluster_.call_node<proto::ShardCoverage>(node_ids[index], request, kShardTimeout);
      reports.push_back({node_ids[index], std::move(coverage)});
    }
    co_return reports;
  }

  Task<> assess_shards() {
    std::vector<Task<std::vector<ShardReport>>> collections;
    collections.reserve(get_tenant().shards_size());
    for (int index = 0; index < get_tenant().shards_size(); ++index)
      collections.push_back(collect_reports(index));
    evidence_.shard_reports = co_await await_all(std::move(collections));
    assessment = assess_archive(get_tenant(), evidence_);
  }

  Task<Status> store_assessment() {
    const Lsn stored_lsn(get_tenant().history_end().lsn());
    if (stored_lsn != Lsn() && assessment.end_lsn > stored_lsn) {
      SurvivingWal wal{.committed_lsn = assessment.end_lsn};
      CO_ASSIGN_OR_RETURN(deletion, co_await extend_history_end(&cluster_, get_tenant(), std::move(wal)));
    }
    const auto has_later_pages = [this](const Deletion& record) {
      const proto::HistoryEnd& end = record.tenant().history_end();
      return assessment.pages_position.lsn() > end.pages_lsn() &&
             assessment.pages_position.lsn() <= end.lsn();
    };
    if (!assessment.is_archived() && !has_later_pages(deletion) &&
        std::ranges::equal(assessment.settled_ids, deletion.settled_nodes()))
      co_return OkStatus();
    const auto apply_assessment = [&](Deletion& current) {
      proto::HistoryEnd& end = *current.mutable_tenant()->mutable_history_end();
      if (end.lsn() != 0 && Lsn(end.lsn()) != assessment.end_lsn)
        return absl::AbortedError("the history's end has changed");
      if (has_later_pages(current)) {
        end.set_pages_lsn(assessment.pages_position.lsn());
        end.set_pages_shard_index(assessment.pages_position.shard_index());
      }
      current.mutable_settled_nodes()->Assign(assessment.settled_ids.begin(), assessment.settled_ids.end());
      if (assessment.is_archived()) {
        current.set_state(proto::TIMELINE_ARCHIVED);
        current.clear_settled_nodes();
        end.clear_is_log_cold();
      }
      return OkStatus();
    };
    CO_ASSIGN_OR_RETURN(deletion, co_await modify_sealed_timeline(&cluster_, get_tenant(), apply_assessment));
    if (!is_sealed()) announce_timeline_state(&cluster_, get_tenant());
    co_return OkStatus();
  }

  [[nodiscard]] Status check_coverage() const {
    if (assessment.is_covered) return OkStatus();
    Status status =
        make_error(StatusCode::kUnavailable, "no page server has found it up to lsn={}", assessment.end_lsn);
    for (const std::vector<ShardReport>& reports : evidence_.shard_reports) {
      for (const ShardReport& report : reports) {
        if (!report.coverage.ok()) {
          status = report.coverage.status();
        } else if (report.coverage->is_later_wal_lost()) {
          status = make_error(StatusCode::kUnavailable, "{} finds no WAL from lsn={}", report.node_id,
                              Lsn(report.coverage->local_lsn()));
        }
      }
    }
    return add_context(status, fmt::format("object storage may lack timeline {} of tenant {:?}",
                                           TimelineId(get_tenant().timeline()), get_tenant().name()));
  }

  Cluster& cluster_;
  ArchiveEvidence evidence_;
};

Task<Status> attempt_preparation(Cluster* cluster, TenantRecord* tenant) {
  CO_ASSIGN_OR_RETURN(const std::optional<Deletion> deletion, co_await read_deletion(cluster, *tenant));
  CO_RETURN_IF_ERROR(check_not_purged(deletion, *tenant));
  // A history from a backup has had no nodes in this cluster.
  if (!deletion->tenant().has_keepers()) co_return OkStatus();
  ArchivalAttempt attempt(*cluster, *deletion);
  const Status status = co_await attempt.run();
  *tenant = attempt.deletion.tenant();
  CO_RETURN_IF_ERROR(status);
  // Every quorum of a warm log has all acknowledged commits.
  if (!attempt.is_sealed() || !tenant->history_end().is_log_cold()) co_return OkStatus();
  co_return make_error(
      StatusCode::kUnavailable,
      "{} may have later commits of tenant {:?}; start these nodes, or drain them if their disks "
      "are lost",
      fmt::join(attempt.assessment.silent_ids, ", "), tenant->name());
}

Task<> send_state_check(Cluster* cluster, std::string node_id, uint64_t timeline) {
  proto::CheckTimelineStateRequest request;
  request.set_timeline(timeline);
  (co_await cluster->call_node<proto::Empty>(node_id, request, kRequestTimeout)).IgnoreError();
}

}  // namespace

bool is_retired(const Cluster& cluster, const std::string& node_id) {
  const catalog::NodePtr record = cluster.node.catalog->find_node(node_id);
  return !record || (record->is_retired() && !cluster.is_live(node_id));
}

NodeIds list_awaited_nodes(const Cluster& cluster, const Deletion& deletion) {
  NodeIds node_ids;
  if (catalog::get_timeline_state(deletion) != proto::TIMELINE_SEALED) return node_ids;
  for (const std::string& node_id : list_storage_nodes(deletion.tenant())) {
    if (std::ranges::count(deletion.settled_nodes(), node_id) == 0 && !is_retired(cluster, node_id))
      node_ids.push_back(node_id);
  }
  return node_ids;
}

Task<StatusOr<Deletion>> archive_timeline(Cluster* cluster, Deletion deletion) {
  const NodeIds awaited_ids = list_awaited_nodes(*cluster, deletion);
  if (!awaited_ids.empty() && std::ranges::none_of(awaited_ids, std::bind_front(&Cluster::is_live, cluster)))
    co_return deletion;
  ArchivalAttempt attempt(*cluster, std::move(deletion));
  CO_RETURN_IF_ERROR(co_await attempt.run());
  co_return attempt.deletion;
}

Task<Status> prepare_ended_timeline(Cluster* cluster, TenantRecord* tenant) {
  const Status status = co_await attempt_preparation(cluster, tenant);
  // Only the page servers' uploads are worth a wait.
  if (!is_retryable(status) || tenant->history_end().lsn() == 0) co_return status;
  co_return co_await retry_until(Clock::now() + kPreparationTimeout,
                                 std::bind_front(attempt_preparation, cluster, tenant));
}

void announce_timeline_state(Cluster* cluster, const TenantRecord& tenant) {
  for (const std::string& node_id : list_storage_nodes(tenant)) {
    if (!consensus::is_listed(tenant.keepers(), node_id))
      spawn(cluster->node.executor, send_state_check(cluster, node_id, tenant.timeline()));
  }
}

}  // namespace baton::controller
