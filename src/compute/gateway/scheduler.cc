#include "compute/gateway/scheduler.h"

#include "compute/gateway/request_boundary.h"

namespace baton::compute::gateway {
namespace {

Name make_name(std::string_view text) {
  Name name = {};
  text.copy(name.data(), name.size() - 1);
  return name;
}

constexpr std::string_view kTooManyConnections = "53300";
/// The others are a SIGTERM that removes unused backends from a database, unreachable page servers, and a
/// conflict with a replica's replay.
constexpr std::string_view kTemporaryStartErrors[] = {kTooManyConnections, "57P01", "58030", "40001",
                                                      "40P01"};

std::string_view find_sqlstate(std::string_view error_response) {
  const size_t offset = error_response.find(std::string_view("\0C", 2), /*pos=*/5);
  return offset == std::string_view::npos ? "" : error_response.substr(offset + 2, 5);
}

}  // namespace

Scheduler::Scheduler(Host& host, SharedState state, Limits limits)
    : host_(host),
      state_(state),
      limits_(limits),
      backends_(limits.max_backend_count),
      is_withdrawn_(state.sessions.size()),
      queue_pool_indexes_(state.sessions.size()) {}

uint32_t Scheduler::acquire_pool(const PoolKey& key, uint64_t replay_lsn) {
  if (pools_.size() == state_.pools.size()) remove_unused_backends(TimePoint());
  const auto [entry, is_new] = pools_.try_emplace(key);
  Pool& pool = entry->second;
  if (is_new) {
    pool.key = key;
    pool.index = pool_allocator_.allocate_index();
    pools_by_index_.resize(std::max<size_t>(pools_by_index_.size(), pool.index + 1));
    pools_by_index_[pool.index] = &pool;
    PoolSlot& slot = state_.pools[pool.index];
    slot.database_name = make_name(key.database_name);
    slot.role_name = make_name(key.role_name);
    slot.role_oid = key.role_oid;
    slot.database_oid = key.database_oid;
    slot.replay_lsn = replay_lsn;
    slot.is_for_definitions = key.is_for_definitions;
    pool.polling_policy = PollingPolicy(limits_.core_count);
    pool.observed_pop_count = slot.run_queue.get_pop_count();
  }
  ++pool.session_count;
  return pool.index;
}

void Scheduler::release_pool(uint32_t pool_index) {
  if (--pools_by_index_[pool_index]->session_count == 0 && next_cleanup_time_ == TimePoint::max()) {
    next_cleanup_time_ = TimePoint();
  }
}

void Scheduler::enqueue_session(uint32_t pool_index, uint32_t session_index, TimePoint now,
                                Duration timeout) {
  Pool& pool = *pools_by_index_[pool_index];
  pool.queue.push_back({session_index, now, timeout});
  is_withdrawn_[session_index] = true;
  queue_pool_indexes_[session_index] = pool_index;
  if (!std::exchange(pool.is_active, true)) active_pools_.push_back(&pool);
}

bool Scheduler::withdraw_session(uint32_t session_index) {
  if (!is_withdrawn(session_index)) withdraw_sessions(*pools_by_index_[queue_pool_indexes_[session_index]]);
  return is_withdrawn(session_index);
}

void Scheduler::dequeue_session(uint32_t session_index) {
  std::erase_if(pools_by_index_[queue_pool_indexes_[session_index]]->queue,
                [&](const QueuedSession& session) { return session.index == session_index; });
}

void Scheduler::handle_progress(uint32_t backend_index, TimePoint now) {
  if (backends_[backend_index].state == BackendState::kStarting)
    pools_by_index_[backends_[backend_index].pool_index]->start_error.clear();
  backends_[backend_index].state = BackendState::kBusy;
  backends_[backend_index].change_time = now;
}

void Scheduler::handle_idle(uint32_t backend_index, TimePoint now) {
  Backend& backend = backends_[backend_index];
  backend.state = BackendState::kIdle;
  backend.change_time = now;
  pools_by_index_[backend.pool_index]->idle_backend_indexes.push_back(backend_index);
  if (std::exchange(has_starved_pool_, false) || shrinking_pool_index_ == backend.pool_index) {
    shrinking_pool_index_.reset();
    stop_idle_backend(*pools_by_index_[backend.pool_index]);
  }
  next_cleanup_time_ = std::min(next_cleanup_time_, now + kIdleTimeout);
}

void Scheduler::handle_exit(uint32_t backend_index, std::string_view start_error, TimePoint now) {
  const Backend& backend = backends_[backend_index];
  Pool& pool = *pools_by_index_[backend.pool_index];
  std::erase(pool.backend_indexes, backend_index);
  std::erase(pool.idle_backend_indexes, backend_index);
  std::erase(backend_indexes_, backend_index);
  backend_allocator_.free_index(backend_index);
  next_cleanup_time_ = std::min(next_cleanup_time_, now + kIdleTimeout);
  if (backend.state == BackendState::kExiting) --exiting_count_;
  const std::string_view sqlstate = find_sqlstate(start_error);
  if (sqlstate == kTooManyConnections) pool.busy_time = pool.limit_time = pool.refusal_time = now;
  if (std::ranges::count(kTemporaryStartErrors, sqlstate) != 0) start_error = {};
  if (backend.state == BackendState::kStarting) pool.start_error = start_error;
  if (backend.state != BackendState::kStarting) {
    next_start_time_ = exit_time_ = now;
  } else if (start_error.empty() || std::ranges::any_of(pool.backend_indexes, [&](uint32_t index) {
               return backends_[index].state != BackendState::kStarting;
             })) {
    next_start_time_ = now + kStartRetryDelay;
  } else {
    withdraw_sessions(pool);
    for (const QueuedSession& session : std::exchange(pool.queue, {})) {
      host_.reject_session(session.index, start_error);
    }
  }
}

void Scheduler::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  state_.gateway->is_dispatch_paused = is_paused;
  if (!is_paused) return;
  for (Pool* pool : active_pools_) withdraw_sessions(*pool);
}

