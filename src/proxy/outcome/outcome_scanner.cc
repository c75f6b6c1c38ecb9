#include "proxy/outcome/outcome_scanner.h"

namespace baton::proxy {
namespace {

constexpr std::string_view kIdleReadyForQuery("Z\0\0\0\5I", 6);

}  // namespace

Status add_request_record(const wal::RequestRecord& record, bool is_commit, TermOutcome& outcome) {
  RequestOutcome& request = outcome.requests[{record.session_key, record.request_number}];
  request.has_commit |= is_commit;
  request.has_lost_state = !record.state_changes;
  request.reply = record.reply;
  if (request.reply) request.reply->append(kIdleReadyForQuery);
  ASSIGN_OR_RETURN(request.state_changes, wal::parse_state_changes(record.state_changes.value_or("")));
  return OkStatus();
}

Status OutcomeScanner::scan_wal(std::string_view wal) {
  if (is_finished()) return OkStatus();
  wal = wal.substr(0, outcome_.end_lsn - get_next_lsn());
  while (true) {
    ASSIGN_OR_RETURN(const wal::Record* record, decoder_.read_record(wal));
    if (record == nullptr) return OkStatus();
    const std::optional<uint64_t> session_key = wal::find_session_key(*record);
    if (!session_key || !session_keys_.contains(*session_key)) continue;
    ASSIGN_OR_RETURN(const wal::RequestRecord request, wal::parse_request_record(record->main_data));
    RETURN_IF_ERROR(add_request_record(request, wal::is_commit_record(*record), outcome_));
  }
}

}  // namespace baton::proxy
