#include "keeper/journal/journal_replay.h"

#include <vector>

#include "common/file.h"
#include "keeper/journal/segment_summary.h"

namespace baton::keeper {
namespace {

class Replay {
 public:
  explicit Replay(const RecordHandler& handle_record) : handle_record_(handle_record) {}

  /// Handles the batches that continue the journal, then looks for batches that prove damage.
  Status read_segment(uint64_t segment_id, std::string_view bytes) {
    uint64_t offset = 0;
    while (offset < bytes.size()) {
      ASSIGN_OR_RETURN(const bool is_handled, read_batch(segment_id, bytes.substr(offset), offset));
      if (!is_handled) break;
      offset = tail_.offset;
    }
    for (; offset < bytes.size(); offset += kBlockBytes) {
      // Only the start of a segment is certain to be no WAL, so only there is a version believed.
      const auto header = parse_batch_header(bytes.substr(offset));
      if (header.ok() && is_own_header(*header, segment_id) && (*header)->sequence > tail_.sequence + 1) {
        return make_error(StatusCode::kDataLoss, "batch {} is damaged: segment {} has batch {} at offset {}",
                          tail_.sequence + 1, segment_id, (*header)->sequence, offset);
      }
    }
    return OkStatus();
  }

  /// Returns whether the summary continues the journal and has been handled.
  StatusOr<bool> read_summary(uint64_t segment_id, const proto::SegmentSummary& summary) {
    if (summary.segment_id() != segment_id ||
        !is_next_batch(summary.journal_id(), summary.first_sequence())) {
      return false;
    }
    for (const proto::SegmentSummary::Entry& entry : summary.entries()) {
      const Record record{static_cast<RecordType>(entry.type()), TimelineId(entry.timeline()),
                          Lsn(entry.start_lsn()), entry.payload(), Lsn(entry.end_lsn())};
      RETURN_IF_ERROR(handle_record_(record, {segment_id, entry.begin_offset(), entry.end_offset()}));
    }
    advance_tail({summary.journal_id(), segment_id, summary.last_sequence(), summary.first_segment_id()},
                 summary.end_offset());
    tail_.summarized_segment_id = segment_id;
    return true;
  }

  /// Describes the only segment that has been read.
  void complete_summary(SummaryBuilder& summary) const {
    summary.add_batch(first_read_batch_, 0);
    summary.add_batch({tail_.journal_id, tail_.segment_id, tail_.sequence, first_needed_segment_id_},
                      tail_.offset);
  }

  StatusOr<JournalTail> finish(uint64_t first_segment_id, uint64_t last_segment_id) {
    tail_.first_segment_id = first_segment_id;
    tail_.last_segment_id = last_segment_id;
    if (tail_.journal_id == 0) tail_.segment_id = first_segment_id;
    if (tail_.journal_id != 0 && first_read_batch_.segment_id > first_needed_segment_id_) {
      return make_error(StatusCode::kDataLoss, "segment {} is missing or damaged", first_needed_segment_id_);
    }
    return tail_;
  }

 private:
  [[nodiscard]] bool is_own_header(const std::optional<BatchHeader>& header, uint64_t segment_id) const {
    return header && header->segment_id == segment_id &&
           (tail_.journal_id == 0 || header->journal_id == tail_.journal_id);
  }

  StatusOr<bool> read_batch(uint64_t segment_id, std::string_view bytes, uint64_t offset) {
    const auto parsed = parse_batch_header(bytes);
    if (!parsed.ok()) return offset == 0 ? StatusOr<bool>(parsed.status()) : false;
    if (!is_own_header(*parsed, segment_id) || !has_intact_body(bytes, **parsed)) return false;
    const BatchHeader& header = **parsed;
    if (!is_next_batch(header.journal_id, header.sequence)) return false;
    const uint64_t size_bytes = kBatchHeaderBytes + header.body_bytes;
    for (RecordCursor cursor(bytes.substr(0, size_bytes), segment_id, offset); cursor.advance();) {
      RETURN_IF_ERROR(handle_record_(cursor.get_record(), cursor.get_span()));
    }
    advance_tail(header, offset + round_up_to_block(size_bytes));
    return true;
  }

  [[nodiscard]] bool is_next_batch(uint64_t journal_id, uint64_t sequence) const {
    return tail_.journal_id == 0 || (journal_id == tail_.journal_id && sequence == tail_.sequence + 1);
  }

  void advance_tail(const BatchHeader& header, uint64_t end_offset) {
    if (tail_.journal_id == 0) first_read_batch_ = header;
    tail_.journal_id = header.journal_id;
    tail_.sequence = header.sequence;
    tail_.segment_id = header.segment_id;
    tail_.offset = end_offset;
    first_needed_segment_id_ = header.first_segment_id;
  }

  const RecordHandler& handle_record_;
  JournalTail tail_;
  BatchHeader first_read_batch_;
  uint64_t first_needed_segment_id_ = 0;
};

}  // namespace

StatusOr<JournalTail> replay_journal(JournalStorage& storage, const RecordHandler& handle_record) {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> segment_ids, storage.list_segments());
  if (segment_ids.empty()) return JournalTail();
  if (segment_ids.back() - segment_ids.front() + 1 != segment_ids.size()) {
    return make_error(StatusCode::kDataLoss, "a segment between {} and {} is missing", segment_ids.front(),
                      segment_ids.back());
  }
  Replay replay(handle_record);
  for (const uint64_t segment_id : segment_ids) {
    const StatusOr<std::string> stored_summary = storage.read_summary(segment_id);
    if (proto::SegmentSummary summary;
        stored_summary.ok() && decode_stored_message(*stored_summary, summary).ok()) {
      ASSIGN_OR_RETURN(const bool is_handled, replay.read_summary(segment_id, summary));
      if (is_handled) continue;
    }
    ASSIGN_OR_RETURN(const std::string bytes, storage.read(segment_id, 0, UINT32_MAX));
    RETURN_IF_ERROR(replay.read_segment(segment_id, bytes));
  }
  ASSIGN_OR_RETURN(const JournalTail tail, replay.finish(segment_ids.front(), segment_ids.back()));
  if (tail.summarized_segment_id == tail.segment_id) {
    return make_error(StatusCode::kDataLoss, "the batches after the closed segment {} are missing",
                      tail.segment_id);
  }
  // The last batch may have been written and not synced when the previous process was killed.
  RETURN_IF_ERROR(storage.sync(tail.segment_id));
  return tail;
}

Status summarize_segment(JournalStorage& storage, uint64_t segment_id) {
  SummaryBuilder summary;
  const RecordHandler add_entry = [&](const Record& record, const SegmentSpan& span) {
    summary.add_record(record, span);
    return OkStatus();
  };
  ASSIGN_OR_RETURN(const std::string bytes, storage.read(segment_id, 0, UINT32_MAX));
  Replay replay(add_entry);
  RETURN_IF_ERROR(replay.read_segment(segment_id, bytes));
  replay.complete_summary(summary);
  return storage.write_summary(segment_id, summary.encode_summary());
}

}  // namespace baton::keeper
