#pragma once

#include <atomic>
#include <mutex>

#include "object_store/object_store.h"

namespace baton::object_store {

/// Gives put_conditionally its documented meaning on a third-party store, or refuses to use that store.
///
/// Invariant: a conditional write or a deletion is sent only after the store has passed check_conditions, and
/// directly after it has refused a write with a false condition. The latter is repeated because a store can
/// lose that support at any time, for example behind a new gateway.
///
/// Two deviations are tolerated: If-Match that needs an ETag without quotes, and If-Match that succeeds for a
/// missing key. For the latter, a replacement first reads the object, so only a deletion between those two
/// requests goes unnoticed.
class CheckedStore final : public ObjectStore {
 public:
  /// No other process may write the object `check_key`.
  CheckedStore(std::shared_ptr<ObjectStore> store, std::string check_key)
      : store_(std::move(store)), check_key_(std::move(check_key)) {}

  /// Tries each conditional write that must succeed and each that must be refused. A deviation is Unknown,
  /// since callers of put_conditionally interpret FailedPrecondition as a concurrent write.
  Status check_conditions();
  /// Returns the latest failure of a check or a write, other than an outage, until a check passes. Does not
  /// block.
  [[nodiscard]] Status get_failure() const;

  Status put(const std::string& key, std::string_view content) override { return put_paced(key, content, 0); }
  Status put_paced(const std::string& key, std::string_view content, uint64_t rate_bytes) override {
    return record_failure(store_->put_paced(key, content, rate_bytes));
  }
  StatusOr<std::string> put_conditionally(const std::string& key, std::string_view content,
                                          const std::optional<std::string>& expected_etag) override;
  StatusOr<Object> get(const std::string& key, std::optional<ByteRange> range = std::nullopt) override {
    return store_->get(key, range);
  }
  StatusOr<std::vector<ObjectInfo>> list(const std::string& prefix, const std::string& start_after = {},
                                         size_t max_count = SIZE_MAX) override {
    return store_->list(prefix, start_after, max_count);
  }
  Status remove(const std::vector<std::string>& keys) override;

 private:
  using OptionalEtag = std::optional<std::string>;

  StatusOr<std::string> send_write(const std::string& key, std::string_view content, OptionalEtag etag);
  /// Writes unique content to the check object. Returns its ETag, or nullopt if the store refuses.
  StatusOr<OptionalEtag> try_check_write(const OptionalEtag& expected_etag);
  Status run_check_writes();
  /// Establishes the invariant for If-Match, or else for If-None-Match.
  Status confirm_condition(bool is_if_match);
  /// Returns `status`.
  Status record_failure(Status status);

  const std::shared_ptr<ObjectStore> store_;
  const std::string check_key_;
  std::atomic<bool> has_passed_check_ = false;
  std::atomic<bool> needs_unquoted_etags_ = false;

  /// Held during a check. Threads that have waited for it share `check_result_`.
  std::mutex check_mutex_;
  std::atomic<uint64_t> check_count_ = 0;
  Status check_result_;

  mutable std::mutex failure_mutex_;
  Status failure_;
};

}  // namespace baton::object_store
