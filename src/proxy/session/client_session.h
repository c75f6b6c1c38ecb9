#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "consensus/term_check.h"
#include "proxy/outcome/term_outcome.h"
#include "proxy/session/client_view.h"
#include "proxy/session/portable_state.h"
#include "proxy/session/request_queue.h"

namespace baton::proxy {

/// Whether a session's state can be restored on another compute.
enum class Portability : uint8_t { kPortable, kPortableAtHandover, kNotPortable };

/// A piece of a compute's output for one session.
struct ReplyChunk {
  std::string_view bytes;
  /// The position that must be committed before the client may see `bytes`.
  Lsn dependency_lsn;
  Portability portability = Portability::kPortable;
  /// Set if and only if `bytes` ends with a ReadyForQuery: how much of the data since send_open the compute
  /// had consumed. No chunk continues beyond a ReadyForQuery.
  std::optional<uint64_t> consumed_input_bytes;
};

/// An authenticated client's session, which outlives the computes that it is attached to. Performs no I/O
/// and reads no clock. README.md in the parent directory has the rules for a lost compute.
///
/// Invariants:
/// - A primary's bytes reach the client only if their dependency is committed, and either their ticket is
///   confirmed or a commit that followed their request has survived.
/// - A request is sent again only if the earlier attempt is proved to have had no effect.
/// - A request is sent only once the compute is known to be in the transaction that the client expects.
/// - The proxy sends an error of its own only in place of a reply that the client awaits.
/// - A session that retains more than kMaxMemoryBytes is closed.
class ClientSession {
 public:
  enum class Phase {
    /// No compute has the session. The driver calls attach, at once if needs_compute is true.
    kDetached,
    kAttached,
    /// The compute has handed over, and its last replies wait for their term check.
    kHandedOver,
    /// The compute was lost with requests outstanding. The driver calls handle_outcome or terminate.
    kUnresolved,
    /// The client gets the remaining output and is disconnected.
    kClosed,
  };

  /// Messages to the attached compute, and events. No method may call back into the session.
  class Output {
   public:
    virtual ~Output() = default;
    /// The compute answers with a ReadyForQuery that has no request number. `state` is empty at first.
    virtual void send_open(uint64_t next_request_number, const PortableState::Entries& state) = 0;
    virtual void send_data(std::string_view bytes) = 0;
    virtual void send_cancel(uint64_t request_number) = 0;
    virtual void send_credit(size_t size_bytes) = 0;
    virtual void send_close() = 0;
    /// The proxy itself has sent an error to the client.
    virtual void report_error(std::string_view sqlstate) = 0;
  };

  struct Parameters {
    /// The secret half of the cancel key.
    uint32_t cancel_secret = 0;
    /// The initial credit of each direction. It exceeds twice kMaxWholeMessageBytes.
    size_t window_bytes = 0;
  };

  /// Of a longer message, only the type is examined.
  static constexpr size_t kMaxWholeMessageBytes = 32 * kKiB;
  /// Messages up to this size are forwarded only when complete, so that an error can follow them.
  static constexpr size_t kMaxHeldMessageBytes = 2 * kMiB;
  /// The limit of get_memory_bytes. A compute reports at most 64 MiB of state, of which a session can have
  /// the applied, a pending and a held version.
  static constexpr size_t kMaxMemoryBytes = 200 * kMiB;
  /// A request that crashes every compute must not be repeated forever.
  static constexpr int kMaxRepetitionCount = 2;
  /// The same for a request that ends its link or term without a reported crash.
  static constexpr int kMaxInterruptionCount = 16;

  ClientSession(Output& output, Parameters parameters);
  ClientSession(const ClientSession&) = delete;

  // The client's side.

  /// False while earlier input waits for a compute or for credit.
  [[nodiscard]] bool can_accept_input() const;
  void handle_client_bytes(std::string_view bytes);
  void handle_client_end();
  /// Ends the session without an error, for a client that can no longer receive one.
  void close();
  void handle_cancel_request();
  /// During a drain, the requests that arrive from now on are sent only to finish an open transaction.
  void set_draining(bool is_draining);
  /// Whether the session can end without interrupting a request or a transaction.
  [[nodiscard]] bool is_drained() const;
  [[nodiscard]] std::string_view get_client_output() const {
    return std::string_view(client_output_).substr(client_output_start_);
  }
  /// Returns the size of the fatal error that ends the output, or 0.
  [[nodiscard]] size_t get_fatal_error_bytes() const { return fatal_error_bytes_; }
  void consume_client_output(size_t size_bytes);

