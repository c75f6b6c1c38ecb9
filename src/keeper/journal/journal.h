#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "keeper/journal/journal_replay.h"
#include "keeper/journal/segment_pool.h"

namespace baton::keeper {

/// The append-only journal that all logs of a keeper share. Records that arrive while one batch is being
/// written form the next, so one write and one sync serve any number of logs. A record is reported only
/// after its batch has been synced. After a failed write or sync nothing is written or reported again.
///
/// A batch is submitted to the writer thread while it is still open. That thread seals it when the previous
/// batch is durable, so the disk does not wait for the keeper's thread between two batches.
class Journal {
 public:
  struct Handlers {
    RecordHandler handle_record;
    /// Runs after the records of a batch, and before the actions that wait for it.
    std::function<void()> handle_batch_end;
    std::function<void()> handle_new_segment;
  };
  struct Statistics {
    uint64_t batch_count = 0;
    uint64_t written_bytes = 0;
  };

  Journal(const Options& options, Environment& environment, const JournalTail& tail, Handlers handlers);

  /// Returns whether `size_bytes` of WAL fit into the write queue and into the prepared segments, less
  /// one that is reserved for votes and for trimming. `may_use_reserve` leaves only an eighth of that one.
  [[nodiscard]] bool has_space(uint64_t size_bytes, bool may_use_reserve = false) const;
  /// Returns whether half of the reserved segment is left. The rest is for the records that free space.
  [[nodiscard]] bool has_space_for_terms() const;
  /// Returns whether WAL fits only after segments have been released.
  [[nodiscard]] bool is_full() const { return segments_.is_full() && !has_space(0); }
  /// Returns how much more the journal can grow, the rest of its current segment included, before only the
  /// space for term starts and for the WAL of reads is left. Markers stop there too.
  [[nodiscard]] uint64_t get_available_bytes() const;
  /// Returns the unused bytes of the prepared segments.
  [[nodiscard]] uint64_t get_prepared_bytes() const;
  /// Returns the distance from the start of the first needed segment to the end of the last record.
  [[nodiscard]] uint64_t get_used_bytes() const {
    return (tail_segment_id_ - first_segment_id_) * options_.segment_bytes + tail_offset_;
  }
  /// Returns for how long no batch has become durable although one is queued.
  [[nodiscard]] Duration get_stall_duration() const;
  /// Copies `record`. If no segment is ready for it, it and all later records wait for one.
  /// `state_digest` describes the state after this record.
  void append(const Record& record, uint64_t state_digest);
  /// Writes a batch even without a record, which advances the sequence number.
  void append_batch() { lock_open_batch(0); }
  /// Runs `action` once every record appended so far is durable, which may be at once.
  void run_when_durable(std::function<void()> action);
  /// Gives up the segments below `segment_id`. They are reused once the records appended so far are durable.
  void release_segments_below(uint64_t segment_id);
  /// Submits no further batch, and runs `action` once the submitted ones are durable.
  void stop(std::function<void()> action);
  void tick();

  /// Segments below this one may already have other content.
  [[nodiscard]] uint64_t get_first_segment_id() const { return first_segment_id_; }
  /// The segment of the last durable batch: earlier segments get no further records.
  [[nodiscard]] uint64_t get_durable_segment_id() const { return durable_segment_id_; }
  /// Random, and the same in every copy of this journal.
  [[nodiscard]] uint64_t get_journal_id() const { return journal_id_; }
  [[nodiscard]] uint64_t get_durable_sequence() const { return durable_sequence_; }
  [[nodiscard]] const SegmentPool& get_segments() const { return segments_; }
  [[nodiscard]] const Statistics& get_statistics() const { return statistics_; }

 private:
  struct Batch {
    /// Guards `is_sealed`, and `builder` and `header` until it is set.
    std::mutex mutex;
    bool is_sealed = false;
    BatchBuilder builder;
    BatchHeader header;
    uint64_t offset = 0;
    std::shared_ptr<SectorTable> sectors;
    /// Set by the writer thread.
    Status status;
    std::vector<std::function<void()>> actions;
  };

  /// Locks the last batch, after adding one unless the last is open and has space for `record_bytes`.
  std::unique_lock<std::mutex> lock_open_batch(uint64_t record_bytes);
  void add_batch(uint64_t record_bytes);
  void submit_batches();
  /// Runs on the writer thread.
  void write_batch(Batch& batch);
  void finish_batch();
  void apply_batch(const Batch& batch);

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
  /// The batches that are not yet reported as durable. The first `submitted_count_` are submitted.
  std::deque<std::shared_ptr<Batch>> batches_;
  size_t submitted_count_ = 0;
  /// When the first of them became the first.
  TimePoint progress_time_;
  uint64_t last_sequence_;
  uint64_t state_digest_ = 0;
  std::vector<std::shared_ptr<Batch>> unused_batches_;
  uint64_t queued_bytes_ = 0;
  bool is_submission_scheduled_ = false;
  bool is_stopped_ = false;
  /// The first error. It belongs to the writer thread.
  Status write_status_;
  /// Of the segment `durable_segment_id_`; null if an earlier process wrote its first batch.
  std::shared_ptr<SummaryBuilder> summary_;
  std::function<void()> stop_action_;
  Statistics statistics_;
};

}  // namespace baton::keeper