void Scheduler::remove_claimed_sessions(Pool& pool) {
  const uint64_t pop_count = state_.pools[pool.index].run_queue.get_pop_count();
  for (; pool.observed_pop_count < pop_count; ++pool.observed_pop_count, --pool.published_count) {
    pool.queue.pop_front();
  }
}

void Scheduler::publish_sessions(Pool& pool) {
  remove_claimed_sessions(pool);
  while (pool.published_count < std::min(pool.queue.size(), IndexQueue::kCapacity)) {
    const uint32_t index = pool.queue[pool.published_count++].index;
    is_withdrawn_[index] = false;
    state_.pools[pool.index].run_queue.push_index(index);
  }
}

void Scheduler::withdraw_sessions(Pool& pool) {
  IndexQueue& run_queue = state_.pools[pool.index].run_queue;
  auto next_session = pool.queue.begin();
  auto withdrawn_end = pool.queue.begin();
  // Backends claim the sessions that this loop skips.
  while (const std::optional<uint32_t> index = run_queue.pop_index()) {
    while (next_session->index != *index) ++next_session;
    is_withdrawn_[*index] = true;
    *withdrawn_end++ = *next_session++;
  }
  pool.queue.erase(withdrawn_end, pool.queue.begin() + static_cast<ptrdiff_t>(pool.published_count));
  pool.published_count = 0;
  pool.observed_pop_count = run_queue.get_pop_count();
}

void Scheduler::move_definition_requests(Pool& pool) {
  if (pool.key.is_for_definitions || pool.queue.empty() || pool.queue.back().is_inspected) return;
  withdraw_sessions(pool);
  PoolKey key = pool.key;
  key.is_for_definitions = true;
  std::string input;
  for (QueuedSession& session : std::exchange(pool.queue, {})) {
    SessionSlot& slot = state_.sessions[session.index];
    const bool is_new = !std::exchange(session.is_inspected, true);
    input.resize(is_new && slot.task == SessionTask::kServe ? slot.input.get_size() : 0);
    slot.input.peek_bytes(input);
    const auto find_text = [&](std::string_view name) {
      return host_.find_statement_text(session.index, name);
    };
    const bool is_reopening = is_new && slot.task == SessionTask::kOpen && slot.can_open_in_definition_pool;
    if (!is_reopening && !starts_with_definition_request(input) &&
        !starts_with_two_phase_end(input, find_text)) {
      session.is_restoration |=
          slot.task == SessionTask::kOpen ? slot.has_moved : starts_with_lost_transaction(input);
      pool.queue.push_back(session);
      continue;
    }
    const uint32_t target_index = acquire_pool(key);
    enqueue_session(target_index, session.index, session.enqueue_time, session.timeout);
    release_pool(target_index);
  }
}

