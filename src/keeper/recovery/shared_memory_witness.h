#pragma once

#include <filesystem>
#include <string>

#include "common/file.h"
#include "keeper/environment.h"

namespace baton::keeper {

/// Keeps the markers in a POSIX shared memory object that is named after the data directory. If the object
/// cannot be opened, it logs a warning and stores nothing, so every start is treated like one after a boot.
class SharedMemoryWitness : public LocalWitness {
 public:
  explicit SharedMemoryWitness(const std::filesystem::path& data_directory);

  std::optional<proto::DiskMarker> read_local_marker(uint64_t disk_id) override;
  std::optional<proto::DiskMarker> read_last_marker(uint64_t disk_id) override;
  void write_local_marker(const proto::DiskMarker& marker) override;
  void remove_local_marker(uint64_t disk_id) override;

 private:
  void write_marker(const proto::DiskMarker& marker, uint32_t version);

  std::string name_;
  FileDescriptor file_;
  /// The disk of the last write, and the index of its slot.
  uint64_t disk_id_ = 0;
  size_t slot_index_ = 0;
};

}  // namespace baton::keeper