  // The compute's side.

  [[nodiscard]] bool can_attach() const { return phase_ == Phase::kDetached && !is_discarding_request_; }
  [[nodiscard]] bool needs_compute() const;
  /// Opens the session under `session_key`, in kDetached. `term_check` and `primary` are null for a replica;
  /// otherwise they stay valid while the phase is kAttached or kHandedOver.
  void attach(uint64_t session_key, consensus::TermCheck* term_check, consensus::TermCheck::Primary* primary);
  /// The change takes effect when the next chunk is released.
  void handle_state_change(StateChange change);
  void handle_reply(const ReplyChunk& chunk);
  void handle_credit(size_t size_bytes);
  void handle_session_closed();
  /// Call it after the primary's term check has made progress.
  void release_replies();

  /// The compute has answered every request of this session that it started, and starts no further one.
  void handle_handover();
  /// The compute is fenced or its link is broken.
  void handle_compute_loss();
  /// Returns the position below which the outstanding requests have no record, in kUnresolved.
  [[nodiscard]] Lsn get_unresolved_start_lsn() const { return requests_.find_current_request()->start_lsn; }
  void handle_outcome(const TermOutcome& outcome);

  /// Whether the compute has ended the session in a way that can also precede its own exit. If no
  /// handle_compute_loss follows shortly, the driver calls confirm_interruption.
  [[nodiscard]] bool is_interrupted() const { return phase_ == Phase::kAttached && is_interrupted_; }
  /// Whether the cause of the interruption also makes the agent replace the compute.
  [[nodiscard]] bool expects_swap() const { return expects_swap_; }
  /// Ends the session. With a request outstanding, that waits in kUnresolved, so that the client learns
  /// whether the request took effect.
  void confirm_interruption();
  /// Returns why the compute cannot open the session yet, if it has refused since the last call.
  std::optional<std::string> take_refusal() { return std::exchange(refusal_, std::nullopt); }

  /// Discards unreleased replies and sends a fatal error with the SQLSTATE that is truthful at this point.
  void terminate(std::string_view cause) { close_with_error(get_closing_sqlstate(), cause); }
  /// The same in kDetached, when no compute could be provided.
  void refuse_service(std::string_view cause) { close_with_error(sqlstate::kCannotConnectNow, cause); }

  [[nodiscard]] Phase get_phase() const { return phase_; }
  [[nodiscard]] uint64_t get_session_key() const { return session_key_; }
  /// Whether the client has been sent its first ReadyForQuery.
  [[nodiscard]] bool is_established() const { return is_established_; }
  /// Whether the attached compute has yet to confirm that it has opened the session.
  [[nodiscard]] bool is_opening() const {
    return phase_ == Phase::kAttached && setup_step_ == SetupStep::kOpen;
  }
  /// Valid once the session is established.
  [[nodiscard]] uint64_t get_cancel_key() const {
    return uint64_t{process_id_} << 32 | parameters_.cancel_secret;
  }
  [[nodiscard]] uint64_t get_unreleased_request_number() const {
    return first_unread_request_number_.value_or(request_number_);
  }
  /// These two are for OpenSession, and valid during send_open.
  [[nodiscard]] std::string_view get_shown_reply() const { return view_.get_reply_with_notice(); }
  [[nodiscard]] uint64_t get_shown_request_number() const {
    return request_number_ + view_.get_repeating_request_count();
  }
  [[nodiscard]] bool has_held_replies() const { return !held_chunks_.empty(); }
  /// Whether the next reply has arrived, and depends on WAL that is not committed yet.
  [[nodiscard]] bool has_uncommitted_reply() const {
    return has_held_replies() && primary_ != nullptr &&
           !primary_->is_committed(held_chunks_.front().dependency_lsn);
  }
  [[nodiscard]] bool has_outstanding_request() const {
    return !is_established_ || requests_.get_unanswered_count() > 0;
  }
  /// Whether the messages behind a logged commit wait for the next compute.
  [[nodiscard]] bool is_resuming_request() const { return is_resuming_request_; }
  /// Whether the outstanding request has failed, and waits only for the client to complete it.
  [[nodiscard]] bool is_discarding_request() const { return is_discarding_request_; }
  /// Whether the session is outside a transaction, and nothing is in flight.
  [[nodiscard]] bool is_idle() const {
    return !has_outstanding_request() && !view_.is_in_transaction() && !has_held_replies() &&
           setup_step_ == SetupStep::kDone;
  }
  /// Whether the compute is known to have nothing to do for the session, so that the driver may call
  /// handle_handover and attach it through another link.
  [[nodiscard]] bool can_change_link() const {
    return phase_ == Phase::kAttached && is_idle() && !is_interrupted_ && !is_interruption_confirmed_ &&
           portability_ == Portability::kPortable && answered_offset_ == requests_.get_sent_offset();
  }
  [[nodiscard]] Portability get_portability() const { return portability_; }
  /// Returns the size of everything that grows with the client's input or the compute's output.
  [[nodiscard]] size_t get_memory_bytes() const;

