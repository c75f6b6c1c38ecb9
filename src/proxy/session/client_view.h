#pragma once

#include <string>
#include <string_view>
#include <utility>

#include "common/units.h"
#include "proxy/pg_protocol.h"

namespace baton::proxy {

/// What a client has been shown of its current transaction and request. It decides whether the transaction
/// can be repeated on another compute, and recognizes the replies that a repetition produces again.
class ClientView {
 public:
  /// A transaction that has shown more than this is not repeated.
  static constexpr size_t kMaxRepeatedReplyBytes = 16 * kKiB;

  /// Facts about the shown part of the reply to the current request.
  struct PartialReply {
    /// The number of messages that complete a Parse, Bind, Describe, Execute or Close, or have such a type.
    uint32_t completion_count = 0;
    uint32_t copy_in_count = 0;
    /// A message other than a notice follows the last completion.
    bool is_inside_result = false;
    /// Rows or the start of a COPY follow the last completion.
    bool has_statement_output = false;
    bool has_error = false;
    bool has_notice = false;
    bool has_parse_complete = false;
    bool has_begin = false;
    /// It may have committed settings, which a partial reply does not report.
    bool has_commit = false;
    /// It has such a commit, or a rollback that no BEGIN follows.
    bool has_transaction_end = false;
    /// It completed a statement whose change of the session's state survives a rollback.
    bool has_state_change = false;
    bool is_copying_in = false;
  };
  enum class Match { kNew, kRepeated, kDifferent };

  /// Takes the next whole message of a reply. Only a kNew message may go to the client.
  Match add_message(std::string_view message);
  /// The same for a message that is forwarded in pieces.
  Match add_large_message(char type);
  /// Records that the compute has reported the state changes of everything shown so far.
  void mark_state_reported() { reply_.has_parse_complete = reply_.has_state_change = false; }

  /// Whether the transaction has shown no result: only descriptions, the completion of statements such
  /// as BEGIN and SET, and notices of the current request. True outside a transaction.
  [[nodiscard]] bool is_repeatable() const { return is_repeatable_; }
  /// Expects the transaction's replies again. Requires is_repeatable.
  void start_repetition() { matched_bytes_ = matched_request_count_ = 0; }
  [[nodiscard]] bool is_repeating() const { return matched_bytes_ < shown_replies_.size(); }
  /// Returns the number of answered requests whose repeated reply is still expected.
  [[nodiscard]] size_t get_repeating_request_count() const {
    return shown_request_count_ - matched_request_count_;
  }
  /// Whether the replies that a repetition must match end with a ReadyForQuery.
  [[nodiscard]] bool has_shown_only_whole_replies() const {
    return shown_request_count_ > 0 && reply_.completion_count == 0 && !reply_.is_inside_result;
  }
  /// Returns the shown part of the current reply if it is repeatable and has a notice, or else an empty
  /// string. A notice can carry data, so the compute must match these bytes before the repetition has an
  /// effect.
  [[nodiscard]] std::string_view get_reply_with_notice() const {
    return reply_.has_notice ? std::string_view(shown_replies_).substr(reply_offset_) : "";
  }
  /// Whether the repetition has reached those bytes, and has not yet matched them.
  [[nodiscard]] bool is_repeating_notice() const {
    return reply_.has_notice && is_repeating() && get_repeating_request_count() == 0;
  }
  void forbid_repetition();
  /// Call it after the messages that the client receives together. A Bind takes its portal's snapshot, so it
  /// is a result unless its statement has completed without one.
  void finish_messages() {
    if (!is_repeating() && std::exchange(has_open_portal_, false)) forbid_repetition();
  }
  /// Treats the rest of the current request as a new one, inside a transaction.
  void restart_request_in_transaction();
  /// The same outside a transaction.
  void restart_request_after_commit() { *this = {}; }

  /// These two describe the last ReadyForQuery.
  [[nodiscard]] bool is_in_transaction() const { return transaction_status_ != transaction_status::kIdle; }
  [[nodiscard]] bool has_transaction_failed() const {
    return transaction_status_ == transaction_status::kFailed;
  }
  [[nodiscard]] const PartialReply& get_partial_reply() const { return reply_; }

 private:
  /// Returns whether the message depends on the database's content.
  bool record_message(char type, std::string_view body);

  char transaction_status_ = transaction_status::kIdle;
  bool is_repeatable_ = true;
  bool has_open_portal_ = false;
  PartialReply reply_;
  /// The transaction's messages while it is repeatable.
  std::string shown_replies_;
  /// Where the current reply starts in them.
  size_t reply_offset_ = 0;
  size_t matched_bytes_ = 0;
  size_t shown_request_count_ = 0;
  size_t matched_request_count_ = 0;
};

}  // namespace baton::proxy
