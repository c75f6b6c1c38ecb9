#include "proxy/session/client_view.h"

#include <algorithm>

#include "common/lost_transaction.h"

namespace baton::proxy {
namespace {

bool is_completion(char type) {
  return type == backend::kParseComplete || type == backend::kBindComplete ||
         type == backend::kCloseComplete || type == backend::kRowDescription || type == backend::kNoData ||
         type == backend::kCommandComplete || type == backend::kEmptyQueryResponse ||
         type == backend::kPortalSuspended;
}

}  // namespace

ClientView::Match ClientView::add_message(std::string_view message) {
  const char type = message[0];
  if (is_repeating()) {
    if (type == backend::kNotice && !is_repeating_notice()) return Match::kRepeated;
    if (!std::string_view(shown_replies_).substr(matched_bytes_).starts_with(message))
      return Match::kDifferent;
    matched_bytes_ += message.size();
    matched_request_count_ += type == backend::kReadyForQuery ? 1 : 0;
    return Match::kRepeated;
  }
  if (type == backend::kCommandComplete || type == backend::kEmptyQueryResponse) has_open_portal_ = false;
  if (type != backend::kNoData && type != backend::kRowDescription && type != backend::kNotice)
    finish_messages();
  has_open_portal_ |= type == backend::kBindComplete;
  const bool is_result = record_message(type, message.substr(kMessageHeaderBytes));
  const size_t max_bytes =
      std::min(kMaxRepeatedReplyBytes, reply_.has_notice ? reply_offset_ + kMaxShownReplyBytes : SIZE_MAX);
  if (type == backend::kReadyForQuery && !is_in_transaction()) {
    forbid_repetition();
    is_repeatable_ = true;
  } else if (is_result || shown_replies_.size() + message.size() > max_bytes) {
    forbid_repetition();
  } else if (is_repeatable_) {
    shown_replies_.append(message);
    matched_bytes_ = shown_replies_.size();
    if (type == backend::kReadyForQuery) {
      matched_request_count_ = ++shown_request_count_;
      reply_offset_ = matched_bytes_;
    }
  }
  return Match::kNew;
}

ClientView::Match ClientView::add_large_message(char type) {
  if (is_repeating()) return Match::kDifferent;
  record_message(type, {});
  forbid_repetition();
  return Match::kNew;
}

void ClientView::forbid_repetition() {
  is_repeatable_ = false;
  shown_replies_.clear();
  reply_offset_ = matched_bytes_ = shown_request_count_ = matched_request_count_ = 0;
}

void ClientView::restart_request_in_transaction() {
  if (reply_.has_begin || !is_in_transaction()) transaction_status_ = transaction_status::kInTransaction;
  reply_ = {};
}

bool ClientView::record_message(char type, std::string_view body) {
  if (is_completion(type)) ++reply_.completion_count;
  if (type != backend::kNotice) reply_.is_inside_result = !is_completion(type);
  if (type != backend::kNotice && type != backend::kError)
    reply_.has_statement_output = reply_.is_inside_result && type != backend::kParameterDescription;
  switch (type) {
    case backend::kReadyForQuery:
      transaction_status_ = body.empty() ? transaction_status::kFailed : body[0];
      // The compute matches the notices of only one request.
      return std::exchange(reply_, {}).has_notice;
    case backend::kNotice:
      reply_.has_notice = true;
      return false;
    case backend::kCommandComplete: {
      const std::string_view tag = consume_string(body).value_or("");
      const bool is_begin = tag == "BEGIN" || tag == "START TRANSACTION";
      const bool can_commit = !is_in_transaction() && !reply_.has_begin;
      const bool is_end = tag == "COMMIT" || tag == "ROLLBACK" || tag == "PREPARE TRANSACTION" ||
                          (can_commit && (tag == "CALL" || tag == "DO" || tag == "DISCARD ALL"));
      reply_.has_begin |= is_begin;
      reply_.has_commit |= is_end && tag != "ROLLBACK";
      if (is_begin || is_end) reply_.has_transaction_end = is_end || reply_.has_commit;
      reply_.has_state_change |= tag == "COMMIT" || tag == "PREPARE" || tag == "CALL" || tag == "DO" ||
                                 tag.starts_with("DEALLOCATE") || tag.starts_with("DISCARD");
      reply_.is_copying_in = false;
      return !is_begin && tag != "SET" && tag != "SAVEPOINT";
    }
    case backend::kParseComplete:
      reply_.has_parse_complete = true;
      return false;
    case backend::kBindComplete:
    case backend::kCloseComplete:
    case backend::kEmptyQueryResponse:
    case backend::kNoData:
    case backend::kParameterDescription:
    case backend::kRowDescription:
      return false;
    case backend::kCopyInResponse:
      reply_.is_copying_in = true;
      ++reply_.copy_in_count;
      return true;
    case backend::kError:
      reply_.has_error = true;
      reply_.is_copying_in = false;
      return true;
    default:
      return true;
  }
}

}  // namespace baton::proxy