 private:
  /// The reply that an attachment expects before those to the client's requests.
  enum class SetupStep { kOpen, kFailTransaction, kDone };

  struct HeldChunk {
    size_t size_bytes = 0;
    uint64_t ticket = 0;
    Lsn dependency_lsn;
    Portability portability = Portability::kPortable;
    std::optional<uint64_t> consumed_input_bytes;
    std::vector<StateChange> state_changes;
    /// The value of received_state_bytes_ before `state_changes`.
    uint64_t state_offset = 0;
  };

  // client_session.cc
  /// Whether the client has sent a message that the compute has yet to answer.
  [[nodiscard]] bool is_reply_expected() const;
  [[nodiscard]] bool is_restoring_transaction() const;
  [[nodiscard]] uint64_t get_send_limit_offset() const;
  /// Returns the offset of the first request that a drain holds back.
  [[nodiscard]] uint64_t get_drain_limit_offset() const;
  void send_requests();
  void send_input(uint64_t limit_offset);
  void send_data(std::string_view bytes);
  void return_credit();
  void close_if_client_is_done();
  void enforce_memory_limit();
  void send_fatal_error(std::string_view message);
  void close_with_error(std::string_view code, std::string_view cause);
  [[nodiscard]] std::string_view get_closing_sqlstate() const;

  // reply_release.cc
  [[nodiscard]] bool can_release_first_chunk() const;
  [[nodiscard]] bool is_result_ahead_of_its_commit() const;
  void release_first_chunk();
  void discard_first_chunk();
  /// Returns how many of `bytes` it has consumed. The rest is an incomplete message.
  size_t forward_messages(std::string_view bytes);
  void forward_message(std::string_view message);
  /// Returns false if the client may not see the message.
  bool accept_match(ClientView::Match match);
  void forward_parameter_status(std::string_view message);
  void forward_setup_message(std::string_view message);
  void check_lost_transaction_reply(std::string_view message);
  /// Whether the fatal error with this `body` can precede the end of the compute.
  static bool is_interruption_error(std::string_view body);
  /// Takes the last message of a chunk.
  void detect_interruption(std::string_view message);
  void send_lost_transaction_error();
  void send_ready_for_query(char status);
  void finish_setup_step();
  void finish_request(uint64_t consumed_offset);

  // recovery.cc
  void recover(const TermOutcome& outcome, bool is_handover);
  void skip_setup_replies();
  bool release_surviving_reply(const TermOutcome& outcome);
  /// Returns whether the request is then answered.
  bool forward_logged_reply(const RequestOutcome& record);
  void resume_after_commit();
  void detach();
  void continue_without_effects();
  void abandon_repetition();
  bool pass_request_to_successor();
  void fail_current_request();
  /// Returns why an error in place of the current request's remaining reply could mislead the client.
  [[nodiscard]] std::optional<std::string_view> find_failure_hazard() const;
  void discard_failed_request();

  Output& output_;
  const Parameters parameters_;
  Phase phase_ = Phase::kDetached;

