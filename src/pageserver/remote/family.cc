#include "pageserver/remote/family.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <array>
#include <set>

#include "common/cluster_time.h"
#include "common/units.h"
#include "pageserver/remote/generation_series.h"
#include "pageserver/remote/history.h"
#include "pageserver/remote/manifest_edit.h"

namespace baton::pageserver {
namespace {

constexpr int kMaxTombstoneAttempts = 20;
/// Far above the controller's timeouts of a branch and a split.
constexpr std::chrono::microseconds kMaxCreationDuration = std::chrono::minutes(30);

std::string get_family_prefix(TimelineId family) { return fmt::format("{}/family/", family); }

std::string get_member_key(TimelineId family, const ShardKey& member) {
  return get_family_prefix(family) + to_string(member) + "-member";
}

StatusOr<std::set<ShardKey>> list_members(ObjectStore& objects, TimelineId family,
                                          const std::string& member_prefix) {
  const std::string prefix = get_family_prefix(family);
  ASSIGN_OR_RETURN(const auto listing, objects.list(prefix + member_prefix));
  std::set<ShardKey> members;
  for (const auto& object : listing) {
    if (const auto member = parse_shard_key(object.key.substr(prefix.size()))) members.insert(*member);
  }
  return members;
}

/// Lists the shards of `timeline` that have any object.
StatusOr<std::set<ShardKey>> list_shards(ObjectStore& objects, TimelineId timeline) {
  ASSIGN_OR_RETURN(const auto listing, objects.list(fmt::format("{}/shard-", timeline)));
  std::set<ShardKey> shards;
  for (const auto& object : listing) {
    if (const auto shard = parse_shard_key(object.key)) shards.insert(*shard);
  }
  return shards;
}

/// Returns nullopt for a member that has been deleted. Aborts a creation that started before
/// `cutoff_time_us`.
StatusOr<std::optional<proto::Manifest>> read_member_manifest(ObjectStore& objects, const ShardKey& member,
                                                              int64_t cutoff_time_us) {
  auto stored = read_manifest(objects, to_string(member));
  if (absl::IsNotFound(stored.status())) return std::nullopt;
  RETURN_IF_ERROR(stored.status());
  if (stored->manifest.state() == proto::Manifest::CREATING) {
    if (stored->manifest.creation_time_us() < cutoff_time_us) {
      stored->manifest.set_state(proto::Manifest::DELETED);
      stored->manifest.set_is_creation_aborted(true);
      if (write_manifest(objects, to_string(member), stored->manifest, stored->etag).ok())
        return std::nullopt;
    }
    return make_error(StatusCode::kUnavailable, "{} is being created from a related timeline",
                      to_string(member));
  }
  if (stored->manifest.state() == proto::Manifest::DELETED) return std::nullopt;
  return std::move(stored->manifest);
}

/// Visits the manifest of each ACTIVE member whose name starts with `member_prefix`. A member may pass what
/// it needs to a new member and then drop it, so the listing is repeated until it shows no unvisited member.
/// Returns the ACTIVE members.
StatusOr<std::set<ShardKey>> visit_member_manifests(
    ObjectStore& objects, TimelineId family, const std::string& member_prefix, int64_t cutoff_time_us,
    absl::FunctionRef<Status(const ShardKey&, const proto::Manifest&)> visit) {
  std::set<ShardKey> visited_members;
  std::set<ShardKey> active_members;
  for (bool has_new_member = true; has_new_member;) {
    has_new_member = false;
    ASSIGN_OR_RETURN(const std::set<ShardKey> members, list_members(objects, family, member_prefix));
    for (const ShardKey& member : members) {
      if (!visited_members.insert(member).second) continue;
      has_new_member = true;
      ASSIGN_OR_RETURN(const auto manifest, read_member_manifest(objects, member, cutoff_time_us));
      if (!manifest) continue;
      active_members.insert(member);
      RETURN_IF_ERROR(visit(member, *manifest));
    }
  }
  return active_members;
}

/// Unlike visit_member_manifests, lists the members once and ignores those in state CREATING.
StatusOr<std::set<ShardKey>> visit_active_manifests(ObjectStore& objects, TimelineId family,
                                                    absl::FunctionRef<Status(const proto::Manifest&)> visit) {
  ASSIGN_OR_RETURN(const std::set<ShardKey> members, list_members(objects, family, {}));
  std::set<ShardKey> active_members;
  for (const ShardKey& member : members) {
    const StatusOr<StoredManifest> stored = read_active_manifest(objects, member);
    if (absl::IsNotFound(stored.status()) || is_snapshot_missing(stored.status())) continue;
    RETURN_IF_ERROR(stored.status());
    active_members.insert(member);
    RETURN_IF_ERROR(visit(stored->manifest));
  }
  return active_members;
}

/// Lists the layers and history objects.
StatusOr<std::vector<std::string>> list_uploads(ObjectStore& objects, const ShardKey& member) {
  ASSIGN_OR_RETURN(const auto listing, objects.list(to_string(member) + "/"));
  std::vector<std::string> keys;
  for (const auto& object : listing) {
    if (object.key != get_manifest_key(to_string(member))) keys.push_back(object.key);
  }
  return keys;
}

/// Returns whether an earlier manifest of `member`, whose current one has `generation`, may list the object
/// although the current one never has: one of an earlier series, or of a shard that it was split from.
bool may_belong_to_missing_manifest(const std::string& object_key, const ShardKey& member,
                                    uint64_t generation) {
  const std::optional<ShardKey> writer = parse_shard_key(object_key);
  if (get_series_start(generation) == 0 || !writer || writer->timeline != member.timeline) return false;
  if (*writer == member) return parse_object_origin(object_key).generation < get_series_start(generation);
  return writer->shard.count != 0 && writer->shard.count < member.shard.count &&
         member.shard.index % writer->shard.count == writer->shard.index;
}

bool has_unlinked_all(const proto::Manifest& manifest, const std::vector<std::string>& keys) {
  absl::flat_hash_set<std::string_view> unlinked_keys;
  for (const proto::UnlinkedObject& object : manifest.unlinked_objects()) unlinked_keys.insert(object.key());
  return std::ranges::all_of(keys, [&](const std::string& key) { return unlinked_keys.contains(key); });
}

/// The objects of one deletion, from which those that a member lists are withdrawn.
class DeletionCandidates {
 public:
  explicit DeletionCandidates(ObjectStore& objects) : objects_(objects) {}

