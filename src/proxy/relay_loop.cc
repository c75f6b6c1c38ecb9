#include "proxy/relay_loop.h"

#include <algorithm>
#include <thread>

namespace baton::proxy {
namespace {

constexpr size_t kScratchBytes = 128 * kKiB;
constexpr Duration kTickInterval = 100ms;
/// A tick counts for at most this long, so that a pause of this process expires no timeout.
constexpr Duration kMaxTickTime = 500ms;
/// How long a terminated session waits for its client to read the last bytes, and then to close.
constexpr Duration kFlushTimeout = 60s;
constexpr Duration kCloseTimeout = 1s;
/// Packets to a compute that go unanswered for this long make the proxy probe it.
constexpr Duration kSuspicionTime = 700ms;
/// A loop is busy after a tick with this many turns of its sessions; a request takes two or three.
constexpr size_t kBusyRelayCount = 400;
constexpr uint32_t kSocketEvents = EPOLLIN | EPOLLRDHUP | EPOLLET;

bool is_writer_silent(const consensus::TermCheck::Primary& primary) {
  return primary.get_view().has_quorum([](const proto::LogState& state) { return state.is_writer_silent(); });
}

}  // namespace

struct RelayLoop::Entry {
  struct SocketListener final : Poller::Listener {
    SocketListener(Entry& owner, bool is_client_socket) : entry(owner), is_client(is_client_socket) {}

    void handle_events(uint32_t events) override {
      if (Transport* transport = get_transport()) transport->handle_events(events);
      entry.loop.schedule_entry(entry);
    }

    /// Watches for EPOLLOUT only while the socket is full: a Unix socket reports it after each read of its
    /// peer.
    void update_events() {
      const Transport* transport = get_transport();
      if (transport == nullptr || is_watching_output != transport->is_writable()) return;
      is_watching_output = !is_watching_output;
      const Status status = entry.loop.poller_.modify_descriptor(
          transport->get_descriptor(), kSocketEvents | (is_watching_output ? uint32_t{EPOLLOUT} : 0), *this);
      entry.is_expired |= !status.ok();
    }

    [[nodiscard]] Transport* get_transport() const {
      return is_client ? &entry.session.get_client() : entry.session.get_compute();
    }

    Entry& entry;
    bool is_client;
    bool is_watching_output = false;
  };

  Entry(RelayLoop& owner, SessionSetup setup, Group* primary_group)
      : loop(owner),
        group(primary_group),
        session(std::move(setup), loop.keepers_.get_term_check(), group != nullptr ? group->primary : nullptr,
                loop.registry_) {}