  // What outlives an attachment.
  RequestQueue requests_;
  ClientView view_;
  PortableState state_;
  Portability portability_ = Portability::kPortable;
  std::string client_output_;
  size_t client_output_start_ = 0;
  size_t fatal_error_bytes_ = 0;
  absl::btree_map<std::string, std::string> reported_parameters_;
  /// The latest ParameterStatus message of each parameter during a repetition. Until that has matched, the
  /// compute reports values that precede the SET statements whose completion the client has received.
  absl::btree_map<std::string, std::string> withheld_parameter_reports_;
  /// The number of the oldest request whose reply is not yet released.
  uint64_t request_number_ = 1;
  /// Set by a Terminate message. The requests before it still run, but their replies may have no reader.
  std::optional<uint64_t> first_unread_request_number_;
  /// The client has the replies to its input below this offset.
  uint64_t answered_offset_ = 0;
  /// In a drain, the requests that start from this offset on are held back.
  std::optional<uint64_t> drain_offset_;
  uint32_t process_id_ = 0;
  /// How often the current request has lost its compute, and how many of those computes crashed.
  struct InterruptionCounts {
    int total = 0;
    int crashes = 0;
  } interruption_counts_;
  bool is_established_ = false;
  bool is_cancel_pending_ = false;
  /// While a cancel is pending: the end of the input that preceded it.
  uint64_t cancel_offset_ = 0;
  bool is_cancel_sent_ = false;
  /// The end of the requests whose replies had arrived when the cancel was sent.
  uint64_t cancel_exempt_offset_ = 0;
  /// The open transaction was rolled back, and the client has not yet been told.
  bool has_unreported_rollback_ = false;
  /// The open transaction has failed only because of a swap, and the client has been told.
  bool has_reported_loss_ = false;
  /// The current request has failed, and the rest of it is still to arrive.
  bool is_discarding_request_ = false;
  bool is_resuming_request_ = false;
  std::optional<std::string> refusal_;

  // The current attachment.
  uint64_t session_key_ = 0;
  consensus::TermCheck* term_check_ = nullptr;
  consensus::TermCheck::Primary* primary_ = nullptr;
  bool can_write_ = false;
  SetupStep setup_step_ = SetupStep::kDone;
  bool has_failed_transaction_request_ = false;
  bool has_lost_transaction_error_ = false;
  /// Whether the compute sends kConsumedCancelKey, and whether it has done so for the current request.
  bool has_cancel_reports_ = false;
  bool has_consumed_cancel_ = false;
  /// Converts a chunk's consumed_input_bytes to an offset of requests_, modulo 2^64.
  uint64_t input_base_offset_ = 0;
  uint64_t last_ticket_ = 0;
  /// In kUnresolved: the last ticket of a held chunk that the term check had confirmed.
  uint64_t confirmed_ticket_ = 0;
  size_t send_credit_bytes_ = 0;
  size_t uncredited_reply_bytes_ = 0;
  std::deque<HeldChunk> held_chunks_;
  std::vector<StateChange> next_state_changes_;
  /// The total size of the state changes that have arrived, and its value before next_state_changes_.
  uint64_t received_state_bytes_ = 0;
  uint64_t next_state_offset_ = 0;
  /// From held_start_ on: the start of an incomplete message, which is released_bytes_ long, and then the
  /// bytes of held_chunks_.
  std::string held_bytes_;
  size_t held_start_ = 0;
  size_t released_bytes_ = 0;
  uint64_t remaining_message_bytes_ = 0;
  /// The size and checksum of what has been consumed of the current request's reply.
  uint64_t partial_reply_bytes_ = 0;
  uint32_t partial_reply_checksum_ = 0;
  /// A replica has announced that the current request acts outside the database.
  bool has_outside_effect_ = false;
  bool is_closed_by_compute_ = false;
  bool is_interrupted_ = false;
  bool expects_swap_ = false;
  /// Implies is_interrupted_, until release_replies returns.
  bool has_repetition_failed_ = false;
  /// The session does not continue on another compute.
  bool is_interruption_confirmed_ = false;
  /// The compute's fatal error that caused is_interrupted_, if any.
  std::string interruption_error_;
};

}  // namespace baton::proxy
