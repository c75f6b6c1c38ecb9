#include "keeper/journal/journal_replay.h"

#include <algorithm>
#include <vector>

#include "common/file.h"
#include "keeper/journal/segment_summary.h"

namespace baton::keeper {
namespace {

struct Segment {
  uint64_t id = 0;
  std::string bytes;
  /// The stored table, which describes the content before the journal's writes.
  std::optional<SectorTable> old_sectors;
};

/// Substitutes invalid bytes for the blocks that the disk cannot read.
StatusOr<Segment> load_segment(JournalStorage& storage, uint64_t segment_id, uint64_t segment_bytes) {
  StatusOr<std::string> bytes = storage.read(segment_id, 0, UINT32_MAX);
  if (absl::IsDataLoss(bytes.status())) {
    for (bytes = std::string(); bytes->size() < segment_bytes;) {
      std::string block = storage.read(segment_id, bytes->size(), kBlockBytes).value_or("");
      block.resize(kBlockBytes, '\xff');
      *bytes += block;
    }
  }
  RETURN_IF_ERROR(bytes.status());
  bytes->resize(bytes->size() / kBlockBytes * kBlockBytes);
  // Only the start of a segment is certain to be no WAL, so only there is a format version believed.
  RETURN_IF_ERROR(parse_batch_header(*bytes).status());
  return Segment{segment_id, *std::move(bytes), SectorTable::load(storage, segment_id)};
}

/// Looks only where a tenant's WAL cannot imitate the identifier. Returns 0 if no segment has it.
uint64_t find_journal_id(JournalStorage& storage, const std::vector<uint64_t>& segment_ids) {
  for (const uint64_t segment_id : segment_ids) {
    const auto header =
        parse_batch_header(storage.read(segment_id, 0, kBlockBytes).value_or("")).value_or(std::nullopt);
    if (header && header->segment_id == segment_id) return header->journal_id;
    if (const auto table = SectorTable::load(storage, segment_id)) return table->get_journal_id();
  }
  return 0;
}

uint64_t get_padded_bytes(const BatchHeader& header) {
  return round_up_to_block(kBatchHeaderBytes + header.body_bytes);
}

/// Returns whether a sector with its old content proves that no write at `offset` was completed.
bool is_provably_unsynced(const Segment& segment, uint64_t offset, const std::optional<BatchHeader>& header) {
  if (!segment.old_sectors || offset >= segment.bytes.size()) return false;
  const auto count_old_sectors = [&](uint64_t start_offset, uint64_t size_bytes) {
    return segment.old_sectors->count_matching_sectors(
        start_offset, std::string_view(segment.bytes).substr(start_offset, size_bytes));
  };
  return count_old_sectors(offset, kSectorBytes) == 1 ||
         (header && count_old_sectors(offset + kSectorBytes, get_padded_bytes(*header) - kSectorBytes) >
                        header->unchanged_sector_count);
}

/// Passes the batches of consecutive segments to the handlers, and reports what is missing between them.
class Replay {
 public:
  Replay(uint64_t journal_id, const ReplayHandlers& handlers)
      : journal_id_(journal_id), handlers_(handlers) {}

  /// Returns the offset after the segment's last readable batch.
  StatusOr<uint64_t> read_segment(const Segment& segment) {
    uint64_t end_offset = 0;
    for (uint64_t offset = 0; offset < segment.bytes.size();
         offset = std::max(offset + kBlockBytes, end_offset)) {
      const std::optional<BatchHeader> header = find_header(segment, offset);
      if (!header) continue;
      // A batch is written only after its predecessor has been synced.
      if (last_batch_.sequence != 0 && header->sequence > last_batch_.sequence + 1)
        report_damage(segment.id, end_offset);
      ASSIGN_OR_RETURN(const bool is_readable, read_batch(segment, offset, *header));
      if (!is_readable) continue;
      finish_batch(*header, offset);
      end_offset = offset + get_padded_bytes(*header);
    }
    return end_offset;
  }

  /// Returns whether the segment has a summary that continues the journal and has been handled.
  StatusOr<bool> read_summary(JournalStorage& storage, uint64_t segment_id) {
    proto::SegmentSummary summary;
    if (!decode_stored_message(storage.read_summary(segment_id).value_or(""), summary).ok() ||
        summary.segment_id() != segment_id || summary.journal_id() != journal_id_ ||
        (last_batch_.sequence != 0 && summary.first_sequence() != last_batch_.sequence + 1)) {
      return false;
    }
    for (const proto::SegmentSummary::Entry& entry : summary.entries()) {
      const Record record{static_cast<RecordType>(entry.type()), TimelineId(entry.timeline()),
                          Lsn(entry.start_lsn()), entry.payload(), Lsn(entry.end_lsn())};
      RETURN_IF_ERROR(
          handlers_.handle_record(record, {segment_id, entry.begin_offset(), entry.end_offset()}));
    }
    finish_batch({.journal_id = journal_id_,
                  .segment_id = segment_id,
                  .sequence = summary.last_sequence(),
                  .first_segment_id = summary.first_segment_id(),
                  .state_digest = summary.state_digest()},
                 0);
    return true;
  }

