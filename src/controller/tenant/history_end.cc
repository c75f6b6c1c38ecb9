#include "controller/tenant/history_end.h"

#include "common/crypto.h"
#include "controller/tenant/deletion_records.h"
#include "controller/tenant/tenant_flush.h"
#include "controller/tenant/unlogged_relations.h"
#include "log_client/wal_archive.h"

namespace baton::controller {
namespace {

using proto::TenantRecord;

/// A longer tail does not fit into etcd, and becomes an object.
constexpr size_t kMaxStoredTailBytes = 512 * kKiB;

std::string get_tail_prefix(TimelineId timeline) { return fmt::format("{}/tail/", timeline); }

/// Runs the blocking `function(object_store::ObjectStore&)`.
template <class Function>
Task<std::invoke_result_t<Function, object_store::ObjectStore&>> call_object_store(Cluster* cluster,
                                                                                   Function function) {
  if (!cluster->node.object_store)
    co_return absl::FailedPreconditionError(
        "the history's end needs a controller with object_store settings");
  co_return co_await run_blocking(cluster->node.blocking_executor,
                                  [&] { return function(*cluster->node.object_store); });
}

/// Replaces end->tail_wal by a tail_key. Controllers that see different quorums can find different tails, so
/// each upload has its own key.
Task<Status> upload_tail(Cluster* cluster, TimelineId timeline, proto::HistoryEnd* end) {
  const std::string key = fmt::format("{}{:016x}", get_tail_prefix(timeline), generate_random_id());
  CO_RETURN_IF_ERROR(co_await call_object_store(cluster, [&](object_store::ObjectStore& store) {
    return store.put(key, encode_stored_message(*end));
  }));
  end->clear_tail_wal();
  end->set_tail_key(key);
  co_return OkStatus();
}

/// Returns the end of the archived WAL if that exceeds the sealed log's `wal`: its keepers were restored from
/// a backup, which the deletion could not detect during an outage.
Task<StatusOr<SurvivingWal>> include_archived_wal(Cluster* cluster, TimelineId timeline, SurvivingWal wal) {
  if (!cluster->node.object_store) co_return wal;
  const log_client::WalArchive archive(cluster->node.object_store, timeline);
  CO_RETURN_IF_ERROR(co_await run_blocking(cluster->node.blocking_executor, [&]() -> Status {
    ASSIGN_OR_RETURN(const auto segments, archive.list_segments(wal.committed_lsn + wal.tail.size(), 1));
    if (segments.empty()) return OkStatus();
    ASSIGN_OR_RETURN(wal.committed_lsn, archive.find_contiguous_end(segments.front().end_lsn));
    wal.tail.clear();
    return OkStatus();
  }));
  co_return wal;
}

Task<StatusOr<SurvivingWal>> decode_history_end(Cluster* cluster, proto::HistoryEnd end) {
  SurvivingWal wal{.committed_lsn = Lsn(end.lsn()), .is_log_cold = end.is_log_cold()};
  wal.sealed_position.set_lsn(end.pages_lsn());
  wal.sealed_position.set_shard_index(end.pages_shard_index());
  if (const std::string key = end.tail_key(); !key.empty()) {
    CO_ASSIGN_OR_RETURN(const object_store::Object object,
                        co_await call_object_store(
                            cluster, [&](object_store::ObjectStore& store) { return store.get(key); }));
    CO_RETURN_IF_ERROR(add_context(decode_stored_message(object.content, end), key));
  }
  wal.tail = end.tail_wal();
  co_return wal;
}

Task<StatusOr<SurvivingWal>> seal_retained_log(Cluster* cluster, TenantRecord tenant) {
  co_await save_unlogged_relations_before_sealing(cluster, tenant);
  co_return co_await seal_log(cluster, tenant);
}

}  // namespace

Task<StatusOr<proto::Deletion>> store_history_end(Cluster* cluster, TenantRecord tenant) {
  CO_ASSIGN_OR_RETURN(SurvivingWal wal, co_await seal_retained_log(cluster, tenant));
  CO_RETURN_IF_ERROR(co_await upload_log(cluster, tenant, wal.committed_lsn));
  CO_ASSIGN_OR_RETURN(wal, co_await include_archived_wal(cluster, TimelineId(tenant.timeline()), wal));
  co_return co_await extend_history_end(cluster, std::move(tenant), std::move(wal));
}

Task<StatusOr<proto::Deletion>> extend_history_end(Cluster* cluster, TenantRecord tenant, SurvivingWal wal) {
  CO_ASSIGN_OR_RETURN(const SurvivingWal known, co_await decode_history_end(cluster, tenant.history_end()));
  proto::HistoryEnd end = tenant.history_end();
  const bool is_later = wal.committed_lsn > known.committed_lsn;
  if (is_later) {
    if (known.get_end_lsn() > wal.get_end_lsn())
      wal.tail = known.tail.substr(wal.committed_lsn - known.committed_lsn);
    end.set_lsn(wal.committed_lsn.value);
    end.set_tail_wal(std::move(wal.tail));
    end.clear_tail_key();
    end.set_is_log_cold(known.is_log_cold || wal.is_log_cold);
    if (end.tail_wal().size() > kMaxStoredTailBytes)
      CO_RETURN_IF_ERROR(co_await upload_tail(cluster, TimelineId(tenant.timeline()), &end));
  }
  const auto replace_end = [&](proto::Deletion& current) {
    if (is_later && Lsn(current.tenant().history_end().lsn()) == known.committed_lsn)
      *current.mutable_tenant()->mutable_history_end() = end;
    return OkStatus();
  };
  // A tail object that the record does not name is deleted with the timeline.
  co_return co_await modify_sealed_timeline(cluster, tenant, replace_end);
}

Task<StatusOr<SurvivingWal>> read_history_end(Cluster* cluster, TenantRecord tenant) {
  proto::HistoryEnd end = tenant.history_end();
  if (end.lsn() == 0) {
    StatusOr<SurvivingWal> wal = co_await seal_retained_log(cluster, tenant);
    if (wal.ok()) co_return co_await include_archived_wal(cluster, TimelineId(tenant.timeline()), *wal);
    // Another request may have stored the end and deleted the log.
    CO_ASSIGN_OR_RETURN(const auto deletion, co_await read_deletion(cluster, tenant));
    if (deletion) end = deletion->tenant().history_end();
    if (end.lsn() == 0) co_return wal;
  }
  co_return co_await decode_history_end(cluster, end);
}

Task<Status> delete_tail_objects(Cluster* cluster, TimelineId timeline) {
  if (!cluster->node.object_store) co_return OkStatus();
  co_return co_await call_object_store(cluster, [&](object_store::ObjectStore& store) -> Status {
    ASSIGN_OR_RETURN(const auto objects, store.list(get_tail_prefix(timeline)));
    for (const object_store::ObjectInfo& object : objects) RETURN_IF_ERROR(store.remove({object.key}));
    return OkStatus();
  });
}

}  // namespace baton::controller
