#include <initializer_list>

#include "wal/postgres_headers.h"
#include "wal/record/record.h"

namespace baton::wal {
namespace {

/// Bit `info >> 4` is set for each member.
using InfoSet = uint16_t;

constexpr InfoSet make_set(std::initializer_list<int> infos) {
  InfoSet set = 0;
  for (const int info : infos) set |= 1 << (info >> 4);
  return set;
}

constexpr InfoSet make_range(int first_info, int last_info) {
  return (2 << (last_info >> 4)) - (1 << (first_info >> 4));
}

/// For resource managers that use bit 0x80 of the info as a flag.
constexpr InfoSet allow_flag(InfoSet set) { return set | (set << 8); }

/// Absent on purpose: XLOG_END_OF_RECOVERY (a promotion), XLOG_DBASE_CREATE_FILE_COPY, commit timestamps and
/// custom resource managers. No compute writes them.
constexpr std::array<InfoSet, 256> kSupportedInfos = [] {
  std::array<InfoSet, 256> infos{};
  infos[RM_XLOG_ID] =
      make_range(XLOG_CHECKPOINT_SHUTDOWN, XLOG_FPW_CHANGE) |
      make_set({XLOG_FPI_FOR_HINT, XLOG_FPI, XLOG_OVERWRITE_CONTRECORD, XLOG_CHECKPOINT_REDO});
  infos[RM_XACT_ID] = allow_flag(make_range(XLOG_XACT_COMMIT, XLOG_XACT_INVALIDATIONS));
  infos[RM_SMGR_ID] = make_set({XLOG_SMGR_CREATE, XLOG_SMGR_TRUNCATE});
  infos[RM_CLOG_ID] = make_set({CLOG_ZEROPAGE, CLOG_TRUNCATE});
  infos[RM_DBASE_ID] = make_set({XLOG_DBASE_CREATE_WAL_LOG, XLOG_DBASE_DROP});
  infos[RM_TBLSPC_ID] = make_set({XLOG_TBLSPC_CREATE, XLOG_TBLSPC_DROP});
  infos[RM_MULTIXACT_ID] = make_range(XLOG_MULTIXACT_ZERO_OFF_PAGE, XLOG_MULTIXACT_TRUNCATE_ID);
  infos[RM_RELMAP_ID] = make_set({XLOG_RELMAP_UPDATE});
  infos[RM_STANDBY_ID] = make_range(XLOG_STANDBY_LOCK, XLOG_INVALIDATIONS);
  infos[RM_HEAP2_ID] = allow_flag(make_range(XLOG_HEAP2_REWRITE, XLOG_HEAP2_NEW_CID));
  infos[RM_HEAP_ID] = allow_flag(make_range(XLOG_HEAP_INSERT, XLOG_HEAP_INPLACE));
  infos[RM_BTREE_ID] = make_range(XLOG_BTREE_INSERT_LEAF, XLOG_BTREE_META_CLEANUP);
  infos[RM_HASH_ID] = make_range(XLOG_HASH_INIT_META_PAGE, XLOG_HASH_VACUUM_ONE_PAGE);
  infos[RM_GIN_ID] = make_range(XLOG_GIN_CREATE_PTREE, XLOG_GIN_VACUUM_DATA_LEAF_PAGE);
  infos[RM_GIST_ID] = make_range(XLOG_GIST_PAGE_UPDATE, XLOG_GIST_PAGE_SPLIT) |
                      make_set({XLOG_GIST_PAGE_DELETE, XLOG_GIST_ASSIGN_LSN});
  infos[RM_SEQ_ID] = make_set({XLOG_SEQ_LOG});
  infos[RM_SPGIST_ID] = make_range(XLOG_SPGIST_ADD_LEAF, XLOG_SPGIST_VACUUM_REDIRECT);
  infos[RM_BRIN_ID] = allow_flag(make_range(XLOG_BRIN_CREATE_INDEX, XLOG_BRIN_DESUMMARIZE));
  infos[RM_REPLORIGIN_ID] = make_set({XLOG_REPLORIGIN_SET, XLOG_REPLORIGIN_DROP});
  infos[RM_GENERIC_ID] = make_set({0});
  infos[RM_LOGICALMSG_ID] = make_set({XLOG_LOGICAL_MESSAGE});
  return infos;
}();

}  // namespace

Status check_record_type(const Record& record) {
  if ((kSupportedInfos[record.resource_manager] >> (record.info >> 4) & 1) == 0) [[unlikely]] {
    return make_error(StatusCode::kUnimplemented, "unsupported record type: resource_manager={} info={:#04x}",
                      record.resource_manager, record.info);
  }
  return OkStatus();
}

}  // namespace baton::wal
