#include "keeper/journal_replay.h"

#include <vector>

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

  StatusOr<JournalTail> finish(uint64_t first_segment_id, uint64_t last_segment_id) {
    tail_.first_segment_id = first_segment_id;
    tail_.last_segment_id = last_segment_id;
    if (tail_.journal_id == 0) tail_.segment_id = first_segment_id;
    if (tail_.journal_id != 0 && first_read_segment_id_ > first_needed_segment_id_) {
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
    if (tail_.journal_id == 0) {
      first_read_segment_id_ = segment_id;
    } else if (header.sequence != tail_.sequence + 1) {
      return false;
    }
    const uint64_t size_bytes = kBatchHeaderBytes + header.body_bytes;
    for (RecordCursor cursor(bytes.substr(0, size_bytes), segment_id, offset); cursor.advance();) {
      RETURN_IF_ERROR(handle_record_(cursor.get_record(), cursor.get_span()));
    }
    tail_ = {header.journal_id, header.sequence, segment_id, offset + round_up_to_block(size_bytes)};
    first_needed_segment_id_ = header.first_segment_id;
    return true;
  }

  const RecordHandler& handle_record_;
  JournalTail tail_;
  uint64_t first_read_segment_id_ = 0;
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
    ASSIGN_OR_RETURN(const std::string bytes, storage.read(segment_id, 0, UINT32_MAX));
    RETURN_IF_ERROR(replay.read_segment(segment_id, bytes));
  }
  ASSIGN_OR_RETURN(const JournalTail tail, replay.finish(segment_ids.front(), segment_ids.back()));
  // The last batch may have been written and not synced when the previous process was killed.
  RETURN_IF_ERROR(storage.sync(tail.segment_id));
  return tail;
}

}  // namespace baton::keeper
