#include "wal/native/native_redo.h"

#include "wal/native/redo_routines.h"

namespace baton::wal {
namespace {

/// The special space of a sequence page, which PostgreSQL defines outside its headers.
constexpr uint64_t kSequenceMagic = 0x1717;

void redo_sequence(RedoContext& context) {
  context.main_data.read_value<xl_seq_rec>();
  context.page.insert_item(FirstOffsetNumber, context.main_data.get_remaining());
  const std::span<char> special = context.page.get_special_space(sizeof(kSequenceMagic));
  if (!special.empty()) store_value(special.data(), kSequenceMagic);
}

/// By resource manager and the upper four bits of the info.
constexpr auto kRoutines = [] {
  std::array<std::array<RedoRoutine, 16>, RM_MAX_BUILTIN_ID + 1> routines{};
  const auto add_routine = [&](uint8_t resource_manager, std::initializer_list<int> infos,
                               RedoRoutine routine) {
    for (const int info : infos) routines[resource_manager][info >> 4] = routine;
  };
  add_routine(RM_HEAP_ID, {XLOG_HEAP_INSERT, XLOG_HEAP_INSERT | XLOG_HEAP_INIT_PAGE}, redo_heap_insert);
  add_routine(RM_HEAP_ID, {XLOG_HEAP_DELETE}, redo_heap_delete);
  add_routine(RM_HEAP_ID, {XLOG_HEAP_UPDATE, XLOG_HEAP_UPDATE | XLOG_HEAP_INIT_PAGE, XLOG_HEAP_HOT_UPDATE},
              redo_heap_update);
  add_routine(RM_HEAP_ID, {XLOG_HEAP_CONFIRM}, redo_heap_confirm);
  add_routine(RM_HEAP_ID, {XLOG_HEAP_LOCK}, redo_heap_lock);
  add_routine(RM_HEAP_ID, {XLOG_HEAP_INPLACE}, redo_heap_inplace);
  add_routine(RM_HEAP2_ID, {XLOG_HEAP2_MULTI_INSERT, XLOG_HEAP2_MULTI_INSERT | XLOG_HEAP_INIT_PAGE},
              redo_heap_multi_insert);
  add_routine(RM_HEAP2_ID, {XLOG_HEAP2_LOCK_UPDATED}, redo_heap_lock);
  add_routine(RM_HEAP2_ID,
              {XLOG_HEAP2_PRUNE_ON_ACCESS, XLOG_HEAP2_PRUNE_VACUUM_SCAN, XLOG_HEAP2_PRUNE_VACUUM_CLEANUP},
              redo_heap_prune);
  add_routine(RM_HEAP2_ID, {XLOG_HEAP2_VISIBLE}, redo_heap_visible);
  add_routine(RM_BTREE_ID, {XLOG_BTREE_INSERT_LEAF, XLOG_BTREE_INSERT_UPPER}, redo_btree_insert);
  add_routine(RM_BTREE_ID, {XLOG_BTREE_SPLIT_L, XLOG_BTREE_SPLIT_R}, redo_btree_split);
  add_routine(RM_BTREE_ID, {XLOG_BTREE_INSERT_POST}, redo_btree_insert_into_posting_list);
  add_routine(RM_BTREE_ID, {XLOG_BTREE_DEDUP}, redo_btree_deduplicate);
  add_routine(RM_BTREE_ID, {XLOG_BTREE_DELETE, XLOG_BTREE_VACUUM}, redo_btree_delete);
  add_routine(RM_SEQ_ID, {XLOG_SEQ_LOG}, redo_sequence);
  return routines;
}();

RedoRoutine find_routine(std::string_view record) {
  if (record.size() < kRecordHeaderSize) return nullptr;
  const auto header = load_value<XLogRecord>(record.data());
  return header.xl_rmid < kRoutines.size() ? kRoutines[header.xl_rmid][header.xl_info >> 4] : nullptr;
}

/// Constructing a Record writes all its block references, which costs more than most redo routines.
Record& get_record_buffer() {
  thread_local Record record;
  return record;
}

uint16_t get_special_size(const Record& record) {
  if (record.resource_manager == RM_BTREE_ID) return sizeof(BTPageOpaqueData);
  return record.resource_manager == RM_SEQ_ID ? sizeof(kSequenceMagic) : 0;
}

}  // namespace

bool has_native_redo(std::string_view bytes) { return find_routine(bytes) != nullptr; }

Status apply_native_record(const PageKey& key, const Version& version, PageBytes page) {
  Record& record = get_record_buffer();
  RETURN_IF_ERROR(parse_record(version.bytes, record));
  const auto blocks = record.get_blocks();
  const auto block = std::ranges::find(blocks, key, &BlockReference::key);
  // The ingester stores the image of a heap or B-tree record as an image version.
  if (block == blocks.end() || block->applies_image) return make_malformed_error(record);
  if (block->will_initialize) initialize_page(page, get_special_size(record));

  RedoContext context{
      record, *block, SlottedPage(page), page, ByteReader(record.main_data), ByteReader(block->data)};
  if (!context.page.has_failed()) find_routine(version.bytes)(context);
  if (context.page.has_failed() || context.main_data.has_overrun() || context.block_data.has_overrun()) {
    return make_error(StatusCode::kDataLoss,
                      "the record at {} with resource_manager={} info={:#04x} does not fit the page",
                      version.lsn, record.resource_manager, record.info);
  }
  context.page.store_header();
  set_page_lsn(page, version.lsn);
  return OkStatus();
}

}  // namespace baton::wal
