#include "controller/tenant/lost_wal.h"

#include "backup/object_copy.h"
#include "controller/backup/concurrency.h"
#include "log_client/log_reader.h"
#include "protocol/manifest.pb.h"

namespace baton::controller {
namespace {

constexpr Duration kKeeperTimeout = 5s;

/// Blocks.
StatusOr<std::vector<proto::WalGap>> list_retained_gaps(const backup::StorePtr& store,
                                                        const proto::TenantRecord& tenant, Lsn end_lsn) {
  const TimelineId timeline(tenant.timeline());
  ASSIGN_OR_RETURN(auto gaps, backup::list_wal_gaps(store, timeline, Lsn(tenant.start_lsn()), end_lsn));
  if (gaps.empty()) return gaps;
  // Expiry advances the cutoff before it deletes WAL, so the manifest is read last.
  proto::Manifest manifest;
  RETURN_IF_ERROR(backup::read_message(
      *store, fmt::format("{}/shard-0-{}/manifest", timeline, tenant.shards_size()), manifest));
  for (proto::WalGap& gap : gaps) gap.set_start_lsn(std::max(gap.start_lsn(), manifest.cutoff_lsn()));
  std::erase_if(gaps, [](const proto::WalGap& gap) { return gap.start_lsn() >= gap.end_lsn(); });
  return gaps;
}

}  // namespace

Task<StatusOr<std::vector<proto::WalGap>>> list_lost_wal(Cluster* cluster, proto::TenantRecord tenant) {
  const backup::StorePtr store = cluster->node.object_store;
  if (!store) co_return absl::FailedPreconditionError("the controller has no object_store settings");
  CO_ASSIGN_OR_RETURN(const auto states, co_await log_client::read_quorum_states(
                                             cluster->node.client.get(), TimelineId(tenant.timeline()),
                                             tenant.keepers(), kKeeperTimeout));
  const Lsn end_lsn(std::ranges::max_element(states, {}, &proto::LogState::uploaded_lsn)->uploaded_lsn());
  co_return co_await call_bucket([&] { return list_retained_gaps(store, tenant, end_lsn); });
}

}  // namespace baton::controller
