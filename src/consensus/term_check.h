#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <deque>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "common/ids.h"
#include "common/units.h"
#include "consensus/watch_table.h"

namespace baton::consensus {

/// For how long a keeper reports the syncs of a log after a ping has named it.
inline constexpr Duration kReportDuration = 20ms;

/// Returns whether `view` shows that the writer of `term` can never pass a term check again.
bool is_term_fenced(const QuorumView& view, Term term);

/// Proves that a primary had not been replaced when a client's request arrived, which makes its reply
/// linearizable, and that the WAL on which the reply depends is committed. Performs no I/O and reads no
/// clock; time only decides when pings are sent.
///
/// The driver calls request_ticket after it has received client bytes, and holds whatever the compute
/// sends from then on until Primary::is_confirmed(ticket) and Primary::is_committed(dependency). It calls
/// poll after each batch of inputs and at the time that poll returns.
///
/// Invariant: a ticket is confirmed only if each keeper of a quorum answered a ping sent after
/// request_ticket, on a stream on which its latest earlier LogState is eligible and has no higher term.
/// Invariant: a position is committed only if the compute reported it, or each keeper of a quorum reported it
/// in the primary's term, on a stream on which its latest earlier LogState is eligible.
class TermCheck {
 public:
  /// The compute of one term of one timeline.
  class Primary {
   public:
    [[nodiscard]] TimelineId get_timeline() const { return timeline_; }
    [[nodiscard]] Term get_term() const { return term_; }
    [[nodiscard]] bool is_confirmed(uint64_t ticket) const { return ticket <= confirmed_ticket_; }
    /// Whether this term's WAL below `lsn` is on a quorum, so that every later term has it. True for 0.
    [[nodiscard]] bool is_committed(Lsn lsn) const { return lsn <= commit_lsn_; }
    /// Never decreases. A request that is sent from now on has no WAL record below this position.
    [[nodiscard]] Lsn get_commit_lsn() const { return commit_lsn_; }
    /// Whether a reply depends on WAL beyond get_commit_lsn, or a voter has reported such WAL.
    [[nodiscard]] bool has_uncommitted_wal() const;
    [[nodiscard]] const QuorumView& get_view() const { return *view_; }
    /// Once true, no further ticket is confirmed.
    [[nodiscard]] bool is_fenced() const { return is_fenced_; }

   private:
    friend class TermCheck;

    /// What one keeper has sent since its latest LogState.
    struct Affirmation {
      /// Its last answered ping when that LogState arrived. That answer does not affirm the state.
      uint64_t stale_ping_id = 0;
      std::optional<uint64_t> flush_lsn;
    };

    [[nodiscard]] bool awaits_ticket() const { return confirmed_ticket_ < requested_ticket_; }
    [[nodiscard]] bool awaits_commit() const { return commit_lsn_ < requested_commit_lsn_; }
    bool renew_reports(TimePoint now);

    TimelineId timeline_;
    Term term_;
    std::string zone_;
    const QuorumView* view_ = nullptr;
    /// A ticket is the identifier of the first ping that can confirm it.
    uint64_t requested_ticket_ = 0;
    uint64_t pinged_ticket_ = 0;
    uint64_t confirmed_ticket_ = 0;
    Lsn requested_commit_lsn_;
    Lsn commit_lsn_;
    /// When every voter is pinged unless pinged_ticket_ has been confirmed.
    TimePoint fallback_time_ = TimePoint::max();
    TimePoint ping_time_ = TimePoint::min();
    /// The start of the current renewal interval, requested_commit_lsn_ then, and its increases since.
    TimePoint renewal_time_ = TimePoint::min();
    Lsn renewal_lsn_;
    int64_t commit_request_count_ = 0;
    absl::btree_map<std::string, Affirmation> affirmations_;
    bool is_waiting_ = false;
    bool is_fenced_ = false;
  };

  /// No method may call back into the TermCheck.
  class Output {
   public:
    virtual ~Output() = default;
    /// Sends `request` if the keeper's stream is open; otherwise the driver opens the stream.
    virtual void send_watch(const std::string& keeper_id, const proto::WatchLogsRequest& request) = 0;
    /// Called only between handle_connect and handle_disconnect.
    virtual void send_ping(const std::string& keeper_id, const proto::Ping& ping) = 0;
    /// A further ticket of `primary` was confirmed, its commit position advanced toward a requested one, or
    /// it was fenced.
    virtual void report_progress(const Primary& primary) = 0;
  };

