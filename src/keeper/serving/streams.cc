#include "keeper/serving/streams.h"

#include <algorithm>

#include "consensus/quorum.h"
#include "consensus/term_check.h"

namespace baton::keeper {
namespace {

constexpr Duration kPressureInterval = 50ms;
constexpr uint64_t kIngestReportBytes = 2 * kMiB;

proto::LogState::Status get_status(const Log& log) {
  if (log.is_removed()) return proto::LogState::REMOVED;
  if (log.is_diverged()) return proto::LogState::DIVERGED;
  // A crash would undo a recovery that is not yet durable, after a membership change has relied on it.
  return log.is_active() && !log.durable_metadata.is_stale() ? proto::LogState::ACTIVE
                                                             : proto::LogState::RECOVERING;
}

bool can_acknowledge(const Log& log) {
  const proto::LogMetadata& durable = log.durable_metadata;
  return !log.is_removed() && !log.uncommitted_gap && log.is_history_durable() &&
         consensus::get_last_term(durable.history()) == log.acceptor.get_term() &&
         durable.configuration().generation() == log.acceptor.get_configuration().generation();
}

proto::AppendAck make_ack(const Log& log) {
  proto::AppendAck ack;
  ack.set_timeline(log.timeline.value);
  ack.set_term(log.acceptor.get_term().value);
  ack.set_generation(log.acceptor.get_configuration().generation());
  ack.set_flush_lsn(log.flush_lsn.value);
  return ack;
}

}  // namespace

proto::LogState Streams::make_state(TimelineId timeline, bool has_history) const {
  proto::LogState state;
  state.set_timeline(timeline.value);
  state.set_keeper_id(options_.keeper_id);
  auto& incarnations = *state.mutable_incarnations();
  incarnations[options_.keeper_id] = store_.get_incarnation(options_.keeper_id);
  const Log* log = store_.find_log(timeline);
  if (log == nullptr) return state;

  state.set_status(get_status(*log));
  *state.mutable_configuration() = log->acceptor.get_configuration();
  for (const proto::NodeAddress& keeper : consensus::list_keepers(state.configuration())) {
    incarnations[keeper.id()] = store_.get_incarnation(keeper.id());
    if (exclusions_.excludes_peer(*log, keeper.id())) state.add_excluded_keeper_ids(keeper.id());
  }
  if (const uint64_t incarnation = incarnations[options_.keeper_id];
      incarnation != log->confirmed_incarnation) {
    for (const proto::DiskMarker& marker : store_.get_state().lineage())
      state.add_lineage(marker.incarnation());
    state.add_lineage(incarnation);
  }
  state.set_term(log->acceptor.get_term().value);
  if (has_history) {
    for (const proto::TermStart& entry : log->durable_metadata.history()) {
      if (entry.start_lsn() <= log->flush_lsn.value) *state.add_history() = entry;
    }
    if (const auto gap = log->index.find_gap({log->uploaded_lsn, log->flush_lsn}))
      state.set_gap_lsn(gap->start_lsn.value);
    // A learner stops copying before the journal refuses the smallest append.
    const Journal& journal = store_.get_journal();
    state.set_is_journal_full(journal.is_full() ||
                              (journal.get_available_bytes() == 0 &&
                               !consensus::is_voter(state.configuration(), options_.keeper_id)));
    state.set_has_pending_writes(log->acceptor.get_end_lsn() > log->flush_lsn || !journal.has_space(0));
  }
  state.set_last_log_term(log->get_position().last_log_term.value);
  // WAL after an uncommitted gap may yet be discarded, and a reported position must not decrease in a term.
  state.set_flush_lsn(
      (log->uncommitted_gap ? std::max(log->uncommitted_gap->start_lsn, log->readable_lsn) : log->flush_lsn)
          .value);
  state.set_commit_lsn(log->readable_lsn.value);
  state.set_fork_lsn(log->acceptor.get_metadata().fork_lsn());
  state.set_start_lsn(log->acceptor.get_metadata().start_lsn());
  state.set_uploaded_lsn(log->uploaded_lsn.value);
  *state.mutable_writer() = log->durable_metadata.writer();
  state.set_is_writer_silent(log->is_writer_silent);
  state.set_oldest_replica_lsn(readers_.get_oldest_replica_lsn(timeline, environment_.get_time()).value);
  return state;
}

void Streams::subscribe(ConnectionId connection, TimelineId timeline) {
  if (timelines_by_connection_[connection].insert(timeline).second) {
    subscriptions_[timeline].subscribers.push_back({.connection = connection});
  }
}

void Streams::unsubscribe(ConnectionId connection, TimelineId timeline) {
  if (timelines_by_connection_[connection].erase(timeline) == 0) return;
  std::vector<Subscriber>& subscribers = subscriptions_[timeline].subscribers;
  subscribers.erase(std::ranges::find(subscribers, connection, &Subscriber::connection));
  if (subscribers.empty()) subscriptions_.erase(timeline);
}

void Streams::remove_connection(ConnectionId connection) {
  const absl::btree_set<TimelineId> timelines = timelines_by_connection_[connection];
  for (const TimelineId timeline : timelines) unsubscribe(connection, timeline);
  timelines_by_connection_.erase(connection);
}

void Streams::bind_writer(ConnectionId connection, TimelineId timeline, Term term) {
  find_subscriber(connection, timeline)->writer_term = term;
}

bool Streams::is_writer(ConnectionId connection, TimelineId timeline, Term term) const {
  const auto subscription = subscriptions_.find(timeline);
  return subscription != subscriptions_.end() &&
         std::ranges::any_of(subscription->second.subscribers, [&](const Subscriber& subscriber) {
           return subscriber.connection == connection && subscriber.writer_term == term;
         });
}

void Streams::publish(const Log& log) {
  const auto subscription = subscriptions_.find(log.timeline);
  if (subscription == subscriptions_.end()) return;
  const proto::Writer& writer = log.durable_metadata.writer();
  Summary summary(get_status(log), log.acceptor.get_term().value,
                  log.acceptor.get_configuration().generation(), log.is_writer_silent, writer.term(),
                  writer.phase(), writer.pid(), writer.address());
  if (summary == subscription->second.summary) return;
  subscription->second.summary = std::move(summary);
  notify_subscribers(log.timeline, subscription->second);
}

void Streams::publish_logs_of_keeper(const std::string& keeper_id) {
  for (auto& [timeline, subscription] : subscriptions_) {
    const Log* log = store_.find_log(timeline);
    if (log != nullptr && consensus::is_listed(log->acceptor.get_configuration(), keeper_id)) {
      notify_subscribers(timeline, subscription);
    }
  }
}

void Streams::send_acks(Log& log) {
  const auto subscription = subscriptions_.find(log.timeline);
  if (subscription == subscriptions_.end() || !can_acknowledge(log)) return;
  const TimePoint now = environment_.get_time();
  for (Subscriber& subscriber : subscription->second.subscribers) {
    if (now < subscriber.report_end_time) report_position(subscriber, log);
    if (subscriber.writer_term != log.acceptor.get_term() || subscriber.writer_term == Term()) continue;
    const bool has_pressure = now >= subscriber.next_pressure_time;
    if (has_pressure) subscriber.next_pressure_time = now + kPressureInterval;
    send_ack(subscriber.connection, log, false, has_pressure);
  }
}

void Streams::send_ack_with_pressure(ConnectionId connection, Log& log, bool has_gap) {
  // Otherwise a checkpoint is queued, and send_acks answers when it is durable.
  if (can_acknowledge(log)) send_ack(connection, log, has_gap, true);
}

void Streams::relay_waiver_request(Log& log, Lsn no_unlogged_relations_lsn) {
  const auto subscription = subscriptions_.find(log.timeline);
  if (subscription == subscriptions_.end() || !can_acknowledge(log)) return;
  proto::AppendAck ack = make_ack(log);
  ack.set_no_unlogged_relations_lsn(no_unlogged_relations_lsn.value);
  for (const Subscriber& subscriber : subscription->second.subscribers) {
    if (subscriber.writer_term == log.acceptor.get_term() && subscriber.writer_term != Term())
      environment_.send_notification(subscriber.connection, ack);
  }
}

void Streams::report_ingest_progress(Log& log) {
  const auto subscription = subscriptions_.find(log.timeline);
  if (subscription == subscriptions_.end()) return;
  for (Subscriber& subscriber : subscription->second.subscribers) {
    if (subscriber.writer_term != log.acceptor.get_term() || subscriber.writer_term == Term()) continue;
    const Lsn due_lsn = subscriber.reported_ingested_lsn + kIngestReportBytes;
    if (log.flush_lsn < due_lsn) continue;
    const Lsn ingested_lsn(get_pressure_(log).ingested_lsn());
    if (ingested_lsn < due_lsn) continue;
    subscriber.reported_ingested_lsn = ingested_lsn;
    send_ack_with_pressure(subscriber.connection, log, false);
  }
}

void Streams::report_positions(ConnectionId connection, const proto::Ping& ping) {
  const auto report_log = [&](TimelineId timeline, TimePoint end_time) {
    Subscriber* subscriber = find_subscriber(connection, timeline);
    Log* log = store_.find_log(timeline);
    if (subscriber == nullptr || log == nullptr) return;
    subscriber->report_end_time = std::max(subscriber->report_end_time, end_time);
    if (can_acknowledge(*log)) report_position(*subscriber, *log);
  };
  for (const uint64_t timeline : ping.timelines())
    report_log(TimelineId(timeline), environment_.get_time() + consensus::kReportDuration);
  if (!ping.requests_all_positions()) return;
  for (const TimelineId timeline : timelines_by_connection_[connection])
    report_log(timeline, TimePoint::min());
}

void Streams::report_position(Subscriber& subscriber, Log& log) {
  if (log.flush_lsn == subscriber.reported_lsn || log.get_position().last_log_term != log.acceptor.get_term())
    return;
  subscriber.reported_lsn = log.flush_lsn;
  send_ack(subscriber.connection, log, false, false);
}

Streams::Subscriber* Streams::find_subscriber(ConnectionId connection, TimelineId timeline) {
  const auto subscription = subscriptions_.find(timeline);
  if (subscription == subscriptions_.end()) return nullptr;
  std::vector<Subscriber>& subscribers = subscription->second.subscribers;
  const auto subscriber = std::ranges::find(subscribers, connection, &Subscriber::connection);
  return subscriber == subscribers.end() ? nullptr : &*subscriber;
}

void Streams::notify_subscribers(TimelineId timeline, Subscription& subscription) {
  const proto::LogState state = make_state(timeline, false);
  for (Subscriber& subscriber : subscription.subscribers) {
    subscriber.reported_lsn = Lsn();
    environment_.send_notification(subscriber.connection, state);
  }
}

void Streams::send_ack(ConnectionId connection, Log& log, bool has_gap, bool has_pressure) {
  proto::AppendAck ack = make_ack(log);
  ack.set_has_gap(has_gap);
  if (has_pressure) *ack.mutable_pressure() = get_pressure_(log);
  environment_.send_notification(connection, ack);
}

}  // namespace baton::keeper
