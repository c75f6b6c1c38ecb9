#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "keeper/journal/journal_format.h"
#include "protocol/keeper_journal.pb.h"

namespace baton::keeper {

/// Builds the summary of one segment from all of its durable batches, in journal order.
class SummaryBuilder {
 public:
  void add_record(const Record& record, const SegmentSpan& span);
  /// `end_offset` is the offset of the segment's next batch.
  void add_batch(const BatchHeader& header, uint64_t end_offset);

  [[nodiscard]] uint64_t get_segment_id() const { return summary_.segment_id(); }
  /// Returns the content of the summary file.
  [[nodiscard]] std::string encode_summary() const;

 private:
  proto::SegmentSummary summary_;
  absl::flat_hash_map<TimelineId, proto::SegmentSummary::Entry*> last_entries_;
};

}  // namespace baton::keeper
