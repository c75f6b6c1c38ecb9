#include "keeper/store/wal_index.h"

#include <algorithm>

namespace baton::keeper {

void WalIndex::insert(const WalRun& run, const SegmentSpan& damage) {
  erase({run.start_lsn, run.end_lsn});
  const auto previous = runs_.find(run.start_lsn);
  if (previous == runs_.end() || !can_merge_spans(previous->second.span, run.span)) return add_run(run);
  if (damage.segment_id == run.span.segment_id && previous->second.span.end_offset <= damage.begin_offset)
    return add_run(run);
  WalRun merged = take_run(previous);
  merged.end_lsn = run.end_lsn;
  merged.span.end_offset = run.span.end_offset;
  add_run(merged);
}

void WalIndex::erase(LsnRange range) {
  while (range.start_lsn < range.end_lsn) {
    const auto position = runs_.upper_bound(range.start_lsn);
    if (position == runs_.end() || position->second.start_lsn >= range.end_lsn) return;
    const WalRun run = take_run(position);
    if (run.start_lsn < range.start_lsn) add_run({run.start_lsn, range.start_lsn, run.span});
    if (run.end_lsn > range.end_lsn) add_run({range.end_lsn, run.end_lsn, run.span});
  }
}

void WalIndex::trim(Lsn lsn) {
  while (!runs_.empty() && runs_.begin()->first <= lsn) take_run(runs_.begin());
}

const WalRun* WalIndex::find_run(Lsn lsn) const {
  const auto position = runs_.upper_bound(lsn);
  return position != runs_.end() && position->second.start_lsn <= lsn ? &position->second : nullptr;
}

std::optional<LsnRange> WalIndex::find_gap(LsnRange range) const {
  Lsn lsn = range.start_lsn;
  for (auto position = runs_.upper_bound(lsn); lsn < range.end_lsn; ++position) {
    if (position == runs_.end()) return LsnRange{lsn, range.end_lsn};
    if (position->second.start_lsn > lsn)
      return LsnRange{lsn, std::min(position->second.start_lsn, range.end_lsn)};
    lsn = position->first;
  }
  return std::nullopt;
}

void WalIndex::add_run(const WalRun& run) {
  runs_.emplace(run.end_lsn, run);
  usage_.live_bytes_by_segment[run.span.segment_id] += run.end_lsn - run.start_lsn;
  usage_.live_bytes += run.end_lsn - run.start_lsn;
}

WalRun WalIndex::take_run(absl::btree_map<Lsn, WalRun>::iterator position) {
  const WalRun run = position->second;
  runs_.erase(position);
  const auto segment = usage_.live_bytes_by_segment.find(run.span.segment_id);
  segment->second -= run.end_lsn - run.start_lsn;
  if (segment->second == 0) usage_.live_bytes_by_segment.erase(segment);
  usage_.live_bytes -= run.end_lsn - run.start_lsn;
  return run;
}

}  // namespace baton::keeper
