#pragma once

#include "pageserver/remote/family.h"
#include "pageserver/remote/manifest_edit.h"
#include "pageserver/remote/manifest_owner.h"
#include "pageserver/testing/member_check.h"
#include "pageserver/testing/simulated_family.h"

namespace baton::pageserver {

/// Drives a ManifestOwner with the steps of the sync and compaction tasks, in random order.
class SimulatedOwner {
 public:
  SimulatedOwner(SimulatedFamily& family, SimulatedTenant& tenant, ShardId shard)
      : family_(family), tenant_(tenant), key_{tenant.timeline, shard}, owner_epoch_(tenant.owner_epoch) {}

  /// Runs until `end_time_us`, or for a random number of steps after the catalog has replaced this owner.
  void run_steps(int64_t end_time_us) {
    while (get_time_us() < end_time_us && (tenant_.owner_epoch == owner_epoch_ || draw_boolean(90))) {
      if (!run_step().ok()) owner_.release_manifest();
      family_.scheduler.suspend_fiber(50);
    }
    if (tenant_.shard_count == key_.shard.count || !owner_.was_acquired()) return;
    const std::set<std::string> late_keys = family_.late_keys;
    if (!remove_late_uploads(family_.store, accept_members, owner_.get_family(), key_).ok()) return;
    for (const std::string& key : late_keys) {
      if (key.starts_with(to_string(key_))) family_.late_keys.erase(key);
    }
  }

  /// Acquires the manifest, as after a restart, and removes all that has expired.
  Status collect_garbage() {
    RETURN_IF_ERROR(start_generation());
    RETURN_IF_ERROR(expire_old_history());
    return delete_unlinked_objects(0);
  }

 private:
  struct CompactionStep {
    uint64_t generation = 0;
    proto::RunInfo run;
    PageKey start_key;
    std::optional<PageKey> next_key;
  };

  [[nodiscard]] int64_t get_time_us() const { return family_.scheduler.get_time_us(); }
  bool draw_boolean(int64_t true_percent) { return family_.scheduler.draw_boolean(true_percent); }

  Status run_step() {
    if (!owner_.is_held()) return start_generation();
    if (draw_boolean(25)) return upload_run();
    if (draw_boolean(50)) {
      const auto step = std::exchange(compaction_step_, std::nullopt);
      return step ? commit_compaction(*step) : upload_compaction();
    }
    if (draw_boolean(33)) return expire_old_history();
    return draw_boolean(50) ? offload_old_history() : delete_unlinked_objects(family_.deletion_delay_us);
  }

  Status start_generation() {
    ASSIGN_OR_RETURN(StoredManifest stored, acquire_manifest(family_.store, key_, owner_epoch_));
    owner_.handle_acquisition(std::move(stored));
    ASSIGN_OR_RETURN(auto orphans, list_orphaned_objects(family_.store, key_, owner_.get_manifest()));
    if (family_.bug == PlantedBug::kOrphansIgnored) orphans.clear();
    owner_.handle_orphans(orphans, get_time_us());
    return OkStatus();
  }

  Status commit_manifest(proto::Manifest manifest) {
    ASSIGN_OR_RETURN(
        StoredManifest stored,
        pageserver::commit_manifest(family_.store, key_, std::move(manifest), owner_.get_stored_manifest(),
                                    family_.max_edit_layer_count, get_time_us()));
    owner_.handle_commit(std::move(stored));
    return OkStatus();
  }

  Status upload_run() {
    tenant_.wal_end_lsn += 2;
    tenant_.write_times_us[tenant_.wal_end_lsn] = get_time_us();
    if (draw_boolean(30)) tenant_.replica_lsn = tenant_.wal_end_lsn;
    RunInfoList runs;
    proto::RunInfo& run = *runs.Add();
    run.set_start_lsn(get_uploaded_lsn(owner_.get_manifest()).value);
    run.set_end_lsn(tenant_.wal_end_lsn);
    RETURN_IF_ERROR(family_.upload_layer(key_, owner_.get_generation(), run));
    return commit_manifest(owner_.propose_runs(runs, get_time_us(), family_.retention_us));
  }

