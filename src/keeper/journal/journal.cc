#include "keeper/journal/journal.h"

#include <utility>

namespace baton::keeper {
namespace {

constexpr uint64_t kMaxQueuedBytes = 64 * kMiB;
/// Well below a writer's window, so that the keeper receives one batch while it writes another.
constexpr uint64_t kMaxBatchBytes = 4 * kMiB;
/// This fraction of the disk is left when the last writer is rejected.
constexpr uint64_t kReadReserveDivisor = 16;
constexpr size_t kMaxUnusedBatchCount = 8;
constexpr size_t kIdleUnusedBatchCount = 3;

}  // namespace

Journal::Journal(const Options& options, Environment& environment, const JournalTail& tail, Handlers handlers)
    : options_(options),
      environment_(environment),
      handlers_(std::move(handlers)),
      segments_(options, environment, tail,
                [this] {
                  submit_batches();
                  handlers_.handle_new_segment();
                }),
      journal_id_(tail.journal_id),
      first_segment_id_(tail.first_segment_id),
      durable_segment_id_(tail.segment_id),
      durable_sequence_(tail.sequence),
      tail_segment_id_(tail.segment_id),
      tail_offset_(tail.offset),
      last_sequence_(tail.sequence) {}

bool Journal::has_space(uint64_t size_bytes, bool may_use_reserve) const {
  // Large WAL is split into records of a quarter segment, which can leave that much of a segment unused.
  const uint64_t reserved_bytes = options_.segment_bytes / (may_use_reserve ? 8 : 1);
  return queued_bytes_ < kMaxQueuedBytes &&
         size_bytes + size_bytes / 2 + 2 * kBlockBytes + reserved_bytes < get_prepared_bytes();
}

bool Journal::has_space_for_terms() const {
  return !segments_.is_full() || get_prepared_bytes() > options_.segment_bytes / 2;
}

uint64_t Journal::get_available_bytes() const {
  const bool has_reserve = tail_segment_id_ < segments_.get_last_segment_id();
  const uint64_t size_bytes =
      segments_.get_available_bytes() +
      (has_reserve ? options_.segment_bytes - std::min(tail_offset_, options_.segment_bytes) : 0);
  return size_bytes - std::min(size_bytes, segments_.get_limit_bytes() / kReadReserveDivisor);
}

Duration Journal::get_stall_duration() const {
  return batches_.empty() ? Duration() : environment_.get_time() - progress_time_;
}

uint64_t Journal::get_prepared_bytes() const {
  const uint64_t end_bytes = (segments_.get_last_segment_id() + 1) * options_.segment_bytes;
  return end_bytes - std::min(end_bytes, tail_segment_id_ * options_.segment_bytes + tail_offset_);
}

void Journal::append(const Record& record, uint64_t state_digest) {
  const uint64_t record_bytes = kRecordHeaderBytes + record.payload.size();
  const auto lock = lock_open_batch(record_bytes);
  batches_.back()->builder.add_record(record);
  batches_.back()->header.state_digest = state_digest_ = state_digest;
  tail_offset_ += record_bytes;
  queued_bytes_ += record_bytes;
}

void Journal::run_when_durable(std::function<void()> action) {
  if (batches_.empty()) return action();
  batches_.back()->actions.push_back(std::move(action));
}

void Journal::release_segments_below(uint64_t segment_id) {
  BATON_CHECK(segment_id <= durable_segment_id_, "segment_id={} durable_segment_id={}", segment_id,
              durable_segment_id_);
  first_segment_id_ = segment_id;
  const auto lock = lock_open_batch(0);
  batches_.back()->header.first_segment_id = segment_id;
}

void Journal::stop(std::function<void()> action) {
  is_stopped_ = true;
  if (submitted_count_ == 0) return action();
  stop_action_ = std::move(action);
}

void Journal::tick() {
  if (batches_.empty() && unused_batches_.size() > kIdleUnusedBatchCount) unused_batches_.pop_back();
  segments_.tick();
}

std::unique_lock<std::mutex> Journal::lock_open_batch(uint64_t record_bytes) {
  if (!batches_.empty() && tail_offset_ + record_bytes <= options_.segment_bytes) {
    Batch& batch = *batches_.back();
    std::unique_lock lock(batch.mutex);
    if (!batch.is_sealed && tail_offset_ - batch.offset + record_bytes <= kMaxBatchBytes) return lock;
  }
  // The new batch is submitted later, so the writer thread cannot seal it before it is locked.
  submit_batches();
  add_batch(record_bytes);
  return std::unique_lock(batches_.back()->mutex);
}

void Journal::add_batch(uint64_t record_bytes) {
  tail_offset_ = round_up_to_block(tail_offset_);
  if (tail_offset_ > 0 && tail_offset_ + kBatchHeaderBytes + record_bytes > options_.segment_bytes) {
    tail_offset_ = 0;
    segments_.set_current_segment(++tail_segment_id_);
  }
  if (batches_.empty()) progress_time_ = environment_.get_time();
  if (unused_batches_.empty()) unused_batches_.push_back(std::make_shared<Batch>());
  Batch& batch = *batches_.emplace_back(std::move(unused_batches_.back()));
  unused_batches_.pop_back();
  batch.builder.clear();
  batch.header = {journal_id_, tail_segment_id_, ++last_sequence_, first_segment_id_};
  batch.header.state_digest = state_digest_;
  batch.offset = tail_offset_;
  batch.is_sealed = false;
  tail_offset_ += kBatchHeaderBytes;

  if (std::exchange(is_submission_scheduled_, true)) return;
  environment_.defer([this] {
    is_submission_scheduled_ = false;
    submit_batches();
  });
}

void Journal::submit_batches() {
  for (; !is_stopped_ && submitted_count_ < batches_.size(); ++submitted_count_) {
    const std::shared_ptr<Batch>& batch = batches_[submitted_count_];
    if (batch->header.segment_id > segments_.get_last_segment_id()) return;
    batch->sectors = segments_.get_sector_table(batch->header.segment_id);
    environment_.start_work(
        WorkKind::kJournalWrite, [this, batch] { write_batch(*batch); }, [this] { finish_batch(); });
  }
}

void Journal::write_batch(Batch& batch) {
  environment_.get_storage().wait_for_write_capacity();
  {
    const std::lock_guard lock(batch.mutex);
    batch.is_sealed = true;
  }
  // No write follows an error: a repeated sync could succeed although the kernel has discarded the data.
  if (write_status_.ok()) {
    write_status_ =
        environment_.get_storage().write(batch.header.segment_id, batch.offset,
                                         batch.builder.finish(batch.header, *batch.sectors, batch.offset));
  }
  batch.status = write_status_;
}

void Journal::finish_batch() {
  if (!batches_.front()->status.ok()) return environment_.report_fatal_error(batches_.front()->status);
  std::shared_ptr<Batch> batch = std::move(batches_.front());
  batches_.pop_front();
  --submitted_count_;
  progress_time_ = environment_.get_time();
  const uint64_t size_bytes = batch->builder.get_bytes().size();
  durable_sequence_ = batch->header.sequence;
  durable_segment_id_ = batch->header.segment_id;
  queued_bytes_ -= size_bytes - kBatchHeaderBytes;
  ++statistics_.batch_count;
  statistics_.written_bytes += round_up_to_block(size_bytes);

  apply_batch(*batch);
  handlers_.handle_batch_end();
  for (const auto& action : std::exchange(batch->actions, {})) action();
  segments_.record_durable_batch(batch->header.segment_id, batch->header.first_segment_id);
  if (unused_batches_.size() < kMaxUnusedBatchCount && batch->builder.get_capacity_bytes() <= kMaxBatchBytes)
    unused_batches_.push_back(std::move(batch));
  if (stop_action_ && submitted_count_ == 0) std::exchange(stop_action_, nullptr)();
}

void Journal::apply_batch(const Batch& batch) {
  if (batch.offset == 0) {
    if (summary_) segments_.add_summary(std::move(summary_));
    summary_ = std::make_shared<SummaryBuilder>();
  }
  const std::string_view bytes = batch.builder.get_bytes();
  for (RecordCursor cursor(bytes, batch.header.segment_id, batch.offset); cursor.advance();) {
    const Status status = handlers_.handle_record(cursor.get_record(), cursor.get_span());
    BATON_CHECK(status.ok(), "{}", status);
    if (summary_) summary_->add_record(cursor.get_record(), cursor.get_span());
  }
  if (summary_) summary_->add_batch(batch.header, batch.offset + round_up_to_block(bytes.size()));
}

}  // namespace baton::keeper
