#include <spdlog/spdlog.h>

#include "log_client/log_reader.h"
#include "object_store/store_clock.h"
#include "pageserver/low_priority.h"
#include "pageserver/remote/family.h"
#include "pageserver/remote/history.h"
#include "pageserver/remote/manifest_edit.h"
#include "pageserver/timeline/reader_horizon.h"
#include "pageserver/timeline/tasks.h"

namespace baton::pageserver {
namespace {

constexpr Duration kRetryDelay = 500ms;
/// A follower's polling intervals: while it holds memtables, or runs, that an upload would replace.
constexpr Duration kFrozenPollInterval = 500ms;
constexpr Duration kPollInterval = 5s;
/// Applies after idle_timeout without WAL, a read or a new manifest.
constexpr Duration kIdlePollInterval = 10min;
/// How long a follower keeps its previous manifest while it downloads the files of a new one.
constexpr Duration kDownloadTimeout = 10s;
constexpr Duration kKeeperTimeout = 2s;
constexpr Duration kMaxReaderGracePeriod = 10s;
/// The layers of one manifest write are uploaded concurrently.
constexpr size_t kUploadBatchLayerCount = 8;
/// Before a split, writers are limited to the upload rate only while a batch ends at least every 3 s.
constexpr uint64_t kSplitUploadBatchBytes = 48 * kMiB;
/// Replicas and base backups read WAL from the start of a PostgreSQL segment.
constexpr uint64_t kWalSegmentBytes = 16 * kMiB;

class SyncTask {
 public:
  explicit SyncTask(TimelinePtr timeline)
      : timeline_(std::move(timeline)),
        context_(timeline_->context),
        key_(timeline_->key),
        owner_(timeline_->sync.owner),
        log_(key_, "manifest sync") {}

  Task<> run() {
    while (timeline_->is_running()) {
      if (owner_.should_release_manifest(is_owner() ? std::optional(get_owner_epoch()) : std::nullopt))
        release_manifest();
      if (const TimePoint step_time = get_step_time(); step_time > Clock::now()) {
        // WAL and reads end a follower's idle interval without a notification.
        co_await timeline_->changed.wait(std::min(step_time, Clock::now() + kPollInterval));
        continue;
      }
      timeline_->sync.is_running = true;
      const Status status = co_await run_step();
      timeline_->sync.is_running = false;
      if (!timeline_->is_running()) break;
      log_.record_result(status);
      timeline_->handle_storage_error(status);
      timeline_->sync.is_object_storage_failing = !status.ok();
      timeline_->sync.error = status;
      timeline_->changed.notify_all();
      if (status.ok()) continue;
      release_manifest();
      co_await sleep_for(kRetryDelay);
    }
    for (const CompactionResult& result : timeline_->compaction.results) result.step.run->discard_files();
    if (timeline_->phase == Timeline::Phase::kDiscarded && owner_.was_acquired()) {
      log_.record_result(co_await run_remote([this] {
        return remove_late_uploads(*context_.objects, context_.check_members, owner_.get_family(), key_);
      }));
    }
  }

 private:
  template <class Function>
  Task<std::invoke_result_t<Function>> run_remote(Function function) {
    return context_.upload_pool.run(key_.timeline, std::move(function));
  }

  Task<Status> run_step() {
    Status status =
        co_await (is_owner() && timeline_->sync.is_manifest_current ? write_changes() : follow_manifest());
    if (is_rollback(status)) {
      release_manifest();
      status = co_await repair_rollback(timeline_, status);
    }
    if (status.ok()) timeline_->sync.is_rolled_back = false;
    if (status.ok() && timeline_->sync.is_manifest_current) timeline_->sync.is_checking_manifest = false;
    co_return status;
  }

  [[nodiscard]] bool is_owner() const { return timeline_->get_role() == Role::kOwner; }
  [[nodiscard]] uint64_t get_owner_epoch() const {
    return timeline_->tenant->shards(static_cast<int>(key_.shard.index)).owner_epoch();
  }

  [[nodiscard]] TimePoint get_step_time() const {
    const LayerSet& layers = timeline_->layers;
    if (!timeline_->sync.is_manifest_current || timeline_->sync.is_object_storage_failing) return {};
    if (!is_owner()) {
      const bool needs_manifest = !layers.get_frozen_memtables().empty() || !timeline_->ingester;
      if (needs_manifest) return poll_time_ + kFrozenPollInterval;
      const TimePoint idle_time =
          std::max(timeline_->last_activity_time, manifest_change_time_) + context_.options.idle_timeout;
      const bool is_idle = layers.get_local_runs().empty() && poll_time_ > idle_time;
      return poll_time_ + (is_idle ? kIdlePollInterval : kPollInterval);
    }
    if (!layers.get_local_runs().empty() || !timeline_->compaction.results.empty()) return {};
    if (!owner_.is_held() && (timeline_->compaction.is_waiting || !timeline_->ingester)) {
      return poll_time_ + kFrozenPollInterval;
    }
    return get_maintenance_time();
  }

