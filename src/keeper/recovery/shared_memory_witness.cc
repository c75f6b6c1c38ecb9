#include "keeper/recovery/shared_memory_witness.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "common/bytes.h"
#include "common/checksum.h"
#include "common/crypto.h"

namespace baton::keeper {
namespace {

constexpr uint32_t kMarkerVersion = 1;
constexpr uint32_t kWithdrawnMarkerVersion = 2;

struct StoredMarker {
  uint64_t incarnation = 0;
  uint64_t sequence = 0;
  uint32_t version = 0;
  uint32_t crc = 0;
};

uint32_t compute_marker_crc(const StoredMarker& marker) {
  return compute_crc32c(view_bytes(marker).substr(0, offsetof(StoredMarker, crc)));
}

StatusOr<FileDescriptor> open_private_object(const std::string& name) {
  FileDescriptor file(::shm_open(name.c_str(), O_RDWR | O_CREAT, 0600));
  struct stat attributes{};
  if (!file.is_open() || ::fstat(file.get(), &attributes) != 0)
    return make_errno_error(errno, "cannot open it");
  if (attributes.st_uid != ::geteuid())
    return make_error(StatusCode::kPermissionDenied, "it belongs to uid={}", attributes.st_uid);
  // Later writes then cannot fail for lack of space.
  if (::fallocate(file.get(), 0, 0, sizeof(StoredMarker)) != 0)
    return make_errno_error(errno, "cannot allocate it");
  return file;
}

std::optional<proto::DiskMarker> read_marker(const FileDescriptor& file, uint32_t version) {
  std::array<char, sizeof(StoredMarker)> bytes{};
  if (!file.is_open() || !read_at(file.get(), bytes, 0).ok()) return std::nullopt;
  const auto stored = load_value<StoredMarker>(bytes.data());
  if (stored.crc != compute_marker_crc(stored) || stored.version != version) return std::nullopt;
  proto::DiskMarker marker;
  marker.set_incarnation(stored.incarnation);
  marker.set_sequence(stored.sequence);
  return marker;
}

}  // namespace

SharedMemoryWitness::SharedMemoryWitness(const std::filesystem::path& data_directory) {
  const std::filesystem::path path = (std::filesystem::absolute(data_directory) / "").lexically_normal();
  name_ = "/baton-keeper-" + encode_hex(compute_sha256(path.string())).substr(0, 32);
  if (StatusOr<FileDescriptor> file = open_private_object(name_); file.ok()) {
    file_ = *std::move(file);
  } else {
    spdlog::warn("the journal's position is not kept in the shared memory object {}: {}", name_,
                 file.status());
  }
}

std::optional<proto::DiskMarker> SharedMemoryWitness::read_local_marker() {
  return read_marker(file_, kMarkerVersion);
}

std::optional<proto::DiskMarker> SharedMemoryWitness::read_last_marker() {
  const auto marker = read_local_marker();
  return marker ? marker : read_marker(file_, kWithdrawnMarkerVersion);
}

void SharedMemoryWitness::write_local_marker(const proto::DiskMarker& marker) {
  write_marker(marker, kMarkerVersion);
}

void SharedMemoryWitness::remove_local_marker() {
  if (const auto marker = read_local_marker()) write_marker(*marker, kWithdrawnMarkerVersion);
  file_ = {};
}

void SharedMemoryWitness::write_marker(const proto::DiskMarker& marker, uint32_t version) {
  StoredMarker stored{marker.incarnation(), marker.sequence(), version};
  stored.crc = compute_marker_crc(stored);
  if (!file_.is_open() || write_at(file_.get(), view_bytes(stored), 0).ok()) return;
  // An outdated marker would confirm an older copy of the journal.
  file_ = {};
  ::shm_unlink(name_.c_str());
}

}  // namespace baton::keeper
