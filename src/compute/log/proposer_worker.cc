#include "compute/log/proposer_worker.h"

#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "common/scheduling.h"
#include "compute/log/backpressure.h"
#include "compute/log/batch_pacer.h"
#include "compute/log/bulk_window.h"
#include "compute/log/keeper_listener.h"
#include "compute/log/lease_monitor.h"
#include "compute/log/quorum_flush.h"
#include "compute/log/replica_feedback.h"
#include "compute/log/transaction_time.h"
#include "compute/log/unlogged_creations.h"
#include "compute/log/wal_ring.h"
#include "compute/spec.h"
#include "consensus/proposer.h"

#include "compute/postgres_api.h"

extern "C" {
#include "postmaster/bgworker.h"
#include "postmaster/interrupt.h"
#include "postmaster/postmaster.h"
#include "storage/pmsignal.h"
}

namespace baton::compute {
namespace {

/// How far a keeper may fall behind before it has to copy from its peers: 0.8 s at 40 MB/s.
constexpr size_t kRingCapacityBytes = 32 * kMiB;
/// Leaves at least half of the ring to committed WAL that the slowest keeper lacks.
constexpr size_t kMaxUncommittedBytes = kRingCapacityBytes / 2;
/// Keepers answer every heartbeat. A new connection avoids TCP's backoff after a partition.
constexpr Duration kKeeperTimeout = 3s;
constexpr Duration kPressureInterval = 10ms;
/// Commit positions are announced promptly for at least this long after a page request.
constexpr Duration kPageRequestInterval = 200ms;
constexpr uint64_t kAttachRequestId = 1;

/// The postmaster treats this exit status as a crash and, with restart_after_crash off, stops everything.
[[noreturn]] void terminate_compute() { _exit(2); }

/// Drives consensus::Proposer. It never inserts WAL and never waits for a lock, because any lock holder
/// may be waiting for it.
class ProposerWorker final : KeeperListener {
 public:
  explicit ProposerWorker(const proto::ComputeSpec& spec)
      : start_lsn_(spec.start_lsn()),
        published_commit_lsn_(start_lsn_),
        ring_(start_lsn_, kRingCapacityBytes),
        proposer_(spec.attach(), start_lsn_, start_lsn_),
        connections_(this, get_credential, kKeeperTimeout) {
    connections_.add_wake_source(get_proposer_wake_descriptor());
    connections_.add_wake_source(postmaster_alive_fds[POSTMASTER_FD_WATCH]);
    proposer_.update_configuration(spec.keepers());
    pacer_.record_commit(start_lsn_, Clock::now());
    update_clock_offset();
  }

  [[noreturn]] void run() {
    while (true) {
      handle_signals();
      exit_if_fenced();
      const TimePoint now = Clock::now();
      publish_commits(now);
      exit_if_lease_has_expired(now);
      if (now >= pacer_.get_next_batch_time()) copy_inserted_wal(now);
      update_commit_demand(now);
      const TimePoint deadline = send_messages(now);
      if (now >= pressure_time_) apply_pressure(now);
      wait_for_events(deadline);
    }
  }

 private:
  void handle_connect(size_t index) override { proposer_.handle_connect(index); }
  void handle_disconnect(size_t index) override { proposer_.handle_disconnect(index); }

  Status handle_frame(size_t index, const rpc::Frame& frame, TimePoint now) override {
    if (frame.holds<proto::AppendAck>()) [[likely]] {
      RETURN_IF_ERROR(frame.parse(ack_));
      proposer_.handle_ack(index, ack_, now);
      if (const Lsn lsn(ack_.no_unlogged_relations_lsn()); lsn != Lsn()) handle_waiver_request(lsn);
    } else if (frame.kind == rpc::FrameKind::kError) {
      proposer_.handle_attach_error(index, now);
    } else {
      proto::LogState state;
      RETURN_IF_ERROR(frame.parse(state));
      if (frame.kind == rpc::FrameKind::kReply) {
        proposer_.handle_attach_reply(index, state, now);
      } else {
        proposer_.handle_state_notification(index, state);
      }
    }
    return OkStatus();
  }

