#include "compute/storage/sequence_page.h"

#include "common/bytes.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/htup_details.h"
#include "commands/sequence.h"
}

namespace baton::compute {
namespace {

/// The content of a sequence page's special space.
constexpr uint32_t kSequenceMagic = 0x1717;
/// Any change of the sequence overwrites this log_cnt, also in a release that ignores the attached value.
constexpr int64_t kAttachedValueLogCount = -1;

/// Returns null unless `page` holds a sequence.
Form_pg_sequence_data find_sequence_data(char* page) {
  if (PageIsNew(page) || !is_sequence_page(page) || PageIsEmpty(page)) return nullptr;
  Item tuple = PageGetItem(page, PageGetItemId(page, FirstOffsetNumber));
  return reinterpret_cast<Form_pg_sequence_data>(tuple + reinterpret_cast<HeapTupleHeader>(tuple)->t_hoff);
}

LocationIndex get_attached_value_offset(char* page) {
  return ItemIdGetOffset(PageGetItemId(page, FirstOffsetNumber)) - sizeof(int64_t);
}

template <class Value>
void append_fragment(std::string& delta, OffsetNumber offset, Value value) {
  append_value(delta, offset);
  append_value(delta, OffsetNumber{sizeof(value)});
  append_value(delta, value);
}

}  // namespace

bool is_sequence_page(char* page) {
  return PageGetSpecialSize(page) == MAXALIGN(sizeof(kSequenceMagic)) &&
         load_value<uint32_t>(PageGetSpecialPointer(page)) == kSequenceMagic;
}

bool is_sequence_logged_ahead(char* page) {
  const FormData_pg_sequence_data* sequence = find_sequence_data(page);
  return sequence != nullptr && sequence->log_cnt > 0;
}

std::string encode_exact_value_delta(char* page) {
  Form_pg_sequence_data sequence = find_sequence_data(page);
  const LocationIndex value_offset = get_attached_value_offset(page);
  std::string delta;
  // Redo clears the page below pd_upper.
  append_fragment(delta, offsetof(PageHeaderData, pd_upper), value_offset);
  append_fragment(delta, value_offset, sequence->last_value);
  append_fragment(delta, reinterpret_cast<char*>(&sequence->log_cnt) - page, kAttachedValueLogCount);
  return delta;
}

void reset_sequence_log_count(char* page) { find_sequence_data(page)->log_cnt = 0; }

void restore_exact_sequence_value(char* page) {
  Form_pg_sequence_data sequence = find_sequence_data(page);
  if (sequence == nullptr || sequence->log_cnt != kAttachedValueLogCount) return;
  sequence->log_cnt = 0;
  // A copy of the tuple in a new page lacks the value.
  LocationIndex& upper_offset = reinterpret_cast<PageHeader>(page)->pd_upper;
  if (upper_offset != get_attached_value_offset(page)) return;
  sequence->last_value = load_value<int64_t>(page + upper_offset);
  upper_offset += sizeof(int64_t);
}

}  // namespace baton::compute
