#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <string_view>

#include "compute/gateway/shared_state.h"
#include "link/codec.h"

// A pooled backend's replacement for socket I/O: it reads a session's input ring and writes events.

namespace baton::compute::gateway {

/// This backend's slot, and the session that it has claimed or null.
inline BackendSlot* own_backend = nullptr;
inline SessionSlot* volatile claimed_session = nullptr;

/// Redirects PostgreSQL's output to the events of `own_backend`. `handle_ready_for_query` runs before each
/// ReadyForQuery of a session is sent.
void redirect_output(void (*handle_ready_for_query)());

/// Sends the buffered output, even if it is empty. The proxy releases queued state updates with that chunk.
void send_reply_chunk();

/// These buffer an event until publish_events().
void queue_event(EventKind kind, uint32_t argument = 0);
void queue_state_update(std::string_view key, std::optional<std::string_view> value);
void queue_login(const proto::link::Login& login);
/// Passes the buffered events to the gateway.
void publish_events(Urgency urgency);

/// Sets the pin that the following replies report.
void set_reported_pin(session::Pin pin);
session::Pin get_reported_pin();

/// Starts a request. get_retained_reply() returns its output so far, unless a long part has been sent.
void begin_reply();
std::optional<std::string_view> get_retained_reply();

/// Sleeps until `is_ready`, and handles interrupts as a backend does that waits for its client.
void wait_for_client(absl::FunctionRef<bool()> is_ready);
/// Reads the client's bytes up to the end of the current message at most, so that PostgreSQL's buffer is
/// empty between messages. Returns 0 at the end of the input.
ssize_t read_client_bytes(void* buffer, size_t size_bytes);
/// Returns the body that precedes the client's bytes (see SessionTask), in the current memory context.
std::string_view read_task_body();
/// Ignores one preceding Flush.
bool is_next_message_sync();

/// Returns once the proxy knows that the current request acts outside the database.
void announce_outside_effect();

}  // namespace baton::compute::gateway
