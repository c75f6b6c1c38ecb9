#include "pageserver/remote/restoration.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "pageserver/remote/branch.h"
#include "pageserver/remote/family.h"
#include "pageserver/remote/history.h"
#include "pageserver/remote/layer_copies.h"
#include "pageserver/remote/manifest_edit.h"

namespace baton::pageserver {
namespace {

/// By object key.
using LayerInfos = std::map<std::string, proto::LayerInfo>;

/// Returns the layers of the current runs, and of the pending ones, which will become current.
LayerInfos list_required_layers(const proto::Manifest& manifest) {
  RunInfoList runs = get_inherited_runs(manifest.runs(), get_uploaded_lsn(manifest));
  for (const proto::PendingRun& pending : manifest.pending_runs()) *runs.Add() = pending.run();
  LayerInfos infos;
  for (const proto::RunInfo& run : runs) {
    for (const proto::LayerInfo& info : run.layers()) infos.emplace(info.object_key(), info);
  }
  return infos;
}

/// Leaves those of `infos` that have no object.
Status erase_stored_layers(ObjectStore& objects, LayerInfos& infos) {
  // Names sort by LSN, so a listing that starts at the first required one skips most of the history.
  std::map<std::string, std::string> first_keys_by_prefix;
  for (const auto& [object_key, info] : infos)
    first_keys_by_prefix.try_emplace(object_key.substr(0, object_key.rfind('/') + 1), object_key);
  for (const auto& [prefix, first_key] : first_keys_by_prefix) {
    ASSIGN_OR_RETURN(const auto listing, objects.list(prefix, first_key.substr(0, first_key.size() - 1)));
    for (const auto& object : listing) infos.erase(object.key);
  }
  return OkStatus();
}

/// Returns the required layers of the stored manifest of `key` that have no object.
StatusOr<LayerInfos> find_missing_layers(ObjectStore& objects, const ShardKey& key) {
  ASSIGN_OR_RETURN(const StoredManifest stored, read_active_manifest(objects, key));
  LayerInfos infos = list_required_layers(stored.manifest);
  RETURN_IF_ERROR(erase_stored_layers(objects, infos));
  if (infos.empty()) return infos;
  // The owner may have replaced and deleted them since the first read.
  ASSIGN_OR_RETURN(const StoredManifest later, read_active_manifest(objects, key));
  const LayerInfos later_infos = list_required_layers(later.manifest);
  std::erase_if(infos, [&](const auto& entry) { return !later_infos.contains(entry.first); });
  return infos;
}

/// Returns the missing layers that have no copy. The others keep their names, under which branches may list
/// them.
StatusOr<LayerInfos> upload_missing_layers(LayerStore& layers, TimelineId family, const ShardKey& key) {
  ASSIGN_OR_RETURN(const LayerInfos missing_infos, find_missing_layers(layers.get_objects(), key));
  LayerCopies copies(layers, family, key);
  LayerInfos lost_infos;
  for (const auto& [object_key, info] : missing_infos) {
    const Status status = copies.upload_layer(info, object_key);
    if (absl::IsDataLoss(status)) {
      lost_infos.emplace(object_key, info);
      continue;
    }
    RETURN_IF_ERROR(status);
    spdlog::warn("object storage lacked {}, which was uploaded again", object_key);
  }
  return lost_infos;
}

/// Without the member object of `key`, its relatives would delete the layers that they share with it.
Status restore_membership(ObjectStore& objects, TimelineId family, const ShardKey& key) {
  ASSIGN_OR_RETURN(const bool is_member, is_family_member(objects, family, key));
  if (is_member) return OkStatus();
  // A deletion replaces the manifest before it removes the member object.
  RETURN_IF_ERROR(read_active_manifest(objects, key).status());
  spdlog::warn("object storage lacked the member object of {}, which is written again", to_string(key));
  return register_family_member(objects, family, key);
}

/// Returns the current layers of `known` that the disk cache lacks.
LayerInfos list_uncached_layers(LayerStore& layers, proto::Manifest known) {
  known.clear_pending_runs();
  LayerInfos infos = list_required_layers(known);
  std::erase_if(infos, [&](const auto& entry) {
    return LayerStore::is_downloaded({entry.second, layers.get_cache().get_file(entry.second.id())});
  });
  return infos;
}

/// Gives the uncached layers of `known` that have no object the keys under which a relative has restored
/// them.
Status adopt_restored_keys(LayerStore& layers, proto::Manifest& known) {
  LayerInfos lost_infos = list_uncached_layers(layers, known);
  RETURN_IF_ERROR(erase_stored_layers(layers.get_objects(), lost_infos));
  if (lost_infos.empty()) return OkStatus();
  ASSIGN_OR_RETURN(auto keys_by_id, list_layer_keys_by_id(layers.get_objects(), TimelineId(known.family())));
  for (proto::RunInfo& run : *known.mutable_runs()) {
    for (proto::LayerInfo& info : *run.mutable_layers()) {
      if (!lost_infos.contains(info.object_key())) continue;
      std::set<std::string>& keys = keys_by_id[info.id()];
      keys.erase(info.object_key());
      if (!keys.empty()) rename_layer(info, *keys.begin());
    }
  }
  return OkStatus();
}

/// Gives the layers of `known` the keys that they have in `stored`, which another page server may have
/// restored.
void adopt_stored_keys(const proto::Manifest& stored, proto::Manifest& known) {
  std::map<uint64_t, std::string> keys_by_id;
  for (const proto::RunInfo& run : stored.runs()) {
    for (const proto::LayerInfo& info : run.layers()) keys_by_id[info.id()] = info.object_key();
  }
  for (proto::RunInfo& run : *known.mutable_runs()) {
    for (proto::LayerInfo& info : *run.mutable_layers()) {
      if (const auto entry = keys_by_id.find(info.id()); entry != keys_by_id.end())
        rename_layer(info, entry->second);
    }
  }
}

/// Returns the keys of the current layers of `known` that the disk cache lacks, if all of them exist and
/// other members of the family list them. Otherwise returns none.
StatusOr<std::vector<std::string>> find_inherited_layers(LayerStore& layers, const proto::Manifest& known) {
  LayerInfos infos = list_uncached_layers(layers, known);
  std::vector<std::string> keys;
  for (const auto& [object_key, info] : infos) keys.push_back(object_key);
  RETURN_IF_ERROR(erase_stored_layers(layers.get_objects(), infos));
  if (keys.empty() || !infos.empty()) return std::vector<std::string>();
  ASSIGN_OR_RETURN(const auto unlisted_keys,
                   find_unlisted_layers(layers.get_objects(), TimelineId(known.family()), keys));
  if (!unlisted_keys.empty()) keys.clear();
  return keys;
}

/// Returns false if the manifest of `key` is missing or has another state.
StatusOr<bool> has_active_manifest(ObjectStore& objects, const ShardKey& key) {
  const Status status = read_active_manifest(objects, key).status();
  if (is_snapshot_missing(status)) return true;
  if (!absl::IsNotFound(status)) RETURN_IF_ERROR(status);
  return status.ok();
}

/// Returns the greatest count below that of `key` at which its pages have a shard, or 0.
StatusOr<uint32_t> find_ancestor_count(ObjectStore& objects, const ShardKey& key) {
  for (uint32_t count = key.shard.count / 2; count > 0; count /= 2) {
    ASSIGN_OR_RETURN(const bool exists,
                     has_active_manifest(objects, {key.timeline, {key.shard.index % count, count}}));
    if (exists) return count;
  }
  return 0;
}

/// Builds a manifest with the current runs of `known` and the history of `stored`, which ends no later.
class Restoration {
 public:
  /// `stored_keys` are the layers that need no upload.
  Restoration(LayerStore& layers, TimelineId family, const ShardKey& key, const proto::Manifest& stored,
              absl::flat_hash_set<std::string> stored_keys)
      : layers_(layers),
        copies_(layers, family, key),
        key_(key),
        stored_(stored),
        stored_keys_(std::move(stored_keys)) {}

