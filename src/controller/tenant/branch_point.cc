#include "controller/tenant/branch_point.h"

#include <absl/time/time.h>

#include <ranges>

#include "common/cluster_time.h"
#include "consensus/swap_policy.h"
#include "controller/tenant/deletion_records.h"
#include "controller/tenant/history_end.h"
#include "controller/tenant/outdated_log.h"
#include "controller/tenant/timeline_archival.h"
#include "log_client/log_reader.h"
#include "protocol/agent.pb.h"
#include "wal/segment.h"

namespace baton::controller {
namespace {

using proto::TenantRecord;

constexpr Duration kCommitTimeout = 10s;
constexpr Duration kOptionalCommitTimeout = 3s;
constexpr Duration kLogCheckTimeout = 20s;
/// How far the clock of a client or a compute may be ahead of the cluster's.
constexpr Duration kMaxClockDifference = 5s;
constexpr Lsn kUnknownEndLsn(UINT64_MAX);

/// The tenant's own record and the retained records of its former timelines.
using RecordsByTimeline = std::map<uint64_t, TenantRecord>;

struct Source {
  TenantRecord record;
  SurvivingWal end;

  [[nodiscard]] Lsn get_end_lsn() const { return end.get_end_lsn(); }

  /// PostgreSQL's insert position includes the header of a WAL page that has no record yet.
  [[nodiscard]] bool has_reached(Lsn lsn) const {
    const Lsn page_lsn = wal::get_page_start(lsn);
    return (lsn - page_lsn <= wal::get_page_header_size(lsn) ? page_lsn : lsn) <= get_end_lsn();
  }
};

Task<StatusOr<SurvivingWal>> find_end(Cluster* cluster, TenantRecord tenant, Duration timeout) {
  if (tenant.has_history_end()) {
    const Status status = co_await prepare_ended_timeline(cluster, &tenant);
    CO_ASSIGN_OR_RETURN(SurvivingWal end, co_await read_history_end(cluster, tenant));
    // The end of a warm log is certain, and a branch fails by itself if it cannot read up to there.
    if (end.is_log_cold) CO_RETURN_IF_ERROR(status);
    co_return end;
  }
  CO_ASSIGN_OR_RETURN(const Lsn commit_lsn, co_await log_client::find_current_commit_lsn(
                                                cluster->node.client.get(), TimelineId(tenant.timeline()),
                                                tenant.keepers(), timeout));
  co_return SurvivingWal{.committed_lsn = commit_lsn};
}

/// A page server reads only committed WAL, also from object storage. So an earlier point needs neither the
/// source's keeper quorum nor a writer that commits its tail, and an end that is unknown sets no limit.
Task<Source> make_source(Cluster* cluster, TenantRecord record) {
  const StatusOr<SurvivingWal> end = co_await find_end(cluster, record, kOptionalCommitTimeout);
  co_return Source{std::move(record), end.value_or(SurvivingWal{.committed_lsn = kUnknownEndLsn})};
}

/// Has a live primary of `tenant` commit the WAL of its open transactions.
Task<Status> flush_primary_wal(Cluster* cluster, TenantRecord tenant) {
  CO_ASSIGN_OR_RETURN(const auto view, co_await cluster->read_quorum_view(tenant, kOptionalCommitTimeout));
  const proto::Writer* writer = consensus::find_ready_writer(view);
  if (writer == nullptr) co_return OkStatus();
  proto::FlushWalRequest request;
  request.set_timeline(tenant.timeline());
  co_return (co_await cluster->call_node<proto::Empty>(writer->agent_id(), request, kOptionalCommitTimeout))
      .status();
}

Status make_gap_error(const TenantRecord& tenant, uint64_t timeline) {
  return make_error(
      StatusCode::kOutOfRange,
      "the point is before the retained history of tenant {:?}: its former timeline {} has expired "
      "or was replaced by a recovery",
      tenant.name(), TimelineId(timeline));
}

/// The state at `time_us` is unknown while transactions can still end before it.
Task<Status> wait_until_past(int64_t time_us) {
  const int64_t now_us = get_cluster_time_us();
  if (time_us > now_us + kMaxClockDifference / 1us) {
    const auto format_time = [](int64_t unix_time_us) {
      return absl::FormatTime(absl::RFC3339_sec, absl::FromUnixMicros(unix_time_us), absl::UTCTimeZone());
    };
    co_return make_error(StatusCode::kInvalidArgument, "the point {} is in the future: the time is {}",
                         format_time(time_us), format_time(now_us));
  }
  if (time_us > now_us) co_await sleep_for(std::chrono::microseconds(time_us - now_us));
  co_return OkStatus();
}

/// The page server explains why the oldest timeline does not have an earlier time.
Task<StatusOr<Source>> select_by_time(Cluster* cluster, TenantRecord tenant, RecordsByTimeline records,
                                      int64_t time_us) {
  const TenantRecord* record = &tenant;
  for (const uint64_t timeline : std::views::reverse(tenant.former_timelines())) {
    if (time_us >= record->created_at_us()) break;
    if (!records.contains(timeline)) co_return make_gap_error(tenant, timeline);
    record = &records.at(timeline);
  }
  co_return co_await make_source(cluster, *record);
}

/// For a `child` without an entry in parent_timelines: returns the only former timeline that wrote `lsn`.
Task<StatusOr<Source>> select_without_parent(Cluster* cluster, TenantRecord child, RecordsByTimeline records,
                                             Lsn lsn) {
  std::vector<Source> sources;
  for (const uint64_t timeline : child.former_timelines()) {
    if (!records.contains(timeline)) co_return make_gap_error(child, timeline);
    const bool is_oldest = records.at(timeline).former_timelines().empty();
    if (lsn < Lsn(records.at(timeline).start_lsn()) && !is_oldest) continue;
    Source source = co_await make_source(cluster, records.at(timeline));
    if (source.has_reached(lsn)) sources.push_back(std::move(source));
  }
  if (sources.size() == 1) co_return std::move(sources.front());
  co_return make_error(
      StatusCode::kOutOfRange,
      "{} timelines that an earlier release replaced in tenant {:?} contain LSN {}; pass a time",
      sources.size(), child.name(), lsn);
}

/// Returns the ancestor of `source` that wrote `lsn`, or `source` itself.
Task<StatusOr<Source>> select_ancestor(Cluster* cluster, Source source, RecordsByTimeline records, Lsn lsn) {
  const TenantRecord* record = &source.record;
  while (lsn < Lsn(record->start_lsn()) && !record->former_timelines().empty()) {
    const auto parent = record->parent_timelines().find(record->timeline());
    if (parent == record->parent_timelines().end())
      co_return co_await select_without_parent(cluster, *record, records, lsn);
    if (!records.contains(parent->second)) co_return make_gap_error(*record, parent->second);
    record = &records.at(parent->second);
  }
  if (record == &source.record) co_return source;
  co_return co_await make_source(cluster, *record);
}

Task<StatusOr<Source>> select_by_lsn(Cluster* cluster, TenantRecord tenant, RecordsByTimeline records,
                                     Lsn lsn) {
  std::vector<uint64_t> timelines = {tenant.timeline()};
  timelines.insert(timelines.end(), tenant.former_timelines().rbegin(), tenant.former_timelines().rend());
  Status error;
  for (const uint64_t timeline : timelines) {
    if (!records.contains(timeline)) break;
    Source source = co_await make_source(cluster, records.at(timeline));
    // A position that the primary has reported belongs to its timeline, although it may not be committed yet.
    if (!source.has_reached(lsn) && !source.record.has_history_end()) {
      const Status status = co_await retry_until(Clock::now() + kCommitTimeout,
                                                 std::bind_front(flush_primary_wal, cluster, source.record));
      CO_RETURN_IF_ERROR(add_context(
          status,
          fmt::format(
              "LSN {} is beyond the commit position {} of tenant {:?}, whose primary may have reached it",
              lsn, source.get_end_lsn(), tenant.name())));
      source = co_await make_source(cluster, source.record);
    }
    if (source.has_reached(lsn)) co_return co_await select_ancestor(cluster, std::move(source), records, lsn);
    error.Update(make_error(StatusCode::kInvalidArgument,
                            "LSN {} is beyond the commit position {} of tenant {:?}", lsn,
                            source.get_end_lsn(), tenant.name()));
  }
  co_return error;
}

Task<StatusOr<Source>> select_source(Cluster* cluster, TenantRecord tenant,
                                     proto::CreateTenantRequest request) {
  if (!request.has_source_lsn() && !request.has_source_time_us()) {
    CO_ASSIGN_OR_RETURN(SurvivingWal end, co_await find_end(cluster, tenant, kCommitTimeout));
    co_return Source{std::move(tenant), std::move(end)};
  }
  RecordsByTimeline records = {{tenant.timeline(), tenant}};
  if (!tenant.former_timelines().empty()) {
    CO_ASSIGN_OR_RETURN(const auto retained_records, co_await list_retained_records(cluster, tenant));
    for (const TenantRecord& record : retained_records) records.emplace(record.timeline(), record);
  }
  if (request.has_source_time_us())
    co_return co_await select_by_time(cluster, tenant, records, request.source_time_us());
  co_return co_await select_by_lsn(cluster, tenant, records, Lsn(request.source_lsn()));
}

/// Each attempt rereads the placement. A timeline that was replaced meanwhile has been checked by that
/// request.
Task<Status> check_source_log(Cluster* cluster, TenantRecord tenant) {
  co_return co_await retry_until(Clock::now() + kLogCheckTimeout, [&]() -> Task<Status> {
    const StatusOr<TenantRecord> current = co_await cluster->read_active_tenant(tenant.name());
    if (!current.ok()) co_return absl::IsNotFound(current.status()) ? OkStatus() : current.status();
    if (current->timeline() != tenant.timeline()) co_return OkStatus();
    co_return co_await check_log_is_current(cluster, *current);
  });
}

/// Returns whether a longer log of the active `tenant` could have changed the point of `request`.
bool depends_on_log_end(const TenantRecord& tenant, const proto::CreateTenantRequest& request,
                        const Source& source) {
  if (tenant.has_history_end()) return false;
  if (source.record.timeline() != tenant.timeline())
    return request.has_source_lsn() && request.source_lsn() >= tenant.start_lsn();
  return !request.has_source_lsn() && source.end.committed_lsn != kUnknownEndLsn;
}

}  // namespace

Task<StatusOr<proto::CreateTimelineRequest>> select_branch_point(Cluster* cluster, TenantRecord tenant,
                                                                 proto::CreateTenantRequest request) {
  if (request.has_source_time_us()) CO_RETURN_IF_ERROR(co_await wait_until_past(request.source_time_us()));
  CO_ASSIGN_OR_RETURN(Source source, co_await select_source(cluster, tenant, request));
  if (depends_on_log_end(tenant, request, source)) {
    const Status status = co_await check_source_log(cluster, tenant);
    if (absl::IsFailedPrecondition(status) && request.has_source_time_us()) {
      source.end.committed_lsn = kUnknownEndLsn;
    } else {
      CO_RETURN_IF_ERROR(status);
    }
  }
  proto::CreateTimelineRequest result;
  result.set_source_timeline(source.record.timeline());
  const Lsn point_lsn = request.has_source_lsn() ? Lsn(request.source_lsn()) : source.get_end_lsn();
  result.set_source_lsn(std::min(point_lsn, source.end.committed_lsn).value);
  result.set_source_tail_wal(source.end.tail.substr(0, point_lsn.value - result.source_lsn()));
  if (request.has_source_time_us()) {
    result.set_source_time_us(request.source_time_us());
  } else if (source.end.sealed_position.lsn() <= result.source_lsn()) {
    *result.mutable_source_sealed_position() = source.end.sealed_position;
  }
  if (source.record.has_history_end()) *result.mutable_retained_source() = source.record;
  co_return result;
}

}  // namespace baton::controller
