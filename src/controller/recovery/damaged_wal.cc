#include "controller/recovery/damaged_wal.h"

#include "protocol/keeper_peer.pb.h"

namespace baton::controller {
namespace {

constexpr Duration kRequestTimeout = 3s;

struct LogPositions {
  Lsn uploaded_lsn;
  Lsn commit_lsn;
};

/// Returns the highest positions of all keepers.
Task<StatusOr<LogPositions>> read_positions(Cluster* cluster, NodeIds keeper_ids, uint64_t timeline) {
  proto::GetLogStateRequest request;
  request.set_timeline(timeline);
  LogPositions positions;
  for (const std::string& keeper_id : keeper_ids) {
    CO_ASSIGN_OR_RETURN(const auto state,
                        co_await cluster->call_node<proto::LogState>(keeper_id, request, kRequestTimeout));
    positions.uploaded_lsn = std::max(positions.uploaded_lsn, Lsn(state.uploaded_lsn()));
    positions.commit_lsn = std::max(positions.commit_lsn, Lsn(state.commit_lsn()));
  }
  co_return positions;
}

/// Returns the size of some intact WAL at `lsn`, or 0 if every keeper answers that it has none.
Task<StatusOr<uint64_t>> fetch_intact_bytes(Cluster* cluster, proto::TenantRecord tenant, Lsn lsn) {
  Status error;
  for (const proto::NodeAddress& keeper : consensus::list_keepers(tenant.keepers())) {
    const StatusOr<uint64_t> size_bytes =
        co_await measure_intact_wal(cluster, keeper.address(), tenant.timeline(), lsn);
    if (size_bytes.value_or(0) > 0) co_return size_bytes;
    error.Update(size_bytes.status());
  }
  CO_RETURN_IF_ERROR(error);
  co_return 0;
}

}  // namespace

Task<StatusOr<uint64_t>> measure_intact_wal(Cluster* cluster, std::string address, uint64_t timeline,
                                            Lsn lsn) {
  proto::FetchWalRequest request;
  request.set_timeline(timeline);
  request.set_start_lsn(lsn.value);
  request.set_max_bytes(kMiB);
  StatusOr<rpc::Response<proto::FetchWalReply>> response = absl::DataLossError("not fetched");
  // A read that finds damage makes the keeper drop that WAL, so the next one returns what precedes it.
  for (const TimePoint deadline = Clock::now() + kRequestTimeout;
       absl::IsDataLoss(response.status()) && Clock::now() < deadline;) {
    response = co_await cluster->node.client->call_with_payload<proto::FetchWalReply>(address, request,
                                                                                      kRequestTimeout);
  }
  if (absl::IsOutOfRange(response.status())) co_return 0;
  CO_RETURN_IF_ERROR(response.status());
  co_return response->payload.size();
}

Task<std::optional<Lsn>> find_damaged_lsn(Cluster* cluster, proto::TenantRecord tenant, Lsn lsn) {
  const NodeIds keeper_ids = list_ids(consensus::list_keepers(tenant.keepers()));
  std::optional<Lsn> end_lsn;
  // The positions are read after each fetch, because keepers upload and trim WAL at any time.
  for (bool is_missing = false;;) {
    const StatusOr<LogPositions> positions = co_await read_positions(cluster, keeper_ids, tenant.timeline());
    if (!positions.ok()) co_return std::nullopt;
    if (is_missing && lsn >= positions->uploaded_lsn) co_return lsn;
    lsn = std::max({lsn, positions->uploaded_lsn, Lsn(tenant.start_lsn())});
    end_lsn = end_lsn.value_or(positions->commit_lsn);
    if (lsn >= *end_lsn) co_return std::nullopt;
    const StatusOr<uint64_t> size_bytes = co_await fetch_intact_bytes(cluster, tenant, lsn);
    if (!size_bytes.ok()) co_return std::nullopt;
    is_missing = *size_bytes == 0;
    lsn = lsn + *size_bytes;
  }
}

}  // namespace baton::controller