  explicit TermCheck(Output& output);
  TermCheck(const TermCheck&) = delete;

  /// Returns the existing primary, if any. The result is valid until remove_primary. `zone` is the
  /// compute's: a keeper there receives its WAL first, and is therefore preferred.
  Primary& add_primary(TimelineId timeline, Term term, const proto::Configuration& configuration,
                       std::string_view zone = {});
  void remove_primary(const Primary& primary);
  /// Adopts a newer configuration of a watched log, which its keepers cannot report if all of them have
  /// moved.
  void update_configuration(TimelineId timeline, const proto::Configuration& configuration);

  /// Tickets are positive and never decrease.
  uint64_t request_ticket(Primary& primary) {
    primary.requested_ticket_ = next_ping_id_;
    ++ticket_count_;
    start_waiting(primary);
    return next_ping_id_;
  }

  /// Makes report_progress follow each advance of the commit position until it has reached `lsn`.
  void request_commit(Primary& primary, Lsn lsn) {
    if (lsn <= std::max(primary.requested_commit_lsn_, primary.commit_lsn_)) return;
    primary.requested_commit_lsn_ = lsn;
    ++primary.commit_request_count_;
    start_waiting(primary);
  }
  /// Records a flush position that the compute of `primary` reported. It may call report_progress.
  void handle_commit_lsn(Primary& primary, Lsn lsn);

  /// The events of one keeper's stream, in stream order. handle_connect sends the initial watch request.
  void handle_connect(const std::string& keeper_id);
  void handle_state(const std::string& keeper_id, const proto::LogState& state);
  void handle_pong(const std::string& keeper_id, uint64_t ping_id, TimePoint now);
  void handle_position(const std::string& keeper_id, const proto::AppendAck& position);
  void handle_disconnect(const std::string& keeper_id);

  /// Sends the pings that are due: to the fastest quorum of each waiting primary, and to all of its
  /// voters once that quorum is late. Returns when to call again, or TimePoint::max().
  TimePoint poll(TimePoint now);
  /// Pings every connected keeper, which measures round-trip times, finds dead streams and keeps the commit
  /// positions of idle primaries recent.
  void ping_all_keepers(TimePoint now);

  /// Returns the voters that have not confirmed `ticket`.
  [[nodiscard]] std::vector<std::string> list_missing_keepers(const Primary& primary, uint64_t ticket) const;
  /// Tells which streams the driver keeps open, and their addresses.
  [[nodiscard]] const WatchTable& get_watch_table() const { return watch_table_; }

 private:
  struct SentPing {
    uint64_t id = 0;
    TimePoint send_time;
  };
  struct Stream {
    std::deque<SentPing> unanswered_pings;
    uint64_t answered_ping_id = 0;
    Duration round_trip_time{};
    bool is_selected = false;
    /// The next round's message.
    proto::Ping ping;

    void select(TimelineId timeline);
    [[nodiscard]] Duration estimate_delay(TimePoint now) const;
  };
  using Members = google::protobuf::RepeatedPtrField<proto::NodeAddress>;

  [[nodiscard]] std::optional<uint64_t> get_affirming_ping_id(const Primary& primary,
                                                              const std::string& keeper_id) const;
  void start_waiting(Primary& primary) {
    if (!primary.is_fenced_ && !std::exchange(primary.is_waiting_, true))
      waiting_primaries_.push_back(&primary);
  }
  [[nodiscard]] TimePoint get_next_ping_time(const Primary& primary) const;
  void handle_view_change(TimelineId timeline, const std::string* keeper_id);
  void select_keepers(Primary& primary, TimePoint now);
  Duration select_majority(const Primary& primary, const Members& members, TimePoint now);
  void send_round(TimePoint now);

  Output& output_;
  WatchTable watch_table_;
  std::map<std::pair<TimelineId, Term>, Primary> primaries_;
  /// The primaries with an unconfirmed ticket or an awaited commit position at the last poll or since.
  std::vector<Primary*> waiting_primaries_;
  /// The open streams.
  absl::btree_map<std::string, Stream> streams_;
  uint64_t next_ping_id_ = 1;
  /// The tickets that were requested since the last round.
  int64_t ticket_count_ = 0;
  Duration round_interval_{};
  TimePoint round_time_ = TimePoint::min();
  TimePoint all_positions_time_ = TimePoint::min();
};

}  // namespace baton::consensus
