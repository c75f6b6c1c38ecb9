// ClientSession: holding a compute's replies, and forwarding them to the client.

#include "common/checksum.h"
#include "common/lost_transaction.h"
#include "proxy/session/client_session.h"

namespace baton::proxy {
namespace {

/// Returns the last whole message of `bytes` that starts at or after `offset`, or an empty string.
std::string_view find_last_message(std::string_view bytes, uint64_t offset) {
  std::string_view message;
  for (; offset + kMessageHeaderBytes <= bytes.size(); offset += message.size()) {
    const size_t size_bytes = size_t{1} + load_uint32(&bytes[offset + 1]);
    if (size_bytes < kMessageHeaderBytes || offset + size_bytes > bytes.size()) break;
    message = bytes.substr(offset, size_bytes);
  }
  return message;
}

/// Returns the size of the whole messages of `type` at the start of `bytes`.
size_t measure_leading_rows(std::string_view bytes, char type) {
  size_t offset = 0;
  while (offset + kMessageHeaderBytes <= bytes.size() && bytes[offset] == type) {
    const size_t size_bytes = size_t{1} + load_uint32(&bytes[offset + 1]);
    if (size_bytes < kMessageHeaderBytes || offset + size_bytes > bytes.size()) break;
    offset += size_bytes;
  }
  return offset;
}

}  // namespace

void ClientSession::handle_state_change(StateChange change) {
  if (phase_ != Phase::kAttached) return;
  if (change.first == kTerminationKey) {
    is_interruption_confirmed_ = true;
    return;
  }
  if (change.first == kCancelReportsKey) {
    has_cancel_reports_ = true;
    return;
  }
  if (change.first == kOutsideEffectKey) {
    has_outside_effect_ = true;
    return output_.send_credit(0);
  }
  received_state_bytes_ += measure_entry_bytes(change.first, change.second);
  next_state_changes_.push_back(std::move(change));
  enforce_memory_limit();
}

void ClientSession::handle_reply(const ReplyChunk& chunk) {
  if (phase_ != Phase::kAttached || is_interrupted_) return;
  uncredited_reply_bytes_ += chunk.bytes.size();
  if (held_start_ * 2 >= held_bytes_.size()) held_bytes_.erase(0, std::exchange(held_start_, 0));
  held_bytes_.append(chunk.bytes);
  // The bytes may depend on any input sent so far, hence the latest ticket.
  held_chunks_.push_back({.size_bytes = chunk.bytes.size(),
                          .ticket = last_ticket_,
                          .dependency_lsn = chunk.dependency_lsn,
                          .portability = chunk.portability,
                          .consumed_input_bytes = chunk.consumed_input_bytes,
                          .state_changes = std::exchange(next_state_changes_, {}),
                          .state_offset = std::exchange(next_state_offset_, received_state_bytes_)});
  if (primary_ != nullptr) term_check_->request_commit(*primary_, chunk.dependency_lsn);
  release_replies();
  enforce_memory_limit();
}

void ClientSession::handle_session_closed() {
  if (phase_ != Phase::kAttached) return;
  is_closed_by_compute_ = true;
  release_replies();
}

void ClientSession::release_replies() {
  if (phase_ != Phase::kAttached && phase_ != Phase::kHandedOver) return;
  const bool was_restoring_transaction = is_restoring_transaction();
  while (has_held_replies() && can_release_first_chunk()) release_first_chunk();
  if (has_repetition_failed_) abandon_repetition();
  if (was_restoring_transaction || drain_offset_) send_requests();
  if (phase_ != Phase::kClosed && !has_held_replies()) {
    is_interrupted_ |= is_closed_by_compute_;
    // A compute that refuses to open the session executes none of its requests.
    if (phase_ == Phase::kHandedOver || refusal_) recover({}, /*is_handover=*/true);
  }
  return_credit();
  close_if_client_is_done();
}

bool ClientSession::can_release_first_chunk() const {
  const auto is_valid = [this](const HeldChunk& chunk) {
    return primary_ == nullptr ||
           (primary_->is_confirmed(chunk.ticket) && primary_->is_committed(chunk.dependency_lsn));
  };
  if (!is_valid(held_chunks_.front())) return false;
  if (held_chunks_.front().consumed_input_bytes) return true;
  if (held_chunks_.size() == 1) return !is_result_ahead_of_its_commit();
  return !held_chunks_[1].consumed_input_bytes || is_valid(held_chunks_[1]);
}

/// Some drivers put a Flush between Execute and Sync. Their result is released with its ReadyForQuery,
/// because showing it would rule out a repetition during the commit.
bool ClientSession::is_result_ahead_of_its_commit() const {
  const RequestQueue::Request* request = requests_.find_current_request();
  if (request == nullptr || !request->has_flush || request->terminator != frontend::kSync ||
      request->statement_count != 1 || phase_ != Phase::kAttached || is_closed_by_compute_ ||
      remaining_message_bytes_ > 0) {
    return false;
  }
  return find_last_message(held_bytes_, held_start_).starts_with(backend::kCommandComplete);
}

void ClientSession::release_first_chunk() {
  HeldChunk chunk = std::move(held_chunks_.front());
  held_chunks_.pop_front();
  const std::string_view bytes(held_bytes_.data() + held_start_, released_bytes_ + chunk.size_bytes);
  // An interruption flushes the rows that the backend had buffered, and showing them would rule out a
  // repetition. It therefore withholds its whole chunk.
  if (!chunk.consumed_input_bytes) detect_interruption(find_last_message(bytes, remaining_message_bytes_));
  const size_t consumed_bytes = forward_messages(bytes);
  if (!chunk.consumed_input_bytes && setup_step_ == SetupStep::kDone && requests_.has_sent_request()) {
    partial_reply_bytes_ += consumed_bytes;
    // A longer reply is never logged.
    if (partial_reply_bytes_ <= kMaxWholeMessageBytes)
      partial_reply_checksum_ = compute_crc32c(bytes.substr(0, consumed_bytes), partial_reply_checksum_);
  }
  if (phase_ == Phase::kClosed || is_interrupted_) return held_chunks_.clear();
  held_start_ += consumed_bytes;
  released_bytes_ = bytes.size() - consumed_bytes;
  // Until a compute has restored the session, its reports do not cover the session's state.
  portability_ =
      setup_step_ == SetupStep::kDone ? chunk.portability : std::max(portability_, chunk.portability);
  const auto erase_change = [&](std::string_view key) {
    return std::erase_if(chunk.state_changes,
                         [&](const StateChange& change) { return change.first == key; }) > 0;
  };
  has_consumed_cancel_ |= erase_change(kConsumedCancelKey);
  const bool has_slot_result = erase_change(kSlotResultKey);
  if (has_slot_result && phase_ == Phase::kAttached && !first_unread_request_number_) output_.send_credit(0);
  if (!chunk.state_changes.empty()) view_.mark_state_reported();
  for (StateChange& change : chunk.state_changes) state_.add_change(std::move(change));

  if (!chunk.consumed_input_bytes && !is_reply_expected()) is_cancel_pending_ = false;

  if (setup_step_ != SetupStep::kDone) {
    if (chunk.consumed_input_bytes) finish_setup_step();
  } else if (chunk.consumed_input_bytes) {
    finish_request(input_base_offset_ + *chunk.consumed_input_bytes);
  } else if (!view_.is_repeatable() || (!requests_.has_sent_request() && !view_.is_in_transaction())) {
    state_.apply_pending_changes();
  }
}

void ClientSession::discard_first_chunk() {
  held_start_ += std::exchange(released_bytes_, 0) + held_chunks_.front().size_bytes;
  held_chunks_.pop_front();
}

size_t ClientSession::forward_messages(std::string_view bytes) {
  std::string_view rest = bytes;
  while (phase_ != Phase::kClosed && !is_interrupted_) {
    if (remaining_message_bytes_ > 0) {
      const std::string_view piece = rest.substr(0, remaining_message_bytes_);
      client_output_.append(piece);
      remaining_message_bytes_ -= piece.size();
      rest.remove_prefix(piece.size());
    }
    if (rest.size() < kMessageHeaderBytes) break;
    const size_t message_bytes = size_t{1} + load_uint32(&rest[1]);
    if (message_bytes < kMessageHeaderBytes) {
      terminate(fmt::format("the compute sent a message with the invalid length {}", message_bytes - 1));
    } else if (message_bytes <= kMaxHeldMessageBytes && rest.size() < message_bytes) {
      break;
    } else if (message_bytes > kMaxWholeMessageBytes) {
      if (setup_step_ != SetupStep::kDone || accept_match(view_.add_large_message(rest[0])))
        remaining_message_bytes_ = message_bytes;
    } else {
      const size_t output_bytes = client_output_.size();
      const char type = rest[0];
      const bool is_row = type == backend::kDataRow || type == backend::kCopyData;
      forward_message(rest.substr(0, message_bytes));
      rest.remove_prefix(message_bytes);
      if (!is_row || phase_ == Phase::kClosed || client_output_.size() == output_bytes) continue;
      // The rows that follow a shown row change no state.
      const size_t row_bytes = measure_leading_rows(rest, type);
      client_output_.append(rest.substr(0, row_bytes));
      rest.remove_prefix(row_bytes);
    }
  }
  // A client that has sent its Execute and Sync with a flushed Bind holds no cursor.
  const RequestQueue::Request* request = requests_.find_current_request();
  if (request == nullptr || request->terminator != frontend::kSync || request->statement_count == 0)
    view_.finish_messages();
  return bytes.size() - rest.size();
}

void ClientSession::forward_message(std::string_view message) {
  const std::string_view body = message.substr(kMessageHeaderBytes);
  if (message[0] == backend::kCommandComplete || message[0] == backend::kEmptyQueryResponse) {
    // The completion of a Query leaves the portal of a preceding Bind open.
    if (const RequestQueue::Request* request = requests_.find_current_request();
        request != nullptr && request->terminator == frontend::kQuery) {
      view_.finish_messages();
    }
  }
  switch (message[0]) {
    case backend::kParameterStatus:
      return forward_parameter_status(message);
    case backend::kNotification:
      client_output_.append(message);
      return;
    case backend::kError:
      if (find_error_field(body, error_field::kSeverity) != "ERROR") {
        send_fatal_error(message);
        return close();
      }
      has_reported_loss_ |= setup_step_ == SetupStep::kDone &&
                            find_error_field(body, error_field::kMessage) == kLostTransactionMessage;
      if (has_unreported_rollback_ && setup_step_ == SetupStep::kDone) return send_lost_transaction_error();
      break;
    case backend::kCommandComplete:
      // In a failed transaction, only its rollback completes.
      has_unreported_rollback_ &= setup_step_ != SetupStep::kDone;
      has_reported_loss_ &= setup_step_ != SetupStep::kDone;
      break;
    case backend::kReadyForQuery:
      // A transaction does not fail without an error.
      if (has_unreported_rollback_ && setup_step_ == SetupStep::kDone && !view_.has_transaction_failed())
        return send_ready_for_query(transaction_status::kInTransaction);
      break;
    default:
      break;
  }
  if (setup_step_ == SetupStep::kFailTransaction) return check_lost_transaction_reply(message);
  if (setup_step_ != SetupStep::kDone) return forward_setup_message(message);
  if (requests_.get_unanswered_count() == 0 || accept_match(view_.add_message(message))) {
    client_output_.append(message);
  } else if (!view_.is_repeating()) {
    for (const auto& [name, report] : std::exchange(withheld_parameter_reports_, {}))
      forward_parameter_status(report);
  }
}

bool ClientSession::accept_match(ClientView::Match match) {
  if (match != ClientView::Match::kDifferent) return match == ClientView::Match::kNew;
  if (phase_ == Phase::kAttached && (view_.has_shown_only_whole_replies() || view_.is_repeating_notice()) &&
      requests_.can_rewind() && !is_interruption_confirmed_) {
    is_interrupted_ = has_repetition_failed_ = true;
  } else {
    terminate(
        "the compute was replaced, and its successor answered the start of the transaction differently");
  }
  return false;
}

void ClientSession::forward_parameter_status(std::string_view message) {
  std::string_view value = message.substr(kMessageHeaderBytes);
  const std::string name(consume_string(value).value_or(""));
  if (view_.is_repeating()) {
    withheld_parameter_reports_[name] = message;
    return;
  }
  std::string& reported_value = reported_parameters_[name];
  if (reported_value == value) return;
  reported_value = value;
  client_output_.append(message);
}

void ClientSession::forward_setup_message(std::string_view message) {
  if (is_established_ || message[0] == backend::kAuthentication) return;
  if (message[0] == backend::kBackendKeyData) {
    if (message.size() >= kMessageHeaderBytes + sizeof(process_id_))
      process_id_ = load_uint32(&message[kMessageHeaderBytes]);
    return;
  }
  if (message[0] == backend::kReadyForQuery) {
    client_output_ += encode_message(backend::kBackendKeyData,
                                     encode_uint32(process_id_) + encode_uint32(parameters_.cancel_secret));
  }
  client_output_.append(message);
}

/// The session's statement_timeout or a cancel request can end kLostTransactionQuery too early.
void ClientSession::check_lost_transaction_reply(std::string_view message) {
  const std::string_view body = message.substr(kMessageHeaderBytes);
  if (message[0] == backend::kError)
    has_lost_transaction_error_ =
        find_error_field(body, error_field::kSqlState) == sqlstate::kSerializationFailure;
  // This compute's own report, if any, is still pending.
  if (message[0] == backend::kReadyForQuery) state_.erase_entry(std::string(kTransactionModeKey));
  if (message[0] == backend::kReadyForQuery &&
      (!has_lost_transaction_error_ || !body.starts_with(transaction_status::kFailed))) {
    terminate("the compute was replaced, and its successor could not restore the failed transaction");
  }
}

bool ClientSession::is_interruption_error(std::string_view body) {
  const std::string_view code = find_error_field(body, error_field::kSqlState);
  return find_error_field(body, error_field::kSeverity) == "PANIC" || code == sqlstate::kAdminShutdown ||
         code == sqlstate::kCrashShutdown || code == sqlstate::kInternalError;
}

void ClientSession::detect_interruption(std::string_view message) {
  if (message.empty()) return;
  const std::string_view body = message.substr(kMessageHeaderBytes);
  // PostgreSQL's crash warning claims a rollback, which only the log can establish.
  if (message[0] == backend::kNotice)
    is_interrupted_ = expects_swap_ = find_error_field(body, error_field::kRoutine) == "quickdie";
  if (message[0] != backend::kError || find_error_field(body, error_field::kSeverity) == "ERROR") return;
  const std::string_view code = find_error_field(body, error_field::kSqlState);
  if (code == sqlstate::kCannotConnectNow && setup_step_ == SetupStep::kOpen) {
    is_interrupted_ = true;
    refusal_ = find_error_field(body, error_field::kMessage);
  } else if (is_interruption_error(body) ||
             ((can_write_ || has_outside_effect_) && setup_step_ == SetupStep::kDone &&
              requests_.has_sent_request())) {
    // A fatal error can follow a commit, so only the log shows whether the request had an effect.
    is_interrupted_ = true;
    interruption_error_ = message;
    expects_swap_ = find_error_field(body, error_field::kSeverity) == "PANIC" ||
                    find_error_field(body, error_field::kMessage) == kFullDiskMessage;
  }
}

void ClientSession::send_lost_transaction_error() {
  has_unreported_rollback_ = false;
  has_reported_loss_ |= !view_.has_transaction_failed() || view_.get_partial_reply().has_begin;
  const std::string error = encode_error("ERROR", sqlstate::kSerializationFailure, kLostTransactionMessage);
  view_.add_message(error);
  client_output_ += error;
  output_.report_error(sqlstate::kSerializationFailure);
}

void ClientSession::send_ready_for_query(char status) {
  const std::string message = encode_message(backend::kReadyForQuery, {&status, 1});
  view_.add_message(message);
  client_output_ += message;
}

void ClientSession::finish_setup_step() {
  const bool is_open_step = setup_step_ == SetupStep::kOpen;
  if (!is_open_step) ++request_number_;
  setup_step_ =
      is_open_step && has_failed_transaction_request_ ? SetupStep::kFailTransaction : SetupStep::kDone;
  is_established_ = true;
  is_resuming_request_ = false;
  state_.apply_pending_changes();
}

void ClientSession::finish_request(uint64_t consumed_offset) {
  ++request_number_;
  has_outside_effect_ = false;
  partial_reply_bytes_ = partial_reply_checksum_ = 0;
  requests_.mark_answered(consumed_offset);
  const bool has_spared_cancel = !std::exchange(has_consumed_cancel_, false) && has_cancel_reports_;
  if (consumed_offset > answered_offset_) {
    answered_offset_ = consumed_offset;
    interruption_counts_ = {};
    // A sent cancel may have interrupted this request, even without an error. If not, the compute itself
    // applies it to the next one.
    const RequestQueue::Request* next_request = requests_.find_current_request();
    const bool may_be_consumed =
        is_cancel_sent_ && !has_spared_cancel && consumed_offset > cancel_exempt_offset_;
    is_cancel_pending_ &=
        !may_be_consumed && next_request != nullptr && next_request->start_offset < cancel_offset_;
  }
  if (!view_.is_repeating()) state_.discard_saved_changes();
  if (view_.is_in_transaction() && view_.is_repeatable()) return;
  requests_.remove_answered_requests();
  state_.apply_pending_changes();
}

}  // namespace baton::proxy
