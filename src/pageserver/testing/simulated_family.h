#pragma once

#include <deque>
#include <set>

#include "pageserver/remote/history.h"
#include "pageserver/testing/simulated_store.h"

namespace baton::pageserver {

/// Deviations from the protocol, each of which the simulation has to detect.
enum class PlantedBug {
  kNone,
  kUnconditionalManifestWrite,
  kCompactionOfEndedGeneration,
  kCopyBeforeJoin,
  kDeletionWithoutReferenceCheck,
  kExpiryIgnoresReplica,
  kFailedDeletionRecorded,
  kOrphansIgnored,
  kKeptLayerOfExpiredHistoryDeleted,
  kOmittedBaseNotUnlinked,
};

/// The catalog's and the keepers' state of a tenant.
struct SimulatedTenant {
  TimelineId timeline;
  /// 0 before the tenant is created and once it is being deleted.
  uint32_t shard_count = 0;
  bool is_deleted = false;
  uint64_t owner_epoch = 0;
  uint64_t wal_end_lsn = 0;
  uint64_t replica_lsn = UINT64_MAX;
  /// WAL below this position is deleted.
  uint64_t wal_start_lsn = 0;
  /// When each value of `wal_end_lsn` was reached.
  std::map<uint64_t, int64_t> write_times_us;
};

/// What the fibers of one simulation share, and the invariants of its bucket.
class SimulatedFamily {
 public:
  static constexpr TimelineId kFamily{1};

  SimulatedFamily(uint64_t seed, PlantedBug planted_bug) : bug(planted_bug), scheduler(seed) {
    store.failure_percent = scheduler.draw_integer(12);
    store.delay_percent = scheduler.draw_integer(3);
    store.ignores_etags = bug == PlantedBug::kUnconditionalManifestWrite;
  }

  /// Uploads an empty layer object and adds it to `run`.
  Status upload_layer(const ShardKey& key, uint64_t generation, proto::RunInfo& run) {
    proto::LayerInfo& layer = *run.add_layers();
    layer.set_object_key(make_layer_key(to_string(key), {Lsn(run.end_lsn()), generation}, ++layer_count_));
    layer.set_id(layer_count_);
    // The sizes decide which base runs the history omits.
    layer.set_raw_bytes(scheduler.draw_integer(run.is_base() ? kMiB : 128 * kKiB));
    layer.set_first_key(std::string(sizeof(PageKey), '\0'));
    layer.set_last_key(layer.first_key());
    return store.put(layer.object_key(), "");
  }

  /// Some deleters consider every creation expired.
  int64_t draw_creation_cutoff_time_us() { return scheduler.draw_boolean(5) ? INT64_MAX : 0; }

  /// Fails if the bucket has an object that no ACTIVE manifest needs, other than `late_keys`.
  Status check_no_garbage() {
    ASSIGN_OR_RETURN(const auto listing, store.bucket.list(""));
    for (const auto& object : listing) {
      if (!is_needed(object.key) && !late_keys.contains(object.key))
        return make_error(StatusCode::kResourceExhausted, "garbage object {} was not deleted", object.key);
    }
    return OkStatus();
  }

  const PlantedBug bug;
  Scheduler scheduler;
  SimulatedStore store{scheduler, [this](const std::string& key) { violation.Update(check_change(key)); }};
  const int64_t retention_us = 1 + scheduler.draw_integer(8000);
  const int64_t deletion_delay_us = scheduler.draw_boolean(50) ? 0 : 500;
  const size_t max_edit_layer_count = 1 + scheduler.draw_integer(6);
  std::deque<SimulatedTenant> tenants;
  /// Objects that were written after the deletion of their shard had begun, and that no call of
  /// remove_late_uploads has listed. Only the sweep of a tombstone removes them.
  std::set<std::string> late_keys;
  /// The first violation of an invariant.
  Status violation;

 private:
  [[nodiscard]] const SimulatedTenant& get_tenant(const ShardKey& key) const {
    return tenants[key.timeline.value - kFamily.value];
  }

