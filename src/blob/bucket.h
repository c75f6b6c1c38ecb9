#pragma once

#include <array>
#include <deque>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <shared_mutex>
#include <string>

#include "common/file.h"
#include "protocol/blob.pb.h"

namespace baton::blob {

/// The content of an object that is not yet visible. Its file is removed unless it is committed.
class Upload {
 public:
  Upload(std::filesystem::path path, FileDescriptor file) : path_(std::move(path)), file_(std::move(file)) {}
  Upload(const Upload&) = delete;
  ~Upload();

  Status append_content(std::string_view content);
  [[nodiscard]] const proto::BlobMetadata& get_metadata() const { return metadata_; }

 private:
  friend class Bucket;

  Status write_trailer_and_sync();

  std::filesystem::path path_;
  FileDescriptor file_;
  proto::BlobMetadata metadata_;
};

struct WriteCondition {
  std::optional<std::string> expected_etag;
  bool must_not_exist = false;
};

struct OpenObject {
  /// The content starts at offset 0.
  FileDescriptor file;
  proto::BlobMetadata metadata;
};

/// The objects of one bucket, a file each; see docs/formats/blob.md. Blocking and thread-safe.
/// An object is durable before any reader sees it.
class Bucket {
 public:
  using Entry = std::pair<std::string, proto::BlobMetadata>;

  static StatusOr<std::unique_ptr<Bucket>> open(const std::filesystem::path& directory);
  /// Returns whether the file name that `key` maps to fits the file system's limit.
  static bool is_storable_key(const std::string& key);

  StatusOr<std::unique_ptr<Upload>> begin_upload();
  /// Returns FailedPrecondition if `condition` does not hold, or NotFound if it expects an ETag and
  /// the object does not exist.
  Status commit_upload(Upload& upload, const std::string& key, const WriteCondition& condition);

  /// Returns NotFound if the object does not exist and DataLoss if its file is damaged.
  StatusOr<OpenObject> open_object(const std::string& key);
  /// Returns the first object whose key is not below `key`.
  StatusOr<std::optional<Entry>> find_lower_bound(const std::string& key) const;

  /// Removals are durable after sync_removals.
  Status remove_object(const std::string& key);
  Status sync_removals();

 private:
  explicit Bucket(const std::filesystem::path& directory);

  /// Reads only the file names, so that starting takes no disk request per object.
  Status load_index();
  /// Only the latest uploads stay in the page cache, so that reading them needs no disk request.
  void evict_old_uploads(Entry new_upload);
  /// Returns Unavailable if the file cannot be read.
  StatusOr<std::optional<proto::BlobMetadata>> find_metadata(const std::string& key) const;
  [[nodiscard]] std::filesystem::path get_object_path(const std::string& key) const;
  std::mutex& get_key_mutex(const std::string& key);

  std::filesystem::path object_directory_;
  std::filesystem::path upload_directory_;
  /// A key's mutex keeps its file and its index entry consistent, and is taken before index_mutex_.
  std::array<std::mutex, 1024> key_mutexes_;
  mutable std::shared_mutex index_mutex_;
  /// A value is nullopt until its file's trailer has been read. A lookup gives a damaged file an empty ETag,
  /// so that it never reads as absent.
  mutable std::map<std::string, std::optional<proto::BlobMetadata>> index_;
  std::mutex cached_uploads_mutex_;
  std::deque<Entry> cached_uploads_;
  uint64_t cached_upload_bytes_ = 0;
};

}  // namespace baton::blob
