#include "pageserver/timeline/discarded_shard.h"

#include <spdlog/spdlog.h>

#include "catalog/timeline_records.h"
#include "common/crypto.h"
#include "log_client/wal_archive.h"
#include "pageserver/remote/manifest_edit.h"
#include "pageserver/remote/restoration.h"
#include "pageserver/timeline/tasks.h"

namespace baton::pageserver {
namespace {

using proto::TenantRecord;

constexpr Duration kMinRetryDelay = 500ms;
constexpr Duration kMaxRetryDelay = 8s;

std::filesystem::path get_discarded_directory(const Context& context) {
  return context.timeline_directory.parent_path() / "discarded";
}

/// Returns NotFound only if `timeline` is PURGED. Blocks.
StatusOr<TenantRecord> read_unpurged_record(const Context& context, TimelineId timeline) {
  ASSIGN_OR_RETURN(const catalog::TimelineRecord record,
                   catalog::read_timeline_record(*context.catalog, *context.etcd, timeline));
  if (record.state == proto::TIMELINE_PURGED)
    return make_error(StatusCode::kNotFound, "timeline {} is purged", timeline);
  if (!record.tenant) return make_error(StatusCode::kUnavailable, "timeline {} has no record", timeline);
  return *record.tenant;
}

/// Restores `key` from `known`, its own manifest or an ancestor's, unless object storage covers that.
Task<Status> repair_shard(Context* context, rpc::Client* client, TenantRecord tenant, ShardKey key,
                          proto::Manifest known) {
  const Lsn known_lsn = get_uploaded_lsn(known);
  const StatusOr<Lsn> stored_lsn = co_await context->upload_pool.run(key.timeline, [&]() -> StatusOr<Lsn> {
    ASSIGN_OR_RETURN(const StoredManifest stored, read_active_manifest(*context->objects, key));
    const Lsn lsn = get_uploaded_lsn(stored.manifest);
    if (lsn >= known_lsn) return lsn;
    return log_client::WalArchive(context->objects, key.timeline).find_intact_end(lsn);
  });
  if (!absl::IsNotFound(stored_lsn.status())) {
    CO_RETURN_IF_ERROR(stored_lsn.status());
    if (*stored_lsn >= known_lsn) co_return OkStatus();
    // Once a history's end is stored, the keepers have uploaded its WAL.
    if (tenant.history_end().lsn() == 0) {
      CO_ASSIGN_OR_RETURN(const bool has_wal, co_await can_read_wal(context, client, tenant, *stored_lsn));
      if (has_wal)
        co_return make_error(StatusCode::kUnavailable, "only keepers have the WAL from lsn={}", *stored_lsn);
    }
  }
  // A split or a purge since `tenant` was read also deletes objects, but the catalog records it first.
  CO_ASSIGN_OR_RETURN(const TenantRecord current, co_await context->upload_pool.run(key.timeline, [&] {
    return read_unpurged_record(*context, key.timeline);
  }));
  if (current.shards_size() != tenant.shards_size())
    co_return make_error(StatusCode::kUnavailable, "{} has been split", to_string(key));
  CO_ASSIGN_OR_RETURN(const proto::Manifest manifest, co_await context->upload_pool.run(key.timeline, [&] {
    return restore_manifest(context->layers, key, known);
  }));
  spdlog::error("object storage was replaced by an older copy: restored {} up to {} from a discarded shard",
                to_string(key), get_uploaded_lsn(manifest));
  context->rollback_counter.Increment();
  context->should_check_manifests = true;
  co_return OkStatus();
}

/// Repairs `key`, or the shards that splits have made of it, unless its stored manifest is `known` or later.
Task<Status> repair_successors(Context* context, rpc::Client* client, ShardKey key, proto::Manifest known) {
  const Status status = co_await context->upload_pool.run(key.timeline, [&] {
    return read_active_manifest(*context->objects, key, get_version(known)).status();
  });
  if (!is_rollback(status) && !absl::IsNotFound(status)) co_return status;
  const auto prepare_shards = [&]() -> StatusOr<TenantRecord> {
    ASSIGN_OR_RETURN(TenantRecord record, read_unpurged_record(*context, key.timeline));
    RETURN_IF_ERROR(restore_split_shards(*context->objects, context->check_members, record).status());
    return record;
  };
  CO_ASSIGN_OR_RETURN(const TenantRecord tenant,
                      co_await context->upload_pool.run(key.timeline, prepare_shards));
  const auto shard_count = static_cast<uint32_t>(tenant.shards_size());
  if (shard_count < key.shard.count) co_return OkStatus();
  known.clear_owner_epoch();
  for (uint32_t index = key.shard.index; index < shard_count; index += key.shard.count) {
    const ShardKey successor{key.timeline, {index, shard_count}};
    CO_RETURN_IF_ERROR(co_await repair_shard(context, client, tenant, successor, known));
  }
  co_return OkStatus();
}

Task<> release_files_after_repair(Context* context, rpc::Client* client, ShardKey key, proto::Manifest known,
                                  std::vector<FilePtr> files, std::filesystem::path state_path) {
  const uint64_t file_user = generate_random_id();
  for (const FilePtr& file : files) file->set_use(file_user, FileUse::kCurrent);
  ErrorLog log(key, "comparing the discarded shard with object storage");
  for (Duration delay = kMinRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    Status status = co_await repair_successors(context, client, key, known);
    if (absl::IsNotFound(status)) status = OkStatus();
    log.record_result(status);
    if (status.ok() || absl::IsDataLoss(status)) break;
    co_await sleep_for(delay);
  }
  remove_tree(state_path).IgnoreError();
  for (const FilePtr& file : files) file->release(file_user);
}

/// Returns the manifest that an upload of the local runs of `state` would have written.
proto::Manifest append_local_runs(const ShardKey& key, const proto::LocalTimeline& state) {
  proto::Manifest manifest = state.manifest();
  for (proto::RunInfo run : state.local_runs()) {
    for (proto::LayerInfo& layer : *run.mutable_layers())
      layer.set_object_key(
          make_layer_key(to_string(key), {Lsn(run.end_lsn()), manifest.generation()}, layer.id()));
    *manifest.add_runs() = std::move(run);
    *manifest.mutable_read_position() = state.read_position();
    manifest.clear_nonce();
  }
  return manifest;
}

/// Returns the retained files.
std::vector<FilePtr> retain_files(Context& context, rpc::Client& client, const ShardKey& key,
                                  const proto::LocalTimeline& state,
                                  const std::filesystem::path& state_path) {
  const proto::Manifest known = append_local_runs(key, state);
  std::vector<FilePtr> files;
  if (known.runs().empty()) {
    remove_tree(state_path).IgnoreError();
    return files;
  }
  for (const proto::RunInfo& run : get_inherited_runs(known.runs(), get_uploaded_lsn(known))) {
    for (const proto::LayerInfo& layer : run.layers()) files.push_back(context.cache.get_file(layer.id()));
  }
  spawn(client.get_executor(), release_files_after_repair(&context, &client, key, known, files, state_path));
  return files;
}

}  // namespace

void discard_shard(Context& context, rpc::Client& client, const ShardKey& key, proto::LocalTimeline state) {
  const std::filesystem::path path = get_local_state_path(context, key);
  if (state.manifest().runs().empty() && !read_message_file(path, state).ok()) state.Clear();
  const std::filesystem::path discarded_path =
      get_discarded_directory(context) / fmt::format("{:016x}", generate_random_id());
  std::error_code error;
  std::filesystem::rename(path, discarded_path, error);
  if (error) remove_tree(path).IgnoreError();
  retain_files(context, client, key, state, discarded_path);
}

Status resume_discarded_shards(Context& context, rpc::Client& client,
                               absl::flat_hash_set<uint64_t>& layer_ids) {
  const std::filesystem::path directory = get_discarded_directory(context);
  // A full disk must not prevent the start.
  if (!make_directories(directory).ok()) return OkStatus();
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    proto::LocalTimeline stored;
    if (!read_message_file(entry.path(), stored).ok()) stored.Clear();
    const ShardKey key{TimelineId(stored.timeline()), {stored.shard_index(), stored.shard_count()}};
    for (const FilePtr& file : retain_files(context, client, key, stored, entry.path()))
      layer_ids.insert(file->id);
  }
  return error ? make_errno_error(error.value(), "cannot list " + directory.string()) : OkStatus();
}

}  // namespace baton::pageserver