  [[nodiscard]] bool is_needed(const std::string& key) const {
    return std::ranges::any_of(needed_keys_, [&](const auto& entry) { return entry.second.contains(key); });
  }

  Status check_change(const std::string& key) {
    const bool exists = store.bucket.get(key).ok();
    const std::string member_prefix = fmt::format("{}/family/", kFamily);
    const ShardKey shard =
        parse_shard_key(key.substr(key.starts_with(member_prefix) ? member_prefix.size() : 0))
            .value_or(ShardKey());
    if (exists && key == get_manifest_key(to_string(shard))) return check_manifest(shard);
    if (exists && (get_tenant(shard).is_deleted || deleted_shards_.contains(shard))) late_keys.insert(key);
    if (!exists && is_needed(key))
      return make_error(StatusCode::kDataLoss, "needed object {} was deleted", key);
    return OkStatus();
  }

  Status check_manifest(const ShardKey& key) {
    ASSIGN_OR_RETURN(const StoredManifest stored, read_manifest(store.bucket, to_string(key)));
    const proto::Manifest& manifest = stored.manifest;
    needed_keys_.erase(key);
    if (manifest.state() == proto::Manifest::DELETED && !manifest.is_creation_aborted())
      deleted_shards_.insert(key);
    if (manifest.state() == proto::Manifest::CREATING && get_tenant(key).is_deleted)
      late_keys.insert(get_manifest_key(to_string(key)));
    if (manifest.state() != proto::Manifest::ACTIVE) return OkStatus();
    RunInfoList runs;
    for (const proto::HistoryInfo& info : manifest.history()) {
      const auto history = read_history(store.bucket, info.object_key());
      if (history.ok()) runs.MergeFrom(history->runs());
    }
    runs.MergeFrom(manifest.runs());
    auto& keys = needed_keys_[key] = get_object_keys(manifest);
    keys.merge(get_layer_keys(runs));
    for (const std::string& object_key : keys) {
      if (!store.bucket.get(object_key).ok())
        return make_error(StatusCode::kDataLoss, "{} lists the missing object {}", to_string(key),
                          object_key);
    }
    keys.insert(
        {get_manifest_key(to_string(key)), fmt::format("{}/family/{}-member", kFamily, to_string(key))});
    return add_context(check_retention(get_tenant(key), manifest, runs), to_string(key));
  }

  /// `runs` include those of the history objects.
  Status check_retention(const SimulatedTenant& tenant, const proto::Manifest& manifest,
                         const RunInfoList& runs) const {
    const auto write_time = tenant.write_times_us.find(manifest.cutoff_lsn());
    if (write_time != tenant.write_times_us.end() &&
        write_time->second + retention_us > scheduler.get_time_us())
      return make_error(StatusCode::kDataLoss, "cutoff_lsn={} is in the retention period",
                        manifest.cutoff_lsn());
    const uint64_t needed_lsn = std::min(manifest.cutoff_lsn(), tenant.replica_lsn);
    uint64_t lsn = runs[0].end_lsn();
    if (std::max(lsn, tenant.wal_start_lsn) > needed_lsn) {
      return make_error(StatusCode::kDataLoss, "first_run_lsn={} or wal_start_lsn={} is above needed_lsn={}",
                        lsn, tenant.wal_start_lsn, needed_lsn);
    }
    for (const proto::RunInfo& run : runs) {
      if (std::exchange(lsn, run.end_lsn()) != run.start_lsn())
        return make_error(StatusCode::kDataLoss, "no run ends at start_lsn={}", run.start_lsn());
    }
    return OkStatus();
  }

  uint64_t layer_count_ = 0;
  /// The objects of each ACTIVE manifest and of its history.
  std::map<ShardKey, absl::flat_hash_set<std::string>> needed_keys_;
  std::set<ShardKey> deleted_shards_;
};

}  // namespace baton::pageserver
