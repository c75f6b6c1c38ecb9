#include <algorithm>

#include "compute/storage/page_reader.h"
// clang-format off
#include "compute/prefetch/btree_lookups.h"
// clang-format on

extern "C" {
#include "executor/tuptable.h"
#include "utils/datum.h"
#include "utils/lsyscache.h"
}

namespace baton::compute {
namespace {

/// Covers a TOAST value of 32 kB.
constexpr size_t kMaxMatchCount = 16;
constexpr size_t kMaxPagesPerKey = 4;

bool is_built_in(Oid function) { return OidIsValid(function) && function < FirstGenbkiObjectId; }

/// Returns null unless `index` is a permanent B-tree whose comparisons run no user's code.
BTScanInsert make_search_key(Relation index, IndexTuple tuple) {
  if (index->rd_rel->relam != BTREE_AM_OID || index->rd_rel->relkind != RELKIND_INDEX ||
      !RelationIsPermanent(index))
    return nullptr;
  for (AttrNumber column = 1; column <= IndexRelationGetNumberOfKeyAttributes(index); ++column) {
    if (!is_built_in(index_getprocid(index, column, BTORDER_PROC))) return nullptr;
  }
  return _bt_mkscankey(index, tuple);
}

/// Calls `visit` with the locked page, if that is in shared buffers and part of the tree.
template <class Visitor>
void visit_buffered_page(Relation index, BlockNumber block, Visitor visit) {
  if (block == InvalidBlockNumber || !is_page_buffered(make_fork_id(index->rd_locator, MAIN_FORKNUM), block))
    return;
  const Buffer buffer = ReadBuffer(index, block);
  LockBuffer(buffer, BUFFER_LOCK_SHARE);
  Page page = BufferGetPage(buffer);
  if (!PageIsNew(page) && !P_IGNORE(BTPageGetOpaque(page))) visit(page);
  UnlockReleaseBuffer(buffer);
}

IndexTuple get_tuple(Page page, int offset) {
  return reinterpret_cast<IndexTuple>(PageGetItem(page, PageGetItemId(page, offset)));
}

/// Returns the offset of the first item from `key` on, or beyond it if `key->nextkey`.
int find_offset(Relation index, BTScanInsert key, Page page) {
  int low = P_FIRSTDATAKEY(BTPageGetOpaque(page));
  for (int high = PageGetMaxOffsetNumber(page) + 1; low < high;) {
    const int middle = (low + high) / 2;
    if (_bt_compare(index, key, page, middle) >= (key->nextkey ? 0 : 1)) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return low;
}

/// Ignores concurrent splits, which only make the result a wrong hint.
BlockNumber find_child(Relation index, BTScanInsert key, BlockNumber parent) {
  BlockNumber child = InvalidBlockNumber;
  visit_buffered_page(index, parent, [&](Page page) {
    // The first item of an internal page is below every key.
    if (!P_ISLEAF(BTPageGetOpaque(page)))
      child = BTreeTupleGetDownLink(get_tuple(page, find_offset(index, key, page) - 1));
  });
  return child;
}

struct Root {
  BlockNumber block = InvalidBlockNumber;
  uint32_t level = 0;
};

Root find_root(Relation index) {
  Root root;
  load_pages(index, std::array<uint32_t, 1>{BTREE_METAPAGE});
  visit_buffered_page(index, BTREE_METAPAGE, [&](Page page) {
    const BTMetaPageData& metadata = *BTPageGetMeta(page);
    if (metadata.btm_fastroot != P_NONE) root = {metadata.btm_fastroot, metadata.btm_fastlevel};
  });
  return root;
}

}  // namespace

BtreeLookups::BtreeLookups(Relation index, std::span<const Oid> types) : index_(index) {
  BTScanInsert key = types.empty() ? nullptr : make_search_key(index, nullptr);
  if (key == nullptr) return;
  key->keysz = static_cast<int>(types.size());
  for (size_t column = 0; column < types.size(); ++column) {
    key->scankeys[column].sk_flags &= ~SK_ISNULL;
    const Oid column_type = index->rd_opcintype[column];
    if (types[column] == InvalidOid || types[column] == column_type) continue;
    const Oid function =
        get_opfamily_proc(index->rd_opfamily[column], column_type, types[column], BTORDER_PROC);
    if (!is_built_in(function)) return;
    fmgr_info(function, &key->scankeys[column].sk_func);
  }
  search_key_ = key;
}

void BtreeLookups::add_key(const Key& key) {
  if (search_key_ != nullptr && key_count_ < keys_.size()) keys_[key_count_++] = key;
}

void BtreeLookups::add_row(TupleTableSlot* row, std::span<const AttrNumber> attributes) {
  Key key = {};
  for (size_t column = 0; column < attributes.size(); ++column) {
    bool is_null = false;
    key[column] = slot_getattr(row, attributes[column], &is_null);
    if (is_null) return;
    const auto& attribute = *TupleDescAttr(row->tts_tupleDescriptor, attributes[column] - 1);
    key[column] = datumCopy(key[column], attribute.attbyval, attribute.attlen);
  }
  add_key(key);
}

void BtreeLookups::select_key(size_t key_index) {
  for (int column = 0; column < search_key_->keysz; ++column)
    search_key_->scankeys[column].sk_argument = keys_[key_index][column];
}

void BtreeLookups::descend_to_leaves() {
  const Root root = find_root(index_);
  blocks_.fill(root.block);
  for (uint32_t level = root.level;; --level) {
    std::array<uint32_t, kMaxPrefetchDistance> pages = blocks_;
    std::sort(pages.begin(), pages.begin() + key_count_);
    auto* end = std::remove(pages.begin(), std::unique(pages.begin(), pages.begin() + key_count_),
                            InvalidBlockNumber);
    load_pages(index_, {pages.begin(), end});
    if (level == 0) return;
    for (size_t key_index = 0; key_index < key_count_; ++key_index) {
      select_key(key_index);
      blocks_[key_index] = find_child(index_, search_key_, blocks_[key_index]);
    }
  }
}

void BtreeLookups::prefetch_matches(Relation table) {
  if (key_count_ == 0) return;
  descend_to_leaves();
  if (table == nullptr) return;
  std::array<uint32_t, kMaxPrefetchDistance * kMaxPagesPerKey> pages;
  size_t page_count = 0;
  for (size_t key_index = 0; key_index < key_count_; ++key_index) {
    select_key(key_index);
    const size_t max_page_count = page_count + kMaxPagesPerKey;
    visit_buffered_page(index_, blocks_[key_index], [&](Page page) {
      if (!P_ISLEAF(BTPageGetOpaque(page))) return;
      int offset = find_offset(index_, search_key_, page);
      const int end = std::min<int>(offset + int{kMaxMatchCount}, PageGetMaxOffsetNumber(page) + 1);
      for (; offset < end && _bt_compare(index_, search_key_, page, offset) == 0; ++offset) {
        IndexTuple tuple = get_tuple(page, offset);
        const size_t row_count = BTreeTupleIsPosting(tuple) ? BTreeTupleGetNPosting(tuple) : 1;
        for (const ItemPointerData& row : std::span(BTreeTupleGetHeapTID(tuple), row_count)) {
          const BlockNumber block = ItemPointerGetBlockNumber(&row);
          if (page_count == max_page_count) return;
          if (page_count == 0 || pages[page_count - 1] != block) pages[page_count++] = block;
        }
      }
    });
  }
  // The pages of one shard then share requests.
  std::sort(pages.begin(), pages.begin() + page_count);
  prefetch_listed_pages(make_fork_id(table->rd_locator, MAIN_FORKNUM), {pages.data(), page_count});
}

void BtreeLookups::load_insertion_leaves() {
  if (key_count_ == 0) return;
  // Equal keys are ordered by their rows' positions, and a new row is usually the last.
  search_key_->nextkey = true;
  descend_to_leaves();
}

size_t prefetch_sibling_leaves(Relation index, BlockNumber leaf, bool is_forward, size_t distance) {
  IndexTuple tuple = nullptr;
  visit_buffered_page(index, leaf, [&](Page page) {
    const int offset = PageGetMaxOffsetNumber(page);
    if (P_ISLEAF(BTPageGetOpaque(page)) && offset >= P_FIRSTDATAKEY(BTPageGetOpaque(page)))
      tuple = CopyIndexTuple(get_tuple(page, offset));
  });
  BTScanInsert key = tuple == nullptr ? nullptr : make_search_key(index, tuple);
  if (key == nullptr) return 0;
  key->nextkey = true;
  auto [parent, level] = find_root(index);
  for (; level > 1 && parent != InvalidBlockNumber; --level) {
    parent = find_child(index, key, parent);
    if (parent != InvalidBlockNumber) load_pages(index, {&parent, 1});
  }
  std::array<uint32_t, kMaxPrefetchDistance> leaves;
  size_t leaf_count = 0;
  visit_buffered_page(index, parent, [&](Page page) {
    if (BTPageGetOpaque(page)->btpo_level != 1) return;
    const int step = is_forward ? 1 : -1;
    for (int offset = find_offset(index, key, page) - 1 + step;
         leaf_count < distance && offset >= P_FIRSTDATAKEY(BTPageGetOpaque(page)) &&
         offset <= PageGetMaxOffsetNumber(page);
         offset += step)
      leaves[leaf_count++] = BTreeTupleGetDownLink(get_tuple(page, offset));
  });
  prefetch_listed_pages(make_fork_id(index->rd_locator, MAIN_FORKNUM), {leaves.data(), leaf_count});
  return leaf_count;
}

}  // namespace baton::compute
