#include "compute/gateway/gateway.h"

#include <poll.h>

#include <thread>

#include "common/agent_lease.h"
#include "compute/control/clean_stop.h"
#include "compute/gateway/mailbox.h"
#include "compute/log/reply_dependency.h"
#include "compute/session/listen_channels.h"
#include "compute/spec.h"

#include "compute/postgres_api.h"

extern "C" {
#include "postmaster/interrupt.h"
}

namespace baton::compute::gateway {
namespace {

using link::MessageType;

constexpr Duration kHelloTimeout = 10s;
constexpr Duration kSilenceTimeout = 10s;
/// For the rare waits that nothing wakes the gateway from: a drain, and the retirement of a link.
constexpr Duration kRecheckInterval = 500us;
/// After this long, a Hello with accepts_remaining_sessions is answered although some backends have not
/// ended.
constexpr Duration kRetirementTimeout = 250ms;
/// A listener that has not sent its last notifications by then is disconnected.
constexpr Duration kNotificationTimeout = 750ms;
/// Proxies learn of commits from the keepers. The gateway's own report is a fallback.
constexpr Duration kFlushReportDelay = 5ms;
/// At a high rate, the gateway polls for this long after the last message.
constexpr Duration kPollingTime = 500us;

}  // namespace

Gateway::Gateway(Scheduler::Limits limits) : sessions_(poller_, limits), polling_policy_(limits.core_count) {
  // Edge triggering makes reading the eventfd unnecessary.
  poller_.add_descriptor(shared_state.wake_descriptor, {Poller::Kind::kWakeup}, EPOLLIN | EPOLLET);
  poller_.add_descriptor(get_mailbox_descriptor(), {Poller::Kind::kMailbox});
}

std::span<const epoll_event> Gateway::wait_for_events() {
  // The mode stays kRunning, so backends make no system call to publish their replies.
  for (TimePoint now = now_; now < polling_end_time_; now = Clock::now()) {
    const std::span<const epoll_event> events = poller_.wait_for_events(Duration::zero());
    if (!events.empty() || sessions_.has_backend_events() || now >= wake_time_) return events;
    std::this_thread::yield();
  }
  std::atomic<GatewayMode>& mode = shared_state.gateway->mode;
  const bool is_polling = sessions_.get_scheduler().is_saturated();
  mode = is_polling ? GatewayMode::kPolling : GatewayMode::kSleeping;
  Duration timeout = std::max(wake_time_ - Clock::now(), Duration());
  if (is_polling) {
    // New requests would only queue, so the wait lets requests and replies accumulate to larger batches.
    wait_for_poll_interval(Scheduler::kPollInterval);
  }
  if (is_polling || sessions_.has_backend_events() || ShutdownRequestPending) timeout = {};
  const std::span<const epoll_event> events = poller_.wait_for_events(timeout);
  mode.store(GatewayMode::kRunning, std::memory_order_relaxed);
  return events;
}

void Gateway::run_iteration() {
  const std::span<const epoll_event> events = wait_for_events();
  now_ = Clock::now();
  sessions_.set_time(now_);
  sessions_.read_backend_events();
  // A pg_cancel_backend call must not affect the input that follows its reply.
  for (const epoll_event& event : events) {
    if (Poller::get_source(event).kind == Poller::Kind::kMailbox) read_mailbox();
  }
  for (const epoll_event& event : events) {
    const Poller::Source source = Poller::get_source(event);
    if (source.kind == Poller::Kind::kBackend) {
      sessions_.handle_backend_exit(source.id);
    } else if (source.kind == Poller::Kind::kLink && event.events != EPOLLOUT) {
      Link& link = links_.at(static_cast<int>(source.id));
      if (link.error.ok()) fail_link(link, read_link(link));
    }
  }
  if (drain_) advance_drain();
  wake_time_ = sessions_.get_scheduler().dispatch_sessions(now_);
  if (drain_) wake_by(now_ + kRecheckInterval);
  if (handover_phase_ == HandoverPhase::kDone && !drain_) limit_handover_time();
  if (BackendTable::flush_wakeups()) wake_by(now_ + Scheduler::kPollInterval);
  flush_links();
}

void Gateway::read_mailbox() {
  while (std::optional<MailboxMessage> message = receive_mailbox_message()) {
    if (message->link_socket.is_open()) {
      accept_link(std::move(message->link_socket));
    } else {
      sessions_.signal_session(message->session_key, message->signal_number);
    }
  }
}

void Gateway::accept_link(FileDescriptor socket) {
  const int descriptor = socket.get();
  sockaddr_storage address{};
  socklen_t address_bytes = sizeof(address);
  if (getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &address_bytes) != 0) return;
  sessions_.get_backends().set_postmaster_address(address);
  reload_spec();
  auto connection = link::Connection::accept(std::move(socket),
                                             {get_spec().proxy_token(), get_spec().second_proxy_token()});
  if (!connection.ok()) return;
  links_.emplace(descriptor, Link{.connection = *std::move(connection), .accept_time = now_});
  poller_.add_descriptor(descriptor, {Poller::Kind::kLink, static_cast<uint32_t>(descriptor)});
}

