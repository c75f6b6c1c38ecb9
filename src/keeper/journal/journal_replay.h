#pragma once

#include <functional>

#include "keeper/environment.h"
#include "keeper/journal/journal_format.h"

namespace baton::keeper {

/// Receives each durable record, in journal order.
using RecordHandler = std::function<Status(const Record& record, const SegmentSpan& span)>;

/// Where an existing journal continues.
struct JournalTail {
  /// 0 if the journal has no batch.
  uint64_t journal_id = 0;
  uint64_t sequence = 0;
  uint64_t segment_id = 1;
  uint64_t offset = 0;
  /// The segment files that exist are [first_segment_id, last_segment_id].
  uint64_t first_segment_id = 1;
  uint64_t last_segment_id = 0;
  /// The last segment that had a summary.
  uint64_t summarized_segment_id = 0;
};

/// Reads the journal, through summaries where it has them, and syncs its end. An invalid batch that no later
/// batch follows is a torn write and is ignored. Any other damage is DataLoss, after which the handled
/// records are void. Blocks.
StatusOr<JournalTail> replay_journal(JournalStorage& storage, const RecordHandler& handle_record);

/// Reads a closed segment and stores its summary. Blocks.
Status summarize_segment(JournalStorage& storage, uint64_t segment_id);

}  // namespace baton::keeper