  /// A history object brings its layers.
  Status add_object(const std::string& key) {
    add_key(key);
    if (!is_history_key(key)) return OkStatus();
    const StatusOr<proto::History> history = read_history(objects_, key);
    // Whoever deleted it had dealt with its layers. Those of a damaged one become orphans.
    if (absl::IsNotFound(history.status()) || absl::IsDataLoss(history.status())) return OkStatus();
    RETURN_IF_ERROR(history.status());
    for (const std::string& layer_key : get_layer_keys(history->runs())) {
      if (!is_template_object(layer_key)) add_key(layer_key);
    }
    return OkStatus();
  }

  /// Reads only the history objects whose layers have the LSN of a candidate.
  Status withdraw_references(const proto::Manifest& manifest) {
    for (const std::string& key : get_object_keys(manifest)) withdraw_key(key);
    for (const proto::HistoryInfo& info : manifest.history()) {
      const auto lsn = layer_lsns_.lower_bound(info.min_layer_lsn());
      if (lsn == layer_lsns_.end() || *lsn > info.max_layer_lsn()) continue;
      if (!visited_history_keys_.insert(info.object_key()).second) continue;
      // If the member has just replaced it, this fails, and the deletion is retried.
      const StatusOr<proto::History> history = read_history(objects_, info.object_key());
      if (!history.ok()) return make_error(StatusCode::kUnavailable, "{}", history.status());
      for (const std::string& key : get_layer_keys(history->runs())) withdraw_key(key);
    }
    return OkStatus();
  }

  /// The objects stay until the purge of `member`, whose deletion lists them.
  void withdraw_objects_of_missing_manifest(const ShardKey& member, uint64_t generation) {
    std::erase_if(keys_, [&](const std::string& key) {
      return may_belong_to_missing_manifest(key, member, generation);
    });
  }

  /// Makes the withdrawn layers candidates again and returns true, if there are any and a history object is
  /// to be deleted.
  bool restore_withdrawn_layers() {
    if (withdrawn_layer_keys_.empty() || std::ranges::none_of(keys_, is_history_key)) return false;
    keys_.merge(withdrawn_layer_keys_);
    visited_history_keys_.clear();
    return true;
  }

  [[nodiscard]] const std::set<std::string>& get_keys() const { return keys_; }

  /// History objects go last, so that a repetition finds their layers again.
  Status remove_objects() {
    std::array<std::vector<std::string>, 2> batches;
    for (const std::string& key : keys_) batches[is_history_key(key) ? 1 : 0].push_back(key);
    for (const auto& keys : batches) {
      if (!keys.empty()) RETURN_IF_ERROR(objects_.remove(keys));
    }
    return OkStatus();
  }

