#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "compute/gateway/index_allocator.h"
#include "compute/gateway/polling.h"
#include "compute/gateway/shared_state.h"

namespace baton::compute::gateway {

/// Sessions with equal keys can use each other's backends.
struct PoolKey {
  std::string database_name;
  std::string role_name;
  uint32_t role_oid = 0;
  uint32_t database_oid = 0;
  /// While the pool without this flag is exhausted, this one serves its requests that only define statements
  /// or end a prepared transaction, and it opens moved sessions. The busy backends may be waiting for these.
  /// One backend of all such pools may use a reserved connection.
  bool is_for_definitions = false;

  auto operator<=>(const PoolKey&) const = default;
};

/// Decides when pooled backends start, run, rest and exit. Performs no I/O and reads no clock.
///
/// A pool with waiting sessions aims at one running backend per core. A backend that is blocked, or whose
/// request is long, does not count, so no session waits for another one unless the backend limit is reached.
class Scheduler {
 public:
  class Host {
   public:
    virtual ~Host() = default;
    /// Returns false if no process was started. Otherwise handle_exit() follows at some time.
    virtual bool start_backend(uint32_t backend_index) = 0;
    virtual void send_command(uint32_t backend_index, Command command) = 0;
    virtual BackendWait get_backend_wait(uint32_t backend_index) = 0;
    /// Returns the text of a withdrawn session's prepared statement `name`, or an empty string.
    virtual std::string_view find_statement_text(uint32_t session_index, std::string_view name) = 0;
    /// Returns the backends of all open transactions if each waits for a lock, and a prepared transaction may
    /// be the holder. Otherwise the result is empty.
    virtual std::vector<uint32_t> list_deadlocked_backends() = 0;
    /// Fails the backend's statement with 40P01, if it still waits for a lock.
    virtual void abort_lock_wait(uint32_t backend_index) = 0;
    /// These end a session that has left the queue, because no backend can start or after its timeout.
    virtual void reject_session(uint32_t session_index, std::string_view error_response) = 0;
    virtual void expire_session(uint32_t session_index, bool are_backends_busy) = 0;
  };

  struct Limits {
    size_t core_count = 0;
    size_t max_backend_count = 0;
    /// A pool does not grow while this many of its backends wait for pages.
    size_t max_page_waiter_count = SIZE_MAX;
  };

  /// How often the load of a pool with queued sessions is sampled.
  static constexpr Duration kPollInterval = 150us;
  /// After this wait, a pool that has a running backend starts more.
  static constexpr Duration kStartDelay = 500us;
  static constexpr Duration kLongRequestTime = 20ms;
  /// An older request does not count as a page waiter, so that cached reads continue during an outage.
  static constexpr Duration kPageWaiterTimeout = 250ms;
  static constexpr Duration kStartRetryDelay = 50ms;
  /// Replaces it for a pool that has backends when PostgreSQL has no free connection, until a backend exits.
  static constexpr Duration kRefusalRetryDelay = 5s;
  /// After this wait, a pool without backends gets the slot of the next idle backend of any pool.
  static constexpr Duration kStarvationTimeout = 100ms;
  static constexpr Duration kIdleTimeout = 20s;
  /// For this long, a claim or the backend limit shows that a pool's queue waits for busy backends.
  static constexpr Duration kObservationLifetime = 1s;
  /// After this wait at the backend limit, the restoration of a moved session may abort a lock waiter.
  static constexpr Duration kDeadlockTimeout = 2s;
  /// Covers the transfer of the victim's backend to another pool.
  static constexpr Duration kDeadlockCheckInterval = 500ms;
  /// After this wait in a polled run queue, this many sleeping backends at a time are woken.
  static constexpr Duration kPolledWakeDelay = 300us;
  static constexpr size_t kPolledWakeCount = 2;

  Scheduler(Host& host, SharedState state, Limits limits);

  /// Returns the index of the pool of `key`, which is valid until the matching release_pool(). On a replica,
  /// its role and database exist at `replay_lsn`.
  uint32_t acquire_pool(const PoolKey& key, uint64_t replay_lsn = 0);
  void release_pool(uint32_t pool_index);
  /// Queues a session until a backend claims it or the host is told to end it.
  void enqueue_session(uint32_t pool_index, uint32_t session_index, TimePoint now, Duration timeout);
  /// Keeps backends from claiming a queued session until dispatch_sessions(). Returns false if one has
  /// claimed it.
  bool withdraw_session(uint32_t session_index);
  /// Removes a withdrawn session from the queue.
  void dequeue_session(uint32_t session_index);

  /// Call it when a backend starts a request, or has started up.
  void handle_progress(uint32_t backend_index, TimePoint now);
  void handle_idle(uint32_t backend_index, TimePoint now);
  /// `start_error` is the ErrorResponse of a failed start-up, or empty. A permanent one ends the queued
  /// sessions: at once, or at their timeout if another backend may serve them.
  void handle_exit(uint32_t backend_index, std::string_view start_error, TimePoint now);

