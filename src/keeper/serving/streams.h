#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <functional>
#include <tuple>
#include <vector>

#include "keeper/recovery/exclusions.h"
#include "keeper/serving/reader_tracker.h"
#include "keeper/store/log_store.h"

namespace baton::keeper {

/// The connections that watch or write each log, and what is sent to them. The keeper calls `publish`
/// in the same step as it changes a log, which gives the ordering rule of keeper.proto.
class Streams {
 public:
  using PressureSource = std::function<proto::LogPressure(Log&)>;

  Streams(const Options& options, Environment& environment, LogStore& store, const Exclusions& exclusions,
          const ReaderTracker& readers, PressureSource get_pressure)
      : options_(options),
        environment_(environment),
        store_(store),
        exclusions_(exclusions),
        readers_(readers),
        get_pressure_(std::move(get_pressure)) {}

  /// The promised term and the configuration are those accepted, so that a term is exposed before its
  /// vote is sent. The history, the positions and the writer are the durable ones.
  [[nodiscard]] proto::LogState make_state(TimelineId timeline, bool has_history) const;

  void subscribe(ConnectionId connection, TimelineId timeline);
  void unsubscribe(ConnectionId connection, TimelineId timeline);
  void remove_connection(ConnectionId connection);
  /// Makes a subscribed connection an append stream of `term`.
  void bind_writer(ConnectionId connection, TimelineId timeline, Term term);
  [[nodiscard]] bool is_writer(ConnectionId connection, TimelineId timeline, Term term) const;

  /// Notifies the subscribers if the log has changed since their last notification.
  void publish(const Log& log);
  /// Notifies the subscribers of the logs that `keeper_id` belongs to.
  void publish_logs_of_keeper(const std::string& keeper_id);

  /// Acknowledges flush_lsn to the log's writers and to the watchers that asked for it, provided that the
  /// history of the promised term is durable.
  void send_acks(Log& log);
  void send_ack_with_pressure(ConnectionId connection, Log& log, bool has_gap);
  /// Sends a proto::WaiveCleanStopRequest on to the writer of the promised term.
  void relay_waiver_request(Log& log, Lsn no_unlogged_relations_lsn);
  /// Tells the log's writers of each 2 MiB that the page servers ingest, which advances their ingest window.
  void report_ingest_progress(Log& log);
  /// Sends the positions that `ping` asks for.
  void report_positions(ConnectionId connection, const proto::Ping& ping);

 private:
  /// The fields of a LogState whose change is notified, apart from the incarnations.
  using Summary = std::tuple<int, uint64_t, uint64_t, bool, uint64_t, int, int32_t, std::string>;
  struct Subscriber {
    ConnectionId connection = 0;
    /// 0 unless the connection has attached.
    Term writer_term;
    TimePoint next_pressure_time;
    /// Each sync is reported until this time.
    TimePoint report_end_time = TimePoint::min();
    /// The last position reported since the last LogState.
    Lsn reported_lsn;
    Lsn reported_ingested_lsn;
  };
  struct Subscription {
    std::vector<Subscriber> subscribers;
    Summary summary;
  };

  void notify_subscribers(TimelineId timeline, Subscription& subscription);
  void report_position(Subscriber& subscriber, Log& log);
  Subscriber* find_subscriber(ConnectionId connection, TimelineId timeline);
  void send_ack(ConnectionId connection, Log& log, bool has_gap, bool has_pressure);

  const Options& options_;
  Environment& environment_;
  LogStore& store_;
  const Exclusions& exclusions_;
  const ReaderTracker& readers_;
  PressureSource get_pressure_;
  absl::btree_map<TimelineId, Subscription> subscriptions_;
  absl::btree_map<ConnectionId, absl::btree_set<TimelineId>> timelines_by_connection_;
};

}  // namespace baton::keeper
