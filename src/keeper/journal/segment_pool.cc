#include "keeper/journal/segment_pool.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/background_io.h"

namespace baton::keeper {
namespace {

constexpr Duration kMeasurementInterval = 200ms;
constexpr Duration kCreationRetryDelay = 200ms;
/// A journal that switched segments this recently keeps released segments for its next burst.
constexpr Duration kBusyPeriod = 10s;
constexpr uint64_t kBusySpareFactor = 4;
/// Filling a segment doubles the bytes written, and an unfilled one doubles the disk requests of a batch. A
/// segment is filled if the journal takes this many times longer to use it than the disk takes to fill it.
constexpr int kFillIntervalFactor = 16;
/// One stall of the disk must not disable filling permanently.
constexpr Duration kMaxFillDuration = 125ms;
/// A removal can discard blocks, which delays writes. Until its removal, a segment can also be reused.
constexpr Duration kRemovalInterval = 20ms;
/// A table takes 1/128 of its segment's size. An older segment is read when it is recycled.
constexpr uint64_t kMaxClosedSectorTableCount = 256;

uint64_t subtract_saturating(uint64_t left, uint64_t right) { return left - std::min(left, right); }

/// A segment that was missing at the start is released like any other.
Status ignore_missing_file(const Status& status) { return absl::IsNotFound(status) ? OkStatus() : status; }

/// Returns null if the segment is missing, short or unreadable. Blocks.
std::shared_ptr<SectorTable> compute_sector_table(JournalStorage& storage, uint64_t segment_id,
                                                  uint64_t segment_bytes) {
  auto table = std::make_shared<SectorTable>();
  for (uint64_t offset = 0; offset < segment_bytes; offset += kBackgroundRequestBytes) {
    const uint64_t size_bytes = std::min(kBackgroundRequestBytes, segment_bytes - offset);
    const StatusOr<std::string> bytes = storage.read(segment_id, offset, size_bytes);
    if (!bytes.ok() || bytes->size() != size_bytes) return nullptr;
    table->update_sectors(offset, *bytes);
  }
  return table;
}

}  // namespace

SegmentPool::SegmentPool(const Options& options, Environment& environment, const JournalTail& tail,
                         std::function<void()> handle_new_segment)
    : options_(options),
      environment_(environment),
      handle_new_segment_(std::move(handle_new_segment)),
      journal_id_(tail.journal_id),
      sector_tables_(tail.sector_tables),
      first_segment_id_(tail.first_segment_id),
      last_segment_id_(tail.last_segment_id),
      first_needed_segment_id_(tail.first_segment_id),
      current_segment_id_(tail.segment_id),
      durable_segment_id_(tail.segment_id),
      summarized_segment_id_(tail.summarized_segment_id),
      segment_switch_time_(environment.get_time() - kBusyPeriod) {
  start_next_operation();
}

void SegmentPool::set_current_segment(uint64_t segment_id) {
  current_segment_id_ = segment_id;
  const TimePoint now = environment_.get_time();
  segment_switch_interval_ = now - std::exchange(segment_switch_time_, now);
  should_fill_ = false;
  start_next_operation();
}

void SegmentPool::record_durable_batch(uint64_t segment_id, uint64_t first_segment_id) {
  durable_segment_id_ = segment_id;
  if (sector_tables_.begin()->first + kMaxClosedSectorTableCount < segment_id)
    sector_tables_.erase(sector_tables_.begin());
  if (first_segment_id <= first_needed_segment_id_) return;
  first_needed_segment_id_ = first_segment_id;
  while (!summaries_.empty() && summaries_.front()->get_segment_id() < first_segment_id)
    summaries_.pop_front();
  start_next_operation();
}

void SegmentPool::add_summary(std::shared_ptr<const SummaryBuilder> summary) {
  if (summaries_.size() >= 4 * options_.unsummarized_segment_count) summaries_.pop_front();
  summaries_.push_back(std::move(summary));
}

void SegmentPool::tick() { start_next_operation(); }

uint64_t SegmentPool::get_size_bytes() const {
  return (last_segment_id_ + 1 - first_segment_id_) * options_.segment_bytes;
}

uint64_t SegmentPool::get_limit_bytes() const {
  uint64_t limit_bytes = subtract_saturating(get_size_bytes() + free_bytes_, options_.disk_headroom_bytes);
  // Files that the journal already has remain usable when others fill the file system.
  limit_bytes = std::max(limit_bytes, get_size_bytes());
  return options_.disk_quota_bytes != 0 ? std::min(limit_bytes, options_.disk_quota_bytes) : limit_bytes;
}

uint64_t SegmentPool::get_available_bytes() const {
  const uint64_t used_segment_count = current_segment_id_ + 1 - first_needed_segment_id_;
  return subtract_saturating(get_limit_bytes(), (used_segment_count + 1) * options_.segment_bytes);
}

uint64_t SegmentPool::get_spare_count() const {
  return subtract_saturating(last_segment_id_, current_segment_id_);
}

void SegmentPool::start_next_operation() {
  if (is_operation_running_) return;
  JournalStorage* storage = &environment_.get_storage();
  const TimePoint now = environment_.get_time();
  const bool is_busy = now < segment_switch_time_ + kBusyPeriod;
  const uint64_t max_spare_count = options_.spare_segment_count * (is_busy ? kBusySpareFactor : 1);
  const uint64_t first_id = first_segment_id_;
  const uint64_t last_id = last_segment_id_;

  if (first_id < first_needed_segment_id_ && get_spare_count() < max_spare_count) {
    recycle_segment();
  } else if (first_id < first_needed_segment_id_ && (!is_busy || now >= next_removal_time_)) {
    next_removal_time_ = now + kRemovalInterval;
    run_operation([=] { return ignore_missing_file(storage->remove_segment(first_id)); },
                  [this] { sector_tables_.erase(first_segment_id_++); });
  } else if (get_spare_count() < options_.spare_segment_count && now >= next_creation_time_) {
    create_segment();
  } else if (get_spare_count() > max_spare_count) {
    sector_tables_.erase(last_segment_id_--);
    run_operation([=] { return storage->remove_segment(last_id); }, [] {});
  } else if (now >= next_measurement_time_) {
    next_measurement_time_ = now + kMeasurementInterval;
    auto free_bytes = std::make_shared<uint64_t>();
    run_operation(
        [=]() -> Status {
          ASSIGN_OR_RETURN(*free_bytes, storage->get_free_bytes());
          return OkStatus();
        },
        [this, free_bytes] { free_bytes_ = *free_bytes; });
  } else if (const uint64_t segment_id = std::max(summarized_segment_id_ + 1, first_needed_segment_id_);
             segment_id + options_.unsummarized_segment_count < durable_segment_id_ && !is_full_) {
    write_summary(segment_id);
  }
}

void SegmentPool::write_summary(uint64_t segment_id) {
  summarized_segment_id_ = segment_id;
  std::shared_ptr<const SummaryBuilder> summary;
  for (; !summaries_.empty() && summaries_.front()->get_segment_id() <= segment_id; summaries_.pop_front()) {
    if (summaries_.front()->get_segment_id() == segment_id) summary = summaries_.front();
  }
  run_operation(
      [=, this, storage = &environment_.get_storage()] {
        const Status status = summary ? storage->write_summary(segment_id, summary->encode_summary())
                                      : summarize_segment(*storage, journal_id_, segment_id);
        if (!status.ok()) spdlog::warn("cannot summarize journal segment {}: {}", segment_id, status);
        return OkStatus();
      },
      [] {});
}

void SegmentPool::recycle_segment() {
  auto entry = sector_tables_.extract(first_segment_id_);
  auto table = std::make_shared<std::shared_ptr<SectorTable>>(entry ? entry.mapped() : nullptr);
  run_operation(
      [this, table, storage = &environment_.get_storage(), segment_id = first_segment_id_,
       new_segment_id = last_segment_id_ + 1]() -> Status {
        if (!*table) *table = compute_sector_table(*storage, segment_id, options_.segment_bytes);
        if (!*table) return ignore_missing_file(storage->remove_segment(segment_id));
        RETURN_IF_ERROR(storage->rename_segment(segment_id, new_segment_id));
        (*table)->store(*storage, journal_id_, new_segment_id);
        return OkStatus();
      },
      [this, table] {
        ++first_segment_id_;
        if (!*table) return;
        sector_tables_[++last_segment_id_] = *table;
        is_full_ = false;
        handle_new_segment_();
      });
}

void SegmentPool::create_segment() {
  const TimePoint start_time = environment_.get_time();
  const Duration use_duration = std::max(segment_switch_interval_, start_time - segment_switch_time_);
  should_fill_ = get_spare_count() >= 2 && use_duration >= kFillIntervalFactor * fill_duration_;
  const bool is_over_quota =
      options_.disk_quota_bytes != 0 && get_size_bytes() + options_.segment_bytes > options_.disk_quota_bytes;
  // A journal needs its current segment and one set of spares, whatever the headroom.
  const bool is_in_headroom =
      get_size_bytes() > options_.spare_segment_count * options_.segment_bytes &&
      subtract_saturating(free_bytes_, options_.disk_headroom_bytes) < options_.segment_bytes;
  is_operation_running_ = true;
  environment_.run_in_background(
      WorkKind::kSegmentFile,
      [=, this, storage = &environment_.get_storage(), segment_id = last_segment_id_ + 1,
       size_bytes = options_.segment_bytes]() -> Status {
        if (is_over_quota) return make_error(StatusCode::kResourceExhausted, "disk_quota is exhausted");
        if (is_in_headroom) return make_error(StatusCode::kResourceExhausted, "only disk_headroom is free");
        RETURN_IF_ERROR(storage->create_segment(segment_id, size_bytes, should_fill_));
        SectorTable().store(*storage, journal_id_, segment_id);
        return OkStatus();
      },
      [this, start_time, is_filling = should_fill_.load()](const Status& status) {
        if (!status.ok() && !absl::IsResourceExhausted(status))
          return environment_.report_fatal_error(status);
        if (!status.ok() && !is_full_) spdlog::warn("cannot extend the journal: {}", status);
        is_operation_running_ = false;
        is_full_ = !status.ok();
        if (is_full_) {
          next_creation_time_ = environment_.get_time() + kCreationRetryDelay;
        } else {
          if (is_filling) fill_duration_ = std::min(environment_.get_time() - start_time, kMaxFillDuration);
          sector_tables_[++last_segment_id_] = std::make_shared<SectorTable>();
          free_bytes_ = subtract_saturating(free_bytes_, options_.segment_bytes);
          handle_new_segment_();
        }
        start_next_operation();
      });
}

void SegmentPool::run_operation(std::function<Status()> operation, std::function<void()> finish) {
  is_operation_running_ = true;
  environment_.run_in_background(WorkKind::kSegmentFile, std::move(operation),
                                 [this, finish = std::move(finish)](const Status& status) {
                                   // A rename can need a directory block; the next tick retries it.
                                   if (absl::IsResourceExhausted(status)) {
                                     is_operation_running_ = false;
                                     return;
                                   }
                                   if (!status.ok()) return environment_.report_fatal_error(status);
                                   finish();
                                   is_operation_running_ = false;
                                   start_next_operation();
                                 });
}

}  // namespace baton::keeper