Status Gateway::read_link(Link& link) {
  RETURN_IF_ERROR(link.connection.receive().status());
  link.silence_deadline = now_ + kSilenceTimeout;
  if (polling_policy_.should_poll(received_message_count_, now_)) polling_end_time_ = now_ + kPollingTime;
  while (true) {
    ASSIGN_OR_RETURN(const std::optional<link::Message> message, link.connection.read_message());
    if (!message) return OkStatus();
    ++received_message_count_;
    RETURN_IF_ERROR(handle_message(link, *message));
  }
}

Status Gateway::handle_message(Link& link, const link::Message& message) {
  if (link.phase == LinkPhase::kAwaitingHello) return handle_hello(link, message);
  if (link.phase == LinkPhase::kRefused) return OkStatus();
  switch (message.type) {
    case MessageType::kDrain: {
      proto::link::Drain request;
      RETURN_IF_ERROR(link::parse_protobuf(message.body, request));
      link.is_awaiting_drain = true;
      is_suspension_ = request.is_suspension();
      drain_.emplace(now_, request.timeout_ms() * 1ms, request.is_forced());
      return OkStatus();
    }
    case MessageType::kResume:
      resume_sessions();
      [[fallthrough]];
    case MessageType::kGetStatus:
      link::append_protobuf(link.connection.get_batch(), MessageType::kGatewayStatus, 0,
                            sessions_.get_status());
      return OkStatus();
    default:
      return sessions_.handle_message({&link.connection, link.hello.link_id()}, message);
  }
}

Status Gateway::handle_hello(Link& link, const link::Message& message) {
  if (message.type != MessageType::kHello)
    return absl::InvalidArgumentError("the first message is not Hello");
  RETURN_IF_ERROR(link::parse_protobuf(message.body, link.hello));
  proto::link::HelloReply reply;
  if (link.hello.version() != link::kVersion) {
    reply.set_refusal(
        fmt::format("the compute has link version {}, not {}", link::kVersion, link.hello.version()));
  } else if (handover_phase_ >= HandoverPhase::kFlushingWal && !link.hello.is_agent()) {
    reply.set_refusal("the compute has handed its sessions over");
  }
  if (!reply.refusal().empty()) {
    link.phase = LinkPhase::kRefused;
    link::append_protobuf(link.connection.get_batch(), MessageType::kHelloReply, 0, reply);
    return OkStatus();
  }
  // The Hello of a link can be delayed beyond that of its successor.
  if (retired_link_ids_.contains(link.hello.link_id()))
    return absl::AbortedError("the link has been retired");
  for (const uint64_t link_id : link.hello.retired_link_ids()) {
    retired_link_ids_.insert(link_id);
    for (auto& [descriptor, other_link] : links_) {
      if (&other_link != &link && other_link.hello.link_id() == link_id) {
        fail_link(other_link, absl::UnavailableError("the proxy has replaced the link"));
      }
    }
  }
  link.connection.allow_large_messages();
  link.phase = LinkPhase::kRetiringLinks;
  finish_retirement(link);
  return OkStatus();
}