  /// Returns whether a synced batch may start at `offset`, which is after the last readable batch.
  [[nodiscard]] bool may_have_synced_batch(const Segment& segment, uint64_t offset,
                                           uint64_t segment_bytes) const {
    if (offset >= segment.bytes.size()) return offset < segment_bytes;
    for (uint64_t later_offset = offset + kBlockBytes; later_offset < segment.bytes.size();
         later_offset += kBlockBytes) {
      if (find_header(segment, later_offset)) return true;
    }
    const std::optional<BatchHeader> header = find_header(segment, offset);
    return segment.old_sectors ? !is_provably_unsynced(segment, offset, header) : header.has_value();
  }

  /// Only the last batch tells where the journal has to start.
  void check_journal_start() const {
    if (std::pair(first_batch_.segment_id, first_offset_) <=
        std::pair(last_batch_.first_segment_id, uint64_t{0}))
      return;
    report_damage(last_batch_.first_segment_id, 0);
    handlers_.handle_digest(last_batch_.state_digest);
  }

  void report_damage(uint64_t segment_id, uint64_t offset, const Record* unverified_record = nullptr) const {
    handlers_.handle_damage({segment_id, static_cast<uint32_t>(offset)}, unverified_record);
  }

  [[nodiscard]] const BatchHeader& get_first_batch() const { return first_batch_; }
  [[nodiscard]] uint64_t get_first_offset() const { return first_offset_; }
  [[nodiscard]] const BatchHeader& get_last_batch() const { return last_batch_; }

 private:
  /// Returns the header at `offset`, if it is of a batch that follows those read so far.
  [[nodiscard]] std::optional<BatchHeader> find_header(const Segment& segment, uint64_t offset) const {
    const auto header =
        parse_batch_header(std::string_view(segment.bytes).substr(offset)).value_or(std::nullopt);
    const bool is_later = header && header->journal_id == journal_id_ && header->segment_id == segment.id &&
                          header->sequence > last_batch_.sequence;
    return is_later ? header : std::nullopt;
  }

  /// Returns whether the batch, or what is intact of it, has been handled.
  StatusOr<bool> read_batch(const Segment& segment, uint64_t offset, const BatchHeader& header) const {
    const std::string_view bytes = std::string_view(segment.bytes).substr(offset);
    const bool is_intact = has_intact_body(bytes, header);
    std::optional<std::vector<RecordExtent>> extents;
    if (is_intact) {
      extents = {{kBatchHeaderBytes, kBatchHeaderBytes + header.body_bytes, true}};
    } else if (segment.old_sectors && !is_provably_unsynced(segment, offset, header)) {
      extents = list_records(bytes, header);
    }
    if (!extents) return false;
    for (const RecordExtent& extent : *extents) {
      RecordCursor cursor(bytes.substr(extent.begin_offset, extent.end_offset - extent.begin_offset),
                          segment.id, offset + extent.begin_offset);
      if (!extent.is_intact)
        report_damage(segment.id, offset + extent.begin_offset,
                      cursor.advance() ? &cursor.get_record() : nullptr);
      while (extent.is_intact && cursor.advance())
        RETURN_IF_ERROR(handlers_.handle_record(cursor.get_record(), cursor.get_span()));
    }
    // The padding may be damaged too.
    if (!is_intact) report_damage(segment.id, offset + kBatchHeaderBytes + header.body_bytes);
    return true;
  }

  void finish_batch(const BatchHeader& header, uint64_t offset) {
    if (last_batch_.sequence == 0) std::tie(first_batch_, first_offset_) = std::pair(header, offset);
    last_batch_ = header;
    handlers_.handle_digest(header.state_digest);
  }

  const uint64_t journal_id_;
  const ReplayHandlers& handlers_;
  BatchHeader first_batch_;
  uint64_t first_offset_ = 0;
  BatchHeader last_batch_;
};

/// Returns the table to store before the journal writes to `segment` from `offset`, or nullopt if the stored
/// one is current. It differs after a torn write.
std::optional<SectorTable> refresh_sector_table(const Segment& segment, uint64_t offset) {
  SectorTable table = segment.old_sectors.value_or(SectorTable());
  const std::string_view unused_bytes = std::string_view(segment.bytes).substr(offset);
  const bool is_current = table.update_sectors(offset, unused_bytes) == unused_bytes.size() / kSectorBytes;
  return is_current && segment.old_sectors ? std::nullopt : std::optional(std::move(table));
}

/// Finds where the journal continues, from the segments in increasing order.
class TailLocator {
 public:
  TailLocator(uint64_t first_segment_id, uint64_t last_segment_id, uint64_t segment_bytes)
      : segment_bytes_(segment_bytes),
        tail_{.segment_id = first_segment_id,
              .first_segment_id = first_segment_id,
              .last_segment_id = last_segment_id} {}

