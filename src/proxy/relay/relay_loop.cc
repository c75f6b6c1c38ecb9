#include "proxy/relay/relay_loop.h"

#include <algorithm>
#include <ctime>
#include <thread>

#include "common/crypto.h"

namespace baton::proxy {
namespace {

constexpr size_t kScratchBytes = 128 * kKiB;
constexpr Duration kTickInterval = 100ms;
/// A tick counts for at most this long, so that a pause of this process expires no timeout.
constexpr Duration kMaxTickTime = 500ms;
constexpr Duration kUnusedSessionTime = 1s;
constexpr Duration kTransferTimeout = 100ms;
/// A thread with less work than this sleeps at once.
constexpr double kPollingUtilization = 0.05;
/// A batch of this many sessions delays each of them by about 0.5 ms. Utilization is a later and weaker sign,
/// since it omits epoll's own time.
constexpr size_t kBacklogSessionCount = 32;
constexpr double kBacklogTimeShare = 0.6;
/// Batches also grow while the thread waits for a CPU, which more threads would not change.
constexpr double kBacklogCpuShare = 0.8;

Duration read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

}  // namespace

RelayLoop::RelayLoop(Options options, rpc::Credential credential, ComputeFinder& finder)
    : options_(std::move(options)),
      keepers_(poller_, now_, std::move(credential),
               [this](const auto& primary) { router_.schedule_links(primary); }),
      router_(*this, poller_, keepers_.get_term_check(), finder, options_),
      scratch_(kScratchBytes) {}

void RelayLoop::post_task(std::packaged_task<void()> task) {
  {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
  }
  if (!has_tasks_.exchange(true)) poller_.wake_up();
}

void RelayLoop::run_tasks() {
  has_tasks_ = false;
  std::vector<std::packaged_task<void()>> tasks;
  {
    const std::lock_guard lock(mutex_);
    tasks.swap(tasks_);
  }
  for (auto& task : tasks) {
    task();
    // An exception must end the process, and the task has caught it.
    task.get_future().get();
  }
}

void RelayLoop::add_link(LinkPtr handle, link::Connection connection) {
  post([this, handle, connection = std::move(connection)]() mutable {
    router_.add_link(handle, std::move(connection));
  });
}

void RelayLoop::request_login(Destination destination, StartupPacket packet,
                              ComputeLink::LoginCallback callback) {
  post([=, this] {
    ComputeLink* link = router_.find_open_link(*destination.link);
    if (link == nullptr) return callback(absl::UnavailableError("the connection was closed"));
    link->request_login(destination, packet, callback);
  });
}

void RelayLoop::add_connection(std::unique_ptr<ClientConnection> connection, Destination destination) {
  post([this, destination, owner = std::move(connection)]() mutable {
    ClientConnection& added = *owner;
    connections_[added.get_id()] = std::move(owner);
    added.join_loop(*this, poller_, run_queue_);
    const auto abandoned = abandoned_timelines_.find(added.get_identity().route.timeline);
    if (abandoned != abandoned_timelines_.end()) return added.terminate(abandoned->second);
    const ClientSession& session = added.get_session();
    // Without the link, the session cannot be closed on its compute, where it is idle until the link from
    // which it came ends.
    router_.attach_connection(added, destination,
                              session.is_established() ? session.get_session_key() : generate_random_id());
  });
}

void RelayLoop::cancel_request(uint64_t connection_id) {
  post([=, this] {
    if (ClientConnection* connection = find_connection(connection_id))
      connection->get_session().handle_cancel_request();
  });
}

void RelayLoop::transfer_sessions(LinkPtr source, LinkPtr target, size_t session_count) {
  post([=, this] { transfers_[source->id] = {target, session_count, now_ + kTransferTimeout}; });
}

void RelayLoop::abandon_timeline(TimelineId timeline, std::string cause) {
  post([=, this] {
    if (!abandoned_timelines_.emplace(timeline, cause).second) return;
    for (const auto& [id, connection] : connections_) {
      if (connection->get_identity().route.timeline == timeline) connection->terminate(cause);
    }
  });
}

void RelayLoop::update_keepers(TimelineId timeline, proto::Configuration configuration) {
  post([this, timeline, configuration = std::move(configuration)] {
    keepers_.get_term_check().update_configuration(timeline, configuration);
  });
}

void RelayLoop::set_drain_phase(DrainPhase phase, std::string cause) {
  post([=, this] {
    drain_phase_ = phase;
    drain_cause_ = cause;
    for (const auto& [id, connection] : connections_) connection->schedule();
  });
}

ClientConnection* RelayLoop::find_connection(uint64_t connection_id) {
  const auto entry = connections_.find(connection_id);
  return entry == connections_.end() ? nullptr : entry->second.get();
}

void RelayLoop::run() {
  last_tick_time_ = Clock::now();
  while (true) {
    now_ = Clock::now();
    if (now_ >= last_tick_time_ + kTickInterval) run_tick();
    router_.flush_links();
    const TimePoint wake_up_time = std::min(keepers_.flush(), last_tick_time_ + kTickInterval);
    wait_for_events(run_queue_.empty() && !router_.has_scheduled_links() ? wake_up_time : now_);
    poller_.dispatch_events();
    if (has_tasks_) run_tasks();
    // Replies come first: those that are already here cannot depend on requests that are not yet sent.
    router_.serve_links();
    const bool is_large_batch = run_queue_.size() >= kBacklogSessionCount;
    serve_connections();
    if (is_large_batch) backlog_time_ += Clock::now() - now_;
  }
}

void RelayLoop::wait_for_events(TimePoint deadline) {
  const TimePoint start_time = Clock::now();
  const bool should_poll = utilization_ >= kPollingUtilization;
  const TimePoint sleep_time = now_ + (should_poll ? options_.busy_poll_time : Duration::zero());
  do {
    const bool is_polling = now_ < sleep_time;
    poller_.wait_for_events(is_polling ? Duration::zero() : deadline - now_);
    // The kernel often queues the process that this thread has just woken on this thread's CPU.
    if (is_polling && !poller_.has_events()) std::this_thread::yield();
    now_ = Clock::now();
  } while (!poller_.has_events() && now_ < deadline);
  idle_time_ += now_ - start_time;
}

void RelayLoop::serve_connections() {
  running_connections_.swap(run_queue_);
  for (ClientConnection* connection : running_connections_) {
    const std::string_view input = connection->read_input(scratch_);
    // A cancellation that was posted before the client sent this input must not affect it.
    if (has_tasks_) run_tasks();
    connection->handle_input(input);
  }
  // The computes and the keepers work on this batch while the replies are written.
  router_.flush_links();
  keepers_.flush();
  for (ClientConnection* connection : running_connections_) finish_turn(*connection);
  running_connections_.clear();
}

void RelayLoop::finish_turn(ClientConnection& connection) {
  ClientSession& session = connection.get_session();
  session.set_draining(drain_phase_ == DrainPhase::kIdleSessions || drain_phase_ == DrainPhase::kAllSessions);
  if (drain_phase_ == DrainPhase::kAllSessions ||
      (drain_phase_ == DrainPhase::kIdleSessions && session.is_drained())) {
    session.terminate(drain_cause_);
  }
  connection.write_output();
  if (connection.is_finished()) session.terminate("the client's socket has failed");
  router_.update_connection(connection);
  if (connection.is_finished()) {
    connections_.erase(connection.get_id());
  } else if (connection.has_readable_input()) {
    connection.schedule();
  } else if (!transfers_.empty()) {
    transfer_connection(connection);
  }
}

void RelayLoop::transfer_connection(ClientConnection& connection) {
  ClientSession& session = connection.get_session();
  ComputeLink* link = connection.get_link();
  if (!session.can_change_link()) return;
  const auto transfer = transfers_.find(link->get_handle()->id);
  if (transfer == transfers_.end() || !transfer->second.target->is_open) return;
  const LinkPtr target = transfer->second.target;
  if (--transfer->second.remaining_count == 0) transfers_.erase(transfer);
  transfer_counter_.Increment();
  session.handle_handover();
  link->remove_connection(connection);
  connection.leave_loop();
  target->loop->add_connection(std::move(connections_.extract(connection.get_id()).mapped()), {target});
}

void RelayLoop::run_tick() {
  const Duration interval = now_ - std::exchange(last_tick_time_, now_);
  utilization_ = (utilization_ + 1 - to_seconds(std::exchange(idle_time_, {})) / to_seconds(interval)) / 2;
  const Duration previous_cpu_time = std::exchange(cpu_time_, read_thread_cpu_time());
  is_backlogged_ = std::exchange(backlog_time_, {}) >= kBacklogTimeShare * interval &&
                   cpu_time_ - previous_cpu_time >= kBacklogCpuShare * interval;
  const Duration elapsed = std::min(interval, kMaxTickTime);
  router_.handle_tick(elapsed);
  keepers_.probe_keepers();
  for (const auto& [id, connection] : connections_) {
    connection->handle_tick(elapsed);
    if (connection->has_interruption_expired()) router_.end_interrupted_session(*connection);
    if (drain_phase_ == DrainPhase::kUnusedSessions && connection->get_session().is_idle() &&
        connection->get_inactive_time() >= kUnusedSessionTime) {
      connection->terminate(drain_cause_);
    }
    if (connection->get_session().can_attach() && connection->get_link() == nullptr)
      router_.reopen_session(*connection);
  }
  absl::erase_if(transfers_, [&](const auto& entry) { return now_ >= entry.second.deadline; });
}

}  // namespace baton::proxy
