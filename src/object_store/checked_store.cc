#include "object_store/checked_store.h"

#include "common/crypto.h"

namespace baton::object_store {
namespace {

constexpr const char* kUnusedEtag = "\"00000000000000000000000000000000\"";

Status make_deviation_error(std::string_view behavior) {
  return make_error(StatusCode::kUnknown, "object storage {}, so it cannot fence writers", behavior);
}

}  // namespace

Status CheckedStore::check_conditions() {
  const uint64_t earlier_check_count = check_count_;
  const std::lock_guard check_lock(check_mutex_);
  if (check_count_ != earlier_check_count) return check_result_;
  check_result_ = record_failure(run_check_writes());
  ++check_count_;
  if (check_result_.ok()) {
    const std::lock_guard failure_lock(failure_mutex_);
    failure_ = OkStatus();
    has_passed_check_ = true;
  }
  return check_result_;
}

Status CheckedStore::get_failure() const {
  const std::lock_guard lock(failure_mutex_);
  return failure_;
}

StatusOr<std::string> CheckedStore::put_conditionally(const std::string& key, std::string_view content,
                                                      const std::optional<std::string>& expected_etag) {
  RETURN_IF_ERROR(confirm_condition(expected_etag.has_value()));
  if (expected_etag) {
    const Status status = store_->get(key, ByteRange{.size_bytes = 1}).status();
    if (absl::IsNotFound(status)) {
      return make_error(StatusCode::kFailedPrecondition,
                        "cannot write object {}: expected_etag={}, but it does not exist", key,
                        *expected_etag);
    }
    if (!absl::IsOutOfRange(status)) RETURN_IF_ERROR(status);
  }
  StatusOr<std::string> etag = send_write(key, content, expected_etag);
  // The next check tells a concurrent write from a store that has begun to refuse true conditions.
  if (absl::IsFailedPrecondition(etag.status())) has_passed_check_ = false;
  return etag;
}

Status CheckedStore::remove(const std::vector<std::string>& keys) {
  if (keys.empty()) return OkStatus();
  RETURN_IF_ERROR(confirm_condition(/*is_if_match=*/true));
  return store_->remove(keys);
}

StatusOr<std::string> CheckedStore::send_write(const std::string& key, std::string_view content,
                                               OptionalEtag etag) {
  if (etag && needs_unquoted_etags_) std::erase(*etag, '"');
  StatusOr<std::string> new_etag = store_->put_conditionally(key, content, etag);
  if (!absl::IsFailedPrecondition(new_etag.status())) RETURN_IF_ERROR(record_failure(new_etag.status()));
  return new_etag;
}

StatusOr<CheckedStore::OptionalEtag> CheckedStore::try_check_write(const OptionalEtag& expected_etag) {
  StatusOr<std::string> etag = send_write(check_key_, std::to_string(generate_random_id()), expected_etag);
  if (absl::IsFailedPrecondition(etag.status())) return OptionalEtag();
  RETURN_IF_ERROR(etag.status());
  return OptionalEtag(*std::move(etag));
}

Status CheckedStore::run_check_writes() {
  // An earlier check may have created the object. It is not deleted, because a bucket may forbid that.
  RETURN_IF_ERROR(try_check_write(std::nullopt).status());
  const StatusOr<Object> object = store_->get(check_key_);
  if (absl::IsNotFound(object.status()))
    return make_deviation_error("does not create a missing object with If-None-Match");
  RETURN_IF_ERROR(object.status());
  ASSIGN_OR_RETURN(OptionalEtag etag, try_check_write(std::nullopt));
  if (etag) return make_deviation_error("ignores the header If-None-Match");

  ASSIGN_OR_RETURN(etag, try_check_write(object->etag));
  if (!etag) {
    has_passed_check_ = false;
    needs_unquoted_etags_ = !needs_unquoted_etags_;
    ASSIGN_OR_RETURN(etag, try_check_write(object->etag));
  }
  if (!etag) return make_deviation_error("refuses If-Match with the ETag of the latest GET");
  ASSIGN_OR_RETURN(etag, try_check_write(etag));
  if (!etag) return make_deviation_error("refuses If-Match with the ETag of the latest PUT");
  for (const std::string& false_etag : {object->etag, std::string(kUnusedEtag)}) {
    ASSIGN_OR_RETURN(etag, try_check_write(false_etag));
    if (etag) return make_deviation_error("ignores the header If-Match");
  }
  return OkStatus();
}

Status CheckedStore::confirm_condition(bool is_if_match) {
  if (has_passed_check_) {
    ASSIGN_OR_RETURN(const OptionalEtag etag,
                     try_check_write(is_if_match ? OptionalEtag(kUnusedEtag) : std::nullopt));
    if (!etag) return OkStatus();
    // This is no deviation if the bucket was replaced by a copy without the check object.
    has_passed_check_ = false;
  }
  return check_conditions();
}

Status CheckedStore::record_failure(Status status) {
  if (status.ok() || is_retryable(status)) return status;
  const std::lock_guard lock(failure_mutex_);
  failure_ = status;
  has_passed_check_ = false;
  return status;
}

}  // namespace baton::object_store
