#pragma once

#include <functional>
#include <map>
#include <set>

#include "pageserver/remote/manifest.h"

/// A family is a timeline with all its branches, in all their shards. Its members share layer objects.
///
/// A new member writes a CREATING manifest and registers before it reads the manifest that it copies. A
/// deleter commits the manifest that unlinks an object before it looks for other references. So either
/// the copy lacks the object or the deleter sees the member; and of several members that unlink an
/// object, the last one deletes it. All functions block.
namespace baton::pageserver {

/// Precedes every deletion of layers. Fails if the catalog has a shard of `family` that is not among
/// `active_members`: an older copy of the bucket can lack a member that needs those layers.
using MemberCheck = std::function<Status(TimelineId family, const std::set<ShardKey>& active_members)>;

/// A creation can outlive the deletion of its timeline, so deleters abort one that started before this time.
/// That makes it fail, and loses nothing whatever the clocks say.
int64_t get_creation_cutoff_time_us();

Status register_family_member(ObjectStore& objects, TimelineId family, const ShardKey& member);

StatusOr<std::set<ShardKey>> list_family_members(ObjectStore& objects, TimelineId family);

/// Creates and registers the CREATING manifest of `member`, or returns the manifest that exists. An aborted
/// creation starts again.
StatusOr<StoredManifest> join_family(ObjectStore& objects, TimelineId family, const ShardKey& member);

/// A new shard's CREATING (or already complete) manifest, and the manifest that it copies.
struct Inheritance {
  StoredManifest child;
  proto::Manifest parent;
};

/// Adds `child` to the family of `parent`.
StatusOr<Inheritance> start_inheritance(ObjectStore& objects, const ShardKey& child, const ShardKey& parent);
/// Replaces the CREATING manifest, and returns the one that a concurrent creation wrote if it was faster.
StatusOr<StoredManifest> activate_manifest(ObjectStore& objects, const ShardKey& key, StoredManifest stored);

/// Deletes those of `keys`, and of the layers of history objects among them, that no member lists. The caller
/// has committed the manifest that unlinks them. Returns Unavailable while a member is being created.
Status remove_unreferenced_objects(ObjectStore& objects, const MemberCheck& check_members, TimelineId family,
                                   const std::vector<std::string>& keys,
                                   int64_t cutoff_time_us = get_creation_cutoff_time_us());

/// Returns those of `layer_keys` that no ACTIVE member lists. The others are safe from deletion for a caller
/// that had joined the family before.
StatusOr<std::set<std::string>> find_unlisted_layers(ObjectStore& objects, TimelineId family,
                                                     const std::vector<std::string>& layer_keys);

StatusOr<bool> is_family_member(ObjectStore& objects, TimelineId family, const ShardKey& key);
StatusOr<std::vector<proto::Manifest>> read_active_manifests(ObjectStore& objects, TimelineId family);

/// Returns the object keys of the layers in the runs of the ACTIVE members, by layer id.
StatusOr<std::map<uint64_t, std::set<std::string>>> list_layer_keys_by_id(ObjectStore& objects,
                                                                          TimelineId family);

/// Deletes the layers that `member` uploaded after its manifest was deleted.
Status remove_late_uploads(ObjectStore& objects, const MemberCheck& check_members, TimelineId family,
                           const ShardKey& member);

/// Fences and deletes the shards of `timeline`, or only those of `shard_count`, with every layer that
/// no other member needs. Idempotent.
Status delete_shards(ObjectStore& objects, const MemberCheck& check_members, TimelineId timeline,
                     std::optional<uint32_t> shard_count = std::nullopt,
                     int64_t cutoff_time_us = get_creation_cutoff_time_us());

/// Deletes the shards of a PURGED `timeline` and their late uploads, and returns 0. Only its manifests name
/// its family, which later sweeps need. So if `recorded_family` is 0 and one exists, this only returns that
/// family.
StatusOr<TimelineId> sweep_timeline(ObjectStore& objects, const MemberCheck& check_members,
                                    TimelineId timeline, TimelineId recorded_family,
                                    int64_t cutoff_time_us = get_creation_cutoff_time_us());

/// Returns the lowest reclaimed_lsn among the shards of `timeline`.
StatusOr<Lsn> find_reclaimed_lsn(ObjectStore& objects, TimelineId family, TimelineId timeline);

}  // namespace baton::pageserver