  [[nodiscard]] TimePoint get_maintenance_time() const {
    const int64_t delay_us = timeline_->get_next_maintenance_us() - get_unix_time_us();
    // Batches the deletions of a busy timeline, and bounds the polling while a replica holds back expiry.
    // A deletion reads the manifests of all shards, so their total rate must not grow with the shard count.
    const TimePoint earliest_time =
        maintenance_time_ + std::max<Duration>(context_.options.deletion_delay / 8 * key_.shard.count, 100ms);
    if (delay_us <= 0) return earliest_time;
    return std::max(earliest_time,
                    Clock::now() + std::chrono::microseconds(std::min<int64_t>(delay_us, 60'000'000)));
  }

  void release_manifest() {
    owner_.release_manifest();
    while (!timeline_->compaction.results.empty()) pop_compaction_result().step.run->discard_files();
  }

  CompactionResult pop_compaction_result() {
    CompactionResult result = std::move(timeline_->compaction.results.front());
    timeline_->compaction.results.pop_front();
    timeline_->finish_compaction(result.inputs);
    return result;
  }

  Task<Status> follow_manifest() {
    // A check for a rollback must read the snapshot too.
    if (!timeline_->sync.is_manifest_current) polled_snapshot_.reset();
    const ManifestVersion known = get_version(timeline_->layers.get_manifest());
    CO_ASSIGN_OR_RETURN(const StoredManifest stored, co_await run_remote([&] {
                          return read_active_manifest(*context_.objects, key_, known, polled_snapshot_);
                        }));
    polled_snapshot_ = stored.snapshot;
    poll_time_ = Clock::now();
    const proto::Manifest& manifest = stored.manifest;
    const bool is_warm_follower =
        timeline_->get_role() == Role::kFollower && timeline_->sync.is_manifest_current;
    if (is_warm_follower && manifest.sequence() > timeline_->layers.get_manifest().sequence()) {
      manifest_change_time_ = poll_time_;
      // Adopting first would drop data that an outage could then keep this node from reading.
      const RunList runs = decode_runs(get_inherited_runs(manifest.runs(), Lsn(UINT64_MAX)), context_.cache);
      const Status status = co_await download_runs(timeline_, runs, Clock::now() + kDownloadTimeout);
      if (!timeline_->is_running()) std::ranges::for_each(runs, &Run::discard_files);
      if (absl::IsUnavailable(status)) co_return status;
    }
    timeline_->sync.is_manifest_current = true;
    timeline_->adopt_manifest(manifest);
    co_return OkStatus();
  }

  Task<Status> write_changes() {
    if (!owner_.is_held()) co_return co_await acquire();
    if (!timeline_->compaction.results.empty()) CO_RETURN_IF_ERROR(co_await commit_compaction());
    if (!timeline_->layers.get_local_runs().empty()) CO_RETURN_IF_ERROR(co_await upload_local_runs());
    if (get_maintenance_time() > Clock::now()) co_return OkStatus();
    maintenance_time_ = Clock::now();
    CO_RETURN_IF_ERROR(co_await expire_old_history());
    CO_RETURN_IF_ERROR(co_await delete_reclaimed_wal());
    CO_RETURN_IF_ERROR(co_await offload_old_history());
    co_return co_await delete_unlinked_objects();
  }

  Task<Status> acquire() {
    poll_time_ = Clock::now();
    const uint64_t owner_epoch = get_owner_epoch();
    const ManifestVersion known = get_version(timeline_->layers.get_manifest());
    auto stored =
        co_await run_remote([&] { return acquire_manifest(*context_.objects, key_, owner_epoch, known); });
    // This node's catalog is stale. It follows the real owner until it learns of the change.
    if (absl::IsPermissionDenied(stored.status())) CO_RETURN_IF_ERROR(co_await follow_manifest());
    CO_RETURN_IF_ERROR(stored.status());
    owner_.handle_acquisition(*std::move(stored));
    timeline_->adopt_manifest(owner_.get_manifest());
    CO_ASSIGN_OR_RETURN(const auto orphans, co_await run_remote([this] {
                          return list_orphaned_objects(*context_.objects, key_, owner_.get_manifest());
                        }));
    owner_.handle_orphans(orphans, get_unix_time_us());
    co_return OkStatus();
  }

