#include "compute/warm_cache/buffer_replay.h"

#include "compute/storage/sequence_page.h"
#include "wal/native/native_redo.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/xact.h"
#include "catalog/storage_xlog.h"
#include "storage/buf_internals.h"
}

namespace baton::compute {
namespace {

/// The list of hot pages needs one more access to count a page as reused.
constexpr uint32_t kUsageCount = 3;

PageKey get_fork_key(PageKey key) {
  key.block = 0;
  return key;
}

/// Returns the relations that `record` creates, truncates or drops, as RelFileLocators.
std::string_view find_reset_relations(const wal::Record& record) {
  if (record.resource_manager == RM_SMGR_ID) {
    const size_t offset = record.info == XLOG_SMGR_TRUNCATE ? offsetof(xl_smgr_truncate, rlocator) : 0;
    return record.main_data.substr(offset, sizeof(RelFileLocator));
  }
  if (record.resource_manager != RM_XACT_ID || (record.info & XLOG_XACT_HAS_INFO) == 0) return {};
  // PostgreSQL's parsers need aligned input.
  static std::vector<char> data;
  data.assign(record.main_data.begin(), record.main_data.end());
  const auto view_locators = [](const auto& parsed) {
    return std::string_view(reinterpret_cast<const char*>(parsed.xlocators),
                            parsed.nrels * sizeof(RelFileLocator));
  };
  const int operation = record.info & XLOG_XACT_OPMASK;
  if (operation == XLOG_XACT_COMMIT || operation == XLOG_XACT_COMMIT_PREPARED) {
    xl_xact_parsed_commit parsed;
    ParseCommitRecord(record.info, reinterpret_cast<xl_xact_commit*>(data.data()), &parsed);
    return view_locators(parsed);
  }
  if (operation != XLOG_XACT_ABORT && operation != XLOG_XACT_ABORT_PREPARED) return {};
  xl_xact_parsed_abort parsed;
  ParseAbortRecord(record.info, reinterpret_cast<xl_xact_abort*>(data.data()), &parsed);
  return view_locators(parsed);
}

/// After a failure `page` is undefined.
bool redo_block(const wal::Record& record, const wal::BlockReference& block, wal::PageBytes page) {
  const bool has_native_redo = wal::has_native_redo(record.bytes);
  if (block.applies_image) {
    return (has_native_redo || record.resource_manager == RM_XLOG_ID) &&
           wal::restore_image(block, record.end_lsn, page).ok();
  }
  return has_native_redo &&
         wal::apply_native_record(block.key, {.lsn = record.end_lsn, .bytes = record.bytes}, page).ok();
}

wal::PageBytes get_page(int buffer_index) {
  return wal::PageBytes(BufferGetPage(buffer_index + 1), kPageSize);
}

}  // namespace

void BufferReplay::insert_page(const PageKey& key, std::string_view page) {
  // A block beyond the end of its relation also reads as zeros.
  if (is_full() || load_value<PageHeaderData>(page.data()).pd_upper == 0) return;
  uint32 state = 0;
  bool is_from_ring = false;
  BufferDesc* descriptor = StrategyGetBuffer(nullptr, &state, &is_from_ring);
  const RelFileLocator locator{key.tablespace, key.database, key.relation};
  InitBufferTag(&descriptor->tag, &locator, MAIN_FORKNUM, key.block);
  BATON_CHECK((state & BM_TAG_VALID) == 0, "buffer {} is in use", descriptor->buf_id);
  UnlockBufHdr(descriptor, BM_TAG_VALID | BM_VALID | BM_PERMANENT | kUsageCount * BUF_USAGECOUNT_ONE);
  const int previous_index =
      BufTableInsert(&descriptor->tag, BufTableHashCode(&descriptor->tag), descriptor->buf_id);
  BATON_CHECK(previous_index < 0, "{} already has buffer {}", to_string(key), previous_index);
  page.copy(get_page(descriptor->buf_id).data(), kPageSize);
  if (key.block == 0) restore_exact_sequence_value(get_page(descriptor->buf_id).data());
  relations_[get_fork_key(key)][key.block] = {descriptor->buf_id};
  ++page_count_;
}

void BufferReplay::apply_record(const wal::Record& record) {
  if (record.resource_manager == RM_DBASE_ID || record.resource_manager == RM_TBLSPC_ID) return evict_all();
  for (std::string_view rest = find_reset_relations(record); !rest.empty();
       rest.remove_prefix(sizeof(RelFileLocator))) {
    const auto locator = load_value<RelFileLocator>(rest.data());
    evict_relation({KeyKind::kMainFork, locator.spcOid, locator.dbOid, locator.relNumber, 0});
  }
  for (const wal::BlockReference& block : record.get_blocks()) {
    const Entry* entry = find_entry(block.key);
    if (entry == nullptr || redo_block(record, block, get_page(entry->buffer_index))) continue;
    release_buffer(*entry);
    relations_[get_fork_key(block.key)].erase(block.key.block);
  }
}

void BufferReplay::evict_all() {
  for (const auto& [fork, blocks] : std::exchange(relations_, {})) {
    for (const auto& [block, entry] : blocks) release_buffer(entry);
  }
}

bool BufferReplay::mark_page(const PageKey& key) {
  Entry* entry = find_entry(key);
  if (entry != nullptr) entry->age = 0;
  return entry != nullptr;
}

void BufferReplay::evict_unmarked_pages() {
  constexpr int kMaxAge = 4;
  for (auto& [fork, blocks] : relations_) {
    absl::erase_if(blocks, [&](auto& item) {
      const bool is_expired = ++item.second.age > kMaxAge;
      if (is_expired) release_buffer(item.second);
      return is_expired;
    });
  }
  absl::erase_if(relations_, [](const auto& item) { return item.second.empty(); });
}

bool BufferReplay::is_full() const { return std::cmp_greater_equal(page_count_, NBuffers / 4 * 3); }

BufferReplay::Entry* BufferReplay::find_entry(const PageKey& key) {
  const auto relation = relations_.find(get_fork_key(key));
  if (relation == relations_.end()) return nullptr;
  const auto item = relation->second.find(key.block);
  return item == relation->second.end() ? nullptr : &item->second;
}

void BufferReplay::evict_relation(const PageKey& fork) {
  if (const auto relation = relations_.extract(fork)) {
    for (const auto& [block, entry] : relation.mapped()) release_buffer(entry);
  }
}

void BufferReplay::release_buffer(const Entry& entry) {
  BufferDesc* descriptor = GetBufferDescriptor(entry.buffer_index);
  BufTableDelete(&descriptor->tag, BufTableHashCode(&descriptor->tag));
  ClearBufferTag(&descriptor->tag);
  pg_atomic_write_u32(&descriptor->state, 0);
  StrategyFreeBuffer(descriptor);
  --page_count_;
}

}  // namespace baton::compute