  /// Unless readable batches follow, the journal ends ambiguously in this segment.
  void skip_segment(uint64_t segment_id) { move_tail(segment_id, segment_bytes_, true); }

  void add_summarized_segment(uint64_t segment_id) {
    tail_.summarized_segment_id = segment_id;
    skip_segment(segment_id);
  }

  /// No synced batch starts at or after `end_offset`.
  void add_segment(const Segment& segment, uint64_t end_offset) {
    if (end_offset > 0) move_tail(segment.id, end_offset, false);
    tail_.sector_tables[segment.id] = std::make_shared<SectorTable>(segment.bytes);
    if (auto table = refresh_sector_table(segment, end_offset))
      outdated_tables_.emplace(segment.id, *std::move(table));
  }

  StatusOr<JournalTail> finish(JournalStorage& storage, const BatchHeader& last_batch,
                               uint64_t new_journal_id) {
    tail_.sequence = last_batch.sequence;
    tail_.journal_id = tail_.sequence != 0 ? last_batch.journal_id : new_journal_id;
    for (const auto& [segment_id, table] : tail_.sector_tables) {
      // The last batch may have been written and not synced when the previous process was killed.
      if (segment_id == tail_.segment_id) RETURN_IF_ERROR(storage.sync(segment_id));
      if (tail_.sequence == 0) outdated_tables_.insert_or_assign(segment_id, *table);
    }
    for (auto& [segment_id, table] : outdated_tables_) table.store(storage, tail_.journal_id, segment_id);
    return std::move(tail_);
  }

 private:
  void move_tail(uint64_t segment_id, uint64_t offset, bool is_ambiguous) {
    tail_.segment_id = segment_id;
    tail_.offset = offset;
    tail_.is_ambiguous = is_ambiguous;
    tail_.sector_tables.clear();
    outdated_tables_.clear();
  }

  const uint64_t segment_bytes_;
  JournalTail tail_;
  std::map<uint64_t, SectorTable> outdated_tables_;
};

}  // namespace

StatusOr<JournalTail> replay_journal(JournalStorage& storage, uint64_t segment_bytes, uint64_t new_journal_id,
                                     const ReplayHandlers& handlers) {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> segment_ids, storage.list_segments());
  if (segment_ids.empty()) return JournalTail{.journal_id = new_journal_id};
  Replay replay(find_journal_id(storage, segment_ids), handlers);
  TailLocator locator(segment_ids.front(), segment_ids.back(), segment_bytes);
  uint64_t expected_segment_id = segment_ids.front();
  for (const uint64_t segment_id : segment_ids) {
    if (std::exchange(expected_segment_id, segment_id + 1) != segment_id)
      locator.skip_segment(segment_id - 1);
    ASSIGN_OR_RETURN(const bool is_summarized, replay.read_summary(storage, segment_id));
    if (is_summarized) {
      locator.add_summarized_segment(segment_id);
      continue;
    }
    ASSIGN_OR_RETURN(const Segment segment, load_segment(storage, segment_id, segment_bytes));
    ASSIGN_OR_RETURN(const uint64_t end_offset, replay.read_segment(segment));
    replay.may_have_synced_batch(segment, end_offset, segment_bytes)
        ? locator.skip_segment(segment_id)
        : locator.add_segment(segment, end_offset);
  }
  replay.check_journal_start();
  ASSIGN_OR_RETURN(JournalTail tail, locator.finish(storage, replay.get_last_batch(), new_journal_id));
  // A segment gets its summary only after later batches have been synced.
  if (tail.sequence != 0 && tail.summarized_segment_id == replay.get_last_batch().segment_id)
    replay.report_damage(tail.summarized_segment_id + 1, 0);
  return tail;
}

Status summarize_segment(JournalStorage& storage, uint64_t journal_id, uint64_t segment_id) {
  SummaryBuilder summary;
  bool is_damaged = false;
  const ReplayHandlers handlers{[&](const Record& record, const SegmentSpan& span) {
                                  summary.add_record(record, span);
                                  return OkStatus();
                                },
                                [&](const SegmentSpan&, const Record*) { is_damaged = true; },
                                [](uint64_t) {}};
  ASSIGN_OR_RETURN(std::string bytes, storage.read(segment_id, 0, UINT32_MAX));
  Replay replay(journal_id, handlers);
  ASSIGN_OR_RETURN(const uint64_t end_offset, replay.read_segment({segment_id, std::move(bytes),
                                                                   SectorTable::load(storage, segment_id)}));
  if (is_damaged || end_offset == 0 || replay.get_first_offset() != 0)
    return make_error(StatusCode::kDataLoss, "segment {} is damaged", segment_id);
  summary.add_batch(replay.get_first_batch(), 0);
  summary.add_batch(replay.get_last_batch(), end_offset);
  return storage.write_summary(segment_id, summary.encode_summary());
}

}  // namespace baton::keeper