/// In PostgreSQL, a session that listens or has an open transaction would still have its process, and could
/// end the prepared transaction for which all others wait.
void Scheduler::resolve_deadlock(Pool& pool, TimePoint now) {
  if (now < std::max(pool.next_deadlock_check_time, next_abort_time_)) return;
  pool.next_deadlock_check_time = now + kDeadlockCheckInterval;
  remove_claimed_sessions(pool);
  // An idle listener is not worth a waiter's transaction.
  const auto is_awaited_restoration = [&](const QueuedSession& session) {
    return session.is_restoration && state_.sessions[session.index].received_input_bytes > 0;
  };
  const auto restoration = std::ranges::find_if(pool.queue, is_awaited_restoration);
  if (restoration == pool.queue.end() || now - restoration->enqueue_time < kDeadlockTimeout) return;
  const std::vector<uint32_t> waiter_indexes = host_.list_deadlocked_backends();
  if (waiter_indexes.empty()) return;
  withdraw_sessions(pool);
  std::ranges::stable_partition(pool.queue, is_awaited_restoration);
  // The youngest waiter has lost the least work. A backend of this pool needs no restart.
  host_.abort_lock_wait(std::ranges::max(waiter_indexes, {}, [&](uint32_t index) {
    return std::pair(backends_[index].pool_index == pool.index, backends_[index].change_time);
  }));
  next_abort_time_ = now + kDeadlockCheckInterval;
}

void Scheduler::expire_sessions(Pool& pool, TimePoint now) {
  const size_t queued_count = pool.queue.size();
  remove_claimed_sessions(pool);
  const bool is_at_backend_limit = backend_indexes_.size() == limits_.max_backend_count;
  if (is_at_backend_limit || pool.queue.size() < queued_count) pool.busy_time = now;
  if (is_at_backend_limit) {
    pool.start_error.clear();
    pool.limit_time = now;
  }
  const auto has_expired_session = [&] {
    return !pool.queue.empty() && now - pool.queue.front().enqueue_time >= pool.queue.front().timeout;
  };
  if (has_expired_session()) withdraw_sessions(pool);
  for (; has_expired_session(); pool.queue.pop_front()) {
    if (pool.start_error.empty()) {
      host_.expire_session(pool.queue.front().index, now - pool.busy_time < kObservationLifetime);
    } else {
      host_.reject_session(pool.queue.front().index, pool.start_error);
    }
  }
}

TimePoint Scheduler::dispatch_sessions(TimePoint now) {
  TimePoint next_time = TimePoint::max();
  is_saturated_ = has_starved_pool_ = false;
  if (is_paused_) return next_time;
  // This appends to active_pools_.
  for (size_t index = 0, pool_count = active_pools_.size(); index < pool_count; ++index) {
    Pool& pool = *active_pools_[index];
    if (now - pool.limit_time >= kObservationLifetime) continue;
    move_definition_requests(pool);
    resolve_deadlock(pool, now);
  }
  // At the backend limit, the smallest pool gets the next free slot. Equal pools get it in round-robin order.
  std::ranges::sort(active_pools_, {}, [](const Pool* pool) {
    return std::pair(pool->backend_indexes.size(), pool->backend_start_time);
  });
  std::erase_if(active_pools_, [&](Pool* pool) {
    expire_sessions(*pool, now);
    publish_sessions(*pool);
    pool->is_active = !pool->queue.empty();
    if (pool->is_active) next_time = std::min(next_time, adjust_backends(*pool, now));
    return !pool->is_active;
  });
  if (now >= next_cleanup_time_) remove_unused_backends(now);
  return std::min(next_time, next_cleanup_time_);
}

