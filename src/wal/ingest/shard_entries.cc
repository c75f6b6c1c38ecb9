#include "wal/ingest/shard_entries.h"

namespace baton::wal {
namespace {

static_assert(std::has_unique_object_representations_v<EntryHeader> &&
              std::has_unique_object_representations_v<Progress>);

/// Returns the size of the entry.
size_t append_entry(std::string& entries, EntryKind kind, Lsn lsn, std::string_view prefix,
                    std::string_view bytes = {}) {
  const EntryHeader header{lsn, static_cast<uint32_t>(prefix.size() + bytes.size()), kind};
  entries.append(view_bytes(header)).append(prefix).append(bytes);
  return sizeof(header) + header.size_bytes;
}

Lsn peek_lsn(ByteReader reader) {
  return reader.get_remaining().empty() ? Lsn(UINT64_MAX) : Lsn(reader.read_value<uint64_t>());
}

}  // namespace

Progress Progress::capture(const TimelineState& state, const LogPosition& position) {
  Progress progress{.record_start_lsn = position.record_start_lsn,
                    .record_end_lsn = position.record_end_lsn,
                    .last_commit_time_us = state.last_commit_time_us,
                    .last_transaction_end_lsn = state.last_transaction_end_lsn};
  std::memcpy(progress.counters.data(), &state.cluster.control.checkPointCopy, sizeof(CheckPoint));
  return progress;
}

void EntryWriter::start_record(const Record& record, bool is_summarizable, const TimelineState& state,
                               const LogPosition& previous_position) {
  output_.record_end_lsns.push_back(record.end_lsn);
  is_record_forwarded_ = !is_summarizable;
  if (is_summarizable) return;
  append_entry(output_.common_entries, EntryKind::kProgress, previous_position.record_end_lsn,
               view_bytes(Progress::capture(state, previous_position)));
  append_entry(output_.common_entries, EntryKind::kRecord, record.end_lsn, view_bytes(record.start_lsn),
               record.bytes);
}

void EntryWriter::add_version(const PageKey& key, const Version& version) {
  if (is_record_forwarded_) return;
  const auto kind = static_cast<EntryKind>(version.kind);
  if (key.kind == KeyKind::kRelationSize) {
    append_entry(output_.common_entries, kind, version.lsn, view_bytes(key), version.bytes);
    return;
  }
  std::string& entries = output_.shard_entries[get_shard_index(key, output_.shard_entries.size())];
  output_.shard_entry_bytes += append_entry(entries, kind, version.lsn, view_bytes(key), version.bytes);
}

void EntryWriter::finish(const TimelineState& state, const Decoder& decoder) {
  Progress progress = Progress::capture(state, decoder.get_position());
  progress.partial_record_lsn = decoder.get_partial_record_lsn().value_or(Lsn());
  progress.is_in_switch_padding = decoder.is_in_switch_padding() ? 1 : 0;
  output_.end_lsn = decoder.get_received_lsn();
  append_entry(output_.common_entries, EntryKind::kProgress, output_.end_lsn, view_bytes(progress));
}

StatusOr<Entry> EntryReader::read_entry() {
  ByteReader& reader = !own_.get_remaining().empty() && peek_lsn(own_) <= peek_lsn(common_) ? own_ : common_;
  const std::string_view header_bytes = reader.read_bytes(sizeof(EntryHeader));
  Entry entry;
  if (!header_bytes.empty()) entry.header = load_value<EntryHeader>(header_bytes.data());
  entry.body = reader.read_bytes(entry.header.size_bytes);
  if (reader.has_overrun()) {
    return make_error(StatusCode::kDataLoss, "the entry with lsn={} size_bytes={} is truncated",
                      entry.header.lsn, entry.header.size_bytes);
  }
  return entry;
}

}  // namespace baton::wal
