#include "keeper/store/wal_reader.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace baton::keeper {
namespace {

/// A larger copy from the cache would delay commits noticeably, so it runs on another thread.
constexpr uint64_t kMaxInlineCopyBytes = 256 * kKiB;

/// Copies the WAL of `run` to `output`. Where records overlap, after a truncation, the later one is valid.
Status read_run(JournalStorage& storage, TimelineId timeline, const WalRun& run, char* output) {
  const SegmentSpan& span = run.span;
  ASSIGN_OR_RETURN(const std::string bytes,
                   storage.read(span.segment_id, span.begin_offset, span.end_offset - span.begin_offset));
  Lsn covered_lsn = run.start_lsn;
  RecordCursor cursor(bytes, span.segment_id, span.begin_offset);
  bool is_intact = true;
  while (is_intact && cursor.advance()) {
    is_intact = cursor.has_valid_checksum();
    const Record& record = cursor.get_record();

    const Lsn start_lsn = std::max(record.lsn, run.start_lsn);
    const Lsn end_lsn = std::min(record.end_lsn, run.end_lsn);
    if (!is_intact || !is_wal_record(record.type) || record.timeline != timeline || start_lsn >= end_lsn)
      continue;
    record.payload.copy(output + (start_lsn - run.start_lsn), end_lsn - start_lsn, start_lsn - record.lsn);
    if (start_lsn <= covered_lsn) covered_lsn = std::max(covered_lsn, end_lsn);
  }
  if (is_intact && cursor.get_span().end_offset == span.end_offset && covered_lsn == run.end_lsn)
    return OkStatus();
  return make_error(StatusCode::kDataLoss, "the WAL of timeline {} from {} to {} is damaged in segment {}",
                    timeline, run.start_lsn, run.end_lsn, span.segment_id);
}

}  // namespace

Lsn WalReader::find_read_end(const Log& log, LsnRange range, uint64_t max_bytes) {
  Lsn lsn = range.start_lsn;
  while (lsn < range.end_lsn && lsn - range.start_lsn < max_bytes) {
    const WalRun* run = log.index.find_run(lsn);
    if (run == nullptr) break;
    lsn = std::min(run->end_lsn, range.end_lsn);
  }
  return lsn;
}

std::optional<SharedBytes> WalReader::find_cached(const Log& log, LsnRange range) const {
  std::optional<SharedBytes> cached = store_.get_cache().find(log.timeline, range.start_lsn);
  if (!cached || cached->bytes.size() < range.end_lsn - range.start_lsn) return std::nullopt;
  cached->bytes = cached->bytes.substr(0, range.end_lsn - range.start_lsn);
  return cached;
}

void WalReader::read(Log& log, LsnRange range, ReadHandler handler, std::string buffer) {
  ReadPlan plan = make_plan(log, range);
  uint64_t oldest_segment_id = UINT64_MAX;
  for (const auto& piece : plan.pieces) {
    if (const auto* run = std::get_if<WalRun>(&piece)) {
      oldest_segment_id = std::min(oldest_segment_id, run->span.segment_id);
    }
  }
  JournalStorage* storage = &environment_.get_storage();
  if (oldest_segment_id == UINT64_MAX && range.end_lsn - range.start_lsn <= kMaxInlineCopyBytes) {
    return environment_.defer([plan = std::move(plan), storage, handler = std::move(handler),
                               buffer = std::move(buffer)]() mutable {
      handler(execute_plan(plan, *storage, std::move(buffer)).wal);
    });
  }
  environment_.run_in_background(
      WorkKind::kJournalRead,
      [plan = std::move(plan), storage, buffer = std::move(buffer)]() mutable {
        return execute_plan(plan, *storage, std::move(buffer));
      },
      [this, &log, oldest_segment_id, handler = std::move(handler)](ReadResult result) {
        if (oldest_segment_id < store_.get_journal().get_first_segment_id()) {
          return handler(make_error(StatusCode::kUnavailable,
                                    "segment {} was released during a read of timeline {}", oldest_segment_id,
                                    log.timeline));
        }
        if (absl::IsDataLoss(result.wal.status()))
          drop_damaged_run(log, result.failed_run, result.wal.status());
        handler(std::move(result.wal));
      });
}

WalReader::ReadPlan WalReader::make_plan(const Log& log, LsnRange range) const {
  ReadPlan plan{log.timeline, range};
  for (Lsn lsn = range.start_lsn; lsn < range.end_lsn;) {
    if (std::optional<SharedBytes> cached = store_.get_cache().find(log.timeline, lsn)) {
      cached->bytes = cached->bytes.substr(0, range.end_lsn - lsn);
      lsn = lsn + cached->bytes.size();
      plan.pieces.emplace_back(*std::move(cached));
      continue;
    }
    const WalRun* run = log.index.find_run(lsn);
    BATON_CHECK(run != nullptr, "timeline={} lsn={}", log.timeline, lsn);
    const WalRun piece{lsn, std::min(run->end_lsn, range.end_lsn), run->span};
    plan.pieces.emplace_back(piece);
    lsn = piece.end_lsn;
  }
  return plan;
}

WalReader::ReadResult WalReader::execute_plan(const ReadPlan& plan, JournalStorage& storage,
                                              std::string wal) {
  wal.reserve(wal.size() + (plan.range.end_lsn - plan.range.start_lsn));
  for (const auto& piece : plan.pieces) {
    if (const auto* cached = std::get_if<SharedBytes>(&piece)) {
      wal.append(cached->bytes);
      continue;
    }
    const auto& run = std::get<WalRun>(piece);
    const size_t offset = wal.size();
    wal.resize(offset + (run.end_lsn - run.start_lsn));
    if (Status status = read_run(storage, plan.timeline, run, wal.data() + offset); !status.ok()) {
      return {std::move(status), run};
    }
  }
  return {std::move(wal)};
}

void WalReader::drop_damaged_run(Log& log, const WalRun& piece, const Status& error) {
  const WalRun* run = log.index.find_run(piece.start_lsn);
  if (run == nullptr || run->span.segment_id != piece.span.segment_id ||
      run->span.begin_offset != piece.span.begin_offset) {
    return;
  }
  // Without the segment's summary, the next start finds the damage and keeps the intact records of the run.
  // Only a restart revokes the acknowledgements of uncommitted WAL.
  const bool is_committed = run->end_lsn <= log.readable_lsn;
  environment_.run_in_background(
      WorkKind::kSegmentFile,
      [storage = &environment_.get_storage(), segment_id = run->span.segment_id] {
        return storage->write_summary(segment_id, {});
      },
      [this, error, is_committed](const Status&) {
        if (!is_committed) environment_.report_fatal_error(error);
      });
  if (!is_committed) return;
  spdlog::error("{}; copying it again unless it is in object storage", error);
  log.index.erase({run->start_lsn, run->end_lsn});
  handle_damage_(log);
}

}  // namespace baton::keeper
