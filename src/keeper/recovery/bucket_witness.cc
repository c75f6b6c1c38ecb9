#include "keeper/recovery/bucket_witness.h"

#include <spdlog/spdlog.h>

#include "common/file.h"
#include "consensus/quorum.h"

namespace baton::keeper {
namespace {

constexpr Duration kRetryDelay = 250ms;
constexpr Duration kListingTimeout = 1s;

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
  if (confirmed_shutdown_incarnation_ == verifier_.get_unconfirmed_shutdown()) verifier_.confirm_shutdown();
  // The listing confirms only a marker in etcd.
  if (finish_listing_ && (has_reported_failure_ || !verifier_.has_published_marker() ||
                          environment_.get_time() >= listing_deadline_)) {
    spdlog::warn("cannot record a clean shutdown in the bucket");
    std::exchange(finish_listing_, nullptr)();
  }
  if (is_request_running_ || environment_.get_time() < retry_time_) return;
  if (!has_read_record_) return read_record();
  const bool is_shutdown_outdated =
      listing_deadline_ ? finish_listing_ != nullptr : get_listed_shutdown() != 0;
  if (!is_shutdown_outdated && !exclusions_.needs_write(Witness::kBucket)) return;
  std::optional<proto::DiskMarker> marker = verifier_.get_marker();
  if (!marker) return;
  marker->set_is_clean_shutdown(listing_deadline_.has_value());
  write_record(*marker);
}

bool BucketWitness::awaits_unlisting(const Log& log) const {
  const uint64_t incarnation = get_listed_shutdown();
  const proto::LogMetadata& metadata = log.acceptor.get_metadata();
  // A copy from that shutdown would have to join this log again.
  const bool is_joining =
      metadata.is_stale() && !consensus::is_voter(metadata.configuration(), options_.keeper_id);
  return incarnation != 0 && metadata.proven_incarnation() <= incarnation && !is_joining;
}

void BucketWitness::list_shutdown(std::function<void()> finish) {
  listing_deadline_ = environment_.get_time() + kListingTimeout;
  finish_listing_ = std::move(finish);
  run_next_step();
}

uint64_t BucketWitness::get_listed_shutdown() const {
  return std::max(read_shutdown_incarnation_, store_.get_state().listed_shutdown_incarnation());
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
          if (marker.is_clean_shutdown()) read_shutdown_incarnation_ = marker.incarnation();
        }
        // Without the disk's record, the next incarnation did not have to await the unlisting.
        if (read_shutdown_incarnation_ == store_.get_state().listed_shutdown_incarnation())
          confirmed_shutdown_incarnation_ = read_shutdown_incarnation_;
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
        handle_written_marker(record.markers(0));
        run_next_step();
      });
}

void BucketWitness::handle_written_marker(const proto::DiskMarker& marker) {
  if (marker.is_clean_shutdown() ? !finish_listing_ : get_listed_shutdown() == 0) return;
  read_shutdown_incarnation_ = 0;
  store_.get_state().set_listed_shutdown_incarnation(marker.is_clean_shutdown() ? marker.incarnation() : 0);
  store_.save_state();
  marker.is_clean_shutdown() ? std::exchange(finish_listing_, nullptr)() : handle_evidence_();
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