  StatusOr<proto::Manifest> build_manifest(proto::Manifest known, uint64_t generation) {
    const Lsn uploaded_lsn = get_uploaded_lsn(known);
    known.set_generation(generation);
    known.mutable_runs()->DeleteSubrange(0, find_first_restored_run(known));
    *known.mutable_unlinked_objects() = stored_.unlinked_objects();
    known.clear_pending_runs();
    ASSIGN_OR_RETURN(const size_t lost_count, count_lost_layers(known));
    if (lost_count > 0) {
      return make_error(StatusCode::kDataLoss, "{} layers up to lsn={} are not on this page server's disk",
                        lost_count, uploaded_lsn);
    }
    RETURN_IF_ERROR(register_family_member(layers_.get_objects(), TimelineId(known.family()), key_));
    for (proto::RunInfo& run : *known.mutable_runs()) RETURN_IF_ERROR(upload_layers(run, generation));
    RETURN_IF_ERROR(adopt_stored_history(known));
    return known;
  }

 private:
  [[nodiscard]] bool is_stored_or_cached(const proto::LayerInfo& info) const {
    return stored_keys_.contains(info.object_key()) || copies_.is_cached(info);
  }

  /// Returns the index of the last base run, or of an earlier one if lost runs from before a split or branch
  /// follow it. A relative may have no other copy of those.
  [[nodiscard]] int find_first_restored_run(const proto::Manifest& known) const {
    const int first_index = find_base_run(known.runs(), get_uploaded_lsn(known));
    bool has_shared_run = false;
    for (int index = first_index - 1; index >= 0; --index) {
      const proto::RunInfo& run = known.runs(index);
      if (!std::ranges::all_of(run.layers(), std::bind_front(&Restoration::is_stored_or_cached, this))) break;
      has_shared_run |=
          Lsn(run.end_lsn()) > get_uploaded_lsn(stored_) && find_run_writer(run).value_or(key_) != key_;
      if (has_shared_run && run.is_base()) return index;
    }
    return first_index;
  }

