#include "backup/bucket.h"

#include <absl/strings/strip.h>

#include <boost/asio/post.hpp>
#include <condition_variable>
#include <map>
#include <mutex>

#include "common/file.h"

namespace baton::backup {
namespace {

constexpr size_t kMaxCachedClientCount = 16;

class PrefixedStore final : public ObjectStore {
 public:
  PrefixedStore(StorePtr store, std::string prefix) : store_(std::move(store)), prefix_(std::move(prefix)) {}

  Status put(const std::string& key, std::string_view content) override {
    return store_->put(prefix_ + key, content);
  }
  StatusOr<std::string> put_conditionally(const std::string& key, std::string_view content,
                                          const std::optional<std::string>& expected_etag) override {
    return store_->put_conditionally(prefix_ + key, content, expected_etag);
  }
  StatusOr<object_store::Object> get(const std::string& key,
                                     std::optional<object_store::ByteRange> range) override {
    return store_->get(prefix_ + key, range);
  }
  StatusOr<std::vector<object_store::ObjectInfo>> list(const std::string& prefix,
                                                       const std::string& start_after,
                                                       size_t max_count) override {
    ASSIGN_OR_RETURN(auto listing, store_->list(prefix_ + prefix,
                                                start_after.empty() ? "" : prefix_ + start_after, max_count));
    for (object_store::ObjectInfo& object : listing) object.key.erase(0, prefix_.size());
    return listing;
  }
  Status remove(const std::vector<std::string>& keys) override {
    std::vector<std::string> stored_keys = keys;
    for (std::string& key : stored_keys) key.insert(0, prefix_);
    return keys.empty() ? OkStatus() : store_->remove(stored_keys);
  }

 private:
  const StorePtr store_;
  const std::string prefix_;
};

}  // namespace

StorePtr make_prefixed_store(StorePtr store, std::string prefix) {
  return std::make_shared<PrefixedStore>(std::move(store), std::move(prefix));
}

object_store::S3Options make_s3_options(const proto::BackupBucket& settings) {
  return {.endpoint = settings.endpoint(),
          .bucket = settings.bucket(),
          .region = settings.region(),
          .access_key = settings.access_key(),
          .secret_key = settings.secret_key(),
          .credentials_command = settings.credentials_command(),
          .is_virtual_hosted = settings.is_virtual_hosted(),
          .extra_authorities = settings.extra_authorities()};
}

Bucket open_bucket(const proto::BackupBucket& settings) {
  static std::mutex mutex;
  static std::map<std::string, StorePtr> stores;
  const std::lock_guard lock(mutex);
  if (stores.size() > kMaxCachedClientCount) stores.clear();
  StorePtr& store = stores[settings.SerializeAsString()];
  if (!store) store = object_store::make_s3_store(make_s3_options(settings));
  return Bucket(store);
}

std::string format_bucket_name(const proto::BackupBucket& settings) {
  return fmt::format("{}/{}", absl::StripSuffix(settings.endpoint(), "/"), settings.bucket());
}

Status read_message(ObjectStore& store, const std::string& key, google::protobuf::Message& message) {
  ASSIGN_OR_RETURN(const object_store::Object object, store.get(key));
  return add_context(decode_stored_message(object.content, message), "object " + key);
}

Status run_in_parallel(ThreadPool& pool, size_t width, size_t count,
                       const std::function<Status(size_t)>& action) {
  std::mutex mutex;
  std::condition_variable finished;
  size_t running_count = 0;
  Status error;
  const auto can_continue = [&] { return error.ok() || absl::IsNotFound(error) || absl::IsDataLoss(error); };
  std::unique_lock lock(mutex);
  for (size_t index = 0; index < count && can_continue(); ++index) {
    ++running_count;
    boost::asio::post(pool, [&, index] {
      const Status status = action(index);
      const std::lock_guard result_lock(mutex);
      if (!status.ok() && can_continue()) error = status;
      --running_count;
      finished.notify_one();
    });
    finished.wait(lock, [&] { return running_count < width; });
  }
  finished.wait(lock, [&] { return running_count == 0; });
  return error;
}

}  // namespace baton::backup
