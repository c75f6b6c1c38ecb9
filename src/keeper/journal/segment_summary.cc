#include "keeper/journal/segment_summary.h"

#include "common/file.h"

namespace baton::keeper {

void SummaryBuilder::add_record(const Record& record, const SegmentSpan& span) {
  proto::SegmentSummary::Entry*& entry = last_entries_[record.timeline];
  const bool is_continuation =
      entry != nullptr && is_wal_record(record.type) &&
      static_cast<RecordType>(entry->type()) == record.type && Lsn(entry->end_lsn()) == record.lsn &&
      can_merge_spans({span.segment_id, entry->begin_offset(), entry->end_offset()}, span);
  if (!is_continuation) {
    entry = summary_.add_entries();
    entry->set_type(static_cast<uint32_t>(record.type));
    entry->set_timeline(record.timeline.value);
    entry->set_start_lsn(record.lsn.value);
    entry->set_begin_offset(span.begin_offset);
    if (!is_wal_record(record.type)) entry->set_payload(std::string(record.payload));
  }
  entry->set_end_lsn(record.end_lsn.value);
  entry->set_end_offset(span.end_offset);
}

void SummaryBuilder::add_batch(const BatchHeader& header, uint64_t end_offset) {
  if (summary_.first_sequence() == 0) summary_.set_first_sequence(header.sequence);
  summary_.set_journal_id(header.journal_id);
  summary_.set_segment_id(header.segment_id);
  summary_.set_last_sequence(header.sequence);
  summary_.set_first_segment_id(header.first_segment_id);
  summary_.set_state_digest(header.state_digest);
  summary_.set_end_offset(end_offset);
}

std::string SummaryBuilder::encode_summary() const { return encode_stored_message(summary_); }

}  // namespace baton::keeper