  StatusOr<size_t> count_lost_layers(const proto::Manifest& manifest) {
    size_t lost_count = 0;
    for (const auto& [object_key, info] : list_required_layers(manifest)) {
      if (is_stored_or_cached(info)) continue;
      ASSIGN_OR_RETURN(const auto copy_keys, copies_.find_object_keys(info));
      if (copy_keys.empty()) ++lost_count;
    }
    return lost_count;
  }

  Status upload_layers(proto::RunInfo& run, uint64_t generation) {
    for (proto::LayerInfo& info : *run.mutable_layers()) {
      if (stored_keys_.contains(info.object_key())) continue;
      // An object that has the old name may be about to be deleted.
      const auto [entry, is_new] = new_keys_by_id_.try_emplace(
          info.id(), make_layer_key(to_string(key_), {Lsn(run.end_lsn()), generation}, info.id()));
      if (is_new) RETURN_IF_ERROR(copies_.upload_layer(info, entry->second));
      rename_layer(info, entry->second);
    }
    return OkStatus();
  }

  /// The stored runs may end below the manifest's first run. A branch in that gap starts from their end, and
  /// fails unless the WAL exists.
  Status adopt_stored_history(proto::Manifest& manifest) {
    const uint64_t base_lsn = manifest.runs(0).end_lsn();
    manifest.clear_history();
    for (const proto::HistoryInfo& info : stored_.history()) {
      if (info.end_lsn() <= base_lsn) *manifest.add_history() = info;
    }
    proto::History history;
    for (const proto::RunInfo& run : stored_.runs()) {
      if (run.start_lsn() >= base_lsn) break;
      *history.add_runs() = run;
      history.mutable_runs()->rbegin()->set_end_lsn(std::min(run.end_lsn(), base_lsn));
    }
    if (!history.runs().empty()) {
      RETURN_IF_ERROR(
          append_history(layers_.get_objects(), key_, history, Lsn(base_lsn), manifest, get_unix_time_us()));
    }
    const uint64_t first_lsn = manifest.history().empty() ? base_lsn : manifest.history(0).start_lsn();
    manifest.set_cutoff_lsn(std::max(manifest.cutoff_lsn(), first_lsn));
    return OkStatus();
  }

