#pragma once

#include <prometheus/gauge.h>
#include <prometheus/histogram.h>

#include <filesystem>

#include "common/file.h"
#include "keeper/environment.h"
#include "keeper/journal/write_pacer.h"

namespace baton::keeper {

/// Journal segments as files in `<data_directory>/journal`, read and written with direct I/O.
class FileStorage : public JournalStorage {
 public:
  explicit FileStorage(const std::filesystem::path& data_directory);

  StatusOr<std::vector<uint64_t>> list_segments() override;
  StatusOr<std::string> read(uint64_t segment_id, uint64_t offset, uint64_t size_bytes) override;
  Status write(uint64_t segment_id, uint64_t offset, std::string_view data) override;
  void wait_for_write_capacity() override;
  Status sync(uint64_t segment_id) override;
  Status create_segment(uint64_t segment_id, uint64_t size_bytes,
                        const std::atomic<bool>& should_fill) override;
  Status rename_segment(uint64_t segment_id, uint64_t new_segment_id) override;
  Status remove_segment(uint64_t segment_id) override;
  Status write_summary(uint64_t segment_id, std::string_view bytes) override;
  StatusOr<std::string> read_summary(uint64_t segment_id) override;
  Status write_sector_table(uint64_t segment_id, std::string_view bytes) override;
  StatusOr<std::string> read_sector_table(uint64_t segment_id) override;
  StatusOr<uint64_t> get_free_bytes() override;
  StatusOr<std::string> get_identity() override;

 private:
  [[nodiscard]] std::filesystem::path get_path(uint64_t segment_id) const;
  [[nodiscard]] std::filesystem::path get_summary_path(uint64_t segment_id) const;
  [[nodiscard]] std::filesystem::path get_sector_table_path(uint64_t segment_id) const;
  Status remove_auxiliary_files(uint64_t segment_id);
  Status open_for_writing(uint64_t segment_id);

  const std::filesystem::path directory_;
  prometheus::Histogram& sync_latency_;
  prometheus::Gauge& write_interval_;
  /// These belong to the thread that writes.
  WritePacer pacer_;
  FileDescriptor write_file_;
  uint64_t write_segment_id_ = 0;
};

}  // namespace baton::keeper