  Task<Status> commit(proto::Manifest manifest) {
    CO_ASSIGN_OR_RETURN(StoredManifest stored, co_await run_remote([&] {
                          return commit_manifest(
                              *context_.objects, key_, std::move(manifest), owner_.get_stored_manifest(),
                              context_.options.manifest_edit_layer_count, get_unix_time_us());
                        }));
    owner_.handle_commit(std::move(stored));
    timeline_->adopt_manifest(owner_.get_manifest());
    co_return OkStatus();
  }

  Task<Status> commit_compaction() {
    const CompactionResult& result = timeline_->compaction.results.front();
    const RunPtr run = result.step.run;
    if (auto manifest = owner_.propose_compaction(result.generation, run->encode(), result.start_key,
                                                  result.step.next_key, get_unix_time_us())) {
      CO_RETURN_IF_ERROR(co_await commit(*std::move(manifest)));
      // A stopped timeline has not adopted the manifest, so nothing else would release these files.
      if (!timeline_->is_running()) run->discard_files();
    } else {
      run->discard_files();
    }
    pop_compaction_result();
    co_return OkStatus();
  }

  Task<Status> upload_local_runs() {
    const bool is_keeping_up = timeline_->layers.get_local_runs().size() == 1;
    const uint64_t rate_bytes = is_keeping_up ? timeline_->transfer_rate.get_limit_bytes(Clock::now()) : 0;
    std::vector<Run> runs;
    std::vector<Task<StatusOr<LayerPtr>>> uploads;
    const uint64_t max_batch_bytes =
        timeline_->is_uploading_for_split() ? kSplitUploadBatchBytes : UINT64_MAX;
    uint64_t batch_bytes = 0;
    for (const RunPtr& run : timeline_->layers.get_local_runs()) {
      if (uploads.size() >= kUploadBatchLayerCount || batch_bytes >= max_batch_bytes) break;
      runs.push_back(*run);
      for (const LayerPtr& layer : run->layers) {
        batch_bytes += layer->info.size_bytes();
        const std::string object_key =
            make_layer_key(to_string(key_), {run->end_lsn, owner_.get_generation()}, layer->info.id());
        uploads.push_back(run_remote([this, layer, object_key, is_keeping_up, rate_bytes] {
          const LowPriority priority(is_keeping_up);
          return context_.layers.upload(*layer, object_key, rate_bytes);
        }));
      }
    }
    CO_RETURN_IF_ERROR(owner_.check_upload(runs.front().start_lsn));
    const std::vector<StatusOr<LayerPtr>> uploaded_layers = co_await await_all(std::move(uploads));
    auto uploaded_layer = uploaded_layers.begin();
    RunInfoList uploaded_runs;
    for (Run& run : runs) {
      for (LayerPtr& layer : run.layers) {
        CO_ASSIGN_OR_RETURN(layer, *uploaded_layer++);
      }
      uploaded_runs.Add(run.encode());
    }
    proto::Manifest manifest = owner_.propose_runs(uploaded_runs, object_store::get_latest_unix_time_us(),
                                                   get_retention_us(*timeline_->tenant));
    *manifest.mutable_read_position() = timeline_->read_position;
    co_return co_await commit(std::move(manifest));
  }

  /// Returns the lowest position that a running replica reads at or a new one would start from.
  Task<StatusOr<Lsn>> find_oldest_reader_lsn() {
    CO_ASSIGN_OR_RETURN(const auto states,
                        co_await log_client::read_quorum_states(
                            &timeline_->client, key_.timeline, timeline_->tenant->keepers(), kKeeperTimeout));
    Lsn lsn = timeline_->get_replica_start_lsn(std::ranges::none_of(states, [](const proto::LogState& state) {
      return state.writer().phase() == proto::Writer::STARTING ||
             state.writer().phase() == proto::Writer::READY;
    }));
    for (const proto::LogState& state : states) {
      if (state.oldest_replica_lsn() != 0) lsn = std::min(lsn, Lsn(state.oldest_replica_lsn()));
    }
    co_return horizon_.record_oldest_reader(lsn, Clock::now());
  }

  /// Returns null unless a proven etcd confirms the record, whose retention may have been raised.
  Task<catalog::TenantPtr> read_current_tenant() {
    catalog::CatalogCache& catalog = *context_.catalog;
    if (!catalog.is_current() || !(co_await run_remote([&] { return catalog.refresh(); })).ok())
      co_return nullptr;
    if (!(co_await context_.prove_catalog()).ok()) co_return nullptr;
    co_return catalog.find_tenant(key_.timeline);
  }

