#include "pageserver/remote/condition_checking_store.h"

#include "pageserver/remote/manifest.h"

namespace baton::pageserver {
namespace {

class ConditionCheckingStore final : public ObjectStore {
 public:
  ConditionCheckingStore(std::shared_ptr<ObjectStore> objects, std::string check_key)
      : objects_(std::move(objects)), check_key_(std::move(check_key)) {}

  Status put(const std::string& key, std::string_view content) override {
    return objects_->put(key, content);
  }
  Status put_paced(const std::string& key, std::string_view content, uint64_t rate_bytes) override {
    return objects_->put_paced(key, content, rate_bytes);
  }
  StatusOr<std::string> put_conditionally(const std::string& key, std::string_view content,
                                          const std::optional<std::string>& expected_etag) override {
    if (key != check_key_)
      RETURN_IF_ERROR(check_support(expected_etag ? WriteCondition::kIfMatch : WriteCondition::kIfNoneMatch));
    return objects_->put_conditionally(key, content, expected_etag);
  }
  StatusOr<object_store::Object> get(const std::string& key,
                                     std::optional<object_store::ByteRange> range) override {
    return objects_->get(key, range);
  }
  StatusOr<std::vector<object_store::ObjectInfo>> list(const std::string& prefix,
                                                       const std::string& start_after,
                                                       size_t max_count) override {
    return objects_->list(prefix, start_after, max_count);
  }
  Status remove(const std::vector<std::string>& keys) override {
    if (!keys.empty()) RETURN_IF_ERROR(check_support(WriteCondition::kIfMatch));
    return objects_->remove(keys);
  }

 private:
  /// Callers take FailedPrecondition for a concurrent write of their own object.
  Status check_support(WriteCondition condition) {
    const Status status = check_condition(*objects_, check_key_, condition);
    return absl::IsFailedPrecondition(status) ? absl::UnavailableError(status.message()) : status;
  }

  std::shared_ptr<ObjectStore> objects_;
  std::string check_key_;
};

}  // namespace

std::shared_ptr<ObjectStore> make_condition_checking_store(std::shared_ptr<ObjectStore> objects,
                                                           std::string check_key) {
  return std::make_shared<ConditionCheckingStore>(std::move(objects), std::move(check_key));
}

}  // namespace baton::pageserver
