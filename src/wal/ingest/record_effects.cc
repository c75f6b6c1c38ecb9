#include "wal/ingest/record_effects.h"

namespace baton::wal {

Status RecordEffects::apply_all() {
  state_.cluster.observe_xid(record_.xid);
  switch (record_.resource_manager) {
    case RM_XLOG_ID:
      apply_xlog_record();
      break;
    case RM_XACT_ID:
      apply_transaction_record();
      break;
    case RM_SMGR_ID:
      record_.info == XLOG_SMGR_CREATE ? create_fork() : truncate_relation();
      break;
    case RM_CLOG_ID:
      apply_commit_log_record();
      break;
    case RM_DBASE_ID:
      apply_database_record();
      break;
    case RM_TBLSPC_ID:
      apply_tablespace_record();
      break;
    case RM_MULTIXACT_ID:
      apply_multixact_record();
      break;
    case RM_RELMAP_ID:
      update_relation_map();
      break;
    case RM_REPLORIGIN_ID:
      apply_origin_record();
      break;
    default:
      // The others change only the blocks that they reference, or serve standbys and logical decoding.
      break;
  }
  if (unknown_header_) {
    return make_error(StatusCode::kUnimplemented,
                      "the record at {} has the unknown type={:?} with version={}, and is not ignorable",
                      record_.start_lsn, view_bytes(unknown_header_->type), unknown_header_->version);
  }
  return is_malformed_ || reader_.has_overrun() ? make_malformed_error(record_) : OkStatus();
}

bool RecordEffects::is_summarizable() const {
  switch (record_.resource_manager) {
    case RM_XLOG_ID:
      return record_.info == XLOG_FPI || record_.info == XLOG_FPI_FOR_HINT || is_request_record();
    case RM_XACT_ID:
      return is_transaction_record_summarizable();
    case RM_MULTIXACT_ID:
      return record_.info != XLOG_MULTIXACT_TRUNCATE_ID;
    case RM_CLOG_ID:
    case RM_STANDBY_ID:
    case RM_HEAP2_ID:
    case RM_HEAP_ID:
    case RM_BTREE_ID:
    case RM_HASH_ID:
    case RM_GIN_ID:
    case RM_GIST_ID:
    case RM_SEQ_ID:
    case RM_SPGIST_ID:
    case RM_BRIN_ID:
    case RM_GENERIC_ID:
    case RM_LOGICALMSG_ID:
      return true;
    default:
      return false;
  }
}

}  // namespace baton::wal