  void wait_for_events(TimePoint deadline) {
    set_proposer_sleeping(true);
    if (get_copy_limit() > ring_.get_end_lsn()) {
      // Backends that commit before the next batch is due need no system call.
      set_proposer_sleeping(false);
      deadline = std::min(deadline, pacer_.get_next_batch_time());
    }
    const TimePoint now = Clock::now();
    connections_.poll(std::max(deadline, now) - now);
    set_proposer_sleeping(false);
  }

  void handle_signals() {
    if (!PostmasterIsAlive()) terminate_compute();
    if (ShutdownRequestPending) {
      // A shutdown checkpoint would wait for this process, which the postmaster stops first.
      kill(PostmasterPid, SIGQUIT);
      terminate_compute();
    }
    if (ConfigReloadPending) {
      ConfigReloadPending = false;
      ProcessConfigFile(PGC_SIGHUP);
      proposer_.update_configuration(get_spec().keepers());
      update_clock_offset();
    }
  }

  void exit_if_fenced() const {
    if (!proposer_.is_fenced()) return;
    ereport(LOG, errmsg("terminating: term %s is fenced at commit_lsn %s",
                        to_string(proposer_.get_term()).c_str(), to_string(published_commit_lsn_).c_str()));
    terminate_compute();
  }

  void exit_if_lease_has_expired(TimePoint now) {
    if (!lease_monitor_.has_lease_expired(now, published_commit_lsn_, proposer_.is_attached_to_quorum()))
      return;
    ereport(LOG, errmsg("terminating: term %s serves no client, and its agent does not respond",
                        to_string(proposer_.get_term()).c_str()));
    terminate_compute();
  }

  void exit_if_waiver_is_violated() const {
    if (!waived_creation_lsn_ || get_unlogged_creation_lsn() == *waived_creation_lsn_) return;
    ereport(LOG,
            errmsg("terminating: term %s has waived its clean stop, so it cannot commit an unlogged relation",
                   to_string(proposer_.get_term()).c_str()));
    terminate_compute();
  }

  /// Answers a proto::WaiveCleanStopRequest.
  void handle_waiver_request(Lsn no_unlogged_relations_lsn) {
    const Lsn creation_lsn = get_unlogged_creation_lsn();
    if (waived_creation_lsn_ || creation_lsn > no_unlogged_relations_lsn) return;
    waived_creation_lsn_ = creation_lsn;
    proposer_.waive_clean_stop();
  }

  void publish_commits(TimePoint now) {
    const Lsn commit_lsn = proposer_.get_commit_lsn();
    if (commit_lsn == published_commit_lsn_) return;
    BATON_CHECK(commit_lsn <= ring_.get_end_lsn(), "commit_lsn={} end_lsn={}", commit_lsn,
                ring_.get_end_lsn());
    published_commit_lsn_ = commit_lsn;
    publish_commit_lsn(commit_lsn);
    if (take_small_transaction_flag()) pacer_.record_small_transaction(now);
    pacer_.record_commit(commit_lsn, now);
    set_bulk_window(pacer_.get_bulk_window_bytes());
  }

  /// Returns a record end or a page boundary.
  [[nodiscard]] Lsn get_copy_limit() const {
    const Lsn window_end_lsn(TYPEALIGN_DOWN(XLOG_BLCKSZ, published_commit_lsn_.value + kMaxUncommittedBytes));
    return std::min(Lsn(XLogGetInsertResult()), window_end_lsn);
  }

  void copy_inserted_wal(TimePoint now) {
    const Lsn limit = get_copy_limit();
    if (limit <= ring_.get_end_lsn()) return;
    // This follows the read of `limit`, so that it covers every commit record below it.
    exit_if_waiver_is_violated();
    if (ring_.get_end_lsn() == start_lsn_) {
      const Lsn server_start_lsn(GetXLogWriteRecPtr());
      BATON_CHECK(server_start_lsn == start_lsn_, "the server starts at {}, but the spec has start_lsn={}",
                  server_start_lsn, start_lsn_);
    }
    if (proposer_.is_flushed_on_all_keepers()) ring_.clear();
    publish_batch(limit);
    pacer_.record_batch(limit, now);
    for (Lsn lsn = ring_.get_end_lsn(); lsn < limit; lsn = ring_.get_end_lsn()) {
      const size_t size_bytes = std::min<size_t>(limit - lsn, XLOG_BLCKSZ - lsn.value % XLOG_BLCKSZ);
      ring_.append({XLogGetUnflushedBytes(lsn.value), size_bytes});
      proposer_.extend_log(ring_.get_end_lsn());
    }
    proposer_.set_retained_lsn(ring_.get_start_lsn());
  }