void Gateway::fail_link(Link& link, Status error) {
  if (error.ok() || !link.error.ok()) return;
  if (!absl::IsUnavailable(error))
    ereport(LOG, errmsg("closing a link: %s", std::string(error.message()).c_str()));
  link.error = std::move(error);
  if (link.phase == LinkPhase::kRetiringLinks || link.phase == LinkPhase::kOpen) {
    sessions_.abandon_sessions(link.hello.link_id(), /*is_handover=*/false);
  }
  // Nobody would start the successor.
  if (link.is_awaiting_drain) resume_sessions();
}

void Gateway::finish_retirement(Link& link) {
  const auto& link_ids = link.hello.retired_link_ids();
  if (!link.retired_end_lsn) {
    const bool can_omit_sessions =
        link.hello.accepts_remaining_sessions() && now_ >= link.accept_time + kRetirementTimeout;
    for (const uint64_t link_id : link_ids) {
      const std::vector<uint64_t> keys = sessions_.list_session_keys(link_id);
      if (!keys.empty() && !can_omit_sessions) return;
      link.remaining_session_keys.insert(link.remaining_session_keys.end(), keys.begin(), keys.end());
    }
    link.retired_end_lsn = link_ids.empty() ? Lsn() : get_latest_commit_lsn();
  }
  proto::link::HelloReply reply;
  reply.set_retired_end_lsn(get_quorum_flush_lsn().value);
  if (Lsn(reply.retired_end_lsn()) < *link.retired_end_lsn) return;
  reply.mutable_remaining_session_keys()->Assign(link.remaining_session_keys.begin(),
                                                 link.remaining_session_keys.end());
  link.phase = LinkPhase::kOpen;
  link::append_protobuf(link.connection.get_batch(), MessageType::kHelloReply, 0, reply);
}

void Gateway::check_silence(Link& link) {
  if (link.hello.link_id() == 0 || link.hello.is_agent() || !link.silence_deadline || !link.error.ok())
    return;
  if (now_ < *link.silence_deadline) return wake_by(*link.silence_deadline);
  link.silence_deadline.reset();
  // This process may itself have been stalled since its last wait for events.
  pollfd input = {.fd = link.connection.get_descriptor(), .events = POLLIN};
  if (poll(&input, 1, 0) == 0 && sessions_.may_hold_locks(link.hello.link_id()))
    fail_link(link, absl::DeadlineExceededError("its proxy has stopped sending heartbeats"));
}

void Gateway::flush_links() {
  const Lsn flush_lsn = get_quorum_flush_lsn();
  const Lsn commit_lsn = get_latest_commit_lsn();
  for (auto& [descriptor, link] : links_) {
    link::Connection& connection = link.connection;
    check_silence(link);
    if (link.phase == LinkPhase::kRetiringLinks) {
      finish_retirement(link);
      wake_by(now_ + kRecheckInterval);
    } else if (link.phase != LinkPhase::kOpen) {
      if (now_ >= link.accept_time + kHelloTimeout)
        fail_link(link, absl::UnavailableError("the link is unused"));
      wake_by(link.accept_time + kHelloTimeout);
    }
    const auto is_report_owed = [&] { return link.dependency_bound_lsn > connection.get_sent_flush_lsn(); };
    const bool has_messages = !connection.get_batch().empty();
    if (has_messages) link.dependency_bound_lsn = commit_lsn;
    if (link.error.ok() && (has_messages || connection.has_pending_output() ||
                            (is_report_owed() && now_ >= link.send_time + kFlushReportDelay))) {
      link.send_time = now_;
      fail_link(link, connection.flush(flush_lsn));
    }
    if (is_report_owed()) wake_by(link.send_time + kFlushReportDelay);
    if (!link.error.ok()) wake_by(now_);
    if (link.is_awaiting_writable != connection.has_pending_output()) {
      link.is_awaiting_writable = connection.has_pending_output();
      poller_.set_events(descriptor, {Poller::Kind::kLink, static_cast<uint32_t>(descriptor)},
                         link.is_awaiting_writable ? EPOLLIN | EPOLLOUT : EPOLLIN);
    }
  }
  std::erase_if(links_, [&](const auto& entry) {
    // The process that passed the socket may still have it open.
    if (!entry.second.error.ok()) poller_.remove_descriptor(entry.first);
    return !entry.second.error.ok();
  });
}

