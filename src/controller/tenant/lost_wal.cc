#include "controller/tenant/lost_wal.h"

#include "backup/object_copy.h"
#include "common/file.h"
#include "consensus/term_history.h"
#include "controller/backup/concurrency.h"
#include "log_client/log_reader.h"
#include "protocol/manifest.pb.h"

namespace baton::controller {
namespace {

using backup::WalGaps;

constexpr Duration kKeeperTimeout = 5s;
constexpr uint64_t kWalObjectBytes = 8 * kMiB;

Task<StatusOr<WalGaps>> list_retained_gaps(backup::StorePtr store, proto::TenantRecord tenant, Lsn end_lsn) {
  co_return co_await call_bucket([&]() -> StatusOr<WalGaps> {
    ASSIGN_OR_RETURN(WalGaps gaps, backup::list_wal_gaps(store, TimelineId(tenant.timeline()),
                                                         Lsn(tenant.start_lsn()), end_lsn));
    if (gaps.empty()) return gaps;
    ASSIGN_OR_RETURN(const Lsn retained_lsn, read_retained_lsn(*store, tenant));
    return backup::clip_wal_gaps(std::move(gaps), retained_lsn);
  });
}

Task<std::optional<std::string>> read_wal_range(log_client::LogReader* reader, Lsn lsn, uint64_t size_bytes) {
  std::string wal;
  while (wal.size() < size_bytes) {
    const auto chunk = co_await reader->read(lsn + wal.size(), 1s);
    if (!chunk.ok() || chunk->wal.empty()) co_return std::nullopt;
    wal.append(chunk->wal, 0, size_bytes - wal.size());
  }
  co_return wal;
}

/// Keepers trim their oldest WAL, so this begins at the end of `gap`, and bisects the first unreadable range.
Task<Status> upload_from_keepers(log_client::LogReader* reader, log_client::WalArchive archive,
                                 proto::LogState log, proto::WalGap gap) {
  if (!co_await read_wal_range(reader, Lsn(gap.end_lsn() - 1), 1)) co_return OkStatus();
  for (uint64_t size_bytes = kWalObjectBytes; size_bytes > 0 && gap.start_lsn() < gap.end_lsn();) {
    size_bytes = std::min(size_bytes, gap.end_lsn() - gap.start_lsn());
    const Lsn lsn(gap.end_lsn() - size_bytes);
    const std::optional<std::string> wal = co_await read_wal_range(reader, lsn, size_bytes);
    if (!wal) {
      size_bytes /= 2;
      continue;
    }
    const proto::TermStart& term = consensus::find_end_term(log.history(), Lsn(gap.end_lsn()));
    CO_RETURN_IF_ERROR(
        co_await call_bucket([&] { return archive.upload(lsn, *wal, {Term(term.term()), term.nonce()}); }));
    gap.set_end_lsn(lsn.value);
  }
  co_return OkStatus();
}

}  // namespace

StatusOr<Lsn> read_retained_lsn(backup::ObjectStore& store, const proto::TenantRecord& tenant) {
  proto::Manifest manifest;
  RETURN_IF_ERROR(backup::read_message(
      store, fmt::format("{}/shard-0-{}/manifest", TimelineId(tenant.timeline()), tenant.shards_size()),
      manifest));
  return Lsn(std::max(tenant.start_lsn(), manifest.cutoff_lsn()));
}

Task<StatusOr<WalGaps>> repair_lost_wal(Cluster* cluster, proto::TenantRecord tenant) {
  const backup::StorePtr store = cluster->node.object_store;
  if (!store) co_return absl::FailedPreconditionError("the controller has no object_store settings");
  const TimelineId timeline(tenant.timeline());
  CO_ASSIGN_OR_RETURN(const auto states,
                      co_await log_client::read_quorum_states(cluster->node.client.get(), timeline,
                                                              tenant.keepers(), kKeeperTimeout));
  const proto::LogState log = *std::ranges::max_element(states, {}, &proto::LogState::uploaded_lsn);
  CO_ASSIGN_OR_RETURN(const WalGaps gaps,
                      co_await list_retained_gaps(store, tenant, Lsn(log.uploaded_lsn())));
  if (gaps.empty()) co_return gaps;
  const log_client::WalArchive archive(store, timeline);
  log_client::LogReader reader(cluster->node.client.get(), archive, get_bucket_executor(), timeline,
                               tenant.keepers(), cluster->node.record.node().zone());
  for (const proto::WalGap& gap : gaps)
    CO_RETURN_IF_ERROR(co_await upload_from_keepers(&reader, archive, log, gap));
  co_return co_await list_retained_gaps(store, tenant, Lsn(log.uploaded_lsn()));
}

Task<Status> report_new_lost_wal(Cluster* cluster, proto::TenantRecord tenant, WalGaps gaps) {
  if (gaps.empty()) co_return OkStatus();
  co_return co_await call_bucket([&] {
    // A purge deletes every key of this prefix, also in release 0.2.0.
    const std::string key = fmt::format("{}/tail/lost-wal", TimelineId(tenant.timeline()));
    proto::LostWal reported;
    Status status = backup::read_message(*cluster->node.object_store, key, reported);
    if (status.ok() && backup::contains_wal_gaps({reported.gaps().begin(), reported.gaps().end()}, gaps))
      return OkStatus();
    if (is_retryable(status)) return status;
    reported.mutable_gaps()->Assign(gaps.begin(), gaps.end());
    // Without this object, the next flush only fails again.
    cluster->node.object_store->put(key, encode_stored_message(reported)).IgnoreError();
    return make_error(
        StatusCode::kDataLoss,
        "the current data of tenant {:?} is in object storage, but its WAL {} is lost, as when the bucket "
        "was replaced by an older copy. Restore points between lsn={} and this flush can fail. Restore a "
        "newer copy, or repeat the flush to continue without them",
        tenant.name(), backup::format_wal_gaps(gaps), Lsn(gaps.front().start_lsn()));
  });
}

}  // namespace baton::controller
