#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "object_store/object_store.h"

namespace baton::object_store {

/// An in-memory bucket for tests and simulation.
class MemoryStore : public ObjectStore {
 public:
  /// While set, every request fails with Unavailable.
  std::atomic<bool> has_outage = false;

  Status put(const std::string& key, std::string_view content) override {
    ASSIGN_OR_RETURN(const auto lock, begin_request());
    store_object(key, content);
    return OkStatus();
  }

  StatusOr<std::string> put_conditionally(const std::string& key, std::string_view content,
                                          const std::optional<std::string>& expected_etag) override {
    ASSIGN_OR_RETURN(const auto lock, begin_request());
    const auto object = objects_.find(key);
    const bool exists = object != objects_.end();
    if (exists && object->second.content == content) return object->second.etag;
    if (exists ? expected_etag != object->second.etag : expected_etag.has_value()) {
      return make_error(StatusCode::kFailedPrecondition, "the condition on object {} failed", key);
    }
    return store_object(key, content);
  }

  StatusOr<Object> get(const std::string& key, std::optional<ByteRange> range = std::nullopt) override {
    ASSIGN_OR_RETURN(const auto lock, begin_request());
    const auto object = objects_.find(key);
    if (object == objects_.end()) return make_error(StatusCode::kNotFound, "object {} does not exist", key);
    if (!range) return object->second;
    if (range->offset + range->size_bytes > object->second.content.size()) {
      return make_error(StatusCode::kOutOfRange, "object {} is shorter than the requested range", key);
    }
    return Object{object->second.content.substr(range->offset, range->size_bytes), object->second.etag};
  }

  StatusOr<std::vector<ObjectInfo>> list(const std::string& prefix, const std::string& start_after = {},
                                         size_t max_count = SIZE_MAX) override {
    ASSIGN_OR_RETURN(const auto lock, begin_request());
    std::vector<ObjectInfo> listing;
    auto object = start_after < prefix ? objects_.lower_bound(prefix) : objects_.upper_bound(start_after);
    for (; object != objects_.end() && object->first.starts_with(prefix) && listing.size() < max_count;
         ++object) {
      listing.push_back({object->first, object->second.content.size()});
    }
    return listing;
  }

  Status remove(const std::vector<std::string>& keys) override {
    ASSIGN_OR_RETURN(const auto lock, begin_request());
    for (const std::string& key : keys) objects_.erase(key);
    return OkStatus();
  }

 private:
  StatusOr<std::unique_lock<std::mutex>> begin_request() {
    if (has_outage) return make_error(StatusCode::kUnavailable, "injected object storage outage");
    return std::unique_lock(mutex_);
  }

  std::string store_object(const std::string& key, std::string_view content) {
    return (objects_[key] = {std::string(content), std::to_string(++write_count_)}).etag;
  }

  std::mutex mutex_;
  std::map<std::string, Object> objects_;
  uint64_t write_count_ = 0;
};

}  // namespace baton::object_store
