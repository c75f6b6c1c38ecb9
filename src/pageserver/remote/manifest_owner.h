#pragma once

#include "pageserver/remote/manifest.h"

namespace baton::pageserver {

/// Decides what one page server writes to a shard's manifest, and which objects it may delete. Performs no
/// I/O and reads no clock; times are Unix times in microseconds.
///
/// The caller writes one proposal at a time, conditionally on its ETag, and then calls handle_commit. After
/// a failed upload or manifest write it calls release_manifest: the next generation fences a write whose
/// outcome is unknown, and reuses no object name.
class ManifestOwner {
 public:
  /// Returns the generation that names new objects, or 0 unless the manifest is held.
  [[nodiscard]] uint64_t get_generation() const { return is_held() ? stored_.manifest.generation() : 0; }
  [[nodiscard]] bool is_held() const { return state_ == State::kHeld; }
  /// Whether this node may have uploaded objects.
  [[nodiscard]] bool was_acquired() const { return stored_.manifest.generation() != 0; }
  /// Returns the manifest that this node wrote last, with the orphans that it has found since.
  [[nodiscard]] const proto::Manifest& get_manifest() const { return stored_.manifest; }
  [[nodiscard]] const StoredManifest& get_stored_manifest() const { return stored_; }
  [[nodiscard]] TimelineId get_family() const { return TimelineId(stored_.manifest.family()); }

  /// Whether the manifest is held with another epoch than the catalog's, which is nullopt for a non-owner.
  [[nodiscard]] bool should_release_manifest(std::optional<uint64_t> owner_epoch) const;

  /// Takes the result of acquire_manifest.
  void handle_acquisition(StoredManifest stored);
  /// Takes the result of list_orphaned_objects, which completes the acquisition. The next commit records the
  /// orphans; if none happens, the next generation finds them again.
  void handle_orphans(const std::vector<std::string>& keys, int64_t now_us);
  void handle_commit(StoredManifest stored);
  void release_manifest() { state_ = State::kReleased; }

  /// Returns FailedPrecondition unless a run that starts at `start_lsn` continues the manifest.
  [[nodiscard]] Status check_upload(Lsn start_lsn) const;
  /// `runs` have passed check_upload, and their layers are uploaded.
  [[nodiscard]] proto::Manifest propose_runs(const RunInfoList& runs, int64_t now_us,
                                             int64_t retention_us) const;
  /// Returns nullopt if apply_compaction refuses the step, or if `generation`, in which it was uploaded, has
  /// ended: its layers are then orphans.
  [[nodiscard]] std::optional<proto::Manifest> propose_compaction(uint64_t generation, proto::RunInfo run,
                                                                  const PageKey& start_key,
                                                                  const std::optional<PageKey>& next_key,
                                                                  int64_t now_us) const;
  [[nodiscard]] bool is_expiry_due(int64_t now_us, int64_t retention_us, Lsn oldest_reader_lsn) const;
  /// Returns nullopt unless is_expiry_due.
  [[nodiscard]] std::optional<proto::Manifest> propose_expiry(int64_t now_us, int64_t retention_us,
                                                              Lsn oldest_reader_lsn) const;
  /// Returns the argument of remove_unreferenced_objects: the keys unlinked at least `delay_us` ago.
  [[nodiscard]] std::vector<std::string> get_deletable_keys(int64_t now_us, int64_t delay_us) const;
  /// Drops the `key_count` keys of get_deletable_keys, after remove_unreferenced_objects has succeeded.
  [[nodiscard]] proto::Manifest propose_deletion_record(size_t key_count) const;

 private:
  enum class State { kReleased, kListingOrphans, kHeld };

  void check_state(State expected_state) const;
  [[nodiscard]] proto::Manifest start_proposal() const;

  State state_ = State::kReleased;
  StoredManifest stored_;
};

}  // namespace baton::pageserver
