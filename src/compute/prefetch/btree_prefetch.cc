// The next leaves of a B-tree scan, and the pages of its next array elements.

#include <utility>

#include "compute/prefetch/prefetch.h"
#include "compute/prefetch/scan_hints.h"
// clang-format off
#include "compute/prefetch/btree_lookups.h"
// clang-format on

extern "C" {
#include "access/relscan.h"
}

namespace baton::compute {
namespace {

struct LeafProgress {
  BlockNumber leaf = InvalidBlockNumber;
  BlockNumber right_leaf = InvalidBlockNumber;
  size_t step_count = 0;
  size_t prefetched_step_count = 0;
  int64 read_block_count = 0;
};

void prefetch_leaves(IndexScanDescData* scan, bool is_forward) {
  const BTScanPosData& leaf = static_cast<BTScanOpaque>(scan->opaque)->currPos;
  if (scan->parallel_scan != nullptr || !BTScanPosIsValid(leaf)) return;
  auto& progress = get_scan_progress<LeafProgress>(scan);
  if (is_forward ? leaf.currPage != progress.right_leaf : leaf.nextPage != progress.leaf) progress = {};
  progress.leaf = leaf.currPage;
  progress.right_leaf = leaf.nextPage;
  const size_t step_count = progress.step_count++;
  if (!HaveReadBlocksSince(&progress.read_block_count) || step_count == 0 ||
      step_count < progress.prefetched_step_count)
    return;
  run_in_temporary_context([&] {
    // Nothing tells where the range ends, so the distance is only that of the scan so far.
    const size_t distance = get_prefetch_distance((step_count + 1) / 2);
    const size_t leaf_count =
        prefetch_sibling_leaves(scan->indexRelation, leaf.currPage, is_forward, distance);
    progress.prefetched_step_count = step_count + (leaf_count < distance ? leaf_count + 1 : leaf_count / 2);
  });
}

struct ArrayProgress {
  const Datum* elements = nullptr;
  /// Positions count the elements in scan order.
  int position = 0;
  int prefetched_position = 0;
  int64 read_block_count = pgBufferUsage.shared_blks_read;
};

void prefetch_array_elements(IndexScanDescData* scan, bool is_forward) {
  const BTScanOpaqueData& state = *static_cast<BTScanOpaque>(scan->opaque);
  // The last array advances first.
  const BTArrayKeyInfo& array = state.arrayKeys[state.numArrayKeys - 1];
  const auto get_element = [&](int position) {
    return is_forward ? position : array.num_elems - 1 - position;
  };
  const int position = get_element(array.cur_elem);
  auto& progress = get_scan_progress<ArrayProgress>(scan);
  if (progress.elements != array.elem_values || position <= progress.position)
    progress = {.elements = array.elem_values};
  progress.position = position;
  if (position < progress.prefetched_position || !HaveReadBlocksSince(&progress.read_block_count) ||
      scan->parallel_scan != nullptr)
    return;

  BtreeLookups::Key key = {};
  std::array<Oid, BtreeLookups::kMaxColumnCount> types = {};
  int column_count = 0;
  for (; column_count < std::min<int>(state.numberOfKeys, key.size()); ++column_count) {
    const ScanKeyData& condition = state.keyData[column_count];
    if (condition.sk_attno != column_count + 1 || condition.sk_strategy != BTEqualStrategyNumber ||
        (condition.sk_flags & (SK_ISNULL | SK_ROW_HEADER)) != 0)
      break;
    key[column_count] = condition.sk_argument;
    types[column_count] = condition.sk_subtype;
  }
  if (array.scan_key >= column_count) return;
  const int end = std::min(array.num_elems, position + static_cast<int>(get_load_distance(position + 2)));
  progress.prefetched_position = end;
  run_in_temporary_context([&] {
    BtreeLookups lookups(scan->indexRelation, std::span(types).first(column_count));
    for (int next_position = position; next_position < end; ++next_position) {
      key[array.scan_key] = array.elem_values[get_element(next_position)];
      lookups.add_key(key);
    }
    lookups.prefetch_matches(scan->xs_want_itup ? nullptr : scan->heapRelation);
  });
}

}  // namespace

void init_btree_prefetch() {
  btree_step_hook = prefetch_leaves;
  btree_array_hook = prefetch_array_elements;
}

}  // namespace baton::compute
