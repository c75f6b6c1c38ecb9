#include "keeper/store/space_manager.h"

#include <algorithm>

namespace baton::keeper {
namespace {

constexpr Duration kProgressInterval = 250ms;
constexpr Duration kExpiryInterval = 10s;
/// Most WAL is uploaded within this time, so moving much of it earlier would be wasted.
constexpr Duration kMinRelocationAge = 10s;
constexpr uint64_t kMaxRelocationBytes = kMiB;
/// A copied record that does not fit into a segment leaves at most this fraction of it unused.
constexpr uint64_t kCopyRecordDivisor = 64;
/// A compaction starts when it can free this fraction of the disk, a quarter of the space for term starts.
constexpr uint64_t kCompactionDivisor = 64;
/// Keeps the batches with rewritten checkpoints small, because commits share them.
constexpr size_t kMaxCheckpointsPerTick = 256;
/// A log may have this multiple of the available space waiting for upload. One log can then take 80% of
/// the disk, and however many logs grow, space remains for the small ones.
constexpr double kDiskShareFactor = 4;

}  // namespace

SpaceManager::SpaceManager(const Options& options, Environment& environment, LogStore& store,
                           WalReader& reader, ReaderTracker& readers)
    : options_(options), environment_(environment), store_(store), reader_(reader), readers_(readers) {}

void SpaceManager::save_progress() {
  const bool has_pressure = has_disk_pressure();
  for (const auto& [timeline, log] : std::exchange(changed_logs_, {})) trim_log(*log, has_pressure);
  if (!has_pressure) return;
  for (const auto& [timeline, log] : store_.get_logs()) {
    if (log->trim_lsn < log->uploaded_lsn) trim_log(*log, true);
  }
}

uint64_t SpaceManager::get_quota_limit_bytes(const Log& log) const {
  const auto quota_bytes = static_cast<double>(options_.resolve_log_quota_bytes(log.quota_bytes));
  const double share_bytes =
      kDiskShareFactor * static_cast<double>(store_.get_journal().get_available_bytes());
  return static_cast<uint64_t>(std::max(1.0, std::min(quota_bytes, share_bytes)));
}

float SpaceManager::get_quota_usage(const Log& log) const {
  const Lsn end_lsn = log.acceptor.get_end_lsn();
  const auto backlog_bytes = static_cast<double>(end_lsn - std::min(end_lsn, log.uploaded_lsn));
  const Journal& journal = store_.get_journal();
  const double usage = backlog_bytes / static_cast<double>(get_quota_limit_bytes(log));
  const bool is_full = journal.is_full() || journal.get_available_bytes() == 0;
  return static_cast<float>(std::clamp(usage, is_full ? 1.0 : 0.0, 2.0));
}

void SpaceManager::tick() {
  const TimePoint now = environment_.get_time();
  if (now >= next_expiry_time_) {
    next_expiry_time_ = now + kExpiryInterval;
    for (const TimelineId timeline : readers_.expire_readers(now))
      add_changed_log(*store_.find_log(timeline));
  }
  if (now >= next_progress_time_) {
    next_progress_time_ = now + kProgressInterval;
    save_progress();
  }
  const Journal& journal = store_.get_journal();
  close_times_.resize(journal.get_durable_segment_id() - journal.get_first_segment_id(), now);
  update_compaction();
  release_segments();
}

bool SpaceManager::has_disk_pressure() const {
  const SegmentPool& segments = store_.get_journal().get_segments();
  return segments.get_available_bytes() < std::max(get_closed_bytes() / 2, options_.segment_bytes);
}

void SpaceManager::trim_log(Log& log, bool has_pressure) {
  if (log.is_removed()) return;
  const Lsn uploaded_lsn = std::min(log.uploaded_lsn, log.readable_lsn);
  const uint64_t retained_bytes =
      uploaded_lsn - std::min(uploaded_lsn, readers_.get_restart_lsn(log, environment_.get_time()));
  const uint64_t max_retained_bytes = has_pressure ? 0 : options_.reader_retention_bytes;
  log.trim_lsn =
      std::max(log.trim_lsn, Lsn(uploaded_lsn.value - std::min(retained_bytes, max_retained_bytes)));
  const Journal& journal = store_.get_journal();
  const bool has_trimmed = log.trim_lsn.value > log.saved_progress.trim_lsn();
  if (journal.has_space(0) || (has_trimmed && !journal.is_full())) {
    store_.save_progress(log);
  } else if (has_trimmed) {
    // The reserved segment is spent on these positions only once they free a segment.
    log.index.trim(log.trim_lsn);
    unsaved_logs_.emplace(log.timeline, &log);
  }
}

void SpaceManager::release_segments() {
  if (is_waiting_) return;
  if (!relocations_.empty()) return relocate_next_range();
  Journal& journal = store_.get_journal();
  const auto& live_bytes_by_segment = store_.get_usage().live_bytes_by_segment;
  while (!close_times_.empty()) {
    const uint64_t segment_id = journal.get_first_segment_id();
    if (const auto live = live_bytes_by_segment.find(segment_id); live != live_bytes_by_segment.end()) {
      const bool is_compacting = can_compact(live->second);
      if (!is_compacting && !should_relocate(live->second)) return;
      may_use_reserve_ = is_compacting || live->second < options_.segment_bytes / 2;
      plan_relocations(segment_id);
      return relocate_next_range();
    }
    for (const auto& [timeline, log] : std::exchange(unsaved_logs_, {})) store_.save_progress(*log);
    if (!rewrite_metadata(segment_id)) return;
    journal.release_segments_below(segment_id + 1);
    close_times_.pop_front();
  }
}

bool SpaceManager::rewrite_metadata(uint64_t segment_id) {
  // Otherwise checkpoints that fill more than a segment would be rewritten endlessly.
  const bool is_worthwhile = get_closed_bytes() >= 2 * store_.get_usage().checkpoint_bytes;
  size_t rewritten_count = 0;
  for (const auto& [timeline, log] : store_.get_logs()) {
    if (log->checkpoint_segment_id != segment_id) continue;
    if (!is_worthwhile) return false;
    store_.save_checkpoint(*log);
    if (++rewritten_count == kMaxCheckpointsPerTick) break;
  }
  if (store_.get_state_segment_id() == segment_id) {
    store_.save_state();
    ++rewritten_count;
  }
  if (rewritten_count > 0) wait_for_journal();
  return rewritten_count == 0;
}

uint64_t SpaceManager::get_garbage_bytes() const {
  const uint64_t used_bytes = store_.get_journal().get_used_bytes();
  return used_bytes -
         std::min(used_bytes, store_.get_usage().live_bytes + store_.get_usage().checkpoint_bytes);
}

void SpaceManager::update_compaction() {
  const Journal& journal = store_.get_journal();
  const uint64_t garbage_bytes = get_garbage_bytes();
  if (!has_disk_pressure()) {
    compaction_segment_id_.reset();
    residual_garbage_bytes_ = 0;
  } else if (!compaction_segment_id_) {
    residual_garbage_bytes_ = std::min(residual_garbage_bytes_, garbage_bytes);
    if (journal.get_available_bytes() == 0 &&
        garbage_bytes >
            residual_garbage_bytes_ + journal.get_segments().get_limit_bytes() / kCompactionDivisor)
      compaction_segment_id_ = journal.get_durable_segment_id();
  } else if (journal.get_first_segment_id() > *compaction_segment_id_) {
    compaction_segment_id_.reset();
    residual_garbage_bytes_ = garbage_bytes;
  }
}

bool SpaceManager::can_compact(uint64_t live_bytes) const {
  const Journal& journal = store_.get_journal();
  return compaction_segment_id_ && journal.get_first_segment_id() <= *compaction_segment_id_ &&
         journal.get_prepared_bytes() > live_bytes + options_.segment_bytes / 4;
}

bool SpaceManager::should_relocate(uint64_t live_bytes) const {
  const JournalUsage& usage = store_.get_usage();
  const uint64_t needed_bytes = usage.live_bytes + usage.checkpoint_bytes;
  if (has_disk_pressure())
    return live_bytes < options_.segment_bytes / 2 || get_closed_bytes() > 2 * needed_bytes;
  const bool is_cheap = live_bytes < options_.segment_bytes / 8;
  const bool is_old = environment_.get_time() >= close_times_.front() + kMinRelocationAge;
  return get_closed_bytes() > 2 * needed_bytes && (is_cheap || is_old);
}

void SpaceManager::plan_relocations(uint64_t segment_id) {
  for (const auto& [timeline, log] : store_.get_logs()) {
    for (const auto& [end_lsn, run] : log->index.get_runs()) {
      if (run.span.segment_id != segment_id) continue;
      Relocation* previous = relocations_.empty() ? nullptr : &relocations_.back();
      if (previous != nullptr && previous->log == log.get() && previous->range.end_lsn == run.start_lsn &&
          end_lsn - previous->range.start_lsn <= kMaxRelocationBytes) {
        previous->range.end_lsn = end_lsn;
      } else {
        relocations_.push_back({log.get(), {run.start_lsn, end_lsn}});
      }
    }
  }
}

void SpaceManager::relocate_next_range() {
  while (!relocations_.empty()) {
    const auto [log, range] = relocations_.front();
    relocations_.pop_front();
    // What is skipped or fails here is planned again, if it is still needed.
    if (!log->is_history_durable() || log->index.find_gap(range)) continue;
    is_waiting_ = true;
    reader_.read(*log, range,
                 [this, log, range,
                  history_term = log->acceptor.get_history_term()](const StatusOr<std::string>& wal) {
                   const bool is_current = log->acceptor.get_history_term() == history_term &&
                                           range.end_lsn <= log->acceptor.get_end_lsn();
                   if (!wal.ok() || (is_current && !copy_wal(*log, range.start_lsn, *wal)))
                     relocations_.clear();
                   relocate_next_range();
                 });
    return;
  }
  wait_for_journal();
}

bool SpaceManager::copy_wal(Log& log, Lsn start_lsn, std::string_view wal) {
  const uint64_t record_bytes =
      compaction_segment_id_ ? options_.segment_bytes / kCopyRecordDivisor : wal.size();
  for (uint64_t offset = 0; offset < wal.size(); offset += record_bytes) {
    const std::string_view part = wal.substr(offset, record_bytes);
    if (!store_.get_journal().has_space(part.size(), may_use_reserve_)) return false;
    store_.copy_wal(log, start_lsn + offset, part);
  }
  return true;
}

void SpaceManager::wait_for_journal() {
  is_waiting_ = true;
  store_.get_journal().run_when_durable([this] { is_waiting_ = false; });
}

uint64_t SpaceManager::get_closed_bytes() const { return close_times_.size() * options_.segment_bytes; }

}  // namespace baton::keeper
