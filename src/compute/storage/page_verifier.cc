#include "compute/storage/page_verifier.h"

#include <algorithm>
#include <cstring>

#include "common/bytes.h"
#include "compute/storage/remote_calls.h"
#include "compute/storage/shared_state.h"
// clang-format off
#include "compute/storage/postgres_storage_api.h"
// clang-format on

extern "C" {
#include "access/brin_page.h"
#include "access/bufmask.h"
#include "access/ginblock.h"
#include "access/gist.h"
#include "access/hash.h"
#include "access/htup_details.h"
#include "access/nbtree.h"
#include "access/xlog_internal.h"
}

namespace baton::compute {
namespace {

constexpr uint16_t kSpGistPageId = 0xFF82;
constexpr uint16_t kBloomPageId = 0xFF83;

/// Recognizes the access method by the size and the last two bytes of the special space.
RmgrId get_resource_manager(Page page) {
  if (PageGetSpecialSize(page) == 0) return RM_HEAP_ID;
  switch (load_value<uint16_t>(page + BLCKSZ - sizeof(uint16_t))) {
    case HASHO_PAGE_ID:
      return RM_HASH_ID;
    case GIST_PAGE_ID:
      return RM_GIST_ID;
    case kSpGistPageId:
      return RM_SPGIST_ID;
    case BRIN_PAGETYPE_META:
    case BRIN_PAGETYPE_REVMAP:
    case BRIN_PAGETYPE_REGULAR:
      return RM_BRIN_ID;
    case kBloomPageId:
      return RM_GENERIC_ID;
    default:
      if (PageGetSpecialSize(page) == sizeof(BTPageOpaqueData)) return RM_BTREE_ID;
      return PageGetSpecialSize(page) == sizeof(GinPageOpaqueData) ? RM_GIN_ID : RM_GENERIC_ID;
  }
}

/// Unlike heap_mask, keeps command ids, speculative tokens, lock bits and PD_ALL_VISIBLE.
void mask_heap_page(Page page) {
  const bool is_all_visible = PageIsAllVisible(page);
  mask_page_hint_bits(page);
  if (is_all_visible) PageSetAllVisible(page);
  mask_unused_space(page);
  for (OffsetNumber offset = FirstOffsetNumber; offset <= PageGetMaxOffsetNumber(page); ++offset) {
    ItemId item = PageGetItemId(page, offset);
    if (!ItemIdIsNormal(item)) continue;
    char* bytes = PageGetItem(page, item);
    auto* tuple = reinterpret_cast<HeapTupleHeader>(bytes);
    if (!HeapTupleHeaderXminFrozen(tuple)) tuple->t_infomask &= ~(HEAP_XMIN_COMMITTED | HEAP_XMIN_INVALID);
    tuple->t_infomask &= ~(HEAP_XMAX_COMMITTED | HEAP_XMAX_INVALID);
    const size_t length = ItemIdGetLength(item);
    std::memset(bytes + length, 0, MAXALIGN(length) - length);
  }
}

/// Applies PostgreSQL's mask, then restores what it hides although a primary depends on it.
void mask_index_page(Page page, RmgrId manager, BlockNumber block) {
  PGAlignedBlock original;
  std::memcpy(original.data, page, BLCKSZ);
  RmgrTable[manager].rm_mask(page, block);
  PageSetLSN(page, PageGetLSN(original.data));
  if (manager == RM_BTREE_ID)
    BTPageGetOpaque(page)->btpo_cycleid = BTPageGetOpaque(original.data)->btpo_cycleid;
  // After its magic number, the metapage only suggests pages with free space.
  if (manager == RM_SPGIST_ID && block == 0) {
    char* hints = PageGetContents(page) + sizeof(uint32_t);
    std::fill(hints, PageGetSpecialPointer(page), 0);
  }
  if (manager == RM_GIST_ID) {
    GistPageGetOpaque(page)->nsn = GistPageGetOpaque(original.data)->nsn;
    if (!GistFollowRight(original.data)) GistClearFollowRight(page);
  }
}

void mask_pages(Page local, Page remote, BlockNumber block) {
  const RmgrId manager = get_resource_manager(local);
  if (PageIsNew(remote) || manager != get_resource_manager(remote)) return;
  // Vacuum clears the cycle id without WAL. A stale one only makes it visit the page again.
  if (manager == RM_BTREE_ID && BTPageGetOpaque(local)->btpo_cycleid == 0) {
    BTPageGetOpaque(remote)->btpo_cycleid = 0;
  }
  for (Page page : {local, remote}) {
    if (manager == RM_HEAP_ID) {
      mask_heap_page(page);
    } else {
      mask_index_page(page, manager, block);
    }
  }
}

/// A primary can evict a page, and log its hints, between the commit that drops the relation and the removal
/// of its buffers. Page servers ignore that image, but a replica applies it.
bool is_dropped_on_replica(const ForkId& fork, Lsn page_lsn) {
  if (!storage.is_replica) return false;
  const Lsn lsn = std::max(get_read_lsn(), page_lsn);
  SizeCall call = {.fork = fork, .position = {lsn, lsn}};
  fetch_fork_sizes({&call, 1});
  return !call.size.exists;
}

}  // namespace

void verify_page(const ForkId& fork, uint32_t block, const void* page) {
  PGAlignedBlock local;
  PGAlignedBlock remote;
  std::memcpy(local.data, page, BLCKSZ);
  const Lsn lsn(PageGetLSN(local.data));
  if (lsn == Lsn()) return;  // An empty page, which may come back as zeros.
  if (!fetch_page_version(fork, block, lsn, remote.data)) return;
  if (PageIsNew(remote.data) && is_dropped_on_replica(fork, lsn)) return;
  if (fork.fork != VISIBILITYMAP_FORKNUM) mask_pages(local.data, remote.data, block);

  ++storage.shared->counters.pages_verified;
  const auto [local_byte, remote_byte] = std::ranges::mismatch(local.data, remote.data);
  if (local_byte == std::end(local.data)) return;
  ++storage.shared->counters.page_mismatches;
  ereport(
      LOG, errmsg("page mismatch in block %u of %s", block, get_fork_path(fork)),
      errdetail("%s page: local_lsn=%s remote_lsn=%s offset=%d local_byte=%02X remote_byte=%02X",
                RmgrTable[get_resource_manager(local.data)].rm_name, to_string(lsn).c_str(),
                to_string(Lsn(PageGetLSN(remote.data))).c_str(), static_cast<int>(local_byte - local.data),
                static_cast<uint8_t>(*local_byte), static_cast<uint8_t>(*remote_byte)));
}

}  // namespace baton::compute
