// ClientSession: continuing after the compute is lost or has handed over.

#include <algorithm>
#include <ranges>

#include "common/checksum.h"
#include "common/lost_transaction.h"
#include "proxy/session/client_session.h"

namespace baton::proxy {
namespace {

constexpr std::string_view kLostStateCause =
    "the compute was replaced, and this session had state that cannot move to its successor, such as a "
    "temporary table, an advisory lock, a held cursor or LISTEN";
constexpr std::string_view kLostInputCause =
    "the compute was replaced during a pipeline that is too large to repeat";
constexpr std::string_view kAmbiguousEndCause =
    "the compute was replaced during a request that cannot be repeated and whose end depends on its result";

bool is_in_transaction_block(const ClientView& view) {
  return view.is_in_transaction() || view.get_partial_reply().has_begin;
}

bool has_unreported_state(const ClientView::PartialReply& reply, const RequestQueue::Request& request) {
  return reply.has_state_change || (reply.has_parse_complete && request.has_named_parse);
}

/// Returns the records of the session's requests from `first` on.
auto list_records(const TermOutcome& outcome, RequestId first) {
  return std::ranges::subrange(outcome.requests.lower_bound(first),
                               outcome.requests.lower_bound({first.session_key, kTerminationRequestNumber}));
}

}  // namespace

void ClientSession::handle_handover() {
  if (phase_ != Phase::kAttached) return;
  release_replies();
  // A backend that was terminated before the handover may have committed without a reply, so the session
  // stays attached until handle_compute_loss.
  if (phase_ != Phase::kAttached || is_interrupted_ || is_closed_by_compute_) {
    is_interruption_confirmed_ |= phase_ == Phase::kAttached && !expects_swap();
    return;
  }
  phase_ = Phase::kHandedOver;
  release_replies();
}

void ClientSession::confirm_interruption() {
  is_interruption_confirmed_ = true;
  handle_compute_loss();
}

void ClientSession::handle_compute_loss() {
  release_replies();
  if (phase_ != Phase::kAttached && phase_ != Phase::kHandedOver) return;
  is_interrupted_ = false;
  if (!is_interruption_confirmed_) interruption_error_.clear();
  phase_ = Phase::kUnresolved;
  for (const HeldChunk& chunk : held_chunks_) {
    if (primary_ != nullptr && primary_->is_confirmed(chunk.ticket)) confirmed_ticket_ = chunk.ticket;
  }
  if (!can_write_ || !requests_.has_sent_request()) recover({}, /*is_handover=*/false);
}

void ClientSession::handle_outcome(const TermOutcome& outcome) {
  if (phase_ != Phase::kUnresolved) return;
  is_interruption_confirmed_ |= outcome.requests.contains({session_key_, kTerminationRequestNumber});
  recover(outcome, /*is_handover=*/false);
  close_if_client_is_done();
}

void ClientSession::recover(const TermOutcome& outcome, bool is_handover) {
  if (is_interrupted_ && !refusal_) return terminate("the compute has ended the session");
  phase_ = Phase::kUnresolved;
  skip_setup_replies();
  while (phase_ != Phase::kClosed && is_established_ && requests_.has_sent_request()) {
    if (release_surviving_reply(outcome)) continue;
    const auto record = outcome.requests.find({session_key_, request_number_});
    if (record == outcome.requests.end() || !forward_logged_reply(record->second)) break;
  }
  if (phase_ == Phase::kClosed) return;
  if (!list_records(outcome, {session_key_, request_number_}).empty()) {
    return close_with_error(sqlstate::kOutcomeUnknown,
                            "the compute was lost after a request had taken effect at least in part, and the "
                            "reply cannot be reproduced");
  }
  if (has_outside_effect_ && requests_.has_sent_request())
    return terminate(
        "the replica was lost during a request that may have had an effect outside the database");
  // A request whose messages are all answered is not running, and so has not caused the loss.
  if (!is_handover && requests_.has_sent_request() && (is_reply_expected() || view_.is_repeating())) {
    ++interruption_counts_.total;
    // Nothing reports why a replica was lost.
    if (outcome.has_crashed || !can_write_) ++interruption_counts_.crashes;
  }
  detach();
  if (is_interruption_confirmed_) return terminate("the compute has ended the session");
  if (portability_ == Portability::kNotPortable ||
      (portability_ == Portability::kPortableAtHandover && !is_handover)) {
    return close_with_error(sqlstate::kAdminShutdown, kLostStateCause);
  }
  continue_without_effects();
}

/// The client sees nothing of these replies, and their state follows from the state that the proxy sent.
void ClientSession::skip_setup_replies() {
  while (is_established_ && setup_step_ != SetupStep::kDone) {
    if (!has_held_replies()) {
      state_.discard_pending_changes();
      finish_setup_step();
      continue;
    }
    HeldChunk& chunk = held_chunks_.front();
    for (StateChange& change : chunk.state_changes) state_.add_change(std::move(change));
    if (chunk.consumed_input_bytes) finish_setup_step();
    discard_first_chunk();
  }
}

/// Releases the current request's held reply if it is complete and valid in the surviving history.
bool ClientSession::release_surviving_reply(const TermOutcome& outcome) {
  const auto last_chunk = std::ranges::find_if(
      held_chunks_, [](const HeldChunk& chunk) { return chunk.consumed_input_bytes.has_value(); });
  if (last_chunk == held_chunks_.end()) return false;
  const std::ranges::subrange chunks(held_chunks_.begin(), last_chunk + 1);
  if (std::ranges::any_of(chunks, [&](const auto& chunk) { return chunk.dependency_lsn > outcome.end_lsn; }))
    return false;
  // No later term committed anything before a commit that survived, so that commit replaces the term check
  // of the input that arrived before it. A surviving dependency proves nothing of the kind.
  const RequestQueue::Request& request = *requests_.find_current_request();
  const bool precedes_own_commit = request.was_complete_when_sent || request.statement_count <= 1;
  const bool has_later_commit = std::ranges::any_of(
      list_records(outcome, {session_key_, request_number_ + (precedes_own_commit ? 0 : 1)}),
      [](const auto& record) { return record.second.has_commit; });
  if (last_chunk->ticket > confirmed_ticket_ && !has_later_commit) return false;
  for (size_t count = chunks.size(); count > 0 && has_held_replies(); --count) release_first_chunk();
  return true;
}

bool ClientSession::forward_logged_reply(const RequestOutcome& record) {
  const RequestQueue::Request request = *requests_.find_current_request();
  if (!record.has_commit || !record.reply || (request.terminator == 0 && !record.is_unfinished)) return false;
  const std::string_view reply = *record.reply;
  if (partial_reply_bytes_ > reply.size() ||
      compute_crc32c(reply.substr(0, partial_reply_bytes_)) != partial_reply_checksum_) {
    return false;
  }
  // Later chunks depend on at least as much as the unusable ones of this request.
  while (has_held_replies()) discard_first_chunk();
  forward_messages(reply.substr(partial_reply_bytes_));
  for (const StateChange& change : record.state_changes) {
    is_cancel_pending_ &= change.first != kConsumedCancelKey;
    state_.add_change(change);
  }
  if (record.has_lost_state) portability_ = Portability::kNotPortable;
  // This request has committed, and has not consumed a cancel that is still pending.
  is_cancel_sent_ = false;
  record.is_unfinished ? resume_after_commit() : finish_request(request.end_offset);
  return !record.is_unfinished;
}

/// The messages behind a commit form a request of their own. If they cannot, the request keeps its number,
/// and so its record.
void ClientSession::resume_after_commit() {
  requests_.remove_answered_requests();
  const ClientView::PartialReply& reply = view_.get_partial_reply();
  if (phase_ == Phase::kClosed || reply.copy_in_count > 0 ||
      !requests_.skip_first_messages(reply.completion_count)) {
    return;
  }
  requests_.rewind();
  view_.restart_request_after_commit();
  state_.apply_pending_changes();
  ++request_number_;
  interruption_counts_ = {};
  is_resuming_request_ = has_outstanding_request();
}

void ClientSession::detach() {
  phase_ = Phase::kDetached;
  term_check_ = nullptr;
  primary_ = nullptr;
  can_write_ = has_outside_effect_ = is_closed_by_compute_ = is_interrupted_ = has_repetition_failed_ = false;
  expects_swap_ = false;
  setup_step_ = SetupStep::kDone;
  held_chunks_.clear();
  withheld_parameter_reports_.clear();
  next_state_changes_.clear();
  next_state_offset_ = received_state_bytes_;
  held_bytes_.clear();
  held_start_ = released_bytes_ = uncredited_reply_bytes_ = 0;
  partial_reply_bytes_ = partial_reply_checksum_ = 0;
  confirmed_ticket_ = 0;
}

/// No outstanding request has had an effect, and an open transaction is rolled back.
void ClientSession::continue_without_effects() {
  if (remaining_message_bytes_ > 0) return close();
  const bool is_over_limit = interruption_counts_.crashes > kMaxRepetitionCount ||
                             interruption_counts_.total > kMaxInterruptionCount;
  const bool can_repeat = requests_.can_rewind() && !is_over_limit;
  if (can_repeat && view_.is_repeatable()) {
    view_.is_repeating() ? state_.discard_pending_changes() : state_.save_pending_changes();
    view_.start_repetition();
    return requests_.rewind();
  }
  // The state that the start of the transaction created is not yet restored.
  if (view_.is_repeating() || !is_established_)
    return terminate("the compute was replaced again while this session was moving to it");
  view_.forbid_repetition();
  state_.apply_pending_changes();
  requests_.remove_answered_requests();
  if (requests_.has_sent_request() && (is_over_limit || !pass_request_to_successor()))
    return fail_current_request();
  // The next compute answers from a failed transaction, so that only a rollback succeeds.
  has_unreported_rollback_ = view_.is_in_transaction();
  if (!requests_.can_rewind()) return terminate(kLostInputCause);
  requests_.rewind();
}

/// The requests that were sent can have no effect, so the transaction is lost like any other.
void ClientSession::abandon_repetition() {
  const bool has_reached_current_request = view_.is_repeating_notice();
  output_.send_close();
  detach();
  view_.forbid_repetition();
  state_.restore_pending_changes();
  if (has_reached_current_request) return continue_without_effects();
  state_.apply_pending_changes();
  requests_.remove_requests_below(answered_offset_);
  has_unreported_rollback_ = true;
}

/// Inside a transaction and between two messages, the unanswered messages form a request of their own.
bool ClientSession::pass_request_to_successor() {
  const ClientView::PartialReply& reply = view_.get_partial_reply();
  const RequestQueue::Request& request = *requests_.find_current_request();
  if (!is_in_transaction_block(view_) || reply.has_transaction_end || reply.is_inside_result ||
      reply.has_error || reply.copy_in_count > 0 || has_unreported_state(reply, request) ||
      reply.completion_count > request.extended_message_count ||
      !requests_.skip_first_messages(reply.completion_count)) {
    return false;
  }
  view_.restart_request_in_transaction();
  return true;
}

void ClientSession::fail_current_request() {
  const ClientView::PartialReply& reply = view_.get_partial_reply();
  const RequestQueue::Request& request = *requests_.find_current_request();
  if (has_unreported_state(reply, request) || reply.has_transaction_end)
    return terminate("the compute was replaced before it reported a change of this session's state");
  if (reply.copy_in_count > request.copy_end_count && request.terminator == frontend::kSync) {
    if (requests_.get_unanswered_count() > 1) return terminate(kAmbiguousEndCause);
    requests_.ignore_last_sync();
  }
  has_unreported_rollback_ = !reply.has_error;
  is_discarding_request_ = true;
  discard_failed_request();
}

std::optional<std::string_view> ClientSession::find_failure_hazard() const {
  const ClientView::PartialReply& reply = view_.get_partial_reply();
  const RequestQueue::Request& request = *requests_.find_current_request();
  // PostgreSQL would skip this Query, or answer the Sync that precedes the data of a COPY that never started.
  const bool ends_with_query = request.terminator != 0 && request.terminator != frontend::kSync;
  if ((ends_with_query && request.extended_message_count > reply.completion_count) ||
      (request.has_ignored_sync && reply.copy_in_count == 0)) {
    return kAmbiguousEndCause;
  }
  // PostgreSQL never fails a Close, and drivers lose track of their replies if it does.
  if (has_unreported_rollback_ && request.extended_message_count > reply.completion_count &&
      request.extended_message_count - request.trailing_close_count <= reply.completion_count) {
    return "the compute was replaced during a request of which only a Close message remains";
  }
  // Later requests must not run outside the transaction of a BEGIN, which a Query can have at any position.
  const uint32_t started_count = reply.completion_count + (reply.has_statement_output ? 1 : 0);
  if (!is_in_transaction_block(view_) && (request.begin_message_count > started_count ||
                                          (ends_with_query && requests_.get_unanswered_count() > 1))) {
    return "the compute was replaced during a request that cannot be repeated and may start a transaction";
  }
  return std::nullopt;
}

void ClientSession::discard_failed_request() {
  if (const std::optional<std::string_view> cause = find_failure_hazard()) return terminate(*cause);
  // A driver takes an error for a notice while it awaits no reply.
  if (has_unreported_rollback_ && is_reply_expected()) send_lost_transaction_error();
  const bool replaces_unnamed_statement = requests_.find_current_request()->replaces_unnamed_statement;
  if (!requests_.discard_first_request()) return;
  is_discarding_request_ = is_cancel_pending_ = false;
  interruption_counts_ = {};
  if (replaces_unnamed_statement) {
    state_.add_change(StateChange(kUnnamedStatementKey, kOmittedDefinition));
    state_.apply_pending_changes();
  }
  send_ready_for_query(is_in_transaction_block(view_) ? transaction_status::kFailed
                                                      : transaction_status::kIdle);
  if (!requests_.can_rewind()) return terminate(kLostInputCause);
  requests_.rewind();
}

}  // namespace baton::proxy