Scheduler::Load Scheduler::measure_load(Pool& pool, TimePoint now) {
  Load load;
  for (const uint32_t index : pool.backend_indexes) {
    Backend& backend = backends_[index];
    load.starting_count += backend.state == BackendState::kStarting;
    load.waking_count += backend.state == BackendState::kWaking;
    if (backend.state != BackendState::kBusy) continue;
    const BackendWait wait = host_.get_backend_wait(index);
    const bool is_blocked = wait != BackendWait::kNone;
    load.page_waiter_count += wait == BackendWait::kPage && now - backend.change_time < kPageWaiterTimeout;
    load.blocked_count += is_blocked;
    if (is_blocked || now - backend.change_time >= kLongRequestTime) continue;
    // Backends that were blocked run again. The margin keeps short waits from causing a wake-up each.
    if (load.running_count < 2 * limits_.core_count) {
      ++load.running_count;
    } else {
      backend.state = BackendState::kYielding;
      host_.send_command(index, Command::kYield);
    }
  }
  return load;
}

bool Scheduler::update_polling(Pool& pool, const Load& load, TimePoint now) {
  // Where most backends are blocked, the running ones do not return to the queue soon either.
  const bool is_polled = pool.polling_policy.should_poll(pool.observed_pop_count, now) &&
                         load.running_count >= load.blocked_count;
  std::atomic<bool>& flag = state_.pools[pool.index].is_polled;
  if (flag != is_polled) flag = is_polled;
  return is_polled;
}

TimePoint Scheduler::adjust_backends(Pool& pool, TimePoint now) {
  Load load = measure_load(pool, now);
  const Duration wait_time = now - pool.queue.front().enqueue_time;
  const auto needs_backend = [&](size_t pending_count, size_t target_count) {
    return load.running_count + pending_count < target_count && pending_count < pool.queue.size();
  };
  // Where many backends are blocked, a woken one will block too, for example after BEGIN. A target of
  // `core_count` would start at most that many transactions per wake-up latency.
  size_t wake_target_count = limits_.core_count + load.blocked_count;
  // Running backends usually empty a polled queue before a woken one gets a CPU.
  if (update_polling(pool, load, now)) {
    const bool is_overdue = load.running_count == 0 || wait_time >= kPolledWakeDelay;
    wake_target_count = std::min(wake_target_count, is_overdue ? load.running_count + kPolledWakeCount : 0);
  }
  for (; !pool.idle_backend_indexes.empty() && needs_backend(load.waking_count, wake_target_count);
       ++load.waking_count) {
    const uint32_t index = pool.idle_backend_indexes.back();
    pool.idle_backend_indexes.pop_back();
    backends_[index].state = BackendState::kWaking;
    host_.send_command(index, Command::kRun);
  }
  // A small pool grows at the first contention, so that a few sessions run in parallel.
  const bool should_grow = wait_time >= kStartDelay || load.running_count + load.waking_count == 0 ||
                           (2 * pool.backend_indexes.size() < limits_.core_count && load.starting_count == 0);
  if (should_grow && pool.idle_backend_indexes.empty()) {
    while (needs_backend(load.waking_count + load.starting_count, limits_.core_count) &&
           load.page_waiter_count + load.starting_count < limits_.max_page_waiter_count &&
           start_backend(pool, now)) {
      ++load.starting_count;
    }
  }
  is_saturated_ |= load.running_count > 0 && pool.queue.size() >= 2 * limits_.core_count;
  if (load.waking_count >= pool.queue.size()) return now + kLongRequestTime;
  // Backends do not report that they block, so the load is sampled. A stalled pool is sampled less often.
  return now + (load.running_count > 0 ? kPollInterval : std::clamp<Duration>(wait_time / 4, 1ms, 20ms));
}

