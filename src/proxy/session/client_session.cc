// ClientSession: the client's input, attachments and the end of the session.

#include "proxy/session/client_session.h"

#include "common/lost_transaction.h"

namespace baton::proxy {
namespace {

constexpr size_t kMaxUnsentBytes = 64 * kKiB;
constexpr size_t kMaxUnansweredCount = 2 * kMiB / RequestQueue::kRequestMemoryBytes;
constexpr size_t kIdleBufferBytes = 16 * kKiB;
constexpr uint32_t kAuthenticationOk = 0;

}  // namespace

ClientSession::ClientSession(Output& output, Parameters parameters)
    : output_(output),
      parameters_(parameters),
      client_output_(encode_message(backend::kAuthentication, encode_uint32(kAuthenticationOk))) {
  BATON_CHECK(parameters.window_bytes > 2 * kMaxWholeMessageBytes, "window_bytes={}",
              parameters.window_bytes);
}

bool ClientSession::can_accept_input() const {
  if (phase_ == Phase::kClosed) return true;
  // Only further input ends skipped requests, so their count stops it only while credit is still due.
  const bool has_request_backlog = requests_.get_unanswered_count() >= kMaxUnansweredCount &&
                                   send_credit_bytes_ <= parameters_.window_bytes / 4 * 3;
  return !has_request_backlog && requests_.get_unsent_bytes().size() < kMaxUnsentBytes;
}

void ClientSession::handle_client_bytes(std::string_view bytes) {
  if (phase_ == Phase::kClosed) return;
  requests_.append_bytes(bytes);
  if (requests_.has_terminate_message() && !first_unread_request_number_)
    first_unread_request_number_ = request_number_;
  if (is_discarding_request_) {
    discard_failed_request();
  } else if (phase_ == Phase::kDetached) {
    // This drops the rest of a failed COPY, which needs no compute and would otherwise block the input.
    requests_.rewind();
  }
  enforce_memory_limit();
  send_requests();
  close_if_client_is_done();
}

size_t ClientSession::get_memory_bytes() const {
  const uint64_t held_state_offset =
      has_held_replies() ? held_chunks_.front().state_offset : next_state_offset_;
  return requests_.get_memory_bytes() + state_.get_memory_bytes() +
         (received_state_bytes_ - held_state_offset) + held_chunks_.size() * sizeof(HeldChunk) +
         held_bytes_.size() + client_output_.size();
}

/// Backpressure is no alternative: only further input ends skipped requests, and state changes need no
/// credit.
void ClientSession::enforce_memory_limit() {
  if (get_memory_bytes() <= kMaxMemoryBytes) return;
  terminate(
      fmt::format("the session exceeds the proxy's limit of {} MB for its state, its unanswered requests "
                  "and its undelivered replies",
                  kMaxMemoryBytes / kMiB));
}

void ClientSession::handle_client_end() {
  if (!requests_.has_terminate_message()) close();
}

/// PostgreSQL executes the complete requests that precede the end of the input.
void ClientSession::close_if_client_is_done() {
  if (!requests_.has_terminate_message() && !requests_.has_invalid_message()) return;
  const RequestQueue::Request* request = requests_.find_current_request();
  const bool needs_copy_data = view_.get_partial_reply().is_copying_in && !requests_.has_copy_end();
  // After an error in the extended protocol, PostgreSQL skips every message before a Sync.
  const bool is_skipped = request != nullptr && view_.get_partial_reply().has_error &&
                          request->extended_message_count > view_.get_partial_reply().completion_count &&
                          !requests_.has_unanswered_sync();
  if (request != nullptr && request->terminator != 0 && !needs_copy_data && !is_skipped) return;
  if (requests_.has_invalid_message())
    close_with_error(sqlstate::kProtocolViolation, "invalid message length: the minimum is 4");
  close();
}

bool ClientSession::is_reply_expected() const {
  const RequestQueue::Request* request =
      requests_.find_unanswered_request(view_.get_repeating_request_count());
  return request != nullptr && (request->terminator != 0 ||
                                request->extended_message_count > view_.get_partial_reply().completion_count);
}

void ClientSession::handle_cancel_request() {
  if (!is_reply_expected()) return;
  // The compute may be lost before it acts, so each later attachment repeats the cancellation.
  is_cancel_pending_ = true;
  cancel_offset_ = requests_.get_scanned_offset();
  is_cancel_sent_ = false;
  send_requests();
}

void ClientSession::consume_client_output(size_t size_bytes) {
  client_output_start_ += size_bytes;
  if (client_output_start_ * 2 >= client_output_.size())
    client_output_.erase(0, std::exchange(client_output_start_, 0));
  if (client_output_.empty() && !has_outstanding_request()) {
    for (std::string* buffer : {&client_output_, &held_bytes_}) {
      if (buffer->capacity() > kIdleBufferBytes) buffer->shrink_to_fit();
    }
  }
  return_credit();
}

void ClientSession::return_credit() {
  // The start of an incomplete message does not count, because only further bytes can release it.
  const size_t buffered_bytes =
      get_client_output().size() + held_bytes_.size() - held_start_ - released_bytes_;
  if (phase_ != Phase::kAttached || uncredited_reply_bytes_ < buffered_bytes + parameters_.window_bytes / 8)
    return;
  output_.send_credit(std::exchange(uncredited_reply_bytes_, buffered_bytes) - buffered_bytes);
}

bool ClientSession::needs_compute() const {
  return can_attach() && (has_outstanding_request() || portability_ == Portability::kPortableAtHandover);
}

void ClientSession::attach(uint64_t session_key, consensus::TermCheck* term_check,
                           consensus::TermCheck::Primary* primary) {
  BATON_CHECK(can_attach());
  phase_ = Phase::kAttached;
  // The driver does not take a refusal that arrives together with the end of its link.
  refusal_.reset();
  session_key_ = session_key;
  term_check_ = term_check;
  primary_ = primary;
  can_write_ = primary != nullptr;
  setup_step_ = SetupStep::kOpen;
  send_credit_bytes_ = parameters_.window_bytes;
  input_base_offset_ = requests_.get_sent_offset();
  if (primary_ != nullptr) last_ticket_ = term_check_->request_ticket(*primary_);
  is_cancel_sent_ = has_cancel_reports_ = has_consumed_cancel_ = has_lost_transaction_error_ = false;
  has_failed_transaction_request_ = view_.is_in_transaction() && !view_.is_repeatable();
  if (!can_write_) {
    request_number_ = kFirstNewReplicaRequestNumber - requests_.count_repeated_requests() -
                      (has_failed_transaction_request_ ? 1 : 0);
  }
  output_.send_open(request_number_, state_.get_entries());
  // The mode of a lost transaction stays valid until this compute has entered that transaction.
  if (!has_failed_transaction_request_) state_.erase_entry(std::string(kTransactionModeKey));

  if (has_failed_transaction_request_) {
    std::string text(view_.has_transaction_failed() ? kFailedTransactionQuery : kLostTransactionQuery);
    if (has_reported_loss_ && view_.has_transaction_failed()) text = kReportedLossQuery;
    const std::string query = encode_message(frontend::kQuery, text + '\0');
    input_base_offset_ -= query.size();
    send_data(query);
  }
  send_requests();
}

bool ClientSession::is_restoring_transaction() const {
  return view_.is_repeating() || (has_failed_transaction_request_ && setup_step_ != SetupStep::kDone);
}

/// If the start of the transaction fails on this compute, later requests would run in autocommit mode.
uint64_t ClientSession::get_send_limit_offset() const {
  if (!is_restoring_transaction()) return UINT64_MAX;
  if (!view_.is_repeating()) return 0;
  if (view_.get_repeating_request_count() > 0) return answered_offset_;
  // PostgreSQL itself skips the rest of the current request after an error.
  const RequestQueue::Request* next_request = requests_.find_unanswered_request(1);
  return next_request != nullptr ? next_request->start_offset : UINT64_MAX;
}

void ClientSession::set_draining(bool is_draining) {
  if (drain_offset_.has_value() == is_draining) return;
  drain_offset_ = is_draining ? std::optional(requests_.get_scanned_offset()) : std::nullopt;
  send_requests();
}

bool ClientSession::is_drained() const {
  const RequestQueue::Request* request = requests_.find_current_request();
  const bool is_held_back =
      request != nullptr && !request->was_sent && drain_offset_ && request->start_offset >= *drain_offset_;
  return is_idle() || (is_held_back && is_established_ && !view_.is_in_transaction() && !has_held_replies() &&
                       !is_discarding_request_);
}

uint64_t ClientSession::get_drain_limit_offset() const {
  if (!drain_offset_) return UINT64_MAX;
  // After an error, or in a COPY, PostgreSQL may need a later request's Sync to end the current one.
  const ClientView::PartialReply& reply = view_.get_partial_reply();
  const bool needs_more_input = reply.has_error || reply.copy_in_count > 0;
  for (size_t index = 0; const RequestQueue::Request* request = requests_.find_unanswered_request(index);
       ++index) {
    if (request->was_sent || request->start_offset < *drain_offset_) continue;
    if (!(index == 0 ? view_.is_in_transaction() : needs_more_input)) return request->start_offset;
  }
  return UINT64_MAX;
}

void ClientSession::send_requests() {
  if (phase_ != Phase::kAttached || is_closed_by_compute_ || is_interrupted_) return;
  const uint64_t limit_offset = std::min(get_send_limit_offset(), get_drain_limit_offset());
  // Repeating the notices can take as long as the whole statement.
  if (is_cancel_pending_ && (!is_restoring_transaction() || view_.is_repeating_notice()) &&
      !std::exchange(is_cancel_sent_, true)) {
    // The compute applies the cancel to the input that precedes it on the link.
    send_input(std::min(limit_offset, cancel_offset_));
    output_.send_cancel(request_number_);
    cancel_exempt_offset_ = 0;
    for (const HeldChunk& chunk : held_chunks_) {
      if (chunk.consumed_input_bytes)
        cancel_exempt_offset_ = input_base_offset_ + *chunk.consumed_input_bytes;
    }
  }
  send_input(limit_offset);
}

void ClientSession::send_input(uint64_t limit_offset) {
  const uint64_t sent_offset = requests_.get_sent_offset();
  const uint64_t allowed_bytes = std::max(limit_offset, sent_offset) - sent_offset;
  const std::string_view bytes =
      requests_.get_unsent_bytes().substr(0, std::min(send_credit_bytes_, allowed_bytes));
  if (!bytes.empty()) {
    if (primary_ != nullptr) last_ticket_ = term_check_->request_ticket(*primary_);
    send_data(bytes);
    requests_.mark_sent(bytes.size(), primary_ != nullptr ? primary_->get_commit_lsn() : Lsn());
  }
  requests_.set_uncredited_bytes(parameters_.window_bytes -
                                 std::min(parameters_.window_bytes, send_credit_bytes_));
}

void ClientSession::send_data(std::string_view bytes) {
  send_credit_bytes_ -= bytes.size();
  output_.send_data(bytes);
}

void ClientSession::handle_credit(size_t size_bytes) {
  send_credit_bytes_ += size_bytes;
  send_requests();
}

void ClientSession::close() {
  if (phase_ == Phase::kAttached && !is_closed_by_compute_) output_.send_close();
  phase_ = Phase::kClosed;
  held_chunks_.clear();
}

void ClientSession::send_fatal_error(std::string_view message) {
  client_output_.append(message);
  fatal_error_bytes_ = message.size();
}

void ClientSession::close_with_error(std::string_view code, std::string_view cause) {
  if (phase_ == Phase::kClosed) return;
  close();
  if (remaining_message_bytes_ > 0 || requests_.has_terminate_message()) return;
  if (!interruption_error_.empty()) {
    const std::string_view body = std::string_view(interruption_error_).substr(kMessageHeaderBytes);
    const std::string_view field = find_error_field(body, error_field::kSqlState);
    if (!field.empty() && (code == sqlstate::kOutcomeUnknown || field == sqlstate::kOutcomeUnknown ||
                           is_interruption_error(body)))
      code.copy(&interruption_error_[field.data() - interruption_error_.data()], field.size());
    return send_fatal_error(interruption_error_);
  }
  const bool is_unknown = code == sqlstate::kOutcomeUnknown;
  send_fatal_error(encode_error(
      "FATAL", code,
      fmt::format("{}{}", cause, is_unknown ? "; the outcome of the outstanding request is unknown" : "")));
  output_.report_error(code);
}

std::string_view ClientSession::get_closing_sqlstate() const {
  // Requests that have been answered before only start a transaction.
  if ((can_write_ || has_outside_effect_) && requests_.has_sent_request() &&
      view_.get_repeating_request_count() == 0)
    return sqlstate::kOutcomeUnknown;
  return is_established_ ? sqlstate::kAdminShutdown : sqlstate::kCannotConnectNow;
}

}  // namespace baton::proxy