  /// Continues the pending run, or starts a base run or a merge of the last two runs.
  Status upload_compaction() {
    const proto::Manifest& manifest = owner_.get_manifest();
    CompactionStep step{.generation = owner_.get_generation()};
    if (manifest.pending_runs().empty()) {
      const auto newest_runs = manifest.runs().rbegin();
      if (newest_runs[0].is_base()) return OkStatus();
      step.run.set_is_base(newest_runs[1].is_base() || draw_boolean(30));
      step.run.set_end_lsn(newest_runs[0].end_lsn());
      step.run.set_start_lsn(step.run.is_base() ? step.run.end_lsn() : newest_runs[1].start_lsn());
      // A merge keeps the bulk layers of its inputs.
      if (!step.run.is_base() && draw_boolean(30)) *step.run.add_layers() = newest_runs[0].layers(0);
      if (draw_boolean(30)) step.next_key = decode_key(std::string(sizeof(PageKey), '\1'));
    } else {
      step.run = manifest.pending_runs(0).run();
      step.run.clear_layers();
      step.start_key = decode_key(manifest.pending_runs(0).next_key());
    }
    if (step.run.is_base()) add_kept_layers(step.run);
    RETURN_IF_ERROR(family_.upload_layer(key_, step.generation, step.run));
    compaction_step_ = std::move(step);
    return OkStatus();
  }

  void add_kept_layers(proto::RunInfo& base) {
    for (const proto::RunInfo& input :
         get_inherited_runs(owner_.get_manifest().runs(), Lsn(base.end_lsn()))) {
      for (const proto::LayerInfo& layer : input.layers()) {
        if (draw_boolean(30)) *base.add_layers() = layer;
      }
    }
  }

  Status commit_compaction(CompactionStep step) {
    if (family_.bug == PlantedBug::kCompactionOfEndedGeneration) step.generation = owner_.get_generation();
    auto manifest =
        owner_.propose_compaction(step.generation, step.run, step.start_key, step.next_key, get_time_us());
    return manifest ? commit_manifest(*std::move(manifest)) : OkStatus();
  }

  Status expire_old_history() {
    const Lsn reader_lsn(family_.bug == PlantedBug::kExpiryIgnoresReplica ? UINT64_MAX : tenant_.replica_lsn);
    auto manifest = owner_.propose_expiry(get_time_us(), family_.retention_us, reader_lsn);
    if (!manifest) return OkStatus();
    RETURN_IF_ERROR(commit_manifest(*std::move(manifest)));
    const Lsn lsn = find_reclaimed_lsn(family_.store, owner_.get_family(), key_.timeline).value_or(Lsn());
    tenant_.wal_start_lsn = std::max(tenant_.wal_start_lsn, lsn.value);
    return OkStatus();
  }

  Status offload_old_history() {
    proto::Manifest manifest = owner_.get_manifest();
    const Lsn reader_lsn(tenant_.replica_lsn);
    if (count_history_layers(manifest, reader_lsn) == 0) return OkStatus();
    if (!offload_history(family_.store, key_, reader_lsn, manifest, get_time_us()).ok()) return OkStatus();
    if (family_.bug == PlantedBug::kOmittedBaseNotUnlinked) {
      auto& objects = *manifest.mutable_unlinked_objects();
      objects.erase(
          std::remove_if(objects.begin() + owner_.get_manifest().unlinked_objects_size(), objects.end(),
                         [](const auto& object) { return !is_history_key(object.key()); }),
          objects.end());
    }
    return commit_manifest(std::move(manifest));
  }

  Status delete_unlinked_objects(int64_t delay_us) {
    const std::vector<std::string> keys = owner_.get_deletable_keys(get_time_us(), delay_us);
    if (keys.empty()) return OkStatus();
    if (family_.bug == PlantedBug::kKeptLayerOfExpiredHistoryDeleted)
      RETURN_IF_ERROR(delete_kept_layers(keys));
    const Status status =
        family_.bug == PlantedBug::kDeletionWithoutReferenceCheck
            ? family_.store.remove(keys)
            : remove_unreferenced_objects(family_.store, accept_members, owner_.get_family(), keys,
                                          family_.draw_creation_cutoff_time_us());
    if (!status.ok() && family_.bug != PlantedBug::kFailedDeletionRecorded) return OkStatus();
    return commit_manifest(owner_.propose_deletion_record(keys.size()));
  }

  /// Deletes the layers that a history object among `keys` shares with the manifest's runs.
  Status delete_kept_layers(const std::vector<std::string>& keys) {
    const auto listed_keys = get_layer_keys(owner_.get_manifest().runs());
    for (const std::string& key : keys) {
      if (!is_history_key(key)) continue;
      const proto::History history = read_history(family_.store, key).value_or(proto::History());
      for (const std::string& layer_key : get_layer_keys(history.runs())) {
        if (listed_keys.contains(layer_key)) RETURN_IF_ERROR(family_.store.remove({layer_key}));
      }
    }
    return OkStatus();
  }

  SimulatedFamily& family_;
  SimulatedTenant& tenant_;
  ShardKey key_;
  uint64_t owner_epoch_;
  ManifestOwner owner_;
  /// Uploaded but not committed. Like a running job, it outlives its generation.
  std::optional<CompactionStep> compaction_step_;
};

}  // namespace baton::pageserver
