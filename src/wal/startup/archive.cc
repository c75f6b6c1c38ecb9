#include "wal/startup/archive.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "common/compression.h"
#include "common/file.h"
#include "common/units.h"

namespace baton::wal {
namespace {

/// The largest entry is a prepared transaction, which has the size limit of a WAL record.
constexpr uint64_t kMaxEntrySize = kGiB;

Status extract_entry(const proto::StartupArchive::Entry& entry, const std::filesystem::path& data_directory,
                     std::string& buffer) {
  if (entry.path().starts_with('/') || entry.path().find("..") != std::string::npos) {
    return make_error(StatusCode::kDataLoss, "the path is outside the data directory");
  }
  const std::filesystem::path path = data_directory / entry.path();
  if (entry.path().ends_with('/')) {
    return ::mkdir(path.c_str(), S_IRWXU) == 0 || errno == EEXIST ? OkStatus()
                                                                  : make_errno_error(errno, "mkdir");
  }
  RETURN_IF_ERROR(decompress_bytes(entry.compressed_content(), kMaxEntrySize, buffer));
  ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_WRONLY | O_CREAT));
  return write_at(file.get(), buffer, entry.offset());
}

}  // namespace

void ArchiveWriter::add_entry(std::string_view path, std::string_view content, uint64_t offset) {
  proto::StartupArchive::Entry& entry = *message_.add_entries();
  entry.set_path(std::string(path));
  entry.set_offset(offset);
  if (!content.empty()) entry.set_compressed_content(compress_bytes(content));
}

std::string ArchiveWriter::encode_archive() const { return encode_stored_message(message_); }

Status extract_archive(std::string_view archive, const std::filesystem::path& data_directory) {
  proto::StartupArchive message;
  RETURN_IF_ERROR(add_context(decode_stored_message(archive, message), "cannot read the start-up archive"));
  std::string buffer;
  for (const proto::StartupArchive::Entry& entry : message.entries()) {
    if (const Status status = extract_entry(entry, data_directory, buffer); !status.ok()) {
      return add_context(status, fmt::format("cannot extract {} from the start-up archive", entry.path()));
    }
  }
  return OkStatus();
}

}  // namespace baton::wal
