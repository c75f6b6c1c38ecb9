#include "controller/tenant/outdated_log.h"

#include <algorithm>

#include "log_client/log_reader.h"
#include "protocol/pageserver.pb.h"

namespace baton::controller {
namespace {

/// Exceeds a page server's wait for object storage.
constexpr Duration kRequestTimeout = 3s;

/// Asks the page servers of shard 0, or another one if none of them is live.
Task<std::vector<StatusOr<proto::TimelineStatus>>> read_stored_lsns(Cluster* cluster,
                                                                    proto::TenantRecord tenant) {
  proto::GetTimelineStatusRequest request;
  request.set_timeline(tenant.timeline());
  request.mutable_shard()->set_count(tenant.shards_size());
  request.set_finds_stored_lsn(true);
  const NodeIds node_ids(tenant.shards(0).pageservers().begin(), tenant.shards(0).pageservers().end());
  if (std::ranges::any_of(node_ids, std::bind_front(&Cluster::is_live, cluster)))
    co_return co_await cluster->call_live_nodes<proto::TimelineStatus>(node_ids, request, kRequestTimeout);
  const auto status =
      co_await cluster->call_any_pageserver<proto::TimelineStatus>(tenant, request, kRequestTimeout);
  co_return std::vector(1, status);
}

}  // namespace

Task<Status> check_log_is_current(Cluster* cluster, proto::TenantRecord tenant) {
  Lsn stored_lsn;
  bool is_complete = false;
  std::vector<std::string> errors;
  for (const auto& status : co_await read_stored_lsns(cluster, tenant)) {
    if (!status.ok()) {
      errors.emplace_back(status.status().message());
      continue;
    }
    // Page servers of earlier releases report only ingested_lsn.
    stored_lsn = std::max(stored_lsn, Lsn(std::max(status->stored_lsn(), status->ingested_lsn())));
    is_complete |= !status->is_stored_lsn_incomplete();
    if (status->is_stored_lsn_incomplete()) errors.emplace_back("a page server cannot read object storage");
  }
  // Every quorum has the WAL that was committed before this read.
  const auto states = co_await log_client::read_quorum_states(
      cluster->node.client.get(), TimelineId(tenant.timeline()), tenant.keepers(), kRequestTimeout);
  if (!states.ok()) co_return absl::UnavailableError(states.status().message());
  const Lsn end_lsn(std::ranges::max(*states, {}, &proto::LogState::flush_lsn).flush_lsn());
  if (stored_lsn > end_lsn) {
    co_return make_error(StatusCode::kFailedPrecondition,
                         "tenant {:?} is stored up to {}, beyond the keepers' log at lsn={}; if their "
                         "disks were restored from a backup, run `baton tenant recover`",
                         tenant.name(), stored_lsn, end_lsn);
  }
  if (is_complete) co_return OkStatus();
  co_return make_error(StatusCode::kUnavailable,
                       "cannot compare the log of tenant {:?} with its stored data: {}", tenant.name(),
                       fmt::join(errors, "; "));
}

}  // namespace baton::controller
