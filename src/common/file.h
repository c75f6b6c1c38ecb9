#pragma once

#include <google/protobuf/message.h>
#include <sys/types.h>

#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "common/status.h"

namespace baton {

/// Owns a file descriptor.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept : descriptor_(other.release()) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~FileDescriptor();

  [[nodiscard]] int get() const { return descriptor_; }
  [[nodiscard]] bool is_open() const { return descriptor_ >= 0; }
  int release() { return std::exchange(descriptor_, -1); }

 private:
  int descriptor_ = -1;
};

/// open(2) with O_CLOEXEC. A missing file is NotFound; a full disk is ResourceExhausted.
StatusOr<FileDescriptor> open_file(const std::filesystem::path& path, int flags, mode_t mode = 0600);
/// Fills `output` from `offset`; a short file is OutOfRange.
Status read_at(int descriptor, std::span<char> output, uint64_t offset);
Status write_at(int descriptor, std::string_view data, uint64_t offset);
Status sync_directory(const std::filesystem::path& path);
/// Creates `path` and its parents, and syncs each new directory entry.
Status make_directories(const std::filesystem::path& path);
/// Removes `path` recursively; a missing path is no error.
Status remove_tree(const std::filesystem::path& path);

StatusOr<std::string> read_file(const std::filesystem::path& path);

enum class Durability { kSynced, kUnsynced };

/// Replaces `path` through a temporary file with mode 0600, which is removed on failure.
Status write_file_atomically(const std::filesystem::path& path, std::string_view content,
                             Durability durability = Durability::kSynced);

/// The stored form of a protobuf message: magic, format version, CRC-32C, message.
std::string encode_stored_message(const google::protobuf::Message& message);
/// Returns DataLoss if `bytes` is damaged and FailedPrecondition if its format version is unknown.
Status decode_stored_message(std::string_view bytes, google::protobuf::Message& message);
Status write_message_file(const std::filesystem::path& path, const google::protobuf::Message& message,
                          Durability durability = Durability::kSynced);
Status read_message_file(const std::filesystem::path& path, google::protobuf::Message& message);

/// Takes an exclusive lock on `path` until the result is closed; FailedPrecondition if it is held.
StatusOr<FileDescriptor> lock_file(const std::filesystem::path& path);

}  // namespace baton
