#pragma once

#include <functional>
#include <string>

#include "keeper/recovery/disk_verifier.h"

namespace baton::keeper {

/// Returns the keeper's record in object storage, or an empty one. Blocks.
StatusOr<proto::WitnessRecord> read_bucket_record(object_store::ObjectStore& bucket,
                                                  const std::string& keeper_id);

/// Lists this keeper's open exclusions in object storage, so that an older copy of etcd cannot reopen a
/// released one. It reads the record once after a start, and writes it only when the list changes.
class BucketWitness {
 public:
  /// `handle_evidence` runs once has_read_record is true.
  BucketWitness(const Options& options, Environment& environment, LogStore& store,
                const DiskVerifier& verifier, Exclusions& exclusions, std::function<void()> handle_evidence)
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

 private:
  void read_record();
  void write_record(const proto::DiskMarker& marker);
  /// Returns `status.ok()`, and schedules a retry if it is false.
  bool finish_request(const Status& status);

  const Options& options_;
  Environment& environment_;
  LogStore& store_;
  const DiskVerifier& verifier_;
  Exclusions& exclusions_;
  std::function<void()> handle_evidence_;
  bool has_read_record_ = false;
  bool is_request_running_ = false;
  bool has_reported_failure_ = false;
  TimePoint retry_time_;
};

}  // namespace baton::keeper