  RelayLoop& loop;
  /// Null for a replica.
  Group* group;
  Session session;
  SocketListener client_listener{*this, true};
  SocketListener compute_listener{*this, false};
  bool is_scheduled = false;
  bool is_waiting = false;
  bool is_expired = false;
  uint64_t ticket_at_last_tick = 0;
  Duration authentication_time{};
  Duration termination_time{};
  Duration unresponsive_time{};
};

RelayLoop::RelayLoop(Options options, rpc::Credential credential, SessionRegistry& registry,
                     SuspicionHandler suspect_primary)
    : options_(std::move(options)),
      registry_(registry),
      suspect_primary_(std::move(suspect_primary)),
      keepers_(poller_, now_, std::move(credential),
               [this](const auto& primary) { handle_progress(primary); }),
      scratch_(kScratchBytes) {}

RelayLoop::~RelayLoop() = default;

void RelayLoop::add_session(SessionSetup setup) {
  ++session_count_;
  registry_.add_session();
  {
    const std::lock_guard lock(mutex_);
    new_sessions_.push_back(std::move(setup));
  }
  has_new_sessions_ = true;
  poller_.wake_up();
}

void RelayLoop::abandon_timeline(TimelineId timeline) {
  const std::lock_guard lock(mutex_);
  if (!abandoned_timelines_.insert(timeline).second) return;
  has_new_sessions_ = true;
  poller_.wake_up();
}

void RelayLoop::set_drain_phase(DrainPhase phase) { drain_phase_ = phase; }

void RelayLoop::run() {
  last_tick_time_ = Clock::now();
  while (true) {
    now_ = Clock::now();
    if (now_ >= last_tick_time_ + kTickInterval) run_tick();
    const TimePoint wake_up_time = std::min(keepers_.flush(), last_tick_time_ + kTickInterval);
    wait_for_events(scheduled_entries_.empty() ? wake_up_time : now_);
    poller_.dispatch_events();
    if (has_new_sessions_) adopt_new_sessions();
    relay_scheduled_entries();
  }
}

void RelayLoop::wait_for_events(TimePoint deadline) {
  const TimePoint sleep_time = now_ + (is_busy_ ? options_.busy_poll_time : Duration::zero());
  do {
    const bool is_polling = now_ < sleep_time;
    poller_.wait_for_events(is_polling ? Duration::zero() : deadline - now_);
    // The kernel often queues the process that this thread has just woken on this thread's CPU.
    if (is_polling && !poller_.has_events()) std::this_thread::yield();
    now_ = Clock::now();
  } while (!poller_.has_events() && now_ < deadline);
}

void RelayLoop::adopt_new_sessions() {
  has_new_sessions_ = false;
  std::vector<SessionSetup> setups;
  {
    const std::lock_guard lock(mutex_);
    setups.swap(new_sessions_);
  }
  for (SessionSetup& setup : setups) adopt_session(std::move(setup));
  end_abandoned_sessions();
}

void RelayLoop::end_abandoned_sessions() {
  const std::lock_guard lock(mutex_);
  if (abandoned_timelines_.empty()) return;
  for (const auto& [entry, owner] : entries_) {
    if (entry->session.is_terminating() || !abandoned_timelines_.contains(entry->session.get_timeline()))
      continue;
    entry->session.terminate("the tenant was recovered onto a new timeline");
    schedule_entry(*entry);
  }
}

void RelayLoop::adopt_session(SessionSetup setup) {
  Group* group = nullptr;
  if (setup.term != Term()) {
    auto& primary = keepers_.get_term_check().add_primary(setup.timeline, setup.term, setup.keepers);
    group = &groups_[&primary];
    group->primary = &primary;
    ++group->session_count;
  }
  auto entry = std::make_unique<Entry>(*this, std::move(setup), group);
  Session& session = entry->session;
  Status status =
      poller_.add_descriptor(session.get_client().get_descriptor(), kSocketEvents, entry->client_listener);
  status.Update(poller_.add_descriptor(session.get_compute()->get_descriptor(), kSocketEvents,
                                       entry->compute_listener));
  if (!status.ok()) session.terminate(fmt::format("the proxy cannot relay the connection: {}", status));
  schedule_entry(*entry);
  entries_[entry.get()].swap(entry);
}

void RelayLoop::schedule_entry(Entry& entry) {
  if (!std::exchange(entry.is_scheduled, true)) scheduled_entries_.push_back(&entry);
}

void RelayLoop::relay_scheduled_entries() {
  running_entries_.swap(scheduled_entries_);
  relay_count_ += running_entries_.size();
  for (Entry* entry : running_entries_) relay_entry(*entry);
  running_entries_.clear();
}

void RelayLoop::relay_entry(Entry& entry) {
  Session& session = entry.session;
  entry.is_scheduled = false;
  bool has_more_work = session.relay(scratch_);
  if (const DrainPhase phase = drain_phase_; phase != DrainPhase::kNone && !session.is_terminating()) {
    const ProtocolTracker& tracker = session.get_tracker();
    if (phase == DrainPhase::kAllSessions ||
        (!tracker.has_outstanding_request() && !tracker.is_in_transaction())) {
      session.terminate("the proxy is shutting down");
      has_more_work = true;
    }
  }
  entry.client_listener.update_events();
  entry.compute_listener.update_events();
  if (session.is_finished() || entry.is_expired) return remove_entry(entry);
  if (has_more_work) schedule_entry(entry);
  if (session.has_held_replies() && !std::exchange(entry.is_waiting, true)) {
    entry.group->waiting_entries.push_back(&entry);
  }
}

void RelayLoop::remove_entry(Entry& entry) {
  if (entry.group != nullptr) {
    --entry.group->session_count;
    if (entry.is_waiting) std::erase(entry.group->waiting_entries, &entry);
  }
  entries_.erase(&entry);
  --session_count_;
  registry_.remove_session();
}

void RelayLoop::handle_progress(const consensus::TermCheck::Primary& primary) {
  Group& group = groups_.at(&primary);
  for (Entry* entry : group.waiting_entries) {
    entry->is_waiting = false;
    schedule_entry(*entry);
  }
  group.waiting_entries.clear();
  if (!primary.is_fenced()) return;
  for (const auto& [entry, owner] : entries_) {
    if (entry->group == &group) schedule_entry(*entry);
  }
}

void RelayLoop::run_tick() {
  const Duration elapsed = std::min(now_ - std::exchange(last_tick_time_, now_), kMaxTickTime);
  for (auto group = groups_.begin(); group != groups_.end();) {
    if (group->second.session_count > 0) {
      probe_group((group++)->second, elapsed);
      continue;
    }
    keepers_.get_term_check().remove_primary(*group->first);
    groups_.erase(group++);
  }
  const size_t relay_count = std::exchange(relay_count_, 0);
  is_busy_ = relay_count >= kBusyRelayCount;
  keepers_.probe_keepers();

  for (const auto& [entry, owner] : entries_) {
    const uint64_t ticket = entry->session.get_last_ticket();
    if (std::exchange(entry->ticket_at_last_tick, ticket) != ticket) {
      entry->unresponsive_time = Duration::zero();
    } else {
      entry->session.shrink_buffers();
      check_compute_link(*entry, elapsed);
    }
    enforce_timeouts(*entry, elapsed);
    if (drain_phase_ != DrainPhase::kNone) schedule_entry(*entry);
  }
}

/// A commit can wait for a quorum long after its own term check passed, so outages need their own probes.
void RelayLoop::probe_group(Group& group, Duration elapsed) {
  group.outage_time += elapsed;
  if (!group.primary->is_confirmed(group.probe_ticket)) return;
  group.probe_ticket = keepers_.get_term_check().request_ticket(*group.primary);
  if (!is_writer_silent(*group.primary)) {
    group.outage_time = Duration::zero();
  }
}

/// The keepers cannot report a compute that only this proxy fails to reach, and TCP retries for minutes.
void RelayLoop::check_compute_link(Entry& entry, Duration elapsed) {
  Session& session = entry.session;
  const bool is_unresponsive = !session.is_terminating() && session.get_tracker().has_outstanding_request() &&
                               session.get_compute()->is_peer_unresponsive();
  entry.unresponsive_time = is_unresponsive ? entry.unresponsive_time + elapsed : Duration::zero();
  if (entry.unresponsive_time < kSuspicionTime) return;
  if (entry.group != nullptr) suspect_primary_(session.get_tenant_name());
  if (entry.unresponsive_time < options_.wait_limit / 2) return;
  session.terminate(
      fmt::format("the proxy cannot reach the compute of tenant \"{}\"", session.get_tenant_name()));
  schedule_entry(entry);
}

void RelayLoop::enforce_timeouts(Entry& entry, Duration elapsed) {
  Session& session = entry.session;
  if (session.is_terminating()) {
    entry.termination_time += elapsed;
    entry.is_expired = entry.termination_time > (session.is_flushed() ? kCloseTimeout : kFlushTimeout);
    if (entry.is_expired) schedule_entry(entry);
    return;
  }
  if (!session.get_tracker().is_established() && !session.has_held_replies())
    entry.authentication_time += elapsed;
  // Keepers report a silent writer only after their own timeout, which the remaining 15% allow for.
  const bool has_outage =
      entry.group != nullptr && entry.group->outage_time >= options_.wait_limit * 85 / 100;
  if (has_outage && (session.get_tracker().has_outstanding_request() || session.has_held_replies())) {
    session.terminate(fmt::format("the primary of tenant \"{}\" {}", session.get_tenant_name(),
                                  describe_outage(*entry.group)));
  } else if (entry.authentication_time > options_.startup_timeout) {
    session.terminate(
        fmt::format("the connection was not established within {} s", to_seconds(options_.startup_timeout)));
  }
  if (session.is_terminating()) schedule_entry(entry);
}

std::string RelayLoop::describe_outage(const Group& group) {
  if (is_writer_silent(*group.primary)) {
    return "is cut off from its quorum of keepers, and no replacement has been elected";
  }
  return fmt::format(
      "has no quorum of keepers: {} unreachable or recovering",
      fmt::join(keepers_.get_term_check().list_missing_keepers(*group.primary, group.probe_ticket), ", "));
}

}  // namespace baton::proxy
