#include "keeper/recovery/bucket_witness.h"

#include <spdlog/spdlog.h>

#include "common/file.h"

namespace baton::keeper {
namespace {

constexpr Duration kRetryDelay = 250ms;

struct StoredRecord {
  proto::WitnessRecord record;
  /// Unset if the object does not exist.
  std::optional<std::string> etag;
};

std::string make_record_key(const std::string& keeper_id) { return "witness/" + keeper_id; }

StatusOr<StoredRecord> read_stored_record(object_store::ObjectStore& bucket, const std::string& key) {
  const StatusOr<object_store::Object> object = bucket.get(key);
  if (absl::IsNotFound(object.status())) return StoredRecord();
  RETURN_IF_ERROR(object.status());
  StoredRecord stored{.etag = object->etag};
  RETURN_IF_ERROR(add_context(decode_stored_message(object->content, stored.record), key));
  return stored;
}

/// The write is conditional, so a delayed request never replaces a later record.
Status write_stored_record(object_store::ObjectStore& bucket, const std::string& key,
                           const proto::WitnessRecord& record) {
  ASSIGN_OR_RETURN(const StoredRecord stored, read_stored_record(bucket, key));
  for (const proto::DiskMarker& marker : stored.record.markers()) {
    if (marker.incarnation() <= record.markers(0).incarnation()) continue;
    return make_error(StatusCode::kAlreadyExists, "{} has the later incarnation {}", key,
                      marker.incarnation());
  }
  return bucket.put_conditionally(key, encode_stored_message(record), stored.etag).status();
}

}  // namespace

StatusOr<proto::WitnessRecord> read_bucket_record(object_store::ObjectStore& bucket,
                                                  const std::string& keeper_id) {
  ASSIGN_OR_RETURN(StoredRecord stored, read_stored_record(bucket, make_record_key(keeper_id)));
  return std::move(stored.record);
}

void BucketWitness::run_next_step() {
  if (is_request_running_ || environment_.get_time() < retry_time_) return;
  if (!has_read_record_) return read_record();
  if (!exclusions_.needs_write(Witness::kBucket)) return;
  if (const std::optional<proto::DiskMarker> marker = verifier_.get_marker()) write_record(*marker);
}

void BucketWitness::read_record() {
  is_request_running_ = true;
  environment_.run_in_background(
      WorkKind::kArchiveRead,
      [bucket = environment_.get_object_store(), keeper_id = options_.keeper_id] {
        return read_bucket_record(*bucket, keeper_id);
      },
      [this](const StatusOr<proto::WitnessRecord>& record) {
        if (!finish_request(record.status())) return;
        has_read_record_ = true;
        for (const proto::DiskMarker& marker : record->markers()) {
          google::protobuf::Map<std::string, uint64_t> incarnations;
          incarnations[options_.keeper_id] = marker.incarnation();
          store_.merge_incarnations(incarnations);
        }
        exclusions_.restore_exclusions(Witness::kBucket, record->exclusions());
        handle_evidence_();
        run_next_step();
      });
}

void BucketWitness::write_record(const proto::DiskMarker& marker) {
  is_request_running_ = true;
  proto::WitnessRecord record;
  *record.add_markers() = marker;
  *record.mutable_exclusions() = exclusions_.list_for_witness(Witness::kBucket);
  environment_.run_in_background(
      WorkKind::kArchiveRead,
      [bucket = environment_.get_object_store(), key = make_record_key(options_.keeper_id), record] {
        return write_stored_record(*bucket, key, record);
      },
      [this, record](const Status& status) {
        if (absl::IsAlreadyExists(status)) store_.exit_as_superseded(status);
        if (!finish_request(status)) return;
        exclusions_.handle_write(Witness::kBucket, record.exclusions());
        run_next_step();
      });
}

bool BucketWitness::finish_request(const Status& status) {
  is_request_running_ = false;
  if (!status.ok()) {
    retry_time_ = environment_.get_time() + kRetryDelay;
    if (!has_reported_failure_)
      spdlog::warn("cannot access the list of exclusions in the bucket: {}", status);
  }
  has_reported_failure_ = !status.ok();
  return status.ok();
}

}  // namespace baton::keeper
