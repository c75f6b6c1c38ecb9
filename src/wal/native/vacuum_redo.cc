#include "wal/native/redo_routines.h"

namespace baton::wal {
namespace {

void freeze_tuples(RedoContext& context, const xlhp_freeze_plan& plan) {
  const std::string_view numbers = context.block_data.read_bytes(plan.ntuples * sizeof(OffsetNumber));
  for_each_value<OffsetNumber>(numbers, [&](OffsetNumber number) {
    modify_tuple_header(context.page, number, [&](HeapTupleHeaderData& header) {
      header.t_choice.t_heap.t_xmax = plan.xmax;
      if ((plan.frzflags & XLH_FREEZE_XVAC) != 0)
        header.t_choice.t_heap.t_field3.t_xvac = FrozenTransactionId;
      if ((plan.frzflags & XLH_INVALID_XVAC) != 0)
        header.t_choice.t_heap.t_field3.t_xvac = InvalidTransactionId;
      header.t_infomask = plan.t_infomask;
      header.t_infomask2 = plan.t_infomask2;
    });
  });
}

}  // namespace

void redo_heap_prune(RedoContext& context) {
  using Redirection = std::array<OffsetNumber, 2>;
  const uint8_t flags = context.main_data.read_value<xl_heap_prune, SizeOfHeapPrune>().flags;
  const auto read_part = [&](uint8_t flag, size_t element_size, size_t padding_size = 0) {
    if ((flags & flag) == 0) return std::string_view();
    const auto count = context.block_data.read_value<uint16_t>();
    context.block_data.read_bytes(padding_size);
    return context.block_data.read_bytes(count * element_size);
  };
  const std::string_view plans = read_part(XLHP_HAS_FREEZE_PLANS, sizeof(xlhp_freeze_plan),
                                           offsetof(xlhp_freeze_plans, plans) - sizeof(uint16_t));
  const std::string_view redirections = read_part(XLHP_HAS_REDIRECTIONS, sizeof(Redirection));
  const std::string_view dead_items = read_part(XLHP_HAS_DEAD_ITEMS, sizeof(OffsetNumber));
  const std::string_view unused_items = read_part(XLHP_HAS_NOW_UNUSED_ITEMS, sizeof(OffsetNumber));

  SlottedPage& page = context.page;
  for_each_value<Redirection>(redirections, [&](const Redirection& redirection) {
    page.set_line_pointer(redirection[0], {redirection[1], LP_REDIRECT, 0});
  });
  for_each_value<OffsetNumber>(dead_items,
                               [&](OffsetNumber number) { page.set_line_pointer(number, {0, LP_DEAD, 0}); });
  for_each_value<OffsetNumber>(
      unused_items, [&](OffsetNumber number) { page.set_line_pointer(number, {0, LP_UNUSED, 0}); });
  if (!redirections.empty() || !dead_items.empty() || !unused_items.empty()) {
    // Tuples move only under a cleanup lock.
    (flags & XLHP_CLEANUP_LOCK) != 0 ? page.compact_items() : page.truncate_line_pointers(1);
  }
  for_each_value<xlhp_freeze_plan>(plans,
                                   [&](const xlhp_freeze_plan& plan) { freeze_tuples(context, plan); });
}

void redo_heap_visible(RedoContext& context) { context.page.set_flag(PD_ALL_VISIBLE, true); }

}  // namespace baton::wal
