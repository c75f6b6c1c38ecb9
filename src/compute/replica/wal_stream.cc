#include "compute/replica/wal_stream.h"

#include <sys/timerfd.h>
#include <unistd.h>

#include <algorithm>

#include "compute/replica/replay_progress.h"
#include "compute/spec.h"
#include "consensus/quorum.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/transam.h"
#include "access/xlogrecovery.h"
#include "replication/walreceiver.h"
#include "storage/procarray.h"
}

namespace baton::compute {
namespace {

constexpr uint32_t kMaxReplyBytes = 4 * kMiB;
/// Bounds the lag behind a keeper that is cut off from the writer.
constexpr Duration kKeeperWait = 250ms;
constexpr Duration kReplyTimeout = kKeeperWait + 250ms;
constexpr Duration kRetryDelay = 20ms;
/// Bounds the local WAL files while replay is paused or slow.
constexpr uint64_t kMaxUnreplayedBytes = 256 * kMiB;
constexpr Duration kProgressCheckInterval = 100ms;
constexpr Duration kProgressRepeatInterval = 1s;
constexpr uint64_t kReadRequestId = 1;

/// Returns the oldest xmin of this replica's snapshots, with its epoch; 0 without feedback.
uint64_t get_feedback_xmin() {
  if (!hot_standby_feedback || !HotStandbyActive()) return 0;
  TransactionId xmin = InvalidTransactionId;
  TransactionId catalog_xmin = InvalidTransactionId;
  GetReplicationHorizons(&xmin, &catalog_xmin);
  if (!TransactionIdIsNormal(xmin)) return 0;
  const FullTransactionId next_xid = ReadNextFullTransactionId();
  return next_xid.value - static_cast<uint32_t>(XidFromFullTransactionId(next_xid) - xmin);
}

[[noreturn]] void stop_replica(const std::string& cause) {
  ereport(LOG, errmsg("stopping the replica: %s", cause.c_str()));
  // The postmaster would restart this process after any status below 2.
  _exit(2);
}

}  // namespace

WalStream::WalStream(Lsn start_lsn)
    : connections_(this, get_credential, Duration::max()),
      timer_(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK)),
      end_lsn_(start_lsn) {
  connections_.add_wake_source(timer_.get());
  set_timer(0ms);
}

Lsn WalStream::read(std::string& output) {
  const Lsn start_lsn = end_lsn_;
  if (spec_version_ != get_spec_version()) apply_spec();
  output_ = &output;
  connections_.poll(0ms);

  const TimePoint now = Clock::now();
  exit_if_stalled(now);
  const TimePoint deadline =
      std::min({connections_.connect_nodes(now), request_wal(now), report_progress(now)});
  connections_.flush_all();
  if (timer_deadline_ <= now || deadline < timer_deadline_) {
    timer_deadline_ = deadline;
    set_timer(deadline - now);
  }
  return start_lsn;
}

void WalStream::handle_disconnect(size_t index) {
  requested_lsns_[index].reset();
  if (index == keeper_index_) switch_keeper(TimePoint());
}

Status WalStream::handle_frame(size_t index, const rpc::Frame& frame, TimePoint now) {
  if (frame.request_id != kReadRequestId) return OkStatus();
  if (std::exchange(requested_lsns_[index], std::nullopt) != end_lsn_) return OkStatus();
  proto::ReadWalReply reply;
  if (const Status status = frame.parse(reply); !status.ok()) {
    handle_read_error(index, status, now);
  } else if (!frame.payload.empty()) {
    output_->append(frame.payload);
    end_lsn_ = end_lsn_ + frame.payload.size();
    commit_lsn_ = std::max(commit_lsn_, Lsn(reply.commit_lsn()));
    is_error_logged_ = false;
    not_found_indexes_.clear();
    confirming_keeper_ids_.clear();
    reply_time_ = now;
    keeper_index_ = index;
    request_time_ = now;
    const bool is_keeper_behind =
        frame.payload.size() < kMaxReplyBytes / 8 && reply.commit_lsn() > end_lsn_.value + kMaxReplyBytes;
    if (is_keeper_behind) switch_keeper(now);
  } else {
    handle_empty_reply(index, now);
  }
  return OkStatus();
}

void WalStream::handle_empty_reply(size_t index, TimePoint now) {
  if (index == keeper_index_) switch_keeper(now + 1ms);
  // A minority can be cut off from the writer together with this replica.
  const std::vector<proto::NodeAddress> keepers = consensus::list_keepers(get_spec().keepers());
  if (index < keepers.size()) confirming_keeper_ids_.insert(keepers[index].id());
  const auto has_confirmed = [this](const std::string& id) { return confirming_keeper_ids_.contains(id); };
  if (!consensus::has_quorum(get_spec().keepers(), has_confirmed)) return;
  confirming_keeper_ids_.clear();
  reply_time_ = now;
}

