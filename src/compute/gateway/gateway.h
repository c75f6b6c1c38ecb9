#pragma once

#include <map>
#include <set>

#include "compute/gateway/drain.h"
#include "compute/gateway/polling.h"
#include "compute/gateway/session_table.h"

namespace baton::compute::gateway {

/// The event loop of the gateway process. It owns the links and handles what concerns a whole link.
class Gateway {
 public:
  explicit Gateway(Scheduler::Limits limits);

  /// Waits for work and does it. A signal handler that calls wake_gateway() ends the wait.
  void run_iteration();

 private:
  enum class LinkPhase : uint8_t { kAwaitingHello, kRetiringLinks, kOpen, kRefused };

  struct Link {
    link::Connection connection;
    TimePoint accept_time;
    LinkPhase phase = LinkPhase::kAwaitingHello;
    proto::link::Hello hello;
    /// Set once the requests of the retired links have ended.
    std::optional<Lsn> retired_end_lsn;
    /// The sessions that it does not cover.
    std::vector<uint64_t> remaining_session_keys;
    /// An upper bound of the dependencies of the replies that were sent.
    Lsn dependency_bound_lsn;
    TimePoint send_time;
    /// When the proxy counts as frozen, unless it sends more.
    std::optional<TimePoint> silence_deadline;
    bool is_awaiting_writable = false;
    bool is_awaiting_drain = false;
    /// Awaits the flush of the WAL.
    std::optional<proto::link::Handover> handover;
    /// The link is closed at the end of the iteration.
    Status error;
  };

  /// The steps of a drain that has found its moment.
  enum class HandoverPhase : uint8_t { kNone, kFlushingNotifications, kFlushingWal, kDone };

  std::span<const epoll_event> wait_for_events();
  void read_mailbox();
  void accept_link(FileDescriptor socket);
  Status read_link(Link& link);
  Status handle_message(Link& link, const link::Message& message);
  Status handle_hello(Link& link, const link::Message& message);
  /// Does nothing if `error` is OK.
  void fail_link(Link& link, Status error);
  void finish_retirement(Link& link);
  void check_silence(Link& link);
  void flush_links();

  void advance_drain();
  void abandon_all_sessions();
  void send_handover();
  /// Resumes the sessions if the agent has followed the handover with neither a stop nor a resumption.
  void limit_handover_time();
  void finish_drain(const std::string& error);
  void resume_sessions();

  void wake_by(TimePoint time) { wake_time_ = std::min(wake_time_, time); }

  Poller poller_;
  SessionTable sessions_;
  /// By descriptor.
  std::map<int, Link> links_;
  std::set<uint64_t> retired_link_ids_;
  TimePoint now_;
  TimePoint wake_time_;

  PollingPolicy polling_policy_;
  uint64_t received_message_count_ = 0;
  TimePoint polling_end_time_;

  std::optional<Drain> drain_;
  /// Of the latest drain.
  bool is_suspension_ = false;
  HandoverPhase handover_phase_ = HandoverPhase::kNone;
  TimePoint notification_deadline_;
  TimePoint handover_deadline_;
  Lsn handover_lsn_;
};

}  // namespace baton::compute::gateway
