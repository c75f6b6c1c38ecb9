#include <vector>

#include "compute/session/sequence_values.h"

extern "C" {
#include "commands/sequence.h"
}

namespace baton::compute::session {
namespace {

/// The entries of PostgreSQL's table that hold the attached session's values.
std::vector<SeqTableData*> loaded_entries;
/// What DISCARD SEQUENCES has removed since the last report.
std::vector<Oid> discarded_sequences;
bool is_last_sequence_discarded = false;

void load_sequence(SeqTableData* entry) {
  if (entry->is_loaded) return;
  const auto found = attached_session->sequences.find(entry->relid);
  entry->last_valid = found != attached_session->sequences.end();
  const StoredSequence stored = entry->last_valid ? found->second : StoredSequence{};
  entry->last = stored.last_value;
  entry->cached = stored.last_cached_value;
  entry->increment = stored.increment;
  entry->filenumber = stored.file_number;
  entry->is_loaded = true;
  loaded_entries.push_back(entry);
  // Another backend may have fetched the range, and its record may not be durable yet.
  if (entry->cached != entry->last && sequence_fetch_hook != nullptr) sequence_fetch_hook(stored.range_lsn);
}

void reset_sequences() {
  // PostgreSQL is about to free the entries.
  loaded_entries.clear();
  for (const auto& [sequence, stored] : attached_session->sequences) discarded_sequences.push_back(sequence);
  attached_session->sequences.clear();
  is_last_sequence_discarded |= OidIsValid(std::exchange(attached_session->last_sequence, InvalidOid));
}

void report_entry(const SeqTableData& entry, ChangeVisitor visit_change, ReportMode mode) {
  if (!entry.last_valid) return;
  const auto found = attached_session->sequences.find(entry.relid);
  if (found == attached_session->sequences.end() || found->second.last_value != entry.last) {
    visit_change(make_key(EntryKind::kSequenceValue, view_bytes(entry.relid)), view_bytes(entry.last));
  }
  if (mode == ReportMode::kPeek) return;
  StoredSequence& stored = attached_session->sequences[entry.relid];
  const bool is_new_range = entry.cached != entry.last && (entry.cached != stored.last_cached_value ||
                                                           entry.filenumber != stored.file_number);
  stored = {entry.last, entry.cached, entry.increment, entry.filenumber,
            is_new_range ? GetXLogInsertEndRecPtr() : stored.range_lsn};
}

}  // namespace

void install_sequence_hooks() {
  session_hooks.load_sequence = load_sequence;
  session_hooks.reset_sequences = reset_sequences;
  session_hooks.get_last_sequence = [] { return attached_session->last_sequence; };
}

void restore_sequence_value(Oid sequence, int64_t value) {
  attached_session->sequences[sequence] = {.last_value = value, .last_cached_value = value};
}

void report_sequence_values(ChangeVisitor visit_change, ReportMode mode) {
  for (const Oid sequence : discarded_sequences) {
    visit_change(make_key(EntryKind::kSequenceValue, view_bytes(sequence)), std::nullopt);
  }
  if (is_last_sequence_discarded) visit_change(make_key(EntryKind::kLastSequence), std::nullopt);
  for (const SeqTableData* entry : loaded_entries) report_entry(*entry, visit_change, mode);
  if (last_used_seq != nullptr && last_used_seq->relid != attached_session->last_sequence) {
    visit_change(make_key(EntryKind::kLastSequence), view_bytes(last_used_seq->relid));
    if (mode == ReportMode::kCollect) attached_session->last_sequence = last_used_seq->relid;
  }
  if (mode == ReportMode::kCollect) detach_sequence_values();
}

void detach_sequence_values() {
  for (SeqTableData* entry : loaded_entries) entry->is_loaded = false;
  loaded_entries.clear();
  discarded_sequences.clear();
  is_last_sequence_discarded = false;
  last_used_seq = nullptr;
}

}  // namespace baton::compute::session
