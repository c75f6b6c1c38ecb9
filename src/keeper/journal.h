#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "keeper/journal_replay.h"
#include "keeper/segment_pool.h"

namespace baton::keeper {

/// The append-only journal that all logs of a keeper share. Records that arrive while one batch is being
/// written form the next, so one write and one sync serve any number of logs. A record is reported only
/// after its batch has been synced. After a failed write or sync nothing is written or reported again.
class Journal {
 public:
  struct Handlers {
    RecordHandler handle_record;
    /// Runs after the records of a batch, and before the actions that wait for it.
    std::function<void()> handle_batch_end;
  };
  struct Statistics {
    uint64_t batch_count = 0;
    uint64_t written_bytes = 0;
  };

  Journal(const Options& options, Environment& environment, const JournalTail& tail, Handlers handlers);

  /// Returns whether `size_bytes` of WAL fit into the write queue and into the prepared segments, less
  /// one that is reserved for votes and for trimming unless `may_use_reserve` is set.
  [[nodiscard]] bool has_space(uint64_t size_bytes, bool may_use_reserve = false) const;
  /// Returns how much more the journal can grow, the rest of its current segment included, without the
  /// reserve.
  [[nodiscard]] uint64_t get_available_bytes() const;
  /// Copies `record`. If no segment is ready for it, it and all later records wait for one.
  void append(const Record& record);
  /// Runs `action` once every record appended so far is durable, which may be at once.
  void run_when_durable(std::function<void()> action);
  /// Gives up the segments below `segment_id`. They are reused once the records appended so far are durable.
  void release_segments_below(uint64_t segment_id);
  /// Writes no further batch, and runs `action` once none is being written.
  void stop(std::function<void()> action);
  void tick() { segments_.tick(); }

  /// Segments below this one may already have other content.
  [[nodiscard]] uint64_t get_first_segment_id() const { return first_segment_id_; }
  /// The segment of the last durable batch: earlier segments get no further records.
  [[nodiscard]] uint64_t get_durable_segment_id() const { return durable_segment_id_; }
  [[nodiscard]] uint64_t get_durable_sequence() const { return durable_sequence_; }
  [[nodiscard]] const SegmentPool& get_segments() const { return segments_; }
  [[nodiscard]] const Statistics& get_statistics() const { return statistics_; }

 private:
  struct Batch {
    BatchBuilder builder;
    uint64_t segment_id = 0;
    uint64_t offset = 0;
    uint64_t first_segment_id = 0;
    bool is_sealed = false;
    std::vector<std::function<void()>> actions;
  };

  Batch& get_open_batch(uint64_t record_bytes);
  void write_next_batch();
  void finish_write();

  const Options& options_;
  Environment& environment_;
  Handlers handlers_;
  SegmentPool segments_;
  uint64_t journal_id_;
  uint64_t first_segment_id_;
  uint64_t durable_segment_id_;
  uint64_t durable_sequence_;
  /// The end of the last queued record.
  uint64_t tail_segment_id_;
  uint64_t tail_offset_;
  /// Only the first one can be sealed and being written.
  std::deque<std::shared_ptr<Batch>> batches_;
  std::shared_ptr<Batch> unused_batch_;
  uint64_t queued_bytes_ = 0;
  bool is_write_scheduled_ = false;
  bool is_writing_ = false;
  bool is_stopped_ = false;
  Status write_status_;
  std::function<void()> stop_action_;
  Statistics statistics_;
};

}  // namespace baton::keeper
