#pragma once

#include <sys/types.h>

#include <array>
#include <atomic>
#include <optional>
#include <span>

#include "common/lost_transaction.h"
#include "common/units.h"
#include "compute/gateway/rings.h"
#include "compute/session/session_state.h"

// The memory that the gateway shares with pooled backends, and how they wake each other. The memory is
// reserved for the limits and zero-filled on demand, so only the slots that have been used cost anything.

namespace baton::compute::gateway {

/// What the next backend that claims a session does with it. The input of kReadLogin and kOpen starts with
/// a 32-bit size and the body of the link message.
enum class SessionTask : uint8_t { kReadLogin, kOpen, kServe };

struct alignas(kCacheLineBytes) SessionSlot {
  // These belong to the backend that has claimed the session, and otherwise to the gateway.
  uint64_t key;
  session::SessionHandle handle;
  std::atomic<uint64_t> request_number;
  uint64_t consumed_input_bytes;
  uint64_t sent_bytes;
  SessionTask task;
  /// With kOpen: the session comes from another compute.
  bool has_moved;
  /// With kOpen: the session has moved here, so it runs no login trigger, and no LISTEN pins its backend.
  bool can_open_in_definition_pool;
  /// What the proxy has been told on its current link, or 0.
  uint8_t reported_transaction_mode;
  /// OpenSession.transaction_mode.
  uint8_t lost_transaction_mode;
  /// These two and `shown_reply` are from OpenSession.
  uint64_t shown_request_number;
  size_t shown_reply_bytes;
  /// Whether a ReadyForQuery is owed for the messages that have been read.
  std::atomic<bool> is_in_request;
  /// The session's last request that has consumed changes of a replication slot, and a bit for each slot that
  /// it has read. The gateway reads them at any time.
  std::atomic<uint64_t> slot_read_request_number;
  std::atomic<uint64_t> read_slot_mask;
  /// The input below this offset had arrived before the reply to such a request was complete.
  uint64_t pipelined_input_bytes;

  // Only the gateway writes these.
  /// The gateway has input that did not fit into `input`.
  std::atomic<bool> has_input_backlog;
  /// The client has disconnected. Its input is still executed.
  std::atomic<bool> is_closed;
  /// The session must end at once.
  std::atomic<bool> is_terminated;
  /// The request to which the pending cancel is limited, or kNoRequest if it has no such limit.
  std::atomic<uint64_t> canceled_request_number;
  /// The request whose lock wait must fail with 40P01, or kNoRequest.
  std::atomic<uint64_t> deadlocked_request_number;
  /// The client may never get the replies from this request on. kNoRequest while it is connected.
  std::atomic<uint64_t> lost_request_number;
  /// The value of `sent_bytes` at which the backend waits for credit.
  std::atomic<uint64_t> send_limit_bytes;
  /// The value that `consumed_input_bytes` has once the input is empty.
  std::atomic<uint64_t> received_input_bytes;
  /// How often the proxy has acknowledged kOutsideEffectKey.
  std::atomic<uint64_t> acknowledged_effect_count;

  /// A pending cancel applies to the first cancelable message that starts below this value of
  /// `consumed_input_bytes`. The gateway sets it, and the process that delivers the cancel resets it to 0.
  std::atomic<uint64_t> canceled_input_bytes;
  /// The backend sets it while it waits at `send_limit_bytes`, and either process resets it.
  std::atomic<bool> is_awaiting_credit;
  /// Since it last had nothing to do, the backend has waited at `send_limit_bytes`, most recently outside a
  /// portal.
  std::atomic<bool> has_output_backlog;
  /// The replies with kSlotResultKey. The backend increments it, and the gateway decrements it.
  std::atomic<uint64_t> unacknowledged_reply_count;
  /// By the index of a replication slot, whose mutex protects the element: its creation_count, if its
  /// pending_reader_count includes this session.
  std::array<std::optional<uint64_t>, 32> pending_creation_counts;

