#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>

#include "keeper/environment.h"
#include "keeper/journal/journal_replay.h"
#include "keeper/journal/segment_summary.h"
#include "keeper/options.h"

namespace baton::keeper {

/// Keeps segment files ready ahead of the journal's writer, so that a commit never waits for the file
/// system's metadata. Released segments are renamed to future identifiers or removed, oldest first, so
/// the identifiers of the files are always consecutive. Old segments that remain get a summary.
class SegmentPool {
 public:
  /// `handle_new_segment` runs when get_last_segment_id has grown.
  SegmentPool(const Options& options, Environment& environment, const JournalTail& tail,
              std::function<void()> handle_new_segment);

  void set_current_segment(uint64_t segment_id);
  /// A batch in `segment_id` is durable, and records that no segment below `first_segment_id` is needed.
  void record_durable_batch(uint64_t segment_id, uint64_t first_segment_id);
  /// Takes the summary of the segment that was closed last, so that this segment need not be read.
  void add_summary(std::shared_ptr<const SummaryBuilder> summary);
  void tick();

  [[nodiscard]] uint64_t get_last_segment_id() const { return last_segment_id_; }
  /// `segment_id` is a prepared segment that is not closed. The journal's writer thread updates the table.
  [[nodiscard]] std::shared_ptr<SectorTable> get_sector_table(uint64_t segment_id) const {
    return sector_tables_.at(segment_id);
  }
  [[nodiscard]] uint64_t get_size_bytes() const;
  /// Returns the size that the disk quota and the file system permit.
  [[nodiscard]] uint64_t get_limit_bytes() const;
  /// Returns by how much the journal's content can grow within the disk quota and the file system.
  [[nodiscard]] uint64_t get_available_bytes() const;
  /// Whether the disk quota, the headroom or the file system refused the last new segment.
  [[nodiscard]] bool is_full() const { return is_full_; }

 private:
  void start_next_operation();
  void recycle_segment();
  void create_segment();
  void write_summary(uint64_t segment_id);
  void run_operation(std::function<Status()> operation, std::function<void()> finish);
  [[nodiscard]] uint64_t get_spare_count() const;

  const Options& options_;
  Environment& environment_;
  std::function<void()> handle_new_segment_;
  const uint64_t journal_id_;
  /// Of the spare segments, the current one and the last closed ones.
  SectorTables sector_tables_;
  uint64_t first_segment_id_;
  uint64_t last_segment_id_;
  uint64_t first_needed_segment_id_;
  uint64_t current_segment_id_;
  uint64_t durable_segment_id_;
  uint64_t summarized_segment_id_;
  /// Unlimited until the first measurement.
  uint64_t free_bytes_ = UINT64_MAX / 2;
  bool is_operation_running_ = false;
  bool is_full_ = false;
  /// Of closed segments that have no summary file yet, oldest first.
  std::deque<std::shared_ptr<const SummaryBuilder>> summaries_;
  /// Clearing it stops the fill of the segment that is being created.
  std::atomic<bool> should_fill_ = false;
  /// Of the last fill.
  Duration fill_duration_{};
  TimePoint segment_switch_time_;
  /// The time between the last two segment switches.
  Duration segment_switch_interval_ = Duration::max();
  TimePoint next_removal_time_;
  TimePoint next_creation_time_;
  TimePoint next_measurement_time_;
};

}  // namespace baton::keeper
