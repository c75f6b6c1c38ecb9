#pragma once

#include <deque>
#include <memory>

#include "pageserver/remote/manifest.h"
#include "pageserver/store/view.h"

namespace baton::pageserver {

/// Where one shard's versions are, oldest first: the manifest's runs, local runs, frozen memtables and
/// the active memtable. Every page server derives the same versions from the WAL, so whatever a newer
/// manifest covers is dropped, whoever uploaded it. Performs no I/O. Not thread-safe.
class LayerSet {
 public:
  struct FrozenMemtable {
    MemtablePtr memtable;
    TimePoint frozen_at;
  };

  LayerSet(DiskCache& cache, ShardKey key) : cache_(cache), key_(key) {}

  void load(const proto::LocalTimeline& stored);
  [[nodiscard]] proto::LocalTimeline encode() const;

  /// Returns false, and changes nothing, unless `manifest` is newer than the current one.
  bool adopt_manifest(const proto::Manifest& manifest);
  /// Adds a sealed memtable or a merge of local runs, in place of what it covers. Discards a run that
  /// adds nothing or leaves a gap.
  void add_local_run(const RunPtr& run);
  void discard_local_runs();
  /// Keeps the files that a read at `lsn` needs from being evicted as unused history.
  void set_replica_start_lsn(Lsn lsn);
  /// Makes a full cache prefer the files of the shards that this node owns.
  void set_is_followed(bool is_followed);
  /// Lets the cache remove the files that no other shard uses.
  void release_files() const { release_files(get_file_runs(), {}); }

  /// Replaces all memtables by an empty one at `lsn`, which is at most get_sealed_lsn.
  void reset_memtables(Lsn lsn);
  /// Starts a new active memtable at `state.lsn`.
  void freeze_memtable(const IngestState& state, TimePoint now);

  [[nodiscard]] ViewPtr make_view() const;

  [[nodiscard]] const proto::Manifest& get_manifest() const { return manifest_; }
  [[nodiscard]] const RunList& get_remote_runs() const { return remote_runs_; }
  [[nodiscard]] const RunList& get_local_runs() const { return local_runs_; }
  /// In the order of the manifest's.
  [[nodiscard]] const RunList& get_pending_runs() const { return pending_runs_; }
  [[nodiscard]] RunList get_all_runs() const;
  /// Returns get_all_runs and then the pending runs: every run whose files the shard keeps.
  [[nodiscard]] RunList get_file_runs() const;
  [[nodiscard]] const std::deque<FrozenMemtable>& get_frozen_memtables() const { return frozen_memtables_; }
  /// Only after reset_memtables.
  [[nodiscard]] Memtable& get_active_memtable() const { return *active_memtable_; }
  [[nodiscard]] Lsn get_uploaded_lsn() const { return pageserver::get_uploaded_lsn(manifest_); }
  /// The end of the last run.
  [[nodiscard]] Lsn get_sealed_lsn() const {
    return local_runs_.empty() ? get_uploaded_lsn() : local_runs_.back()->end_lsn;
  }

 private:
  /// Makes `candidates` the local runs, less what the manifest or an earlier candidate covers, and
  /// releases the files that only `previous_runs` or the omitted candidates have.
  void set_local_runs(const RunList& candidates, RunList previous_runs);

  void release_files(const RunList& runs, const absl::flat_hash_set<uint64_t>& kept_ids) const;
  void set_manifest(const proto::Manifest& manifest);
  /// Returns the pending base run, or null, and the key at which it continues.
  [[nodiscard]] std::pair<RunPtr, PageKey> find_pending_base() const;
  void record_file_uses() const;

  DiskCache& cache_;
  ShardKey key_;
  proto::Manifest manifest_;
  Lsn replica_start_lsn_{UINT64_MAX};
  bool is_followed_ = false;
  RunList remote_runs_;
  RunList pending_runs_;
  RunList local_runs_;
  std::deque<FrozenMemtable> frozen_memtables_;
  std::shared_ptr<Memtable> active_memtable_;
};

}  // namespace baton::pageserver
