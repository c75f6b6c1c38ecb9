#include "common/file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>

#include "common/bytes.h"
#include "common/checksum.h"

namespace baton {
namespace {

struct StoredMessageHeader {
  uint32_t magic = 0x4d4e5442;  // "BTNM"
  /// Version 1 has the same layout. Programs of 0.1.0 refuse version 2, whose fields they would misread.
  uint32_t format_version = 2;
  uint32_t crc = 0;
};

Status make_path_error(int error_number, std::string_view operation, const std::filesystem::path& path) {
  return make_errno_error(error_number, fmt::format("cannot {} {}", operation, path.string()));
}

Status write_and_rename(int descriptor, const std::string& temporary_path, const std::filesystem::path& path,
                        std::string_view content, Durability durability) {
  RETURN_IF_ERROR(add_context(write_at(descriptor, content, 0), path.string()));
  if (durability == Durability::kSynced && fsync(descriptor) != 0)
    return make_path_error(errno, "sync", path);
  if (rename(temporary_path.c_str(), path.c_str()) != 0) return make_path_error(errno, "replace", path);
  return OkStatus();
}

}  // namespace

FileDescriptor::~FileDescriptor() {
  if (descriptor_ >= 0) close(descriptor_);
}

StatusOr<FileDescriptor> open_file(const std::filesystem::path& path, int flags, mode_t mode) {
  FileDescriptor file(open(path.c_str(), flags | O_CLOEXEC, mode));
  if (!file.is_open()) return make_path_error(errno, "open", path);
  return file;
}

Status read_at(int descriptor, std::span<char> output, uint64_t offset) {
  while (!output.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(pread(descriptor, output.data(), output.size(), offset));
    if (size < 0) return make_errno_error(errno, "cannot read file");
    if (size == 0)
      return make_error(StatusCode::kOutOfRange, "cannot read file: it ends at offset {}", offset);
    output = output.subspan(size);
    offset += size;
  }
  return OkStatus();
}

Status write_at(int descriptor, std::string_view data, uint64_t offset) {
  while (!data.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(pwrite(descriptor, data.data(), data.size(), offset));
    if (size < 0) return make_errno_error(errno, "cannot write file");
    data.remove_prefix(size);
    offset += size;
  }
  return OkStatus();
}

Status sync_directory(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const auto directory, open_file(path.empty() ? "." : path, O_RDONLY | O_DIRECTORY));
  return fsync(directory.get()) == 0 ? OkStatus() : make_path_error(errno, "sync", path);
}

Status make_directories(const std::filesystem::path& path) {
  std::error_code error;
  if (path.empty() || std::filesystem::is_directory(path, error)) return OkStatus();
  RETURN_IF_ERROR(make_directories(path.parent_path()));
  std::filesystem::create_directory(path, error);
  if (error) return make_path_error(error.value(), "create directory", path);
  return sync_directory(path.parent_path());
}

Status remove_tree(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::remove_all(path, error);
  return error ? make_path_error(error.value(), "remove", path) : OkStatus();
}

StatusOr<std::string> read_file(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const auto file, open_file(path, O_RDONLY));
  std::string content;
  // Files under /proc report a size of 0, so the size is only a hint.
  if (struct stat attributes = {}; fstat(file.get(), &attributes) == 0) content.reserve(attributes.st_size);
  std::array<char, 65536> buffer;
  while (const ssize_t size = TEMP_FAILURE_RETRY(read(file.get(), buffer.data(), buffer.size()))) {
    if (size < 0) return make_path_error(errno, "read", path);
    content.append(buffer.data(), size);
  }
  return content;
}

Status write_file_atomically(const std::filesystem::path& path, std::string_view content,
                             Durability durability) {
  std::string temporary_path = path.string() + ".tmp.XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file.is_open()) return make_path_error(errno, "create", path);
  if (Status status = write_and_rename(file.get(), temporary_path, path, content, durability); !status.ok()) {
    unlink(temporary_path.c_str());
    return status;
  }
  return durability == Durability::kSynced ? sync_directory(path.parent_path()) : OkStatus();
}

std::string encode_stored_message(const google::protobuf::Message& message) {
  const std::string body = message.SerializeAsString();
  return std::string(view_bytes(StoredMessageHeader{.crc = compute_crc32c(body)})) + body;
}

Status decode_stored_message(std::string_view bytes, google::protobuf::Message& message) {
  constexpr StoredMessageHeader kExpected;
  if (bytes.size() < sizeof(kExpected) || load_value<uint32_t>(bytes.data()) != kExpected.magic) {
    return make_error(StatusCode::kDataLoss, "stored {} has an invalid header", message.GetTypeName());
  }
  const auto header = load_value<StoredMessageHeader>(bytes.data());
  if (header.format_version == 0 || header.format_version > kExpected.format_version) {
    return make_error(StatusCode::kFailedPrecondition, "stored {} has the unknown format_version={}",
                      message.GetTypeName(), header.format_version);
  }
  bytes.remove_prefix(sizeof(header));
  if (compute_crc32c(bytes) != header.crc ||
      !message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_error(StatusCode::kDataLoss, "stored {} fails its checksum", message.GetTypeName());
  }
  return OkStatus();
}

Status write_message_file(const std::filesystem::path& path, const google::protobuf::Message& message,
                          Durability durability) {
  return write_file_atomically(path, encode_stored_message(message), durability);
}

Status read_message_file(const std::filesystem::path& path, google::protobuf::Message& message) {
  ASSIGN_OR_RETURN(const std::string bytes, read_file(path));
  return add_context(decode_stored_message(bytes, message), path.string());
}

StatusOr<FileDescriptor> lock_file(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(auto file, open_file(path, O_RDWR | O_CREAT));
  if (flock(file.get(), LOCK_EX | LOCK_NB) == 0) return file;
  if (errno != EWOULDBLOCK) return make_path_error(errno, "lock", path);
  return make_error(StatusCode::kFailedPrecondition, "{} is locked by another process", path.string());
}

}  // namespace baton
