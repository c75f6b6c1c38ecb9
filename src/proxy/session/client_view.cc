#include "proxy/session/client_view.h"

namespace baton::proxy {

ClientView::Match ClientView::add_message(std::string_view message) {
  const char type = message[0];
  if (is_repeating()) {
    if (type == backend::kNotice) return Match::kRepeated;
    if (!std::string_view(shown_replies_).substr(matched_bytes_).starts_with(message))
      return Match::kDifferent;
    matched_bytes_ += message.size();
    matched_request_count_ += type == backend::kReadyForQuery ? 1 : 0;
    return Match::kRepeated;
  }
  const bool is_result = record_message(type, message.substr(kMessageHeaderBytes));
  if (type == backend::kReadyForQuery && !is_in_transaction_) {
    forbid_repetition();
    is_repeatable_ = true;
  } else if (is_result || shown_replies_.size() + message.size() > kMaxRepeatedReplyBytes) {
    forbid_repetition();
  } else if (is_repeatable_) {
    shown_replies_.append(message);
    matched_bytes_ = shown_replies_.size();
    if (type == backend::kReadyForQuery) matched_request_count_ = ++shown_request_count_;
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
  matched_bytes_ = shown_request_count_ = matched_request_count_ = 0;
}

bool ClientView::record_message(char type, std::string_view body) {
  reply_.has_message = true;
  switch (type) {
    case backend::kReadyForQuery:
      is_in_transaction_ = !body.starts_with(transaction_status::kIdle);
      reply_ = {};
      return false;
    case backend::kCommandComplete: {
      const std::string_view tag = consume_string(body).value_or("");
      const bool is_begin = tag == "BEGIN" || tag == "START TRANSACTION";
      reply_.has_begin |= is_begin;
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
