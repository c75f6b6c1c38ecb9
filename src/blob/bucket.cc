#include "blob/bucket.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <climits>

#include "common/background_io.h"
#include "common/bytes.h"
#include "common/checksum.h"
#include "common/crypto.h"
#include "common/units.h"
#include "http/url.h"

namespace baton::blob {
namespace {

constexpr const char* kObjectExtension = ".object";
constexpr off_t kMaxTrailerBytes = 256;
/// A follower downloads a layer within seconds of its upload.
constexpr uint64_t kMaxCachedUploadBytes = 512 * kMiB;

std::string get_file_name(const std::string& key) { return http::encode_percent(key) + kObjectExtension; }

StatusOr<proto::BlobMetadata> read_trailer(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_RDONLY));
  const off_t file_size = lseek(file.get(), 0, SEEK_END);
  std::string tail(std::clamp<off_t>(file_size, 1, kMaxTrailerBytes), '\0');
  RETURN_IF_ERROR(read_at(file.get(), tail, file_size - tail.size()));
  const size_t message_size = static_cast<uint8_t>(tail.back());
  tail.pop_back();
  proto::BlobMetadata metadata;
  RETURN_IF_ERROR(
      decode_stored_message(tail.substr(tail.size() - std::min(message_size, tail.size())), metadata));
  if (metadata.size_bytes() + message_size + 1 != static_cast<uint64_t>(file_size)) {
    return make_error(StatusCode::kDataLoss, "file_size={} does not match size_bytes={}", file_size,
                      metadata.size_bytes());
  }
  return metadata;
}

Status check_condition(const WriteCondition& condition, const std::optional<proto::BlobMetadata>& current) {
  if (condition.must_not_exist && current) return absl::FailedPreconditionError("the object already exists");
  if (!condition.expected_etag) return OkStatus();
  if (!current) return absl::NotFoundError("the object does not exist");
  if (current->etag().empty()) return absl::DataLossError("the object's file is damaged");
  if (condition.expected_etag == current->etag()) return OkStatus();
  return make_error(StatusCode::kFailedPrecondition, "the object has ETag {}", current->etag());
}

}  // namespace

Upload::~Upload() { unlink(path_.c_str()); }

Status Upload::append_content(std::string_view content) {
  RETURN_IF_ERROR(write_in_small_requests(file_.get(), content, metadata_.size_bytes()));
  metadata_.set_size_bytes(metadata_.size_bytes() + content.size());
  metadata_.set_crc32c(compute_crc32c(content, metadata_.crc32c()));
  return OkStatus();
}

Status Upload::write_trailer_and_sync() {
  // Some clients compare an ETag of 32 hexadecimal digits with the content's MD5.
  metadata_.set_etag(fmt::format("\"{}\"", encode_hex(generate_random_bytes(12))));
  metadata_.set_modified_at_us(get_unix_time_us());
  std::string trailer = encode_stored_message(metadata_);
  append_value(trailer, static_cast<uint8_t>(trailer.size()));
  RETURN_IF_ERROR(write_at(file_.get(), trailer, metadata_.size_bytes()));
  return fdatasync(file_.get()) == 0 ? OkStatus() : make_errno_error(errno, "cannot sync the object");
}

Bucket::Bucket(const std::filesystem::path& directory)
    : object_directory_(directory / "objects"), upload_directory_(directory / "uploads") {}

StatusOr<std::unique_ptr<Bucket>> Bucket::open(const std::filesystem::path& directory) {
  std::unique_ptr<Bucket> bucket(new Bucket(directory));
  RETURN_IF_ERROR(remove_tree(bucket->upload_directory_));
  RETURN_IF_ERROR(make_directories(bucket->upload_directory_));
  RETURN_IF_ERROR(make_directories(bucket->object_directory_));
  // A crashed predecessor may have left renames that are visible but not durable.
  RETURN_IF_ERROR(sync_directory(bucket->object_directory_));
  RETURN_IF_ERROR(bucket->load_index());
  return bucket;
}

Status Bucket::load_index() {
  std::error_code error;
  for (const auto& file : std::filesystem::directory_iterator(object_directory_, error)) {
    const StatusOr<std::string> key = http::decode_percent(file.path().stem().string());
    if (key.ok() && file.path().extension() == kObjectExtension) index_.try_emplace(*key);
  }
  return error ? make_errno_error(error.value(), "cannot list " + object_directory_.string()) : OkStatus();
}

bool Bucket::is_storable_key(const std::string& key) { return get_file_name(key).size() <= NAME_MAX; }

StatusOr<std::unique_ptr<Upload>> Bucket::begin_upload() {
  const std::filesystem::path path = upload_directory_ / encode_hex(generate_random_bytes(16));
  ASSIGN_OR_RETURN(FileDescriptor file, open_file(path, O_WRONLY | O_CREAT | O_EXCL));
  return std::make_unique<Upload>(path, std::move(file));
}

