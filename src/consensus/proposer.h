#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/background_rate.h"
#include "common/ids.h"
#include "common/units.h"
#include "consensus/quorum.h"

namespace baton::consensus {

struct ProposerOptions {
  Duration heartbeat_interval = 100ms;
  /// How long an awaited commit position waits for an append to carry it before an early heartbeat does.
  Duration commit_notification_delay = 1ms;
  /// Delay after a refused AttachRequest.
  Duration attach_retry_delay = 100ms;
  /// An unanswered AttachRequest, or WAL that a responsive keeper has not flushed, is resent after this.
  Duration retransmission_timeout = 1s;
  /// A writer that no quorum has answered for this long sends heartbeats only this often. The keepers
  /// that still hear it then report it as silent, so that a candidate with a quorum can replace it.
  Duration isolation_timeout = 2500ms;
  /// A backlog is split at declared boundaries about this far apart.
  uint64_t frame_size_bytes = 128 * kKiB;
  /// Limit on sent but unacknowledged WAL, per keeper.
  uint64_t window_size_bytes = 16 * kMiB;
  /// The limit while a keeper is sent WAL that is already committed. A full window of that backlog would
  /// occupy the writer's thread and its link, ahead of the appends that commits wait for.
  uint64_t catch_up_window_size_bytes = kMiB;
};

/// Replicates the log of an elected term and computes its commit position. It works on LSN ranges: the
/// driver owns the bytes, the connections and the clock. Appends and acknowledgements allocate nothing.
///
/// The driver keeps one connection to each keeper for which is_in_configuration holds and reports its
/// events in stream order. After any event, and at get_next_deadline, it sends for each keeper what
/// take_attach_request returns, then what take_append returns until that is nullopt.
///
/// Invariant: every byte below get_commit_lsn is flushed on a quorum that has installed this term's
/// history and reached the term's start LSN.
class Proposer {
 public:
  /// `message` with the WAL of [start_lsn, end_lsn) as its payload; an empty range is a heartbeat.
  /// `message` is valid until the next take_append.
  struct Append {
    const proto::Append* message = nullptr;
    Lsn start_lsn;
    Lsn end_lsn;
  };

  /// The last entry of `attach.history` is this term's. The driver's WAL begins at `end_lsn`; keepers
  /// copy what they lack below it from their peers. `commit_lsn` is a position known to be committed.
  Proposer(proto::AttachRequest attach, Lsn end_lsn, Lsn commit_lsn, ProposerOptions options = {});

  /// A keeper's index never changes. The count grows when a configuration adds a keeper or changes an
  /// address, which any handler of a LogState and update_configuration may cause.
  [[nodiscard]] size_t get_keeper_count() const { return keepers_.size(); }
  [[nodiscard]] const proto::NodeAddress& get_keeper(size_t index) const { return keepers_[index].node; }
  [[nodiscard]] bool is_in_configuration(size_t index) const { return keepers_[index].is_in_configuration; }

  /// Messages can be queued to the keeper from now on; the connection need not be established yet.
  void handle_connect(size_t index);
  /// No event of the closed connection may be reported afterwards.
  void handle_disconnect(size_t index);
  /// May be reported later than notifications that followed the reply in the stream.
  void handle_attach_reply(size_t index, const proto::LogState& state, TimePoint now);
  void handle_attach_error(size_t index, TimePoint now);
  void handle_state_notification(size_t index, const proto::LogState& state);
  void handle_ack(size_t index, const proto::AppendAck& ack, TimePoint now);

  /// Declares that the driver has the WAL up to `boundary_lsn`, a record end or a page boundary. Frames
  /// end only at declared positions, so consecutive ones must be at most 16 MiB apart.
  void extend_log(Lsn boundary_lsn);
  /// Declares that the driver can no longer send WAL below `lsn`, which must be committed.
  void set_retained_lsn(Lsn lsn);
  /// Adopts `configuration` if it is newer.
  void update_configuration(const proto::Configuration& configuration);
  /// Attaches to every keeper again with a new description of this term's writer.
  void set_writer(const proto::Writer& writer);
  /// While false, a new commit position waits for the next append or regular heartbeat. Initially true.
  void set_commit_awaited(bool is_awaited) { is_commit_awaited_ = is_awaited; }
  void set_has_bulk_writer(bool has_bulk_writer) { append_.set_has_bulk_writer(has_bulk_writer); }
  void waive_clean_stop() { append_.set_has_waived_clean_stop(true); }

