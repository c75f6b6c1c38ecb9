#include "pageserver/remote/family.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <set>

#include "common/units.h"
#include "pageserver/remote/manifest_edit.h"

namespace baton::pageserver {
namespace {

constexpr int kMaxTombstoneAttempts = 20;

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

/// Returns nullopt for a member that has been deleted.
StatusOr<std::optional<proto::Manifest>> read_member_manifest(ObjectStore& objects, const ShardKey& member) {
  auto stored = read_manifest(objects, to_string(member));
  if (absl::IsNotFound(stored.status())) return std::nullopt;
  RETURN_IF_ERROR(stored.status());
  if (stored->manifest.state() == proto::Manifest::CREATING) {
    return make_error(StatusCode::kUnavailable, "{} is being created from a related timeline",
                      to_string(member));
  }
  if (stored->manifest.state() == proto::Manifest::DELETED) return std::nullopt;
  return std::move(stored->manifest);
}

/// Visits the manifest of each ACTIVE member whose name starts with `member_prefix`. A member may pass what
/// it needs to a new member and then drop it, so the listing is repeated until it shows no unvisited member.
Status visit_member_manifests(ObjectStore& objects, TimelineId family, const std::string& member_prefix,
                              absl::FunctionRef<void(const proto::Manifest&)> visit) {
  std::set<ShardKey> visited_members;
  for (bool has_new_member = true; has_new_member;) {
    has_new_member = false;
    ASSIGN_OR_RETURN(const std::set<ShardKey> members, list_members(objects, family, member_prefix));
    for (const ShardKey& member : members) {
      if (!visited_members.insert(member).second) continue;
      has_new_member = true;
      ASSIGN_OR_RETURN(const auto manifest, read_member_manifest(objects, member));
      if (manifest) visit(*manifest);
    }
  }
  return OkStatus();
}

StatusOr<std::vector<std::string>> list_layers(ObjectStore& objects, const ShardKey& member) {
  ASSIGN_OR_RETURN(const auto listing, objects.list(to_string(member) + "/layer-"));
  std::vector<std::string> keys;
  keys.reserve(listing.size());
  for (const auto& object : listing) keys.push_back(object.key);
  return keys;
}

/// Unlinks every run, which also fences the owner.
StatusOr<proto::Manifest> write_tombstone(ObjectStore& objects, const ShardKey& member) {
  for (int attempt = 0; attempt < kMaxTombstoneAttempts; ++attempt) {
    ASSIGN_OR_RETURN(StoredManifest stored, read_manifest(objects, to_string(member)));
    if (stored.manifest.state() == proto::Manifest::DELETED) return std::move(stored.manifest);
    stored.manifest.set_state(proto::Manifest::DELETED);
    unlink_runs(stored.manifest, 0, stored.manifest.runs_size(), get_unix_time_us());
    Status status = write_manifest(objects, to_string(member), stored.manifest, stored.etag).status();
    if (status.ok()) return std::move(stored.manifest);
    if (!absl::IsFailedPrecondition(status)) return status;
  }
  return make_error(StatusCode::kUnavailable, "the manifest of {} keeps changing", to_string(member));
}

}  // namespace

Status register_family_member(ObjectStore& objects, TimelineId family, const ShardKey& member) {
  return objects.put(get_member_key(family, member), "");
}

StatusOr<StoredManifest> join_family(ObjectStore& objects, TimelineId family, const ShardKey& member) {
  proto::Manifest manifest;
  manifest.set_family(family.value);
  auto stored = write_manifest(objects, to_string(member), manifest, std::nullopt);
  if (absl::IsFailedPrecondition(stored.status())) stored = read_manifest(objects, to_string(member));
  RETURN_IF_ERROR(stored.status());
  if (stored->manifest.state() == proto::Manifest::DELETED) {
    return make_error(StatusCode::kFailedPrecondition, "cannot create {}: it is being deleted",
                      to_string(member));
  }
  RETURN_IF_ERROR(register_family_member(objects, family, member));
  return stored;
}

Status remove_unreferenced_objects(ObjectStore& objects, TimelineId family, std::vector<std::string> keys) {
  if (keys.empty()) return OkStatus();
  RETURN_IF_ERROR(visit_member_manifests(objects, family, {}, [&](const proto::Manifest& manifest) {
    const auto referenced_keys = get_layer_keys(manifest);
    std::erase_if(keys, [&](const std::string& key) { return referenced_keys.contains(key); });
  }));
  return keys.empty() ? OkStatus() : objects.remove(keys);
}

Status remove_late_uploads(ObjectStore& objects, TimelineId family, const ShardKey& member) {
  ASSIGN_OR_RETURN(const auto manifest, read_member_manifest(objects, member));
  // The deletion has yet to list the shard's layers.
  if (manifest) return OkStatus();
  ASSIGN_OR_RETURN(std::vector<std::string> keys, list_layers(objects, member));
  return remove_unreferenced_objects(objects, family, std::move(keys));
}

Status delete_shards(ObjectStore& objects, TimelineId timeline, std::optional<uint32_t> shard_count) {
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
    ASSIGN_OR_RETURN(const auto uploaded_keys, list_layers(objects, *member));
    layer_keys.insert(uploaded_keys.begin(), uploaded_keys.end());
  }
  RETURN_IF_ERROR(remove_unreferenced_objects(objects, family, {layer_keys.begin(), layer_keys.end()}));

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
  RETURN_IF_ERROR(visit_member_manifests(
      objects, family, fmt::format("{}/", timeline), [&](const proto::Manifest& manifest) {
        reclaimed_lsn = std::min(reclaimed_lsn.value_or(UINT64_MAX), manifest.reclaimed_lsn());
      }));
  return Lsn(reclaimed_lsn.value_or(0));
}

}  // namespace baton::pageserver