 private:
  void add_key(const std::string& key) {
    keys_.insert(key);
    if (!is_history_key(key)) layer_lsns_.insert(parse_object_origin(key).lsn.value);
  }

  void withdraw_key(const std::string& key) {
    if (keys_.erase(key) != 0 && !is_history_key(key)) withdrawn_layer_keys_.insert(key);
  }

  ObjectStore& objects_;
  std::set<std::string> keys_;
  std::set<std::string> withdrawn_layer_keys_;
  std::set<uint64_t> layer_lsns_;
  absl::flat_hash_set<std::string> visited_history_keys_;
};

/// Unlinks every run, which also fences the owner.
StatusOr<proto::Manifest> write_tombstone(ObjectStore& objects, const ShardKey& member) {
  for (int attempt = 0; attempt < kMaxTombstoneAttempts; ++attempt) {
    ASSIGN_OR_RETURN(StoredManifest stored, read_manifest_or_header(objects, to_string(member)));
    if (stored.manifest.state() == proto::Manifest::DELETED && !stored.manifest.is_creation_aborted())
      return std::move(stored.manifest);
    stored.manifest.set_state(proto::Manifest::DELETED);
    stored.manifest.clear_is_creation_aborted();
    unlink_runs(stored.manifest, 0, stored.manifest.runs_size(), get_unix_time_us());
    unlink_history(stored.manifest, stored.manifest.history_size(), get_unix_time_us());
    stored.manifest.clear_pending_runs();
    Status status = write_manifest(objects, to_string(member), stored.manifest, stored.etag).status();
    if (status.ok()) return std::move(stored.manifest);
    if (!absl::IsFailedPrecondition(status)) return status;
  }
  return make_error(StatusCode::kUnavailable, "the manifest of {} keeps changing", to_string(member));
}

}  // namespace

int64_t get_creation_cutoff_time_us() { return get_cluster_time_us() - kMaxCreationDuration.count(); }

Status register_family_member(ObjectStore& objects, TimelineId family, const ShardKey& member) {
  return objects.put(get_member_key(family, member), "");
}

StatusOr<std::set<ShardKey>> list_family_members(ObjectStore& objects, TimelineId family) {
  return list_members(objects, family, {});
}

StatusOr<StoredManifest> join_family(ObjectStore& objects, TimelineId family, const ShardKey& member) {
  proto::Manifest manifest;
  manifest.set_family(family.value);
  manifest.set_creation_time_us(get_cluster_time_us());
  auto stored = write_manifest(objects, to_string(member), manifest, std::nullopt);
  if (absl::IsFailedPrecondition(stored.status())) stored = read_manifest(objects, to_string(member));
  if (stored.ok() && stored->manifest.is_creation_aborted())
    stored = write_manifest(objects, to_string(member), manifest, stored->etag);
  RETURN_IF_ERROR(stored.status());
  if (stored->manifest.state() == proto::Manifest::DELETED) {
    return make_error(StatusCode::kFailedPrecondition, "cannot create {}: it is being deleted",
                      to_string(member));
  }
  RETURN_IF_ERROR(register_family_member(objects, family, member));
  return stored;
}

StatusOr<Inheritance> start_inheritance(ObjectStore& objects, const ShardKey& child, const ShardKey& parent) {
  ASSIGN_OR_RETURN(const StoredManifest earlier_parent, read_active_manifest(objects, parent));
  ASSIGN_OR_RETURN(StoredManifest stored,
                   join_family(objects, TimelineId(earlier_parent.manifest.family()), child));
  // Only a manifest that was read after joining lists objects that are safe from deletion.
  ASSIGN_OR_RETURN(StoredManifest current_parent, read_active_manifest(objects, parent));
  return Inheritance{std::move(stored), std::move(current_parent.manifest)};
}

StatusOr<StoredManifest> activate_manifest(ObjectStore& objects, const ShardKey& key, StoredManifest stored) {
  stored.manifest.set_state(proto::Manifest::ACTIVE);
  stored.manifest.clear_creation_time_us();
  auto result = write_manifest(objects, to_string(key), std::move(stored.manifest), stored.etag);
  return absl::IsFailedPrecondition(result.status()) ? read_active_manifest(objects, key) : result;
}

Status remove_unreferenced_objects(ObjectStore& objects, const MemberCheck& check_members, TimelineId family,
                                   const std::vector<std::string>& keys, int64_t cutoff_time_us) {
  if (keys.empty()) return OkStatus();
  DeletionCandidates candidates(objects);
  for (const std::string& key : keys) RETURN_IF_ERROR(candidates.add_object(key));
  std::map<ShardKey, uint64_t> generations_by_member;
  std::optional<std::pair<ShardKey, ManifestVersion>> deleter;
  const auto withdraw_references = [&](const ShardKey& member, const proto::Manifest& manifest) {
    generations_by_member[member] = manifest.generation();
    if (has_unlinked_all(manifest, keys)) deleter.emplace(member, get_version(manifest));
    return candidates.withdraw_references(manifest);
  };
  ASSIGN_OR_RETURN(std::set<ShardKey> active_members,
                   visit_member_manifests(objects, family, {}, cutoff_time_us, withdraw_references));
  // A member may have unlinked a withdrawn layer since, and left it to a member that still listed the history
  // object. That one cannot find the layer once the history object is deleted.
  if (candidates.restore_withdrawn_layers()) {
    ASSIGN_OR_RETURN(active_members,
                     visit_member_manifests(objects, family, {}, cutoff_time_us, withdraw_references));
  }
  // A manifest that replaces a missing one has listed the objects that it unlinks, so those are obsolete.
  const bool is_deleter_replacement = deleter && get_series_start(generations_by_member[deleter->first]) != 0;
  for (const auto& [member, generation] : generations_by_member) {
    if (!is_deleter_replacement || member.timeline != deleter->first.timeline)
      candidates.withdraw_objects_of_missing_manifest(member, generation);
  }
  if (candidates.get_keys().empty()) return OkStatus();
  RETURN_IF_ERROR(check_members(family, active_members));
  // A request that was retried may have spanned a replacement of the bucket. The deletion is not retried.
  if (deleter) {
    const Status status = read_active_manifest(objects, deleter->first, deleter->second).status();
    if (!status.ok()) return make_error(StatusCode::kUnavailable, "{}", status);
  }
  return candidates.remove_objects();
}

StatusOr<std::set<std::string>> find_unlisted_layers(ObjectStore& objects, TimelineId family,
                                                     const std::vector<std::string>& layer_keys) {
  DeletionCandidates candidates(objects);
  for (const std::string& key : layer_keys) {
    if (!is_template_object(key)) RETURN_IF_ERROR(candidates.add_object(key));
  }
  RETURN_IF_ERROR(visit_active_manifests(objects, family, [&](const proto::Manifest& manifest) {
                    return candidates.withdraw_references(manifest);
                  }).status());
  return candidates.get_keys();
}

StatusOr<bool> is_family_member(ObjectStore& objects, TimelineId family, const ShardKey& key) {
  ASSIGN_OR_RETURN(const std::set<ShardKey> members, list_members(objects, family, to_string(key)));
  return members.contains(key);
}

StatusOr<std::vector<proto::Manifest>> read_active_manifests(ObjectStore& objects, TimelineId family) {
  std::vector<proto::Manifest> manifests;
  RETURN_IF_ERROR(visit_active_manifests(objects, family, [&](const proto::Manifest& manifest) {
                    manifests.push_back(manifest);
                    return OkStatus();
                  }).status());
  return manifests;
}

StatusOr<std::map<uint64_t, std::set<std::string>>> list_layer_keys_by_id(ObjectStore& objects,
                                                                          TimelineId family) {
  std::map<uint64_t, std::set<std::string>> keys_by_id;
  RETURN_IF_ERROR(visit_active_manifests(objects, family, [&](const proto::Manifest& manifest) {
                    for (const proto::RunInfo& run : manifest.runs()) {
                      for (const proto::LayerInfo& layer : run.layers())
                        keys_by_id[layer.id()].insert(layer.object_key());
                    }
                    return OkStatus();
                  }).status());
  return keys_by_id;
}

Status remove_late_uploads(ObjectStore& objects, const MemberCheck& check_members, TimelineId family,
                           const ShardKey& member) {
  ASSIGN_OR_RETURN(const auto manifest, read_member_manifest(objects, member, get_creation_cutoff_time_us()));
  // The deletion has yet to list the shard's layers.
  if (manifest) return OkStatus();
  ASSIGN_OR_RETURN(const auto keys, list_uploads(objects, member));
  return remove_unreferenced_objects(objects, check_members, family, keys);
}

StatusOr<TimelineId> sweep_timeline(ObjectStore& objects, const MemberCheck& check_members,
                                    TimelineId timeline, TimelineId recorded_family, int64_t cutoff_time_us) {
  ASSIGN_OR_RETURN(std::set<ShardKey> shards, list_shards(objects, timeline));
  if (recorded_family == TimelineId()) {
    for (const ShardKey& shard : shards) {
      const StatusOr<StoredManifest> stored = read_manifest_or_header(objects, to_string(shard));
      if (stored.ok()) return TimelineId(stored->manifest.family());
      if (!absl::IsNotFound(stored.status())) return stored.status();
    }
    return TimelineId();
  }
  if (!shards.empty()) {
    // A missing branch is created again from this timeline's manifests, so the check precedes the tombstones.
    ASSIGN_OR_RETURN(
        const std::set<ShardKey> active_members,
        visit_active_manifests(objects, recorded_family, [](const proto::Manifest&) { return OkStatus(); }));
    RETURN_IF_ERROR(check_members(recorded_family, active_members));
    RETURN_IF_ERROR(delete_shards(objects, check_members, timeline, std::nullopt, cutoff_time_us));
    ASSIGN_OR_RETURN(shards, list_shards(objects, timeline));
  }
  for (const ShardKey& shard : shards)
    RETURN_IF_ERROR(remove_late_uploads(objects, check_members, recorded_family, shard));
  ASSIGN_OR_RETURN(const auto members, list_members(objects, recorded_family, fmt::format("{}/", timeline)));
  for (const ShardKey& member : members)
    RETURN_IF_ERROR(objects.remove({get_member_key(recorded_family, member)}));
  return TimelineId();
}

Status delete_shards(ObjectStore& objects, const MemberCheck& check_members, TimelineId timeline,
                     std::optional<uint32_t> shard_count, int64_t cutoff_time_us) {
  ASSIGN_OR_RETURN(const auto listing, objects.list(fmt::format("{}/shard-", timeline)));
  TimelineId family = timeline;
  std::vector<std::string> manifest_keys;
  std::set<std::string> layer_keys;
  for (const auto& object : listing) {
    const auto member = parse_shard_key(object.key);
    if (!member || object.key != get_manifest_key(to_string(*member))) continue;
    if (shard_count && member->shard.count != *shard_count) continue;
    const auto tombstone = write_tombstone(objects, *member);
    if (absl::IsNotFound(tombstone.status())) continue;
    RETURN_IF_ERROR(tombstone.status());
    family = TimelineId(tombstone->family());
    manifest_keys.push_back(object.key);
    for (const auto& unlinked_object : tombstone->unlinked_objects())
      layer_keys.insert(unlinked_object.key());
    ASSIGN_OR_RETURN(const auto uploaded_keys, list_uploads(objects, *member));
    layer_keys.insert(uploaded_keys.begin(), uploaded_keys.end());
  }
  // Detects a replacement of the bucket, as the last read of an ACTIVE deleter's manifest does.
  const auto check_members_and_tombstone = [&](TimelineId,
                                               const std::set<ShardKey>& active_members) -> Status {
    RETURN_IF_ERROR(check_members(family, active_members));
    const ShardKey member = *parse_shard_key(manifest_keys.front());
    const StatusOr<StoredManifest> stored = read_manifest_or_header(objects, to_string(member));
    if (stored.ok() && stored->manifest.state() == proto::Manifest::DELETED) return OkStatus();
    return make_error(StatusCode::kUnavailable, "cannot read the tombstone of {} again", to_string(member));
  };
  RETURN_IF_ERROR(remove_unreferenced_objects(objects, check_members_and_tombstone, family,
                                              {layer_keys.begin(), layer_keys.end()}, cutoff_time_us));

  // The manifests go last, because only they name the family.
  ASSIGN_OR_RETURN(const auto members, list_members(objects, family, fmt::format("{}/", timeline)));
  std::vector<std::string> member_keys;
  for (const ShardKey& member : members) {
    if (!shard_count || member.shard.count == *shard_count)
      member_keys.push_back(get_member_key(family, member));
  }
  if (!member_keys.empty()) RETURN_IF_ERROR(objects.remove(member_keys));
  return manifest_keys.empty() ? OkStatus() : objects.remove(manifest_keys);
}

StatusOr<Lsn> find_reclaimed_lsn(ObjectStore& objects, TimelineId family, TimelineId timeline) {
  std::optional<uint64_t> reclaimed_lsn;
  RETURN_IF_ERROR(
      visit_member_manifests(objects, family, fmt::format("{}/", timeline), get_creation_cutoff_time_us(),
                             [&](const ShardKey&, const proto::Manifest& manifest) {
                               reclaimed_lsn =
                                   std::min(reclaimed_lsn.value_or(UINT64_MAX), manifest.reclaimed_lsn());
                               return OkStatus();
                             })
          .status());
  return Lsn(reclaimed_lsn.value_or(0));
}

}  // namespace baton::pageserver