  /// Returns the request to send to the keeper now, or null.
  [[nodiscard]] const proto::AttachRequest* take_attach_request(size_t index, TimePoint now);
  /// Returns the next notification to send to the keeper. A driver whose output buffer for that keeper
  /// is full skips the call.
  [[nodiscard]] std::optional<Append> take_append(size_t index, TimePoint now);
  /// Returns when a heartbeat or an AttachRequest is next due for the keeper, or for any keeper.
  [[nodiscard]] TimePoint get_next_deadline(size_t index) const;
  [[nodiscard]] TimePoint get_next_deadline() const;

  /// Never decreases.
  [[nodiscard]] Lsn get_commit_lsn() const { return commit_lsn_; }
  [[nodiscard]] Lsn get_end_lsn() const { return end_lsn_; }
  [[nodiscard]] Term get_term() const { return Term(attach_.writer().term()); }
  [[nodiscard]] const proto::AttachRequest& get_attach_request() const { return attach_; }
  /// Whether this term can never commit again. Once true it stays true.
  [[nodiscard]] bool is_fenced() const { return is_fenced_; }
  /// Whether a quorum has stored the writer's current phase and has answered at or after `since`.
  [[nodiscard]] bool is_attached_to_quorum(TimePoint since = TimePoint::min()) const;
  [[nodiscard]] bool is_commit_lsn_sent_to_quorum() const;
  /// Whether an attached keeper has the log up to the term's start LSN, so that the others can copy it.
  [[nodiscard]] bool is_tail_available() const;
  /// Returns whether keepers that lack the inherited tail, and have answered since `since`, form a quorum.
  [[nodiscard]] bool has_quorum_without_tail(TimePoint since) const;
  /// Returns nullopt unless the keeper is attached.
  [[nodiscard]] std::optional<Lsn> find_flush_lsn(size_t index) const {
    const Keeper& keeper = keepers_[index];
    return keeper.is_in_configuration && keeper.stream.is_attached ? std::optional(keeper.stream.flush_lsn)
                                                                   : std::nullopt;
  }
  /// Returns the sum of the keepers' positions, which changes while any of them catches up.
  [[nodiscard]] uint64_t sum_flush_lsns() const;
  /// Whether the whole log is committed and flushed on every keeper, so that none of it will be resent.
  [[nodiscard]] bool is_flushed_on_all_keepers() const;
  /// Combines the keepers' reports: the greatest ingested_lsn, any has_replica, the oldest replica_xmin, and
  /// the quota_usage of the least loaded quorum.
  [[nodiscard]] proto::LogPressure get_pressure() const;

 private:
  /// What is known through one connection.
  struct Stream {
    bool is_connected = false;
    bool is_attached = false;
    /// A new connection is tried again, because a keeper can lose a minority's vote with its disk.
    bool has_higher_term = false;
    bool has_state_notification = false;
    /// The cached result of QuorumView::find_eligible_state.
    bool is_eligible = false;
    TimePoint attach_time = TimePoint::min();
    TimePoint send_time = TimePoint::min();
    TimePoint receive_time = TimePoint::min();
    /// When flush_lsn last advanced or sent_lsn last left it.
    TimePoint progress_time = TimePoint::min();
    Lsn sent_lsn;
    Lsn sent_commit_lsn;
    Lsn flush_lsn;
    /// The position of the last retransmission. Each dropped frame reports the same gap.
    std::optional<Lsn> gap_lsn;
    proto::LogPressure pressure;
  };
  struct Keeper {
    proto::NodeAddress node;
    bool is_in_configuration = false;
    bool has_higher_term = false;
    Stream stream;
  };

  [[nodiscard]] const Keeper& find_keeper(const std::string& keeper_id) const;
  [[nodiscard]] Lsn find_frame_end(const Stream& stream) const;
  void update_isolation(TimePoint now);
  void record_state(size_t index, const proto::LogState& state);
  void apply_configuration();
  void detach_all_streams();
  void update_fencing();
  /// Completes the timed commit, or starts timing the WAL up to `sent_lsn`, and updates the verdict in
  /// append_.
  void track_congestion(Lsn sent_lsn, TimePoint now);
  void advance_commit_lsn();

  ProposerOptions options_;
  proto::AttachRequest attach_;
  proto::Append append_;
  QuorumView view_;
  std::vector<Keeper> keepers_;
  Lsn term_start_lsn_;
  Lsn retained_lsn_;
  Lsn end_lsn_;
  Lsn commit_lsn_;
  /// Declared boundaries above retained_lsn_, at least frame_size_bytes apart.
  std::vector<Lsn> split_lsns_;
  /// When the first message left that no quorum has answered yet.
  std::optional<TimePoint> unanswered_time_;
  /// One commit at a time is timed: its end, and when it was first sent.
  std::optional<std::pair<Lsn, TimePoint>> timed_commit_;
  CongestionDetector congestion_detector_;
  bool is_commit_awaited_ = true;
  bool is_isolated_ = false;
  bool is_fenced_ = false;
};

}  // namespace baton::consensus
