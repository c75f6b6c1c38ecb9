#include "keeper/journal.h"

#include <utility>

namespace baton::keeper {
namespace {

constexpr uint64_t kMaxQueuedBytes = 64 * kMiB;
constexpr uint64_t kMaxReusedBufferBytes = 4 * kMiB;

}  // namespace

Journal::Journal(const Options& options, Environment& environment, const JournalTail& tail, Handlers handlers)
    : options_(options),
      environment_(environment),
      handlers_(std::move(handlers)),
      segments_(options, environment, tail, [this] { write_next_batch(); }),
      journal_id_(tail.journal_id != 0 ? tail.journal_id : environment.generate_random_id()),
      first_segment_id_(tail.first_segment_id),
      durable_segment_id_(tail.segment_id),
      durable_sequence_(tail.sequence),
      tail_segment_id_(tail.segment_id),
      tail_offset_(tail.offset) {}

bool Journal::has_space(uint64_t size_bytes, bool may_use_reserve) const {
  // Large WAL is split into records of a quarter segment, which can leave that much of a segment unused.
  const uint64_t end_offset = tail_offset_ + size_bytes + size_bytes / 2 + 2 * kBlockBytes;
  const uint64_t end_segment_id = tail_segment_id_ + end_offset / options_.segment_bytes;
  return queued_bytes_ < kMaxQueuedBytes &&
         end_segment_id + (may_use_reserve ? 0 : 1) <= segments_.get_last_segment_id();
}

uint64_t Journal::get_available_bytes() const {
  const bool has_reserve = tail_segment_id_ < segments_.get_last_segment_id();
  return segments_.get_available_bytes() +
         (has_reserve ? options_.segment_bytes - std::min(tail_offset_, options_.segment_bytes) : 0);
}

void Journal::append(const Record& record) {
  const uint64_t record_bytes = kRecordHeaderBytes + record.payload.size();
  get_open_batch(record_bytes).builder.add_record(record);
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
  get_open_batch(0).first_segment_id = segment_id;
}

void Journal::stop(std::function<void()> action) {
  is_stopped_ = true;
  if (!is_writing_) return action();
  stop_action_ = std::move(action);
}

Journal::Batch& Journal::get_open_batch(uint64_t record_bytes) {
  if (!batches_.empty() && !batches_.back()->is_sealed &&
      tail_offset_ + record_bytes <= options_.segment_bytes) {
    return *batches_.back();
  }
  tail_offset_ = round_up_to_block(tail_offset_);
  if (tail_offset_ > 0 && tail_offset_ + kBatchHeaderBytes + record_bytes > options_.segment_bytes) {
    tail_offset_ = 0;
    segments_.set_current_segment(++tail_segment_id_);
  }
  Batch& batch = *batches_.emplace_back(unused_batch_ ? std::move(unused_batch_) : std::make_shared<Batch>());
  batch.builder.clear();
  batch.segment_id = tail_segment_id_;
  batch.offset = tail_offset_;
  batch.first_segment_id = first_segment_id_;
  batch.is_sealed = false;
  tail_offset_ += kBatchHeaderBytes;

  if (!is_writing_ && !std::exchange(is_write_scheduled_, true)) {
    environment_.defer([this] {
      is_write_scheduled_ = false;
      write_next_batch();
    });
  }
  return batch;
}

void Journal::write_next_batch() {
  if (is_writing_ || is_stopped_ || batches_.empty()) return;
  const std::shared_ptr<Batch>& batch = batches_.front();
  if (batch->segment_id > segments_.get_last_segment_id()) return;
  is_writing_ = batch->is_sealed = true;
  const BatchHeader header{journal_id_, batch->segment_id, durable_sequence_ + 1, batch->first_segment_id};
  environment_.start_work(
      WorkKind::kJournalWrite,
      [this, batch, header, storage = &environment_.get_storage()] {
        write_status_ = storage->write(batch->segment_id, batch->offset, batch->builder.finish(header));
        if (write_status_.ok()) write_status_ = storage->sync(batch->segment_id);
      },
      [this] { finish_write(); });
}

void Journal::finish_write() {
  // is_writing_ stays set: a repeated sync could succeed although the kernel has discarded the data.
  if (!write_status_.ok()) return environment_.report_fatal_error(write_status_);
  std::shared_ptr<Batch> batch = std::move(batches_.front());
  batches_.pop_front();
  const std::string_view bytes = batch->builder.get_bytes();
  ++durable_sequence_;
  durable_segment_id_ = batch->segment_id;
  queued_bytes_ -= bytes.size() - kBatchHeaderBytes;
  ++statistics_.batch_count;
  statistics_.written_bytes += round_up_to_block(bytes.size());
  is_writing_ = false;
  write_next_batch();

  for (RecordCursor cursor(bytes, batch->segment_id, batch->offset); cursor.advance();) {
    const Status status = handlers_.handle_record(cursor.get_record(), cursor.get_span());
    BATON_CHECK(status.ok(), "{}", status);
  }
  handlers_.handle_batch_end();
  for (const auto& action : std::exchange(batch->actions, {})) action();
  segments_.record_durable_batch(batch->segment_id, batch->first_segment_id);
  if (batch->builder.get_capacity_bytes() <= kMaxReusedBufferBytes) unused_batch_ = std::move(batch);
  if (stop_action_) std::exchange(stop_action_, nullptr)();
}

}  // namespace baton::keeper