bool Scheduler::start_backend(Pool& pool, TimePoint now) {
  const bool is_refused = !pool.backend_indexes.empty() && pool.refusal_time > exit_time_ &&
                          now < pool.refusal_time + kRefusalRetryDelay;
  if (is_refused) pool.busy_time = pool.limit_time = now;
  // Dedicated connections also count toward max_connections, so a failed start indicates the limit too.
  if (backend_indexes_.size() == limits_.max_backend_count || is_refused || now < next_start_time_) {
    free_backend_slot(pool, now);
    return false;
  }
  const uint32_t index = backend_allocator_.allocate_index();
  state_.backends[index].pool_index = pool.index;
  // Definitions can wait for a lock, and a superuser must still be able to log in and end its holder.
  state_.backends[index].may_use_reserved_connection =
      pool.key.is_for_definitions && std::ranges::none_of(backend_indexes_, [&](uint32_t other_index) {
        return state_.backends[other_index].may_use_reserved_connection;
      });
  if (!host_.start_backend(index)) {
    backend_allocator_.free_index(index);
    next_start_time_ = now + kStartRetryDelay;
    return false;
  }
  backends_[index] = {.pool_index = pool.index};
  pool.backend_start_time = now;
  pool.backend_indexes.push_back(index);
  backend_indexes_.push_back(index);
  return true;
}

void Scheduler::free_backend_slot(const Pool& starved_pool, TimePoint now) {
  if (exiting_count_ >= std::min(active_pools_.size(), limits_.core_count)) return;
  const Pool* largest_pool = &starved_pool;
  for (auto& [key, pool] : pools_) {
    // PostgreSQL would not give its reserved connection to another pool.
    if (key.is_for_definitions && pool.backend_indexes.size() == 1 && !starved_pool.backend_indexes.empty())
      continue;
    const bool is_larger = pool.backend_indexes.size() > starved_pool.backend_indexes.size() + 1;
    if (!pool.idle_backend_indexes.empty() && (pool.queue.empty() || is_larger))
      return stop_idle_backend(pool);
    if (is_larger && pool.backend_indexes.size() > largest_pool->backend_indexes.size()) largest_pool = &pool;
  }
  if (starved_pool.backend_indexes.empty() && exiting_count_ == 0 &&
      now - starved_pool.queue.front().enqueue_time >= kStarvationTimeout) {
    request_yields(backend_indexes_);
    has_starved_pool_ = true;
  } else if (largest_pool != &starved_pool) {
    request_yields(largest_pool->backend_indexes);
    shrinking_pool_index_ = largest_pool->index;
  }
}

void Scheduler::request_yields(const std::vector<uint32_t>& backend_indexes) {
  for (const uint32_t index : backend_indexes) {
    if (backends_[index].state == BackendState::kBusy) host_.send_command(index, Command::kYield);
  }
}

void Scheduler::stop_idle_backend(Pool& pool) {
  const uint32_t index = pool.idle_backend_indexes.front();
  pool.idle_backend_indexes.erase(pool.idle_backend_indexes.begin());
  backends_[index].state = BackendState::kExiting;
  ++exiting_count_;
  host_.send_command(index, Command::kExit);
}

void Scheduler::remove_unused_backends(TimePoint now) {
  next_cleanup_time_ = TimePoint::max();
  std::erase_if(pools_, [&](auto& entry) {
    Pool& pool = *pools_by_index_[entry.second.index];
    // The last backend keeps its caches for the pool's open sessions.
    while (pool.idle_backend_indexes.size() > (pool.session_count > 0 ? 1 : 0)) {
      const TimePoint expiry_time = backends_[pool.idle_backend_indexes.front()].change_time + kIdleTimeout;
      if (now < expiry_time) {
        next_cleanup_time_ = std::min(next_cleanup_time_, expiry_time);
        break;
      }
      stop_idle_backend(pool);
    }
    const bool is_unused = pool.session_count == 0 && pool.backend_indexes.empty() && pool.queue.empty();
    if (is_unused) {
      pool_allocator_.free_index(pool.index);
      std::erase(active_pools_, &pool);
    }
    return is_unused;
  });
}

}  // namespace baton::compute::gateway