void Gateway::advance_drain() {
  const bool has_listener_backlog = !is_suspension_ && sessions_.extend_listener_windows();
  if (handover_phase_ == HandoverPhase::kNone) {
    Drain::Activity activity = sessions_.sample_activity();
    activity.has_immovable_session |= is_suspension_ && sessions_.get_status().active_session_count() > 0;
    activity.has_listener_backlog = has_listener_backlog;
    const Drain::Action action = drain_->choose_action(now_, activity);
    sessions_.set_paused(action == Drain::Action::kPause || action == Drain::Action::kHandOver);
    if (action == Drain::Action::kAbandon) {
      return finish_drain(activity.has_immovable_session
                              ? "a session has state that cannot move, such as a temporary table"
                              : "a long transaction is open");
    }
    if (action != Drain::Action::kHandOver) return;
    handover_phase_ = HandoverPhase::kFlushingNotifications;
    notification_deadline_ = now_ + kNotificationTimeout;
    session::block_notifications();
  }
  if (handover_phase_ == HandoverPhase::kFlushingNotifications) {
    if (!sessions_.flush_notifications() && now_ < notification_deadline_) return;
    abandon_all_sessions();
  }
  if (get_quorum_flush_lsn() < handover_lsn_) return;
  send_handover();
  finish_drain("");
}

void Gateway::abandon_all_sessions() {
  for (auto& [descriptor, link] : links_) {
    if (link.hello.is_agent() || link.phase == LinkPhase::kAwaitingHello || link.phase == LinkPhase::kRefused)
      continue;
    if (link.phase == LinkPhase::kRetiringLinks)
      fail_link(link, absl::UnavailableError("a handover has begun"));
    const std::vector<uint64_t> keys = sessions_.abandon_sessions(link.hello.link_id(), /*is_handover=*/true);
    link.handover.emplace().mutable_interrupted_session_keys()->Assign(keys.begin(), keys.end());
    link.handover->set_is_suspension(is_suspension_);
    link.phase = LinkPhase::kRefused;
    link.accept_time = now_;
  }
  session::record_listener_handover();
  handover_phase_ = HandoverPhase::kFlushingWal;
  handover_lsn_ = get_latest_commit_lsn();
}

void Gateway::send_handover() {
  handover_phase_ = HandoverPhase::kDone;
  handover_deadline_ = now_ + kAgentLeaseDuration;
  set_sessions_handed_over(true);
  for (auto& [descriptor, link] : links_) {
    if (const auto handover = std::exchange(link.handover, std::nullopt)) {
      link::append_protobuf(link.connection.get_batch(), MessageType::kHandover, 0, *handover);
    }
  }
}

void Gateway::limit_handover_time() {
  if (now_ < handover_deadline_) return wake_by(handover_deadline_);
  handover_deadline_ = now_ + kLeaseRenewalInterval;
  if (try_withdraw_handover()) resume_sessions();
  wake_by(handover_deadline_);
}

void Gateway::finish_drain(const std::string& error) {
  drain_.reset();
  proto::link::GatewayStatus status = sessions_.get_status();
  status.set_error(error);
  for (auto& [descriptor, link] : links_) {
    if (std::exchange(link.is_awaiting_drain, false)) {
      link::append_protobuf(link.connection.get_batch(), MessageType::kGatewayStatus, 0, status);
    }
  }
}

void Gateway::resume_sessions() {
  finish_drain("the drain was canceled");
  handover_phase_ = HandoverPhase::kNone;
  set_sessions_handed_over(false);
  session::unblock_notifications();
  sessions_.set_paused(false);
  for (auto& [descriptor, link] : links_) {
    if (link.handover) fail_link(link, absl::UnavailableError("the handover was canceled"));
  }
}

}  // namespace baton::compute::gateway
