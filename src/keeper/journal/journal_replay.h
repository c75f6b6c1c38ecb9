#pragma once

#include <functional>
#include <map>

#include "keeper/environment.h"
#include "keeper/journal/journal_format.h"
#include "keeper/journal/sector_table.h"

namespace baton::keeper {

/// Receives each durable record, in journal order.
using RecordHandler = std::function<Status(const Record& record, const SegmentSpan& span)>;

struct ReplayHandlers {
  RecordHandler handle_record;
  /// Synced records are unreadable from the start of `span`. If it is a single record, `unverified_record`
  /// has its fields, any of which may be wrong; otherwise it is null.
  std::function<void(const SegmentSpan& span, const Record* unverified_record)> handle_damage;
  /// Runs after the records of a batch, with BatchHeader::state_digest.
  std::function<void(uint64_t state_digest)> handle_digest;
};

/// By segment identifier.
using SectorTables = std::map<uint64_t, std::shared_ptr<SectorTable>>;

/// Where an existing journal continues.
struct JournalTail {
  uint64_t journal_id = 0;
  uint64_t sequence = 0;
  uint64_t segment_id = 1;
  uint64_t offset = 0;
  /// The segment files are [first_segment_id, last_segment_id]. Closed ones can be missing.
  uint64_t first_segment_id = 1;
  uint64_t last_segment_id = 0;
  /// The last segment that had a summary.
  uint64_t summarized_segment_id = 0;
  /// The journal ends with unreadable bytes that are not provably a torn write, so they may have been synced.
  /// It continues in a later segment, which preserves that evidence until the next batch is durable.
  bool is_ambiguous = false;
  /// The content of the current segment and of the spare ones.
  SectorTables sector_tables;
};

/// Reads the journal, through summaries where it has them, and prepares its end for writing. It skips a torn
/// write, and continues after damage. A journal without a readable batch gets `new_journal_id`. Blocks.
StatusOr<JournalTail> replay_journal(JournalStorage& storage, uint64_t segment_bytes, uint64_t new_journal_id,
                                     const ReplayHandlers& handlers);

/// Reads a closed segment and stores its summary; DataLoss if the segment is damaged. Blocks.
Status summarize_segment(JournalStorage& storage, uint64_t journal_id, uint64_t segment_id);

}  // namespace baton::keeper