  LayerStore& layers_;
  LayerCopies copies_;
  ShardKey key_;
  const proto::Manifest& stored_;
  absl::flat_hash_set<std::string> stored_keys_;
  /// Several runs can list one layer.
  std::map<uint64_t, std::string> new_keys_by_id_;
};

}  // namespace

StatusOr<proto::Manifest> restore_manifest(LayerStore& layers, const ShardKey& key, proto::Manifest known) {
  ObjectStore& objects = layers.get_objects();
  const TimelineId family(known.family());
  StatusOr<StoredManifest> stored = read_manifest_or_header(objects, to_string(key));
  std::optional<std::string> etag;
  if (absl::IsNotFound(stored.status())) {
    stored = StoredManifest();
  } else {
    RETURN_IF_ERROR(stored.status());
    etag = stored->etag;
  }
  if (stored->manifest.state() == proto::Manifest::DELETED && !stored->manifest.is_creation_aborted())
    return make_error(StatusCode::kNotFound, "{} has been deleted", to_string(key));
  if (stored->manifest.runs().empty() && etag && stored->manifest.nonce() == known.nonce()) {
    // Only the snapshot is missing, and `known` has its layers.
    ASSIGN_OR_RETURN(stored, write_manifest(objects, to_string(key), std::move(known), etag));
    return std::move(stored->manifest);
  }
  std::vector<std::string> inherited_keys;
  if (stored->manifest.state() != proto::Manifest::ACTIVE) {
    RETURN_IF_ERROR(adopt_restored_keys(layers, known));
    ASSIGN_OR_RETURN(inherited_keys, find_inherited_layers(layers, known));
  }
  if (!inherited_keys.empty()) {
    // The first search only keeps a repair that cannot succeed from blocking the family's deletions.
    ASSIGN_OR_RETURN(stored, join_family(objects, family, key));
    etag = stored->etag;
    ASSIGN_OR_RETURN(inherited_keys, find_inherited_layers(layers, known));
    if (stored->manifest.state() == proto::Manifest::ACTIVE) inherited_keys.clear();
  }
  proto::Manifest manifest = stored->manifest;
  // Another page server was faster.
  if (check_not_rolled_back(key, get_version(known), manifest).ok()) return manifest;

  const uint64_t generation = std::max(known.generation(), manifest.generation()) + 1;
  LayerInfos lost_infos;
  if (!manifest.runs().empty()) {
    ASSIGN_OR_RETURN(lost_infos, upload_missing_layers(layers, family, key));
  }
  if (get_uploaded_lsn(manifest) < get_uploaded_lsn(known) ||
      (get_uploaded_lsn(manifest) == get_uploaded_lsn(known) && !lost_infos.empty())) {
    adopt_stored_keys(manifest, known);
    absl::flat_hash_set<std::string> stored_keys = get_layer_keys(manifest.runs());
    stored_keys.insert(inherited_keys.begin(), inherited_keys.end());
    for (const auto& [object_key, info] : lost_infos) stored_keys.erase(object_key);
    ASSIGN_OR_RETURN(manifest, Restoration(layers, family, key, stored->manifest, std::move(stored_keys))
                                   .build_manifest(known, generation));
  }
  manifest.set_generation(generation);
  manifest.set_sequence(std::max(known.sequence(), stored->manifest.sequence()));
  manifest.set_owner_epoch(std::max(known.owner_epoch(), stored->manifest.owner_epoch()));
  ASSIGN_OR_RETURN(stored, write_manifest(objects, to_string(key), std::move(manifest), etag));
  return std::move(stored->manifest);
}

Status upload_cached_layers(LayerStore& layers, const ShardKey& key, proto::Manifest known) {
  known.clear_pending_runs();
  LayerCopies copies(layers, TimelineId(known.family()), key);
  const ObjectOrigin origin{get_uploaded_lsn(known), known.generation()};
  for (const auto& [object_key, info] : list_required_layers(known)) {
    if (!copies.is_cached(info)) continue;
    ASSIGN_OR_RETURN(const auto copy_keys, copies.find_object_keys(info));
    if (!copy_keys.empty()) continue;
    const Status status = copies.upload_layer(info, make_layer_key(to_string(key), origin, info.id()));
    if (!absl::IsDataLoss(status)) RETURN_IF_ERROR(status);
  }
  return OkStatus();
}

StatusOr<bool> restore_shared_runs(LayerStore& layers, const ShardKey& key, Lsn lsn) {
  ASSIGN_OR_RETURN(StoredManifest stored, read_active_manifest(layers.get_objects(), key));
  proto::Manifest& manifest = stored.manifest;
  if (get_uploaded_lsn(manifest) > lsn) return true;
  ASSIGN_OR_RETURN(*manifest.mutable_runs(),
                   find_shared_runs(layers.get_objects(), TimelineId(manifest.family()), key));
  if (get_uploaded_lsn(manifest) <= lsn) return false;
  manifest.set_sequence(manifest.sequence() + 1);
  const Status status = restore_manifest(layers, key, manifest).status();
  if (absl::IsDataLoss(status)) return false;
  RETURN_IF_ERROR(status);
  spdlog::warn("restored {} up to lsn={} from the layers of a relative", to_string(key),
               get_uploaded_lsn(manifest));
  return true;
}

Status restore_missing_layers(LayerStore& layers, const ShardKey& key) {
  ASSIGN_OR_RETURN(const StoredManifest stored, read_active_manifest(layers.get_objects(), key));
  const TimelineId family(stored.manifest.family());
  RETURN_IF_ERROR(restore_membership(layers.get_objects(), family, key));
  ASSIGN_OR_RETURN(const LayerInfos lost_infos, upload_missing_layers(layers, family, key));
  if (lost_infos.empty()) return OkStatus();
  return make_error(
      StatusCode::kDataLoss,
      "{} layers of {}, such as {}, are neither in object storage nor on this page server's disk, as "
      "when the bucket was replaced by an incomplete copy. Restore those objects",
      lost_infos.size(), to_string(key), lost_infos.begin()->first);
}

Status restore_split_shards(ObjectStore& objects, const proto::TenantRecord& tenant) {
  const auto shard_count = static_cast<uint32_t>(tenant.shards_size());
  if (shard_count < 2) return OkStatus();
  const TimelineId timeline(tenant.timeline());
  uint32_t max_ancestor_count = 0;
  bool has_all_shards = true;
  for (ShardKey key{timeline, {0, shard_count}}; key.shard.index < shard_count; ++key.shard.index) {
    ASSIGN_OR_RETURN(const bool exists, has_active_manifest(objects, key));
    if (exists) continue;
    ASSIGN_OR_RETURN(const uint32_t ancestor_count, find_ancestor_count(objects, key));
    has_all_shards &= ancestor_count != 0;
    if (ancestor_count == 0) continue;
    spdlog::warn("object storage lacks {}, so it starts again from shard_count={}", to_string(key),
                 ancestor_count);
    RETURN_IF_ERROR(create_split_shard(objects, key, shard_count / ancestor_count));
    max_ancestor_count = std::max(max_ancestor_count, ancestor_count);
  }
  // Nothing else would delete them, and they hold back the expiry of layers and WAL.
  for (uint32_t count = max_ancestor_count; has_all_shards && count > 0; count /= 2) {
    if (std::ranges::count(tenant.obsolete_shard_counts(), count) == 0)
      RETURN_IF_ERROR(delete_shards(objects, timeline, count));
  }
  return OkStatus();
}

}  // namespace baton::pageserver
