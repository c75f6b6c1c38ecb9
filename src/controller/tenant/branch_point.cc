#include "controller/tenant/branch_point.h"

#include "controller/tenant/tenant_deletion.h"
#include "log_client/log_reader.h"

namespace baton::controller {
namespace {

using proto::TenantRecord;

constexpr Duration kCommitTimeout = 10s;
constexpr Duration kOptionalCommitTimeout = 3s;

Task<StatusOr<Lsn>> find_end_lsn(Cluster* cluster, TenantRecord tenant, Duration timeout) {
  if (!tenant.has_history_end()) {
    co_return co_await log_client::find_current_commit_lsn(
        cluster->node.client.get(), TimelineId(tenant.timeline()), tenant.keepers(), timeout);
  }
  if (tenant.history_end().lsn() != 0) co_return Lsn(tenant.history_end().lsn());
  co_return make_error(
      StatusCode::kFailedPrecondition,
      "the last commit of tenant {:?} is unknown, because its keepers had no quorum: use --at",
      tenant.name());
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
    const StatusOr<Lsn> known_end_lsn =
        co_await find_end_lsn(cluster, source, has_point ? kOptionalCommitTimeout : kCommitTimeout);
    if (!has_point) CO_RETURN_IF_ERROR(known_end_lsn.status());
    const Lsn end_lsn = known_end_lsn.value_or(Lsn(UINT64_MAX));
    if (request.source_lsn() > end_lsn.value) {
      error.Update(make_error(StatusCode::kInvalidArgument,
                              "LSN {} is beyond the commit position {} of tenant {:?}",
                              Lsn(request.source_lsn()), end_lsn, source.name()));
      continue;
    }
    proto::CreateTimelineRequest result;
    result.set_source_timeline(source.timeline());
    result.set_source_lsn(request.has_source_lsn() ? request.source_lsn() : end_lsn.value);
    if (request.has_source_time_us()) result.set_source_time_us(request.source_time_us());
    if (source.has_history_end()) *result.mutable_retained_source() = source;
    co_return result;
  }
  co_return error;
}

Task<proto::HistoryEnd> find_history_end(Cluster* cluster, TenantRecord tenant) {
  proto::HistoryEnd end;
  end.set_lsn(
      (co_await find_end_lsn(cluster, std::move(tenant), kOptionalCommitTimeout)).value_or(Lsn()).value);
  end.set_time_us(get_unix_time_us());
  co_return end;
}

}  // namespace baton::controller
