#include "pageserver/remote/restoration.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "pageserver/remote/branch.h"
#include "pageserver/remote/family.h"
#include "pageserver/remote/generation_series.h"
#include "pageserver/remote/history.h"
#include "pageserver/remote/intact_runs.h"
#include "pageserver/remote/layer_copies.h"
#include "pageserver/remote/manifest_edit.h"

namespace baton::pageserver {
namespace {

/// Returns the layers of the current runs, and of the pending ones, which will become current.
LayerInfos list_required_layers(const proto::Manifest& manifest) {
  RunInfoList runs = get_inherited_runs(manifest.runs(), get_uploaded_lsn(manifest));
  for (const proto::PendingRun& pending : manifest.pending_runs()) *runs.Add() = pending.run();
  return list_layers(runs);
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

/// Returns those of `missing_infos` that have no copy. The others keep their names, under which branches may
/// list them.
StatusOr<LayerInfos> upload_copies(LayerStore& layers, TimelineId family, const ShardKey& key,
                                   const LayerInfos& missing_infos) {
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

/// Returns the required layers that are missing and have no copy.
StatusOr<LayerInfos> upload_missing_layers(LayerStore& layers, TimelineId family, const ShardKey& key) {
  ASSIGN_OR_RETURN(const LayerInfos missing_infos, find_missing_layers(layers.get_objects(), key));
  return upload_copies(layers, family, key, missing_infos);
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

/// Returns the greatest count below that of `key` at which its pages have a shard, or 0.
StatusOr<uint32_t> find_ancestor_count(ObjectStore& objects, const ShardKey& key) {
  for (uint32_t count = key.shard.count / 2; count > 0; count /= 2) {
    ASSIGN_OR_RETURN(const bool exists,
                     has_active_manifest(objects, {key.timeline, {key.shard.index % count, count}}));
    if (exists) return count;
  }
  return 0;
}

/// Builds a manifest with the intact runs of `known` and the history of `stored`, which ends no later.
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
    known.set_generation(generation);
    const Lsn known_start_lsn(known.runs(0).end_lsn());
    RETURN_IF_ERROR(prepend_later_history(known));
    known.mutable_runs()->DeleteSubrange(0, count_runs_in_stored_history(known));
    *known.mutable_unlinked_objects() = stored_.unlinked_objects();
    known.clear_pending_runs();
    RETURN_IF_ERROR(find_lost_layers(known.runs()));
    RunInfoList runs;
    // An upload can find that a layer's only copy is damaged.
    for (bool is_uploaded = false; !is_uploaded;) {
      ASSIGN_OR_RETURN(runs, select_restored_runs(known));
      RETURN_IF_ERROR(register_family_member(layers_.get_objects(), TimelineId(known.family()), key_));
      ASSIGN_OR_RETURN(is_uploaded, upload_layers(runs, generation));
    }
    // Readers use the manifest's runs, which therefore have no gap.
    const int first_index = std::max(find_chain_start(runs, list_chain_ranges(runs).back()),
                                     find_base_run(runs, known_start_lsn));
    known.mutable_runs()->Assign(runs.begin() + first_index, runs.end());
    runs.DeleteSubrange(first_index, runs.size() - first_index);
    RETURN_IF_ERROR(adopt_stored_history(runs, known));
    return known;
  }

 private:
  static int find_chain_start(const RunInfoList& runs, LsnRange chain) {
    const auto is_first = [&](const proto::RunInfo& run) { return Lsn(run.start_lsn()) == chain.start_lsn; };
    return static_cast<int>(std::ranges::find_if(runs, is_first) - runs.begin());
  }

  [[nodiscard]] uint64_t get_stored_history_end_lsn() const {
    return stored_.history().empty() ? 0 : stored_.history().rbegin()->end_lsn();
  }

  /// Adds the runs of the history objects of `known` that exist although the stored manifest ends before
  /// them. Layers that only those list keep their objects, because a copy would double the whole history.
  Status prepend_later_history(proto::Manifest& known) {
    proto::Manifest later;
    for (const proto::HistoryInfo& info : known.history()) {
      if (info.end_lsn() > get_stored_history_end_lsn()) *later.add_history() = info;
    }
    ASSIGN_OR_RETURN(RetainedRuns retained, read_retained_runs(layers_.get_objects(), later));
    LayerInfos absent_infos = list_layers(retained.runs);
    RETURN_IF_ERROR(erase_stored_layers(layers_.get_objects(), absent_infos));
    const absl::flat_hash_set<std::string> known_keys = get_layer_keys(known.runs());
    for (const std::string& object_key : get_layer_keys(retained.runs)) {
      if (!absent_infos.contains(object_key) && !known_keys.contains(object_key))
        stored_keys_.insert(object_key);
    }
    retained.runs.MergeFrom(known.runs());
    *known.mutable_runs() = std::move(retained.runs);
    return OkStatus();
  }

  /// Counts the runs before the first base run that no stored history object overlaps.
  [[nodiscard]] int count_runs_in_stored_history(const proto::Manifest& known) const {
    const uint64_t history_end_lsn = get_stored_history_end_lsn();
    const int last_base_index = find_base_run(known.runs(), get_uploaded_lsn(known));
    int count = 0;
    while (count < last_base_index &&
           (!known.runs(count).is_base() || known.runs(count).end_lsn() < history_end_lsn))
      ++count;
    return count;
  }

  Status find_lost_layers(const RunInfoList& runs) {
    for (const auto& [object_key, info] : list_layers(runs)) {
      if (stored_keys_.contains(object_key) || copies_.is_cached(info)) continue;
      ASSIGN_OR_RETURN(const auto copy_keys, copies_.find_object_keys(info));
      if (copy_keys.empty()) lost_ids_.insert(info.id());
    }
    return OkStatus();
  }

  /// Returns the intact chains of `known` that reach the end of the stored runs. A replica may start from
  /// them, and a relative may have no other copy of those from before a split or a branch.
  [[nodiscard]] StatusOr<RunInfoList> select_restored_runs(const proto::Manifest& known) const {
    RunInfoList runs = select_intact_runs(
        known.runs(), [&](const proto::LayerInfo& info) { return !lost_ids_.contains(info.id()); });
    const std::vector<LsnRange> chains = list_chain_ranges(runs);
    if (chains.empty() || chains.back().end_lsn != get_uploaded_lsn(known)) {
      return make_error(StatusCode::kDataLoss, "{} layers up to lsn={} are not on this page server's disk",
                        lost_ids_.size(), get_uploaded_lsn(known));
    }
    const auto first_chain = std::ranges::find_if(
        chains, [&](LsnRange chain) { return chain.end_lsn >= get_uploaded_lsn(stored_); });
    runs.DeleteSubrange(0, find_chain_start(runs, *first_chain));
    return runs;
  }

  /// Returns false after it has added a layer to `lost_ids_`.
  StatusOr<bool> upload_layers(RunInfoList& runs, uint64_t generation) {
    for (proto::RunInfo& run : runs) {
      for (proto::LayerInfo& info : *run.mutable_layers()) {
        if (stored_keys_.contains(info.object_key())) continue;
        if (!new_keys_by_id_.contains(info.id())) {
          // An object that has the old name may be about to be deleted.
          const std::string object_key =
              make_layer_key(to_string(key_), {Lsn(run.end_lsn()), generation}, info.id());
          const Status status = copies_.upload_layer(info, object_key);
          if (absl::IsDataLoss(status)) {
            lost_ids_.insert(info.id());
            return false;
          }
          RETURN_IF_ERROR(status);
          new_keys_by_id_[info.id()] = object_key;
        }
        rename_layer(info, new_keys_by_id_.at(info.id()));
      }
    }
    return true;
  }

  /// The stored runs and then `earlier_runs` precede the manifest's runs, with gaps. A branch in a gap starts
  /// from the end of the runs before it, and fails unless the WAL exists.
  Status adopt_stored_history(const RunInfoList& earlier_runs, proto::Manifest& manifest) {
    const uint64_t base_lsn = manifest.runs(0).end_lsn();
    const uint64_t restored_lsn = earlier_runs.empty() ? base_lsn : earlier_runs[0].end_lsn();
    manifest.clear_history();
    for (const proto::HistoryInfo& info : stored_.history()) {
      if (info.end_lsn() <= base_lsn) *manifest.add_history() = info;
    }
    proto::History history;
    for (const proto::RunInfo& run : stored_.runs()) {
      if (run.start_lsn() >= restored_lsn) break;
      *history.add_runs() = run;
      history.mutable_runs()->rbegin()->set_end_lsn(std::min(run.end_lsn(), restored_lsn));
    }
    const RunInfoList replaced_runs(stored_.runs().begin() + history.runs_size(), stored_.runs().end());
    unlink_layers(manifest, replaced_runs, get_unix_time_us());
    history.mutable_runs()->MergeFrom(earlier_runs);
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
  absl::flat_hash_set<uint64_t> lost_ids_;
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

  // Page servers that repair concurrently choose the same series, so the loser's uploads become orphans.
  const uint64_t generation = manifest.state() == proto::Manifest::ACTIVE
                                  ? std::max(known.generation(), manifest.generation()) + 1
                                  : get_next_series_start(known.generation());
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
  const Status error = make_error(
      StatusCode::kDataLoss,
      "{} layers of {}, such as {}, are neither in object storage nor on this page server's disk, as "
      "when the bucket was replaced by an incomplete copy. Restore those objects",
      lost_infos.size(), to_string(key), lost_infos.begin()->first);
  return add_intact_position(layers.get_objects(), key, error);
}

Status restore_history_layers(LayerStore& layers, const ShardKey& key) {
  ObjectStore& objects = layers.get_objects();
  ASSIGN_OR_RETURN(StoredManifest stored, read_active_manifest(objects, key));
  ASSIGN_OR_RETURN(const RetainedRuns earlier, read_retained_runs(objects, stored.manifest));
  LayerInfos missing_infos = list_layers(earlier.runs);
  RETURN_IF_ERROR(erase_stored_layers(objects, missing_infos));
  if (missing_infos.empty() && earlier.missing_history.empty()) return OkStatus();
  // The owner may have replaced and deleted objects since the first read.
  ASSIGN_OR_RETURN(stored, read_active_manifest(objects, key));
  ASSIGN_OR_RETURN(const RetainedRuns retained, read_retained_runs(objects, stored.manifest));
  const LayerInfos listed_infos = list_layers(retained.runs);
  std::erase_if(missing_infos, [&](const auto& entry) { return !listed_infos.contains(entry.first); });
  for (const proto::HistoryInfo& info : retained.missing_history) {
    if (std::ranges::count(earlier.missing_history, info.object_key(), &proto::HistoryInfo::object_key) == 0)
      return make_error(StatusCode::kUnavailable, "{} has just been replaced", info.object_key());
  }
  ASSIGN_OR_RETURN(const LayerInfos lost_infos,
                   upload_copies(layers, TimelineId(stored.manifest.family()), key, missing_infos));
  ASSIGN_OR_RETURN(
      const std::optional<LsnRange> range,
      find_unreadable_range(objects, key.timeline, retained, lost_infos, Lsn(stored.manifest.cutoff_lsn())));
  if (!range) return OkStatus();
  return make_error(
      StatusCode::kDataLoss,
      "the current data of {} is in object storage, but its restore points between lsn={} and lsn={} are "
      "not: "
      "{} objects, such as {}, are missing, as when the bucket was replaced by an incomplete copy. "
      "Restore those objects, or wait until that history expires",
      to_string(key), range->start_lsn, range->end_lsn, lost_infos.size() + retained.missing_history.size(),
      lost_infos.empty() ? retained.missing_history.front().object_key() : lost_infos.begin()->first);
}

Status add_intact_position(ObjectStore& objects, const ShardKey& key, const Status& error) {
  const StatusOr<proto::Manifest> manifest = read_intact_manifest(objects, key);
  if (!manifest.ok()) return error;
  const StatusOr<Lsn> lsn = find_archived_wal_end(objects, key.timeline, get_uploaded_lsn(*manifest));
  if (!lsn.ok() || *lsn < Lsn(manifest->cutoff_lsn())) return error;
  if (*lsn <= Lsn(manifest->start_lsn())) {
    return make_error(error.code(),
                      "{}. Without them, all commits from lsn={}, the timeline's start, are lost",
                      error.message(), *lsn);
  }
  return make_error(error.code(), "{}. To continue without them, branch the tenant from lsn={}",
                    error.message(), *lsn);
}

std::string_view get_lost_wal_advice(Lsn lsn, Lsn start_lsn) {
  if (lsn > start_lsn) return "Restore a newer copy of the bucket, or branch the tenant at that position";
  return "That position is the timeline's start, so a branch has none of its commits. Restore a newer copy "
         "of "
         "the bucket, or the shard's manifest if only that is missing";
}

StatusOr<bool> has_active_manifest(ObjectStore& objects, const ShardKey& key) {
  const Status status = read_active_manifest(objects, key).status();
  if (is_snapshot_missing(status)) return true;
  if (!absl::IsNotFound(status)) RETURN_IF_ERROR(status);
  return status.ok();
}

StatusOr<std::vector<ShardKey>> restore_split_shards(ObjectStore& objects, const MemberCheck& check_members,
                                                     const proto::TenantRecord& tenant) {
  const auto shard_count = static_cast<uint32_t>(tenant.shards_size());
  const TimelineId timeline(tenant.timeline());
  uint32_t max_ancestor_count = 0;
  std::vector<ShardKey> missing_keys;
  for (ShardKey key{timeline, {0, shard_count}}; key.shard.index < shard_count; ++key.shard.index) {
    ASSIGN_OR_RETURN(const bool exists, has_active_manifest(objects, key));
    if (exists) continue;
    ASSIGN_OR_RETURN(const uint32_t ancestor_count, find_ancestor_count(objects, key));
    if (ancestor_count == 0) {
      missing_keys.push_back(key);
      continue;
    }
    spdlog::warn("object storage lacks {}, so it starts again from shard_count={}", to_string(key),
                 ancestor_count);
    ASSIGN_OR_RETURN(const uint64_t generation, find_new_generation_series(objects, key));
    RETURN_IF_ERROR(create_split_shard(objects, key, shard_count / ancestor_count, generation));
    max_ancestor_count = std::max(max_ancestor_count, ancestor_count);
  }
  // Nothing else would delete them, and they hold back the expiry of layers and WAL.
  for (uint32_t count = max_ancestor_count; missing_keys.empty() && count > 0; count /= 2) {
    if (std::ranges::count(tenant.obsolete_shard_counts(), count) != 0) continue;
    // A relative that is still missing must not block this repair. The purge deletes what remains.
    if (const Status status = delete_shards(objects, check_members, timeline, count); !status.ok())
      spdlog::warn("cannot delete the shards of timeline {} with shard_count={}: {}", timeline, count,
                   status);
  }
  return missing_keys;
}

}  // namespace baton::pageserver
