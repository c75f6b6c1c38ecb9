#include "controller/tenant/branch_point.h"

#include "controller/recovery/surviving_wal.h"
#include "controller/tenant/tenant_deletion.h"
#include "log_client/log_reader.h"

namespace baton::controller {
namespace {

using proto::TenantRecord;

constexpr Duration kCommitTimeout = 10s;
constexpr Duration kOptionalCommitTimeout = 3s;

Task<StatusOr<SurvivingWal>> find_end(Cluster* cluster, TenantRecord tenant, Duration timeout) {
  const proto::HistoryEnd& end = tenant.history_end();
  if (end.lsn() != 0) co_return SurvivingWal{.committed_lsn = Lsn(end.lsn()), .tail = end.tail_wal()};
  if (tenant.has_history_end()) co_return co_await seal_log(cluster, tenant);
  CO_ASSIGN_OR_RETURN(const Lsn commit_lsn, co_await log_client::find_current_commit_lsn(
                                                cluster->node.client.get(), TimelineId(tenant.timeline()),
                                                tenant.keepers(), timeout));
  co_return SurvivingWal{.committed_lsn = commit_lsn};
}

}  // namespace

Task<StatusOr<proto::CreateTimelineRequest>> select_branch_point(Cluster* cluster, TenantRecord tenant,
                                                                 proto::CreateTenantRequest request) {
  // A page server reads only committed WAL, also from object storage. So an earlier point needs neither the
  // source's keeper quorum nor a writer that commits its tail.
  const bool has_point = request.has_source_lsn() || request.has_source_time_us();
  std::vector<TenantRecord> sources = {tenant};
  if (has_point && !tenant.former_timelines().empty()) {
    CO_ASSIGN_OR_RETURN(const auto records, co_await list_retained_records(cluster, tenant.name()));
    std::ranges::copy_if(records, std::back_inserter(sources), [&](const TenantRecord& record) {
      return std::ranges::count(tenant.former_timelines(), record.timeline()) > 0;
    });
  }
  Status error;
  for (const TenantRecord& source : sources) {
    const bool is_before_start = request.has_source_time_us()
                                     ? request.source_time_us() < source.created_at_us()
                                     : request.source_lsn() < source.start_lsn();
    // The page server explains why the oldest timeline does not have the point.
    if (is_before_start && &source != &sources.back()) continue;
    const StatusOr<SurvivingWal> known_end =
        co_await find_end(cluster, source, has_point ? kOptionalCommitTimeout : kCommitTimeout);
    if (!has_point) CO_RETURN_IF_ERROR(known_end.status());
    const SurvivingWal end = known_end.value_or(SurvivingWal{.committed_lsn = Lsn(UINT64_MAX)});
    const Lsn end_lsn = end.committed_lsn + end.tail.size();
    if (request.source_lsn() > end_lsn.value) {
      error.Update(make_error(StatusCode::kInvalidArgument,
                              "LSN {} is beyond the commit position {} of tenant {:?}",
                              Lsn(request.source_lsn()), end_lsn, source.name()));
      continue;
    }
    proto::CreateTimelineRequest result;
    result.set_source_timeline(source.timeline());
    const Lsn point_lsn = request.has_source_lsn() ? Lsn(request.source_lsn()) : end_lsn;
    result.set_source_lsn(std::min(point_lsn, end.committed_lsn).value);
    result.set_source_tail_wal(end.tail.substr(0, point_lsn.value - result.source_lsn()));
    if (request.has_source_time_us()) result.set_source_time_us(request.source_time_us());
    if (source.has_history_end()) *result.mutable_retained_source() = source;
    co_return result;
  }
  co_return error;
}

}  // namespace baton::controller
