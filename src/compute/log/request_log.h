#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

// Writes the records (wal/request_record.h) from which a proxy learns the outcome of a request whose compute
// was lost. Only pooled backends of a primary write them.

namespace baton::compute {

struct RequestContext {
  uint64_t session_key = 0;
  uint64_t request_number = 0;
  /// Returns the request's output so far, from its first byte, or nullopt if that was not retained.
  std::optional<std::string_view> (*get_reply)() = nullptr;
  /// Returns whether the client's next message is a Sync that has already arrived.
  bool (*is_next_message_sync)() = nullptr;
  /// Replaces the record of an outside effect on a replica, which has no log.
  void (*announce_outside_effect)() = nullptr;
  /// Precedes each commit and outside effect, and raises an error to prevent it.
  void (*check_effect)() = nullptr;
};

/// Call it from _PG_init.
void init_request_log();

/// A pooled backend calls this before it reads the first byte of a request. From then on its commits do not
/// wait, so each chunk of its output must carry get_reply_dependency_lsn.
void begin_request(const RequestContext& context);

/// Adds a change that is reported in the middle of a request to its commit record, since the report can be
/// lost.
void retain_state_change(std::string_view key, std::optional<std::string_view> value);

/// Adds the current request's record to the commit record that is being assembled.
void register_request_record();

/// Records that the current request must not be repeated. Does not flush the record.
void log_no_repeat_record();

/// Waits until a quorum has that record, if this process has written one for the current request.
void flush_no_repeat_record();

/// Records that another session is terminated. The caller's next output waits until the record is durable.
/// Does nothing on a replica.
void log_termination_record(uint64_t session_key);

}  // namespace baton::compute