  /// Announcing a commit position that no reader awaits would double a lightly loaded tenant's messages.
  void update_commit_demand(TimePoint now) {
    if (now >= page_request_check_time_) {
      page_request_check_time_ = now + kPageRequestInterval;
      had_page_request_ = clear_page_request();
    }
    proposer_.set_commit_awaited(has_replica_ || has_bulk_writer_ || had_page_request_ || has_page_request());
  }

  /// Returns when the next message or connection attempt is due.
  TimePoint send_messages(TimePoint now) {
    const size_t keeper_count = proposer_.get_keeper_count();
    for (size_t index = 0; index < keeper_count; ++index) {
      connections_.set_node(index,
                            proposer_.is_in_configuration(index) ? &proposer_.get_keeper(index) : nullptr);
    }
    connections_.connect_nodes(now);
    for (size_t index = 0; index < keeper_count; ++index) queue_messages(index, now);
    connections_.flush_all();

    TimePoint deadline = connections_.connect_nodes(now);
    for (size_t index = 0; index < keeper_count; ++index) {
      if (connections_.find_writable_channel(index) == nullptr) continue;
      deadline = std::min(deadline, proposer_.get_next_deadline(index));
    }
    return deadline;
  }

  void queue_messages(size_t index, TimePoint now) {
    while (rpc::Channel* channel = connections_.find_writable_channel(index)) {
      if (const proto::AttachRequest* request = proposer_.take_attach_request(index, now)) {
        channel->queue_request(kAttachRequestId, *request);
      }
      const std::optional<consensus::Proposer::Append> append = proposer_.take_append(index, now);
      if (!append) return;
      const auto [first_piece, second_piece] = ring_.read(append->start_lsn, append->end_lsn);
      channel->queue_notification(*append->message, {first_piece, second_piece});
    }
  }

  void apply_pressure(TimePoint now) {
    if (!proposer_.is_attached_to_quorum()) return suspend_replica_feedback();
    pressure_time_ = now + kPressureInterval;
    const proto::LogPressure pressure = proposer_.get_pressure();
    update_backpressure(published_commit_lsn_, pressure, now);
    has_bulk_writer_ = has_recent_bulk_write(now);
    proposer_.set_has_bulk_writer(has_bulk_writer_);
    apply_replica_xmin(pressure.replica_xmin());
    has_replica_ = pressure.has_replica();
  }

  const Lsn start_lsn_;
  Lsn published_commit_lsn_;
  TimePoint pressure_time_;
  TimePoint page_request_check_time_;
  bool had_page_request_ = false;
  bool has_replica_ = false;
  /// Its ingest window advances only as fast as the page servers learn of commits.
  bool has_bulk_writer_ = false;
  /// The value of get_unlogged_creation_lsn when this term waived its clean stop.
  std::optional<Lsn> waived_creation_lsn_;
  WalRing ring_;
  BatchPacer pacer_;
  LeaseMonitor lease_monitor_;
  consensus::Proposer proposer_;
  rpc::ChannelSet connections_;
  proto::AppendAck ack_;
};

void handle_signal(int signal_number) {
  (signal_number == SIGHUP ? ConfigReloadPending : ShutdownRequestPending) = true;
  wake_proposer();
}

}  // namespace

extern "C" PGDLLEXPORT void baton_run_proposer(Datum /*argument*/) {
  before_shmem_exit([](int, Datum) { terminate_compute(); }, 0);
  pqsignal(SIGHUP, handle_signal);
  pqsignal(SIGTERM, handle_signal);
  BackgroundWorkerUnblockSignals();
  request_short_time_slice();
  (new ProposerWorker(get_spec()))->run();
}

void register_proposer_worker() {
  init_transaction_time();
  BackgroundWorker worker = {
      .bgw_name = "baton proposer",
      .bgw_type = "baton proposer",
      .bgw_flags = BGWORKER_SHMEM_ACCESS,
      .bgw_start_time = BgWorkerStart_PostmasterStart,
      .bgw_restart_time = BGW_NEVER_RESTART,
      .bgw_library_name = "baton",
      .bgw_function_name = "baton_run_proposer",
  };
  RegisterBackgroundWorker(&worker);
}

}  // namespace baton::compute