  ByteRing<64 * kKiB> input;
  std::array<char, kMaxShownReplyBytes> shown_reply;
};
inline constexpr uint64_t kNoRequest = UINT64_MAX;

/// Returns whether `slot.canceled_request_number` lets a pending cancel interrupt the current request.
inline bool can_cancel_current_request(const SessionSlot& slot) {
  const uint64_t request_number = slot.canceled_request_number;
  return slot.task == SessionTask::kServe &&
         (request_number == kNoRequest || request_number == slot.request_number);
}

/// A PostgreSQL identifier with its terminator.
using Name = std::array<char, 64>;

struct PoolSlot {
  /// Empty in the pool that reads logins from the shared catalogs.
  Name database_name;
  Name role_name;
  uint32_t role_oid;
  /// With 0, the name selects the database.
  uint32_t database_oid;
  /// A replica's backend can start once this position is replayed.
  uint64_t replay_lsn;
  /// See PoolKey.
  bool is_for_definitions;
  /// Whether backends poll the empty run queue before they sleep.
  std::atomic<bool> is_polled;
  alignas(kCacheLineBytes) IndexQueue run_queue;
};

enum class EventKind : uint8_t {
  /// The backend has finished its start-up.
  kStarted,
  /// The body is the ErrorResponse that ends a backend without a session.
  kFailed,
  /// The backend has taken the session whose index is the argument from the run queue.
  kClaimed,
  /// The body is a link message for the claimed session's proxy.
  kOutput,
  /// The claimed session is between transactions. The argument is its session::Pin. With a pin, the
  /// backend keeps the session and waits for Command::kRun.
  kReleased,
  /// The backend has no session, and waits for a command.
  kIdle,
};

/// Precedes each event's body in BackendSlot::events.
struct [[gnu::packed]] EventHeader {
  EventKind kind;
  uint32_t argument;
  uint32_t body_bytes;
};

/// kOther is a wait for a lock, a timer or the client.
enum class BackendWait : uint8_t { kNone, kPage, kOther };

/// kYield asks a backend to become idle although the run queue has entries.
enum class Command : uint8_t { kNone, kRun, kYield, kExit };

struct alignas(kCacheLineBytes) BackendSlot {
  /// Authenticates the connection that starts the backend, once.
  std::atomic<uint64_t> start_nonce;
  uint32_t pool_index;
  bool may_use_reserved_connection;
  /// The backend sets these before kStarted.
  pid_t pid;
  int process_number;
  /// Set by proc_exit(). A started backend that ends without it has crashed.
  std::atomic<bool> has_exited_normally;

  /// The backend resets it to kNone when it obeys.
  std::atomic<Command> command;
  std::atomic<bool> is_sleeping;
  std::atomic<bool> is_event_ring_full;

  alignas(kCacheLineBytes) ByteRing<128 * kKiB> events;
};

/// A polling gateway checks all events within a fraction of a millisecond without being woken.
enum class GatewayMode : uint32_t { kRunning, kPolling, kSleeping };

struct GatewaySlot {
  alignas(kCacheLineBytes) std::atomic<GatewayMode> mode;
  /// During a drain, a backend releases its session after each transaction.
  alignas(kCacheLineBytes) std::atomic<bool> is_dispatch_paused;
  std::atomic<bool> has_exited;
  /// The backends to wake. A wake-up takes about 10 us in a virtual machine, so backends share that work.
  IndexQueue wake_queue;
};

struct SharedState {
  GatewaySlot* gateway = nullptr;
  std::span<SessionSlot> sessions;
  std::span<PoolSlot> pools;
  std::span<BackendSlot> backends;
  /// An eventfd that wakes a sleeping gateway.
  int wake_descriptor = -1;
};

/// After a swap, new sessions may reach baton.max_sessions before the previous compute's have moved here.
/// Those use the further slots.
inline constexpr size_t kSlotsPerSession = 2;

/// Valid in the postmaster's children.
inline SharedState shared_state;

/// Call it from _PG_init.
void init_shared_state(size_t session_count, size_t backend_count);

enum class Urgency : uint8_t { kNone, kWithinPollInterval, kImmediate };

/// Makes the gateway read the events that have been written. Safe in a signal handler.
void wake_gateway(Urgency urgency);
/// Blocks the gateway while its mode is kPolling, for at most `timeout`.
void wait_for_poll_interval(Duration timeout);

/// Ends wait_for_wakeup() in the first few sleeping backends of the wake queue. Each of them continues with
/// the next ones.
void wake_queued_backends();
/// Blocks a backend until wake_backend() or a signal. The caller resets its latch, sets `is_sleeping` and
/// checks its condition first.
void wait_for_wakeup();

}  // namespace baton::compute::gateway