void WalStream::handle_read_error(size_t index, const Status& error, TimePoint now) {
  if (!std::exchange(is_error_logged_, true)) {
    ereport(LOG, errmsg("cannot read WAL at %s from a keeper: %s", to_string(end_lsn_).c_str(),
                        std::string(error.message()).c_str()));
  }
  if (absl::IsNotFound(error)) not_found_indexes_.insert(index);
  // One keeper's answer is not enough, since a keeper that has left the configuration answers the same.
  if (std::cmp_greater(2 * not_found_indexes_.size(), get_spec().keepers().members_size())) {
    stop_replica(fmt::format("the WAL at {} no longer exists", end_lsn_));
  }
  if (index == keeper_index_) switch_keeper(now + kRetryDelay);
}

void WalStream::apply_spec() {
  not_found_indexes_.clear();
  spec_version_ = get_spec_version();
  const std::vector<proto::NodeAddress> keepers = consensus::list_keepers(get_spec().keepers());
  requested_lsns_.resize(std::max(requested_lsns_.size(), keepers.size()));
  for (size_t index = 0; index < requested_lsns_.size(); ++index) {
    connections_.set_node(index, index < keepers.size() ? &keepers[index] : nullptr);
  }
}

/// The reported position keeps page servers from expiring history, and the xmin keeps vacuum from pruning.
void WalStream::exit_if_stalled(TimePoint now) {
  // Without a quorum, this replica cannot tell how far it is behind.
  if (now - reply_time_ > get_max_replay_lag() + kReplyTimeout * std::ssize(requested_lsns_))
    stop_replica(fmt::format("no quorum of keepers has answered within baton.max_replay_lag={}s",
                             get_max_replay_lag() / 1s));
  if (get_replayed_lsn() >= lag_sample_lsn_) {
    lag_sample_lsn_ = commit_lsn_;
    lag_sample_time_ = now;
  } else if (now - lag_sample_time_ > get_max_replay_lag()) {
    stop_replica(fmt::format("replay is at {} and has not reached {} within baton.max_replay_lag={}s",
                             get_replayed_lsn(), lag_sample_lsn_, get_max_replay_lag() / 1s));
  }
}

TimePoint WalStream::request_wal(TimePoint now) {
  if (now < request_time_) return request_time_;
  // Replay begins only once the checkpoint record has arrived, however far it is from the redo pointer.
  const Lsn replayed_lsn = get_replayed_lsn();
  if (replayed_lsn != Lsn() && end_lsn_ > replayed_lsn + kMaxUnreplayedBytes) return now + kRetryDelay;

  for (size_t attempt = 0; attempt < requested_lsns_.size(); ++attempt, switch_keeper(now)) {
    rpc::Channel* channel = connections_.find_writable_channel(keeper_index_);
    if (channel == nullptr || requested_lsns_[keeper_index_]) continue;
    proto::ReadWalRequest request;
    request.set_timeline(get_spec().timeline());
    request.set_start_lsn(end_lsn_.value);
    request.set_max_bytes(kMaxReplyBytes);
    request.set_wait_ms(to_milliseconds(kKeeperWait));
    channel->queue_request(kReadRequestId, request);
    requested_lsns_[keeper_index_] = end_lsn_;
    return request_time_ = now + kReplyTimeout;
  }
  return request_time_ = now + kRetryDelay;
}

TimePoint WalStream::report_progress(TimePoint now) {
  if (now < progress_check_time_) return progress_check_time_;
  progress_check_time_ = now + kProgressCheckInterval;
  const uint64_t applied_lsn = std::max(GetXLogReplayRecPtr(nullptr), get_spec().start_lsn());
  const uint64_t xmin = get_feedback_xmin();
  const bool has_changed =
      applied_lsn != reported_progress_.applied_lsn() || xmin != reported_progress_.replica_xmin();
  if (!has_changed && now < progress_send_time_) return progress_check_time_;

  progress_send_time_ = now + kProgressRepeatInterval;
  reported_progress_.set_timeline(get_spec().timeline());
  reported_progress_.set_reader_id(get_spec().compute_id());
  reported_progress_.set_is_replica(true);
  reported_progress_.set_applied_lsn(applied_lsn);
  // A successor replays from a checkpoint, and must not need object storage for that.
  reported_progress_.set_restart_lsn(std::min(applied_lsn, GetRedoRecPtr()));
  reported_progress_.set_replica_xmin(xmin);
  for (size_t index = 0; index < connections_.get_node_count(); ++index) {
    if (rpc::Channel* channel = connections_.find_writable_channel(index)) {
      channel->queue_notification(reported_progress_);
    }
  }
  return progress_check_time_;
}

void WalStream::switch_keeper(TimePoint request_time) {
  keeper_index_ = (keeper_index_ + 1) % requested_lsns_.size();
  request_time_ = request_time;
}

void WalStream::set_timer(Duration delay) {
  delay = std::max<Duration>(delay, 1ns);
  const itimerspec timer = {.it_value = {.tv_sec = delay / 1s, .tv_nsec = delay % 1s / 1ns}};
  timerfd_settime(timer_.get(), 0, &timer, nullptr);
}

}  // namespace baton::compute
