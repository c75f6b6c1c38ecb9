#include "cli/backup/timeline_copy.h"

#include <map>

#include "common/crypto.h"
#include "common/file.h"
#include "log_client/log_reader.h"
#include "pageserver/remote/history.h"

namespace baton::cli {
namespace {

using log_client::WalArchive;
using object_store::ObjectStore;

constexpr Duration kCommitTimeout = 5s;
constexpr Duration kUploadTimeout = 60s;

/// The objects of a timeline with their sizes, which are unknown for history objects.
using ObjectSizes = std::map<std::string, std::optional<uint64_t>>;

void add_layers(const pageserver::RunInfoList& runs, ObjectSizes& sizes) {
  for (const proto::RunInfo& run : runs) {
    for (const proto::LayerInfo& layer : run.layers()) sizes[layer.object_key()] = layer.size_bytes();
  }
}

Status read_manifests(ObjectStore& objects, const proto::TenantRecord& record,
                      proto::TimelineInventory& inventory, ObjectSizes& sizes) {
  for (ShardId shard{0, static_cast<uint32_t>(record.shards_size())}; shard.index < shard.count;
       ++shard.index) {
    ASSIGN_OR_RETURN(auto stored,
                     pageserver::read_active_manifest(objects, {TimelineId(record.timeline()), shard}));
    proto::Manifest& manifest = *inventory.add_manifests() = std::move(stored.manifest);
    manifest.clear_pending_runs();
    manifest.clear_unlinked_objects();
    add_layers(manifest.runs(), sizes);
    for (const proto::HistoryInfo& info : manifest.history()) {
      ASSIGN_OR_RETURN(const proto::History history, pageserver::read_history(objects, info.object_key()));
      sizes[info.object_key()] = std::nullopt;
      add_layers(history.runs(), sizes);
    }
  }
  return OkStatus();
}

/// Returns a position above every acknowledged commit, once object storage has the WAL up to it.
Task<StatusOr<Lsn>> upload_committed_wal(rpc::Client* client, proto::TenantRecord record) {
  if (record.history_end().lsn() != 0) co_return Lsn(record.history_end().lsn());
  CO_ASSIGN_OR_RETURN(const Lsn lsn,
                      co_await log_client::find_current_commit_lsn(client, TimelineId(record.timeline()),
                                                                   record.keepers(), kCommitTimeout));
  CO_ASSIGN_OR_RETURN(const auto states,
                      co_await log_client::read_quorum_states(client, TimelineId(record.timeline()),
                                                              record.keepers(), kCommitTimeout));
  proto::UploadLogRequest request;
  request.set_timeline(record.timeline());
  request.set_lsn(lsn.value);
  Status error = absl::UnavailableError("the log's keepers have changed");
  for (const proto::NodeAddress& keeper : record.keepers().members()) {
    if (std::ranges::count(states, keeper.id(), &proto::LogState::keeper_id) == 0) continue;
    error = (co_await client->call<proto::LogState>(keeper.address(), request, kUploadTimeout)).status();
    if (error.ok()) co_return lsn;
  }
  co_return error;
}

/// Adds the WAL objects, and returns the position up to which they continue every shard's layers.
StatusOr<Lsn> list_wal(const WalArchive& archive, const proto::TimelineInventory& inventory,
                       ObjectSizes& sizes) {
  Lsn end_lsn(UINT64_MAX);
  for (const proto::Manifest& manifest : inventory.manifests())
    end_lsn = std::min(end_lsn, pageserver::get_uploaded_lsn(manifest));
  ASSIGN_OR_RETURN(const auto segments, archive.list_segments(Lsn()));
  for (const WalArchive::Segment& segment : segments) {
    sizes[archive.get_key(segment)] = WalArchive::kHeaderBytes + (segment.end_lsn - segment.start_lsn);
    if (segment.start_lsn <= end_lsn) end_lsn = std::max(end_lsn, segment.end_lsn);
  }
  return end_lsn;
}

StatusOr<size_t> copy_object(Transfer& transfer, const std::string& key, std::optional<uint64_t> size_bytes) {
  // Another member of the family may have copied it.
  if (transfer.backup.has_object(key)) return 0;
  ASSIGN_OR_RETURN(const object_store::Object object, transfer.objects->get(key));
  if (size_bytes && *size_bytes != object.content.size()) {
    return make_error(StatusCode::kDataLoss, "object {} has {} bytes instead of {}", key,
                      object.content.size(), *size_bytes);
  }
  RETURN_IF_ERROR(transfer.backup.write_object(key, object.content));
  return object.content.size();
}

}  // namespace

Task<StatusOr<TimelineCopy>> copy_timeline(Transfer* transfer, proto::TenantRecord record) {
  const TimelineId timeline(record.timeline());
  proto::TimelineInventory inventory;
  ObjectSizes sizes;
  // The manifests are read first, so that the WAL reaches the end of each.
  CO_RETURN_IF_ERROR(co_await transfer->run_job(
      [&] { return read_manifests(*transfer->objects, record, inventory, sizes); }));
  const StatusOr<Lsn> commit_lsn = co_await upload_committed_wal(&transfer->cluster.get_client(), record);
  CO_ASSIGN_OR_RETURN(Lsn end_lsn, co_await transfer->run_job([&] {
    return list_wal(WalArchive(transfer->objects, timeline), inventory, sizes);
  }));
  Lsn min_end_lsn = commit_lsn.value_or(Lsn());
  for (const proto::Manifest& manifest : inventory.manifests())
    min_end_lsn = std::max(min_end_lsn, Lsn(manifest.cutoff_lsn()));
  if (end_lsn < min_end_lsn)
    co_return make_error(StatusCode::kNotFound, "object storage lacks WAL between {} and {}", end_lsn,
                         min_end_lsn);

  TimelineCopy copy;
  std::vector<std::string> missing_keys;
  for (const auto& [key, size_bytes] : sizes) {
    copy.object_keys.push_back(key);
    inventory.add_object_keys(key);
    if (!transfer->backup.has_object(key)) missing_keys.push_back(key);
  }
  // The newest layers go first, because compaction replaces them soonest.
  std::ranges::reverse(missing_keys);
  std::ranges::stable_partition(
      missing_keys, [](const std::string& key) { return key.find("/wal/") == std::string::npos; });
  CO_RETURN_IF_ERROR(co_await transfer->copy_objects(std::move(missing_keys), [&](const std::string& key) {
    return copy_object(*transfer, key, sizes.at(key));
  }));

  const std::string content = encode_stored_message(inventory);
  const std::string key = fmt::format("{}/inventory-{:.32}", timeline, encode_hex(compute_sha256(content)));
  if (!transfer->backup.has_object(key))
    CO_RETURN_IF_ERROR(
        co_await transfer->run_job([&] { return transfer->backup.write_object(key, content); }));
  copy.entry.set_inventory_key(key);
  copy.entry.set_end_lsn(end_lsn.value);
  record.clear_abandoned_record();
  record.clear_pending_successor();
  // No writer commits the tail of a retained history; a later run finds it in the record.
  if (!record.has_history_end())
    copy.staleness =
        add_context(commit_lsn.status(), fmt::format("the copy may lack commits after {}", end_lsn));
  *copy.entry.mutable_record() = std::move(record);
  co_return copy;
}

}  // namespace baton::cli
