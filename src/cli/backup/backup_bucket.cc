#include "cli/backup/backup_bucket.h"

#include "common/checksum.h"
#include "common/crypto.h"
#include "rpc/encrypted_message.h"

namespace baton::cli {
namespace {

constexpr std::string_view kObjectPrefix = "baton-backup/objects/";
constexpr rpc::EncryptedFormat kIndexFormat = {.header = "baton backup index 1\n", .purpose = "backup index"};
/// ".RUN.CRC" in hexadecimal.
constexpr size_t kSuffixLength = 1 + 16 + 1 + 8;

std::string format_checksum(std::string_view content) {
  return fmt::format("{:08x}", compute_crc32c(content));
}

}  // namespace

Status BackupBucket::read_index() {
  const StatusOr<object_store::Object> object = store_->get(kIndexKey);
  if (absl::IsNotFound(object.status())) return OkStatus();
  RETURN_IF_ERROR(object.status());
  index_etag_ = object->etag;
  return add_context(rpc::decrypt_message(kIndexFormat, secrets_, object->content, index_).status(),
                     fmt::format("cannot read {} (--secret-file names another secret)", kIndexKey));
}

Status BackupBucket::write_index(proto::BackupIndex index) {
  const auto etag = store_->put_conditionally(
      kIndexKey, rpc::encrypt_message(kIndexFormat, secrets_[0], index), index_etag_);
  if (absl::IsFailedPrecondition(etag.status()))
    return absl::AbortedError("another backup to this bucket has begun, and continues this one's work");
  ASSIGN_OR_RETURN(index_etag_, etag);
  index_ = std::move(index);
  return OkStatus();
}

void BackupBucket::add_stored_key(const std::string& key, const std::string& stored_key) {
  const std::lock_guard lock(mutex_);
  if (stored_keys_.try_emplace(key, stored_key).first->second != stored_key)
    unusable_keys_.push_back(stored_key);
}

Status BackupBucket::list_objects() {
  ASSIGN_OR_RETURN(const auto listing, store_->list(std::string(kObjectPrefix)));
  const absl::flat_hash_set<std::string> obsolete_keys(index_.obsolete_keys().begin(),
                                                       index_.obsolete_keys().end());
  for (const object_store::ObjectInfo& object : listing) {
    if (obsolete_keys.contains(object.key)) {
      unusable_keys_.push_back(object.key);
    } else if (object.key.size() > kObjectPrefix.size() + kSuffixLength) {
      add_stored_key({object.key.begin() + kObjectPrefix.size(), object.key.end() - kSuffixLength},
                     object.key);
    }
  }
  return OkStatus();
}

Status BackupBucket::begin_run() {
  proto::BackupIndex index = index_;
  index.set_run_id(generate_random_id());
  RETURN_IF_ERROR(write_index(std::move(index)));
  return list_objects();
}

Status BackupBucket::commit_run(proto::BackupIndex index,
                                const absl::flat_hash_set<std::string>& required_keys) {
  for (const std::string& key : required_keys) {
    if (!has_object(key)) return make_error(StatusCode::kDataLoss, "the backup lacks object {}", key);
  }
  std::vector<std::string> obsolete_keys = unusable_keys_;
  for (const auto& [key, stored_key] : stored_keys_) {
    if (!required_keys.contains(key)) obsolete_keys.push_back(stored_key);
  }
  index.set_run_id(index_.run_id());
  index.mutable_obsolete_keys()->Assign(obsolete_keys.begin(), obsolete_keys.end());
  RETURN_IF_ERROR(write_index(std::move(index)));
  if (obsolete_keys.empty()) return OkStatus();
  return add_context(store_->remove(obsolete_keys), "the backup is complete, but obsolete objects remain");
}

bool BackupBucket::has_object(const std::string& key) const {
  const std::lock_guard lock(mutex_);
  return stored_keys_.contains(key);
}

StatusOr<std::string> BackupBucket::read_object(const std::string& key) const {
  std::unique_lock lock(mutex_);
  const auto entry = stored_keys_.find(key);
  if (entry == stored_keys_.end())
    return make_error(StatusCode::kDataLoss, "the backup lacks object {}", key);
  const std::string stored_key = entry->second;
  lock.unlock();
  ASSIGN_OR_RETURN(object_store::Object object, store_->get(stored_key));
  if (!stored_key.ends_with(format_checksum(object.content)))
    return make_error(StatusCode::kDataLoss, "object {} of the backup has a wrong checksum", stored_key);
  return std::move(object.content);
}

Status BackupBucket::write_object(const std::string& key, std::string_view content) {
  // With the run's id in it, the key is in no list that an earlier run may still be deleting.
  const std::string stored_key =
      fmt::format("{}{}.{:016x}.{}", kObjectPrefix, key, index_.run_id(), format_checksum(content));
  RETURN_IF_ERROR(store_->put(stored_key, content));
  add_stored_key(key, stored_key);
  return OkStatus();
}

}  // namespace baton::cli
