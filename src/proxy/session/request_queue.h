#pragma once

#include <deque>
#include <string>
#include <string_view>

#include "common/ids.h"
#include "common/units.h"

namespace baton::proxy {

/// A client's input after authentication, divided into requests. It retains the bytes of the requests that
/// may have to be repeated on another compute. Offsets count bytes from the start of that input.
class RequestQueue {
 public:
  /// A request is no longer retained once the compute has returned credit for this much since its first byte.
  /// This exceeds a gateway's input ring, so a request that has not started is always retained.
  static constexpr size_t kMaxRetainedBytes = 1 * kMiB;
  /// An upper bound for the memory of a Request, with the overhead of its container and of the allocator.
  static constexpr size_t kRequestMemoryBytes = 128;

  /// The messages through a Sync, Query or FunctionCall. A Flush or COPY message does not start a request.
  struct Request {
    uint64_t start_offset = 0;
    uint64_t end_offset = 0;
    /// The request has no WAL record below this position. Valid once it is sent.
    Lsn start_lsn;
    uint32_t statement_count = 0;
    /// The number of Parse, Bind, Describe, Execute and Close messages. One reply message completes each.
    uint32_t extended_message_count = 0;
    /// Once this many messages are complete, no BEGIN that leads a statement remains.
    uint32_t begin_message_count = 0;
    /// The number of Close messages that end the extended-protocol messages.
    uint32_t trailing_close_count = 0;
    uint32_t copy_end_count = 0;
    /// The type of the last message; 0 while the request is incomplete.
    char terminator = 0;
    bool has_named_parse = false;
    bool replaces_unnamed_statement = false;
    bool has_flush = false;
    /// COPY messages have followed a Sync.
    bool has_ignored_sync = false;
    bool was_sent = false;
    bool was_complete_when_sent = false;
  };

  static_assert(sizeof(Request) < kRequestMemoryBytes);

  void append_bytes(std::string_view bytes);
  [[nodiscard]] size_t get_memory_bytes() const {
    return buffer_.size() + requests_.size() * kRequestMemoryBytes;
  }
  /// After either of these, further input is ignored.
  [[nodiscard]] bool has_terminate_message() const { return has_terminate_message_; }
  [[nodiscard]] bool has_invalid_message() const { return has_invalid_message_; }

  [[nodiscard]] std::string_view get_unsent_bytes() const;
  /// `start_lsn` applies to the requests whose first byte is among the `size_bytes`.
  void mark_sent(size_t size_bytes, Lsn start_lsn);
  /// Sets how many of the last sent bytes may still wait in the gateway, and drops what is not retained.
  void set_uncredited_bytes(size_t size_bytes);
  /// Returns the offset at or beyond which every later request starts.
  [[nodiscard]] uint64_t get_scanned_offset() const { return scan_offset_; }
  [[nodiscard]] uint64_t get_sent_offset() const { return sent_offset_; }

  /// Returns the oldest unanswered request, or null.
  [[nodiscard]] const Request* find_current_request() const { return find_unanswered_request(0); }
  [[nodiscard]] const Request* find_unanswered_request(size_t index) const {
    return index < get_unanswered_count() ? &requests_[answered_count_ + index] : nullptr;
  }
  [[nodiscard]] bool has_unanswered_sync() const;
  [[nodiscard]] size_t get_unanswered_count() const { return requests_.size() - answered_count_; }
  /// Whether at least one byte of an unanswered request is sent.
  [[nodiscard]] bool has_sent_request() const { return sent_count_ > answered_count_; }
  /// Returns how many requests were sent before a rewind.
  [[nodiscard]] size_t count_repeated_requests() const;
  /// Whether a CopyDone or CopyFail follows the last statement.
  [[nodiscard]] bool has_copy_end() const { return has_copy_end_; }

  /// Records a ReadyForQuery of a backend that had consumed the input below `consumed_offset`. The answered
  /// requests stay in the queue until remove_answered_requests.
  void mark_answered(uint64_t consumed_offset);
  void remove_answered_requests();
  /// Removes the requests that end at or below `offset`, and rewinds the others. Requires can_rewind.
  void remove_requests_below(uint64_t offset);

  /// Whether every request in the queue is retained.
  [[nodiscard]] bool can_rewind() const {
    return requests_.empty() || requests_.front().start_offset >= retained_offset_;
  }
  /// Makes every request in the queue unsent and unanswered. Requires can_rewind.
  void rewind();
  /// Discards what has arrived of the first request, and removes it if it is complete, which it returns.
  /// After that, call rewind.
  bool discard_first_request();
  /// Makes the first request start behind `message_count` of its extended-protocol messages. Returns false if
  /// the rest is not retained. After that, call rewind.
  bool skip_first_messages(uint32_t message_count);
  /// Makes the last request incomplete, because a COPY has consumed its Sync.
  void ignore_last_sync();

 private:
  [[nodiscard]] uint64_t get_end_offset() const { return buffer_offset_ + buffer_.size(); }
  /// Returns false if the message at scan_offset_ has no complete header, or ends the input.
  bool scan_message();
  void add_message(char type, uint64_t start_offset, std::string_view body_prefix);
  void track_statement(Request& request, char type, std::string_view body_prefix);
  void trim_buffer();

  std::string buffer_;
  uint64_t buffer_offset_ = 0;
  uint64_t retained_offset_ = 0;
  size_t uncredited_bytes_ = 0;
  /// These two exceed the end of the buffer while the rest of a message is still to arrive.
  uint64_t sent_offset_ = 0;
  uint64_t scan_offset_ = 0;

  std::deque<Request> requests_;
  size_t answered_count_ = 0;
  size_t sent_count_ = 0;
  bool has_copy_end_ = false;
  /// Whether the unnamed statement, and the portal that was bound last, may be a BEGIN.
  bool may_statement_begin_ = true;
  bool may_portal_begin_ = true;
  bool has_terminate_message_ = false;
  bool has_invalid_message_ = false;
};

}  // namespace baton::proxy
