#include "keeper/segment_pool.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace baton::keeper {
namespace {

constexpr Duration kMeasurementInterval = 200ms;
constexpr Duration kCreationRetryDelay = 200ms;
/// A journal that switched segments this recently keeps released segments for its next burst.
constexpr Duration kBusyPeriod = 10s;
constexpr uint64_t kBusySpareFactor = 4;
/// Filling a segment doubles the bytes written and delays syncs, so a busy journal only allocates.
constexpr Duration kMinimumFillInterval = 2s;

uint64_t subtract_saturating(uint64_t left, uint64_t right) { return left - std::min(left, right); }

}  // namespace

SegmentPool::SegmentPool(const Options& options, Environment& environment, const JournalTail& tail,
                         std::function<void()> handle_new_segment)
    : options_(options),
      environment_(environment),
      handle_new_segment_(std::move(handle_new_segment)),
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
  start_next_operation();
  segment_switch_time_ = environment_.get_time();
}

void SegmentPool::record_durable_batch(uint64_t segment_id, uint64_t first_segment_id) {
  durable_segment_id_ = segment_id;
  if (first_segment_id <= first_needed_segment_id_) return;
  first_needed_segment_id_ = first_segment_id;
  start_next_operation();
}

void SegmentPool::tick() { start_next_operation(); }

uint64_t SegmentPool::get_size_bytes() const {
  return (last_segment_id_ + 1 - first_segment_id_) * options_.segment_bytes;
}

uint64_t SegmentPool::get_available_bytes() const {
  uint64_t limit_bytes = subtract_saturating(get_size_bytes() + free_bytes_, options_.disk_headroom_bytes);
  // Files that the journal already has remain usable when others fill the file system.
  limit_bytes = std::max(limit_bytes, get_size_bytes());
  if (options_.disk_quota_bytes != 0) limit_bytes = std::min(limit_bytes, options_.disk_quota_bytes);
  const uint64_t used_segment_count = current_segment_id_ + 1 - first_needed_segment_id_;
  return subtract_saturating(limit_bytes, (used_segment_count + 1) * options_.segment_bytes);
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
    run_operation([=] { return storage->rename_segment(first_id, last_id + 1); },
                  [this] {
                    ++first_segment_id_;
                    ++last_segment_id_;
                    is_full_ = false;
                    handle_new_segment_();
                  });
  } else if (first_id < first_needed_segment_id_) {
    run_operation([=] { return storage->remove_segment(first_id); }, [this] { ++first_segment_id_; });
  } else if (get_spare_count() < options_.spare_segment_count && now >= next_creation_time_) {
    create_segment(get_spare_count() >= 2 && now >= segment_switch_time_ + kMinimumFillInterval);
  } else if (get_spare_count() > max_spare_count) {
    --last_segment_id_;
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
  } else if (const uint64_t segment_id = std::max(summarized_segment_id_ + 1, first_id);
             segment_id + options_.unsummarized_segment_count < durable_segment_id_ && !is_full_) {
    summarized_segment_id_ = segment_id;
    run_operation(
        [=] {
          const Status status = summarize_segment(*storage, segment_id);
          if (!status.ok()) spdlog::warn("cannot summarize journal segment {}: {}", segment_id, status);
          return OkStatus();
        },
        [] {});
  }
}

void SegmentPool::create_segment(bool should_fill) {
  const bool is_over_quota =
      options_.disk_quota_bytes != 0 && get_size_bytes() + options_.segment_bytes > options_.disk_quota_bytes;
  is_operation_running_ = true;
  environment_.run_in_background(
      WorkKind::kSegmentFile,
      [=, storage = &environment_.get_storage(), segment_id = last_segment_id_ + 1,
       size_bytes = options_.segment_bytes] {
        return is_over_quota ? make_error(StatusCode::kResourceExhausted, "disk_quota is exhausted")
                             : storage->create_segment(segment_id, size_bytes, should_fill);
      },
      [this](const Status& status) {
        if (!status.ok() && !absl::IsResourceExhausted(status))
          return environment_.report_fatal_error(status);
        if (!status.ok() && !is_full_) spdlog::warn("cannot extend the journal: {}", status);
        is_operation_running_ = false;
        is_full_ = !status.ok();
        if (is_full_) {
          next_creation_time_ = environment_.get_time() + kCreationRetryDelay;
        } else {
          ++last_segment_id_;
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
