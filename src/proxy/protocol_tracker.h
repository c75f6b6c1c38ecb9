#pragma once

#include <array>
#include <optional>
#include <span>
#include <string_view>

#include "common/units.h"
#include "proxy/pg_protocol.h"

namespace baton::proxy {

/// Follows both directions of one connection after its start-up packet, to know where messages end and
/// whether the client awaits a result. Performs no I/O and allocates nothing.
///
/// Invariant: has_outstanding_request errs only toward true.
class ProtocolTracker {
 public:
  /// Replies up to this size are forwarded only when complete, so that an error can follow them.
  static constexpr size_t kMaxWholeMessageBytes = 32 * kKiB;

  struct ScanResult {
    /// How many leading bytes go to the client. The caller passes the rest again, with what follows.
    size_t forwarded_bytes = 0;
    /// The compute is ending the session, and nothing beyond forwarded_bytes may be forwarded.
    bool is_final = false;
  };

  /// `can_write` is false for a replica, where no request has an outcome that could be unknown.
  explicit ProtocolTracker(bool can_write) : can_write_(can_write) {}

  /// Takes every client byte before it is sent to the compute.
  void scan_requests(std::string_view bytes);
  /// Takes the compute's bytes as they are released to the client. Corrects, in place, the SQLSTATE of
  /// a fatal error that would misreport the outcome, and withholds PostgreSQL's crash warning, which
  /// claims a rollback.
  ScanResult scan_replies(std::span<char> bytes);

  /// Whether authentication has finished and the first ReadyForQuery was forwarded.
  [[nodiscard]] bool is_established() const { return is_established_; }
  [[nodiscard]] bool has_outstanding_request() const {
    return missing_ready_count_ > 0 || has_unsynced_request_;
  }
  [[nodiscard]] bool is_in_transaction() const { return is_in_transaction_; }
  [[nodiscard]] bool has_terminate_request() const { return has_terminate_request_; }
  /// False inside a partly forwarded message, and after the compute's own fatal error.
  [[nodiscard]] bool can_append_error() const { return remaining_reply_bytes_ == 0 && !has_fatal_error_; }
  /// Returns the SQLSTATE that is truthful if the connection ends now.
  [[nodiscard]] std::string_view get_closing_sqlstate() const;
  [[nodiscard]] std::optional<uint64_t> get_cancel_key() const { return cancel_key_; }

 private:
  void handle_request(char type);
  /// Returns false if the message is withheld.
  bool handle_reply(char type, std::span<char> body);
  void handle_error(std::span<char> body);

  bool can_write_;

  std::array<char, kMessageHeaderBytes> request_header_{};
  size_t request_header_bytes_ = 0;
  uint64_t remaining_request_bytes_ = 0;
  uint64_t remaining_reply_bytes_ = 0;

  /// Expected ReadyForQuery messages: one for the start-up and one per Query, FunctionCall and Sync.
  uint64_t missing_ready_count_ = 1;
  bool has_unsynced_request_ = false;

  /// PostgreSQL ignores the Syncs that arrive between the Execute of a COPY FROM and its CopyDone.
  uint64_t sync_count_since_execute_ = 0;
  uint64_t ignored_sync_count_ = 0;
  bool has_unanswered_copy_done_ = false;
  bool is_copying_in_ = false;

  bool is_established_ = false;
  bool is_in_transaction_ = false;
  bool has_fatal_error_ = false;
  bool has_terminate_request_ = false;
  std::optional<uint64_t> cancel_key_;
};

}  // namespace baton::proxy