  Task<Status> expire_old_history() {
    const int64_t now_us = object_store::get_earliest_unix_time_us();
    if (!owner_.is_expiry_due(now_us, get_retention_us(*timeline_->tenant), Lsn(UINT64_MAX)))
      co_return OkStatus();
    const catalog::TenantPtr tenant = co_await read_current_tenant();
    if (!tenant) co_return OkStatus();
    const StatusOr<Lsn> oldest_reader_lsn = co_await find_oldest_reader_lsn();
    if (!oldest_reader_lsn.ok()) co_return OkStatus();
    auto manifest = owner_.propose_expiry(now_us, get_retention_us(*tenant), *oldest_reader_lsn);
    if (!manifest) co_return OkStatus();
    manifest->set_wal_deletion_time_us(now_us);
    co_return co_await commit(*std::move(manifest));
  }

  Task<Status> delete_reclaimed_wal() {
    const int64_t due_time_us = owner_.get_manifest().wal_deletion_time_us();
    if (due_time_us == 0 || due_time_us > get_unix_time_us()) co_return OkStatus();
    // The shards that a split replaces retain WAL until they are retired, and never delete it themselves.
    const bool is_splitting =
        timeline_->tenant->pending_shard_count() != 0 || !timeline_->tenant->obsolete_shard_counts().empty();
    const bool needs_repetition = is_splitting || !timeline_->ingester;
    const Lsn slot_lsn = timeline_->find_oldest_slot_lsn();
    const Status status = co_await run_remote([this, slot_lsn]() -> Status {
      ASSIGN_OR_RETURN(Lsn lsn, find_reclaimed_lsn(*context_.objects, owner_.get_family(), key_.timeline));
      lsn = std::min(lsn, slot_lsn);
      return log_client::WalArchive(context_.objects, key_.timeline)
          .remove_below(Lsn(lsn.value - lsn.value % kWalSegmentBytes));
    });
    log_postponed_deletion(status);
    if (!status.ok()) co_return OkStatus();
    proto::Manifest manifest = owner_.get_manifest();
    const int64_t retry_time_us =
        get_unix_time_us() + to_milliseconds(context_.options.deletion_delay) * 1000;
    manifest.set_wal_deletion_time_us(needs_repetition ? retry_time_us : 0);
    co_return co_await commit(std::move(manifest));
  }

  Task<Status> offload_old_history() {
    if (!timeline_->should_offload_history(Lsn(UINT64_MAX))) co_return OkStatus();
    const StatusOr<Lsn> oldest_reader_lsn = co_await find_oldest_reader_lsn();
    if (!oldest_reader_lsn.ok() || !timeline_->should_offload_history(*oldest_reader_lsn))
      co_return OkStatus();
    proto::Manifest manifest = owner_.get_manifest();
    const Status status = co_await run_remote([&] {
      return offload_history(*context_.objects, key_, *oldest_reader_lsn, manifest, get_unix_time_us());
    });
    if (status.ok()) co_return co_await commit(std::move(manifest));
    spdlog::warn("{}: cannot move old runs to a history object: {}", to_string(key_), status);
    co_return OkStatus();
  }

  Task<Status> delete_unlinked_objects() {
    const std::vector<std::string> keys = owner_.get_deletable_keys(
        get_unix_time_us(), to_milliseconds(context_.options.deletion_delay) * 1000);
    if (keys.empty()) co_return OkStatus();
    const Status status = co_await run_remote([&] {
      return remove_unreferenced_objects(*context_.objects, context_.check_members, owner_.get_family(),
                                         keys);
    });
    log_postponed_deletion(status);
    if (!status.ok()) co_return OkStatus();
    co_return co_await commit(owner_.propose_deletion_record(keys.size()));
  }

  /// A failed deletion is retried later and gives no reason to release the manifest.
  void log_postponed_deletion(const Status& status) const {
    if (!status.ok()) spdlog::info("{}: postponed a deletion: {}", to_string(key_), status);
  }

  TimelinePtr timeline_;
  Context& context_;
  ShardKey key_;
  ManifestOwner& owner_;
  ErrorLog log_;
  ReaderHorizon horizon_{std::min(context_.options.deletion_delay, kMaxReaderGracePeriod)};
  ManifestSnapshotPtr polled_snapshot_;
  TimePoint poll_time_;
  TimePoint manifest_change_time_;
  TimePoint maintenance_time_ = TimePoint::min();
};

}  // namespace

Task<> run_sync(TimelinePtr timeline) {
  SyncTask task(std::move(timeline));
  co_await task.run();
}

}  // namespace baton::pageserver