  /// While paused, no backend claims a session.
  void set_paused(bool is_paused);

  /// Publishes queued sessions and adjusts the backends. Returns when to call it again at the latest.
  TimePoint dispatch_sessions(TimePoint now);
  /// Whether the last dispatch_sessions() left every running backend further sessions to claim.
  [[nodiscard]] bool is_saturated() const { return is_saturated_; }
  /// Whether a queued session is outside the shared run queue, and no backend has claimed it.
  [[nodiscard]] bool is_withdrawn(uint32_t session_index) const { return is_withdrawn_[session_index]; }
  [[nodiscard]] const std::vector<uint32_t>& get_backend_indexes() const { return backend_indexes_; }

 private:
  enum class BackendState : uint8_t { kStarting, kWaking, kBusy, kYielding, kIdle, kExiting };

  struct Backend {
    BackendState state = BackendState::kStarting;
    uint32_t pool_index = 0;
    /// When its current request or its idle period began.
    TimePoint change_time;
  };

  struct QueuedSession {
    uint32_t index = 0;
    TimePoint enqueue_time;
    Duration timeout;
    /// move_definition_requests() has left it in this queue.
    bool is_inspected = false;
    /// It restores a moved session that then keeps its backend, so it cannot use the pool for definitions.
    bool is_restoration = false;
  };

  struct Pool {
    PoolKey key;
    uint32_t index = 0;
    size_t session_count = 0;
    /// The first `published_count` of these are also in the shared run queue.
    std::deque<QueuedSession> queue;
    size_t published_count = 0;
    uint64_t observed_pop_count = 0;
    std::vector<uint32_t> backend_indexes;
    /// The last one has the warmest caches.
    std::vector<uint32_t> idle_backend_indexes;
    /// When the pool last started a backend.
    TimePoint backend_start_time;
    /// When a backend last claimed a session, or the backend limit prevented a start.
    TimePoint busy_time;
    /// When the backend limit last prevented a start.
    TimePoint limit_time;
    /// When PostgreSQL last had no free connection for it.
    TimePoint refusal_time;
    TimePoint next_deadlock_check_time;
    /// The permanent error of its last start, or empty.
    std::string start_error;
    PollingPolicy polling_policy;
    bool is_active = false;
  };

  struct Load {
    size_t starting_count = 0;
    size_t waking_count = 0;
    size_t running_count = 0;
    size_t blocked_count = 0;
    /// These are blocked too.
    size_t page_waiter_count = 0;
  };

  void remove_claimed_sessions(Pool& pool);
  void publish_sessions(Pool& pool);
  void withdraw_sessions(Pool& pool);
  void move_definition_requests(Pool& pool);
  void resolve_deadlock(Pool& pool, TimePoint now);
  void expire_sessions(Pool& pool, TimePoint now);
  Load measure_load(Pool& pool, TimePoint now);
  /// Sets PoolSlot::is_polled and returns it.
  bool update_polling(Pool& pool, const Load& load, TimePoint now);
  /// Returns when the pool needs the next call.
  TimePoint adjust_backends(Pool& pool, TimePoint now);
  bool start_backend(Pool& pool, TimePoint now);
  void free_backend_slot(const Pool& starved_pool, TimePoint now);
  void request_yields(const std::vector<uint32_t>& backend_indexes);
  void stop_idle_backend(Pool& pool);
  void remove_unused_backends(TimePoint now);

  Host& host_;
  const SharedState state_;
  const Limits limits_;
  std::map<PoolKey, Pool> pools_;
  std::vector<Pool*> pools_by_index_;
  /// The pools that may have queued sessions.
  std::vector<Pool*> active_pools_;
  std::vector<Backend> backends_;
  std::vector<uint32_t> backend_indexes_;
  std::vector<bool> is_withdrawn_;
  /// By session index: the pool in whose queue the session last was.
  std::vector<uint32_t> queue_pool_indexes_;
  IndexAllocator pool_allocator_;
  IndexAllocator backend_allocator_;
  TimePoint next_start_time_;
  TimePoint next_abort_time_;
  /// When a backend that had started last exited.
  TimePoint exit_time_;
  TimePoint next_cleanup_time_ = TimePoint::max();
  size_t exiting_count_ = 0;
  /// At the backend limit, this pool gives its next idle backend up for a smaller pool.
  std::optional<uint32_t> shrinking_pool_index_;
  /// A pool without backends has waited for kStarvationTimeout.
  bool has_starved_pool_ = false;
  bool is_paused_ = false;
  bool is_saturated_ = false;
};

}  // namespace baton::compute::gateway
