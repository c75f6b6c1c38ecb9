#include "proxy/outcome/outcome_scanner.h"

#include <algorithm>

#include "common/lost_transaction.h"
#include "proxy/pg_protocol.h"

namespace baton::proxy {

Status add_request_record(const wal::RequestRecord& record, bool is_commit, TermOutcome& outcome) {
  RequestOutcome& request = outcome.requests[{record.session_key, record.request_number}];
  request.has_commit |= is_commit;
  request.has_lost_state = !record.state_changes;
  request.reply = record.reply;
  ASSIGN_OR_RETURN(request.state_changes, wal::parse_state_changes(record.state_changes.value_or("")));
  request.is_unfinished = std::erase_if(request.state_changes, [](const auto& change) {
                            return change.first == kUnfinishedRequestKey;
                          }) > 0;
  const bool is_chained = std::ranges::any_of(
      request.state_changes, [](const auto& change) { return change.first == kTransactionModeKey; });
  const char status = is_chained ? transaction_status::kInTransaction : transaction_status::kIdle;
  if (request.reply && !request.is_unfinished)
    request.reply->append(encode_message(backend::kReadyForQuery, {&status, 1}));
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