Status Bucket::commit_upload(Upload& upload, const std::string& key, const WriteCondition& condition) {
  RETURN_IF_ERROR(add_context(upload.write_trailer_and_sync(), key));
  const std::lock_guard key_lock(get_key_mutex(key));
  ASSIGN_OR_RETURN(const auto current_metadata, find_metadata(key));
  RETURN_IF_ERROR(check_condition(condition, current_metadata));
  if (rename(upload.path_.c_str(), get_object_path(key).c_str()) != 0) {
    return absl::InternalError(make_errno_error(errno, "cannot store object " + key).message());
  }
  // The rename cannot be undone, and a repeated sync could succeed without making it durable.
  const Status sync_status = sync_directory(object_directory_);
  BATON_CHECK(sync_status.ok(), "{}", sync_status);
  evict_old_uploads({key, upload.metadata_});
  const std::lock_guard index_lock(index_mutex_);
  index_[key] = upload.metadata_;
  return OkStatus();
}

void Bucket::evict_old_uploads(Entry new_upload) {
  if (new_upload.second.size_bytes() < kBackgroundRequestBytes) return;
  const std::lock_guard lock(cached_uploads_mutex_);
  cached_upload_bytes_ += new_upload.second.size_bytes();
  cached_uploads_.push_back(std::move(new_upload));
  for (; cached_upload_bytes_ > kMaxCachedUploadBytes; cached_uploads_.pop_front()) {
    const auto& [key, metadata] = cached_uploads_.front();
    cached_upload_bytes_ -= metadata.size_bytes();
    if (const auto file = open_file(get_object_path(key), O_RDONLY); file.ok())
      posix_fadvise(file->get(), 0, 0, POSIX_FADV_DONTNEED);
  }
}

StatusOr<OpenObject> Bucket::open_object(const std::string& key) {
  const std::lock_guard key_lock(get_key_mutex(key));
  ASSIGN_OR_RETURN(const auto metadata, find_metadata(key));
  if (!metadata) return absl::NotFoundError("the object does not exist");
  if (metadata->etag().empty())
    return make_error(StatusCode::kDataLoss, "the file of object {} is damaged", key);
  ASSIGN_OR_RETURN(FileDescriptor file, open_file(get_object_path(key), O_RDONLY));
  // Readahead issues requests of several megabytes, which delay the syncs of a keeper on this disk.
  posix_fadvise(file.get(), 0, 0, POSIX_FADV_RANDOM);
  return OpenObject{std::move(file), *metadata};
}

StatusOr<std::optional<Bucket::Entry>> Bucket::find_lower_bound(const std::string& key) const {
  while (true) {
    std::shared_lock index_lock(index_mutex_);
    const auto entry = index_.lower_bound(key);
    if (entry == index_.end()) return std::nullopt;
    const std::string found_key = entry->first;
    index_lock.unlock();
    ASSIGN_OR_RETURN(auto metadata, find_metadata(found_key));
    if (metadata) return Entry(found_key, *std::move(metadata));
  }
}

/// A writer looks its key up before it changes the file, so a trailer that races with it is never stored.
StatusOr<std::optional<proto::BlobMetadata>> Bucket::find_metadata(const std::string& key) const {
  {
    const std::shared_lock index_lock(index_mutex_);
    const auto entry = index_.find(key);
    if (entry == index_.end()) return std::nullopt;
    if (entry->second) return entry->second;
  }
  const StatusOr<proto::BlobMetadata> metadata = read_trailer(get_object_path(key));
  const std::lock_guard index_lock(index_mutex_);
  const auto entry = index_.find(key);
  if (entry == index_.end()) return std::nullopt;
  if (entry->second) return entry->second;
  if (metadata.ok()) return entry->second = *metadata;
  // The failure may be temporary, so the next lookup reads the file again.
  spdlog::error("cannot read {}: {}", get_object_path(key).string(), metadata.status());
  if (absl::IsDataLoss(metadata.status()) || absl::IsOutOfRange(metadata.status()))
    return proto::BlobMetadata();
  return make_error(StatusCode::kUnavailable, "cannot read object {}: {}", key, metadata.status());
}

Status Bucket::remove_object(const std::string& key) {
  const std::lock_guard key_lock(get_key_mutex(key));
  ASSIGN_OR_RETURN(const auto metadata, find_metadata(key));
  if (!metadata) return OkStatus();
  RETURN_IF_ERROR(remove_file_in_steps(get_object_path(key)));
  const std::lock_guard index_lock(index_mutex_);
  index_.erase(key);
  return OkStatus();
}

Status Bucket::sync_removals() { return sync_directory(object_directory_); }

std::filesystem::path Bucket::get_object_path(const std::string& key) const {
  return object_directory_ / get_file_name(key);
}

std::mutex& Bucket::get_key_mutex(const std::string& key) {
  return key_mutexes_[std::hash<std::string>()(key) % key_mutexes_.size()];
}

}  // namespace baton::blob
