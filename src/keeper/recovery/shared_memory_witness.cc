#include "keeper/recovery/shared_memory_witness.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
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
  uint64_t disk_id = 0;
  uint32_t version = 0;
  uint32_t crc = 0;
};
using Slots = std::array<StoredMarker, 16>;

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
  if (::fallocate(file.get(), 0, 0, sizeof(Slots)) != 0) return make_errno_error(errno, "cannot allocate it");
  return file;
}

/// Returns zeros for each slot that is unused or unreadable.
Slots read_slots(const FileDescriptor& file) {
  std::array<char, sizeof(Slots)> bytes{};
  if (!file.is_open() || !read_at(file.get(), bytes, 0).ok()) return {};
  auto slots = load_value<Slots>(bytes.data());
  for (StoredMarker& slot : slots) {
    if (slot.crc != compute_marker_crc(slot)) slot = {};
  }
  return slots;
}

std::optional<proto::DiskMarker> read_marker(const FileDescriptor& file, uint64_t disk_id, uint32_t version) {
  const Slots slots = read_slots(file);
  const auto* slot = std::ranges::find(slots, disk_id, &StoredMarker::disk_id);
  if (slot == slots.end() || slot->version != version) return std::nullopt;
  proto::DiskMarker marker;
  marker.set_incarnation(slot->incarnation);
  marker.set_sequence(slot->sequence);
  marker.set_disk_id(disk_id);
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

std::optional<proto::DiskMarker> SharedMemoryWitness::read_local_marker(uint64_t disk_id) {
  return read_marker(file_, disk_id, kMarkerVersion);
}

std::optional<proto::DiskMarker> SharedMemoryWitness::read_last_marker(uint64_t disk_id) {
  const auto marker = read_local_marker(disk_id);
  return marker ? marker : read_marker(file_, disk_id, kWithdrawnMarkerVersion);
}

void SharedMemoryWitness::write_local_marker(const proto::DiskMarker& marker) {
  write_marker(marker, kMarkerVersion);
}

void SharedMemoryWitness::remove_local_marker(uint64_t disk_id) {
  if (const auto marker = read_local_marker(disk_id)) write_marker(*marker, kWithdrawnMarkerVersion);
  file_ = {};
}

void SharedMemoryWitness::write_marker(const proto::DiskMarker& marker, uint32_t version) {
  if (std::exchange(disk_id_, marker.disk_id()) != marker.disk_id()) {
    const Slots slots = read_slots(file_);
    // A new disk replaces the one with the shortest journal.
    const auto get_rank = [&](const StoredMarker& slot) {
      return std::pair(slot.disk_id != disk_id_, slot.sequence);
    };
    slot_index_ = std::ranges::min_element(slots, {}, get_rank) - slots.begin();
  }
  StoredMarker stored{marker.incarnation(), marker.sequence(), marker.disk_id(), version};
  stored.crc = compute_marker_crc(stored);
  if (!file_.is_open() || write_at(file_.get(), view_bytes(stored), slot_index_ * sizeof(stored)).ok())
    return;
  // An outdated marker would confirm an older copy of the journal.
  file_ = {};
  ::shm_unlink(name_.c_str());
}

}  // namespace baton::keeper
