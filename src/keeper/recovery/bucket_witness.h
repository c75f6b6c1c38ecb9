#pragma once

#include <functional>
#include <string>

#include "keeper/recovery/disk_verifier.h"

namespace baton::keeper {

/// Returns the keeper's record in object storage, or an empty one. Blocks.
StatusOr<proto::WitnessRecord> read_bucket_record(object_store::ObjectStore& bucket,
                                                  const std::string& keeper_id);

/// Lists this keeper's open exclusions in object storage, so that an older copy of etcd cannot reopen a
/// released one. It also lists a shutdown, which shows the next process that no other has run since. It reads
/// the record once after a start, and writes it only when either changes.
class BucketWitness {
 public:
  /// `handle_evidence` runs once has_read_record is true, and when awaits_unlisting becomes false.
  BucketWitness(const Options& options, Environment& environment, LogStore& store, DiskVerifier& verifier,
                Exclusions& exclusions, std::function<void()> handle_evidence)
      : options_(options),
        environment_(environment),
        store_(store),
        verifier_(verifier),
        exclusions_(exclusions),
        handle_evidence_(std::move(handle_evidence)) {}

  /// Starts the request that is due, if any.
  void run_next_step();
  /// Whether this process has restored the exclusions that the bucket lists.
  [[nodiscard]] bool has_read_record() const { return has_read_record_; }
  /// Whether the bucket may still list a shutdown that would confirm a copy of the disk from before `log`
  /// becomes active. All voters must then have stored this incarnation instead.
  [[nodiscard]] bool awaits_unlisting(const Log& log) const;
  /// Lists the shutdown of this incarnation. `finish` runs after a success, a failure or a timeout.
  void list_shutdown(std::function<void()> finish);

 private:
  void read_record();
  void write_record(const proto::DiskMarker& marker);
  void handle_written_marker(const proto::DiskMarker& marker);
  /// Returns `status.ok()`, and schedules a retry if it is false.
  bool finish_request(const Status& status);
  /// Returns the latest incarnation whose shutdown the bucket may list, or 0.
  [[nodiscard]] uint64_t get_listed_shutdown() const;

  const Options& options_;
  Environment& environment_;
  LogStore& store_;
  DiskVerifier& verifier_;
  Exclusions& exclusions_;
  std::function<void()> handle_evidence_;
  bool has_read_record_ = false;
  bool is_request_running_ = false;
  bool has_reported_failure_ = false;
  TimePoint retry_time_;
  /// The incarnation whose shutdown the read has shown, until a write has replaced it.
  uint64_t read_shutdown_incarnation_ = 0;
  /// The same, if the disk has recorded that listing. It outlasts the write, because etcd may answer later.
  uint64_t confirmed_shutdown_incarnation_ = 0;
  /// Set from list_shutdown on. `finish_listing_` is null once it has run.
  std::optional<TimePoint> listing_deadline_;
  std::function<void()> finish_listing_;
};

}  // namespace baton::keeper
