#include "keeper/keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "consensus/fork_detection.h"
#include "consensus/quorum.h"

namespace baton::keeper {
namespace {

/// Keeps sums of a position and a size from overflowing.
constexpr uint64_t kMaxValidLsn = UINT64_MAX / 2;
constexpr Duration kJournalStallTimeout = 10s;

Status validate_log(uint64_t timeline, const proto::Configuration& configuration) {
  if (timeline == 0) return make_error(StatusCode::kInvalidArgument, "timeline must not be 0");
  return Membership::validate_configuration(configuration);
}

/// The controller names no recipient.
Status check_recipient(const std::string& recipient_id, const std::string& keeper_id) {
  if (recipient_id.empty() || recipient_id == keeper_id) return OkStatus();
  return make_error(StatusCode::kUnavailable, "the address of {} belongs to {}", recipient_id, keeper_id);
}

}  // namespace

Keeper::Keeper(Options options, Environment& environment)
    : options_(std::move(options)),
      environment_(environment),
      store_(options_, environment,
             {.handle_metadata_change = [this](Log& log) { handle_log_change(log); },
              .handle_flush =
                  [this](Log& log) {
                    streams_.send_acks(log);
                    scheduler_.handle_flush(log);
                  },
              .handle_commit = [this](Log& log) { handle_commit(log); },
              .handle_incarnation_change =
                  [this](const std::string& keeper_id) {
                    streams_.publish_logs_of_keeper(keeper_id);
                    synchronizer_.handle_incarnation_change(keeper_id);
                  },
              .handle_new_segment = [this] { scheduler_.handle_new_segment(); }}),
      exclusions_(options_, environment, store_,
                  {.handle_quorum_change =
                       [this](const std::string& peer_id) { streams_.publish_logs_of_keeper(peer_id); },
                   .handle_progress =
                       [this] {
                         verifier_.run_next_step();
                         bucket_witness_.run_next_step();
                         poller_.request_heartbeats();
                       }}),
      certificates_(options_, environment, store_, [this](Log& log) { synchronizer_.request_sync(log); }),
      reader_(environment, store_, [this](Log& log) { synchronizer_.handle_damage(log); }),
      streams_(options_, environment, store_, exclusions_, readers_,
               [this](Log& log) { return get_pressure(log); }),
      scheduler_(options_, environment, store_, std::bind_front(&Keeper::apply_append, this)),
      silence_detector_(options_, [this](Log& log) { handle_silence_change(log); }),
      read_server_(environment, store_, reader_, background_rate_, congestion_),
      uploader_(options_, environment, store_, reader_, background_rate_,
                [this](Log& log) { space_manager_.add_changed_log(log); }),
      space_manager_(options_, environment, store_, reader_, readers_),
      verifier_(options_, environment, store_, exclusions_,
                {.handle_status_change =
                     [this](Log& log) {
                       handle_log_change(log);
                       if (!log.is_active()) synchronizer_.request_sync(log);
                     },
                 .handle_tenant = [this](const proto::TenantRecord& tenant) { handle_tenant(tenant); },
                 .handle_evidence =
                     [this] {
                       synchronizer_.reconsider_logs();
                       if (verifier_.get_unconfirmed_shutdown() != 0) poller_.request_heartbeats();
                     }}),
      bucket_witness_(options_, environment, store_, verifier_, exclusions_,
                      [this] { synchronizer_.reconsider_logs(); }),
      membership_(options_, store_, verifier_,
                  [this](Log& log) {
                    handle_log_change(log);
                    poller_.add_peers(log);
                    const bool is_new = log.verification == Verification::kComplete &&
                                        log.acceptor.get_configuration().generation() == 1;
                    if (!is_new) synchronizer_.request_sync(log);
                  }),
      poller_(options_, environment, store_, verifier_, membership_, exclusions_, certificates_,
              std::bind_front(&Synchronizer::handle_answer, &synchronizer_)),
      prover_(options_, environment, store_, verifier_, bucket_witness_, poller_,
              [this] { synchronizer_.reconsider_logs(); }),
      synchronizer_(options_, environment, store_, poller_, prover_, certificates_, membership_, uploader_,
                    background_rate_, [this](Log& log) {
                      handle_log_change(log);
                      read_server_.serve_waiting_reads(log);
                    }) {}

Status Keeper::start() {
  RETURN_IF_ERROR(store_.open());
  for (const auto& [timeline, log] : store_.get_logs()) log->expected_readers.reset();
  exclusions_.start();
  RETURN_IF_ERROR(verifier_.start());
  bucket_witness_.run_next_step();
  for (const auto& [timeline, log] : store_.get_logs()) {
    silence_detector_.add_restored_log(*log, environment_.get_time());
    uploader_.add_log(*log);
    log->is_awaiting_first_poll = true;
    synchronizer_.request_sync(*log);
  }
  return OkStatus();
}

void Keeper::tick() {
  silence_detector_.tick(environment_.get_time());
  background_rate_.update_rate(environment_.get_time());
  scheduler_.release_appends();
  read_server_.tick();
  uploader_.tick();
  space_manager_.tick();
  store_.get_journal().tick();
  verifier_.tick();
  bucket_witness_.run_next_step();
  if (verifier_.has_listed_tenants()) exclusions_.discard_unused_entries();
  synchronizer_.tick();
  poller_.tick();
}

void Keeper::stop(std::function<void()> finish) {
  space_manager_.save_progress();
  store_.duplicate_metadata();
  Journal& journal = store_.get_journal();
  journal.run_when_durable([this, &journal, finish = std::move(finish)] {
    journal.stop([this, finish] { verifier_.publish_shutdown(finish); });
  });
}

void Keeper::handle_tenant(const proto::TenantRecord& tenant) {
  const TimelineId timeline(tenant.timeline());
  // While a tenant is being created or deleted, only the controller knows whether its log should exist.
  Log* log = tenant.state() == proto::TenantRecord::ACTIVE ? membership_.apply_catalog_record(tenant)
                                                           : store_.find_log(timeline);
  if (log == nullptr) return;
  log->quota_bytes = tenant.log_quota_bytes();
  ExpectedReaders& readers = log->expected_readers.emplace();
  for (const proto::ShardPlacement& shard : tenant.shards())
    readers.page_server_ids.insert(shard.pageservers().begin(), shard.pageservers().end());
  readers.has_page_servers = !tenant.shards().empty();
  readers.has_replicas = !tenant.replica_agents().empty();
}

void Keeper::handle_create_log(const proto::CreateLogRequest& request,
                               ReplyHandler<proto::LogState> handler) {
  const TimelineId timeline(request.timeline());
  const Lsn start_lsn(request.start_lsn());
  Status status = validate_log(request.timeline(), request.configuration());
  if (status.ok() && (start_lsn == Lsn() || start_lsn.value > kMaxValidLsn ||
                      !consensus::is_listed(request.configuration(), options_.keeper_id))) {
    status =
        make_error(StatusCode::kInvalidArgument,
                   "cannot create timeline {}: start_lsn={} must be valid and the configuration must list {}",
                   timeline, start_lsn, options_.keeper_id);
  }
  if (status.ok() && request.is_new())
    status = membership_.create_new_log(timeline, request.configuration(), start_lsn);
  if (!status.ok()) return handler(status);
  membership_.apply_configuration(timeline, request.configuration(), start_lsn);
  reply_when_durable(timeline, std::move(handler));
}

void Keeper::handle_set_configuration(const proto::SetConfigurationRequest& request,
                                      ReplyHandler<proto::LogState> handler) {
  if (const Status status = validate_log(request.timeline(), request.configuration()); !status.ok()) {
    return handler(status);
  }
  const TimelineId timeline(request.timeline());
  Log* log = membership_.apply_configuration(timeline, request.configuration(), Lsn());
  if (log == nullptr && !consensus::is_listed(request.configuration(), options_.keeper_id)) {
    membership_.remove_log(timeline, request.configuration(), false);
  } else if (log != nullptr && !log->is_removed() &&
             request.configuration().generation() == log->acceptor.get_configuration().generation()) {
    log->acceptor.raise_term(Term(request.minimum_term()));
    store_.save_metadata(*log);
    synchronizer_.request_sync(*log);
  }
  reply_when_durable(timeline, std::move(handler));
}

void Keeper::handle_delete_log(const proto::DeleteLogRequest& request, ReplyHandler<proto::Empty> handler) {
  if (request.timeline() == 0)
    return handler(make_error(StatusCode::kInvalidArgument, "timeline must not be 0"));
  const TimelineId timeline(request.timeline());
  membership_.remove_log(timeline, {}, true);
  // The caller deletes the objects next, so no upload may finish after the reply.
  store_.get_journal().run_when_durable([this, timeline, handler = std::move(handler)] {
    uploader_.run_when_stopped(*store_.find_log(timeline), [handler] { handler(proto::Empty()); });
  });
}

void Keeper::handle_get_log_state(const proto::GetLogStateRequest& request,
                                  ReplyHandler<proto::LogState> handler) {
  const TimelineId timeline(request.timeline());
  const Log* log = store_.find_log(timeline);
  if (log != nullptr && log->pending_checkpoint_count > 0)
    return reply_when_durable(timeline, std::move(handler));
  handler(streams_.make_state(timeline, true));
}

void Keeper::handle_list_logs(const proto::ListLogsRequest&, ReplyHandler<proto::LogStateList> handler) {
  proto::LogStateList list;
  for (const auto& [timeline, log] : store_.get_logs()) {
    if (!log->is_removed()) *list.add_logs() = streams_.make_state(timeline, false);
  }
  handler(std::move(list));
}

void Keeper::handle_upload_log(const proto::UploadLogRequest& request,
                               ReplyHandler<proto::LogState> handler) {
  const StatusOr<Log*> log = get_hosted_log(request.timeline());
  if (!log.ok()) return handler(log.status());
  if (Lsn(request.lsn()) > (*log)->readable_lsn) synchronizer_.request_sync(**log);
  uploader_.upload_until(**log, Lsn(request.lsn()),
                         [this, log = *log, handler = std::move(handler)](const Status& status) {
                           status.ok() ? handler(streams_.make_state(log->timeline, true)) : handler(status);
                         });
}

void Keeper::handle_confirm_disk(const proto::ConfirmDiskRequest& request,
                                 ReplyHandler<proto::ConfirmDiskReply> handler) {
  proto::ConfirmDiskReply reply;
  for (const auto& [timeline, log] : store_.get_logs()) {
    if (log->is_removed()) continue;
    if (log->acceptor.get_metadata().is_stale()) {
      reply.set_stale_log_count(reply.stale_log_count() + 1);
    } else if (!log->is_verified()) {
      reply.set_confirmed_log_count(reply.confirmed_log_count() + 1);
    }
  }
  Status status = check_recipient(request.keeper_id(), options_.keeper_id);
  if (status.ok()) status = verifier_.confirm_disk();
  if (!status.ok()) return handler(status);
  store_.get_journal().run_when_durable([reply, handler = std::move(handler)] { handler(reply); });
}

void Keeper::handle_watch_logs(ConnectionId connection, const proto::WatchLogsRequest& request) {
  for (const uint64_t timeline : request.remove()) streams_.unsubscribe(connection, TimelineId(timeline));
  for (const uint64_t timeline : request.add()) {
    streams_.subscribe(connection, TimelineId(timeline));
    environment_.send_notification(connection, streams_.make_state(TimelineId(timeline), false));
  }
}

void Keeper::handle_ping(ConnectionId connection, const proto::Ping& ping) {
  streams_.report_positions(connection, ping);
  proto::Pong pong;
  pong.set_id(ping.id());
  environment_.send_notification(connection, pong);
}

void Keeper::handle_vote(const proto::VoteRequest& request, ReplyHandler<proto::VoteReply> handler) {
  if (const Status status = validate_log(request.timeline(), request.configuration()); !status.ok()) {
    return handler(status);
  }
  const TimelineId timeline(request.timeline());
  Log* log = request.is_pre_vote()
                 ? store_.find_log(timeline)
                 : membership_.apply_configuration(timeline, request.configuration(), Lsn());
  const bool is_granted = log != nullptr && log->is_active() && store_.get_journal().has_space_for_terms() &&
                          log->acceptor.can_grant_vote(request, options_.keeper_id,
                                                       !log->is_writer_silent && !log->acceptor.is_idle());
  const auto send_reply = [this, request, is_granted, handler = std::move(handler)] {
    proto::VoteReply reply;
    *reply.mutable_state() = streams_.make_state(TimelineId(request.timeline()), true);
    reply.set_is_granted(is_granted && (request.is_pre_vote() || reply.state().term() == request.term()));
    handler(reply);
  };
  if (!is_granted || request.is_pre_vote()) return send_reply();
  log->acceptor.grant_vote(request);
  silence_detector_.record_message(*log, environment_.get_time());
  store_.save_metadata(*log);
  // Appends that were accepted before the vote become durable with it, so the reported flush_lsn is final.
  store_.get_journal().run_when_durable(send_reply);
}

void Keeper::handle_waive_clean_stop(const proto::WaiveCleanStopRequest& request,
                                     ReplyHandler<proto::CleanStopWaiver> handler) {
  const StatusOr<Log*> log = get_hosted_log(request.timeline());
  if (!log.ok()) return handler(log.status());
  const Term term(request.term());
  if (term == (*log)->acceptor.get_term())
    streams_.relay_waiver_request(**log, Lsn(request.no_unlogged_relations_lsn()));
  proto::CleanStopWaiver waiver;
  waiver.set_is_granted(term != Term() && term == (*log)->clean_stop_waiver_term);
  handler(waiver);
}

void Keeper::handle_attach(ConnectionId connection, bool is_cluster_node, const proto::AttachRequest& request,
                           ReplyHandler<proto::LogState> handler) {
  Status status = validate_log(request.timeline(), request.configuration());
  status.Update(consensus::validate_history(request.history()));
  if (!status.ok()) return handler(status);
  const TimelineId timeline(request.timeline());
  streams_.subscribe(connection, timeline);
  Log* log = is_cluster_node ? membership_.apply_configuration(timeline, request.configuration(),
                                                               Lsn(request.history(0).start_lsn()))
                             : store_.find_log(timeline);
  if (log == nullptr || log->is_removed() || log->is_diverged())
    return handler(streams_.make_state(timeline, true));

  if (const Term term(request.writer().term()); term >= log->acceptor.get_term() &&
                                                !log->acceptor.is_attached(term) &&
                                                !store_.get_journal().has_space_for_terms()) {
    return handler(
        make_error(StatusCode::kResourceExhausted, "the journal of {} is full", options_.keeper_id));
  }
  const StatusOr<bool> is_attached = log->acceptor.attach(request);
  if (is_attached.ok() && *is_attached) {
    streams_.bind_writer(connection, timeline, log->acceptor.get_term());
    silence_detector_.record_message(*log, environment_.get_time());
  }
  store_.save_metadata(*log);
  if (!is_attached.ok()) {
    spdlog::error("refusing a writer of timeline {}: {}", timeline, is_attached.status());
    synchronizer_.request_sync(*log);
    return handler(is_attached.status());
  }
  if (*is_attached &&
      (Lsn(request.history().rbegin()->start_lsn()) > log->acceptor.get_end_lsn() ||
       request.configuration().generation() > log->acceptor.get_configuration().generation())) {
    synchronizer_.request_sync(*log);
  }
  reply_when_durable(timeline, std::move(handler));
}

void Keeper::handle_append(ConnectionId connection, const proto::Append& append, std::string_view wal) {
  const TimelineId timeline(append.timeline());
  Log* log = store_.find_log(timeline);
  if (log == nullptr || !is_from_writer(connection, *log, append)) {
    if (wal.empty()) environment_.send_notification(connection, streams_.make_state(timeline, false));
    return;
  }
  silence_detector_.record_message(*log, environment_.get_time());
  congestion_.record_append(append, environment_.get_time());
  if (append.has_waived_clean_stop()) log->clean_stop_waiver_term = Term(append.term());
  if (wal.empty()) return apply_append(connection, *log, append, wal);
  dropped_append_count_ += scheduler_.submit(connection, *log, append, wal) ? 0 : 1;
}

bool Keeper::is_from_writer(ConnectionId connection, const Log& log, const proto::Append& append) const {
  const Term term(append.term());
  return log.acceptor.is_attached(term) && streams_.is_writer(connection, log.timeline, term) &&
         append.start_lsn() <= kMaxValidLsn;
}

void Keeper::apply_append(ConnectionId connection, Log& log, const proto::Append& append,
                          std::string_view wal) {
  // A deferred append may have been overtaken by a vote.
  if (!is_from_writer(connection, log, append)) return;
  const Lsn previous_end_lsn = log.acceptor.get_end_lsn();
  using enum LogStore::AppendResult;
  const auto result = wal.empty() ? kAccepted : store_.append_wal(log, Lsn(append.start_lsn()), wal);
  appended_bytes_ += log.acceptor.get_end_lsn() - previous_end_lsn;
  dropped_append_count_ += result == kNoSpace ? 1 : 0;
  store_.advance_commit_lsn(log, Lsn(append.commit_lsn()));
  if (Lsn(append.retained_lsn()) > log.acceptor.get_end_lsn()) {
    // Uploaded WAL needs no peer. The writer's commit position belongs to the installed history.
    if (log.is_active() && !store_.get_journal().is_full()) {
      log.acceptor.skip_to(std::min(Lsn(append.commit_lsn()), log.uploaded_lsn));
      store_.save_metadata(log);
    }
    synchronizer_.request_sync(log);
  }
  // Without space, a request to resend would only produce more appends to drop.
  if (log.acceptor.get_end_lsn() == previous_end_lsn) {
    const bool is_ahead_of_queue = wal.empty() && scheduler_.has_deferred_appends(log);
    const bool has_gap = Lsn(append.start_lsn()) > previous_end_lsn && !is_ahead_of_queue &&
                         store_.get_journal().has_space(wal.size());
    streams_.send_ack_with_pressure(connection, log, has_gap);
  }
}

void Keeper::handle_read_wal(const proto::ReadWalRequest& request,
                             PayloadReplyHandler<proto::ReadWalReply> handler) {
  const StatusOr<Log*> log = get_hosted_log(request.timeline());
  if (!log.ok()) return handler(log.status(), {});
  if (const auto fork_lsn = consensus::find_reader_fork(
          (*log)->acceptor.get_metadata().history(), (*log)->acceptor.get_commit_lsn(),
          Term(request.previous_term()), Lsn(request.start_lsn()))) {
    record_fork((*log)->timeline, *fork_lsn);
  }
  if ((*log)->is_diverged() && Lsn(request.start_lsn()) >= (*log)->get_served_lsn()) {
    return handler(
        make_error(StatusCode::kAborted, "timeline {} has diverged at {}; run `baton tenant recover`",
                   (*log)->timeline, Lsn((*log)->acceptor.get_metadata().fork_lsn())),
        {});
  }
  if (!(*log)->is_active() && Lsn(request.start_lsn()) >= (*log)->readable_lsn) {
    return handler(make_error(StatusCode::kUnavailable, "keeper {} is recovering timeline {}",
                              options_.keeper_id, (*log)->timeline),
                   {});
  }
  // An idle log has no silence timer, so it can miss a later term. A page server reads without a wait if it
  // expects that WAL to exist, or cannot reach a majority of the keepers.
  if (request.is_local_only() && request.wait_ms() == 0 && (*log)->acceptor.is_idle() &&
      Lsn(request.start_lsn()) >= (*log)->readable_lsn) {
    synchronizer_.request_sync(**log);
  }
  read_server_.read_wal(**log, request, std::move(handler));
}

void Keeper::handle_reader_progress(const proto::ReaderProgress& progress) {
  const StatusOr<Log*> log = get_hosted_log(progress.timeline());
  if (!log.ok()) return;
  readers_.record_progress(progress, environment_.get_time());
  streams_.report_ingest_progress(**log);
  space_manager_.add_changed_log(**log);
}

void Keeper::handle_poll_peer(const proto::PollPeerRequest& request,
                              ReplyHandler<proto::PollPeerReply> handler) {
  const Status status = check_recipient(request.recipient_id(), options_.keeper_id);
  status.ok() ? poller_.handle_request(request, std::move(handler)) : handler(status);
}

void Keeper::handle_fetch_wal(const proto::FetchWalRequest& request,
                              PayloadReplyHandler<proto::FetchWalReply> handler) {
  if (const Status status = check_recipient(request.recipient_id(), options_.keeper_id); !status.ok())
    return handler(status, {});
  const StatusOr<Log*> log = get_hosted_log(request.timeline());
  log.ok() ? read_server_.fetch_wal(**log, request, std::move(handler)) : handler(log.status(), {});
}

void Keeper::handle_upload_progress(const proto::UploadProgress& progress) {
  const StatusOr<Log*> log = get_hosted_log(progress.timeline());
  if (!log.ok()) return;
  uploader_.handle_upload_progress(**log, progress);
  if ((*log)->uploaded_lsn > (*log)->acceptor.get_commit_lsn()) synchronizer_.request_sync(**log);
}

void Keeper::record_fork(TimelineId timeline, Lsn fork_lsn) {
  const StatusOr<Log*> log = get_hosted_log(timeline.value);
  if (!log.ok()) return;
  store_.record_fork(**log, fork_lsn);
  synchronizer_.request_sync(**log);
}

bool Keeper::is_recovering() const {
  return !store_.get_state().has_all_logs() || synchronizer_.count_incomplete_logs() > 0;
}

Status Keeper::check_health() const {
  if (store_.get_journal().get_stall_duration() < kJournalStallTimeout) return OkStatus();
  return make_error(StatusCode::kUnavailable, "its journal has completed no write for {} s",
                    kJournalStallTimeout / 1s);
}

Keeper::Statistics Keeper::get_statistics() {
  Statistics statistics{.incomplete_log_count = synchronizer_.count_incomplete_logs(),
                        .journal_bytes = store_.get_journal().get_segments().get_size_bytes(),
                        .available_bytes = store_.get_journal().get_available_bytes(),
                        .cache_bytes = store_.get_cache().get_size_bytes(),
                        .appended_bytes = appended_bytes_,
                        .dropped_append_count = dropped_append_count_,
                        .fetched_bytes = synchronizer_.get_fetched_bytes(),
                        .background_rate_bytes = background_rate_.get_rate_bytes(),
                        .journal = store_.get_journal().get_statistics(),
                        .uploads = uploader_.get_statistics()};
  for (const auto& [timeline, log] : store_.get_logs()) {
    if (log->is_removed()) continue;
    ++statistics.log_count;
    if (log->flush_lsn <= log->uploaded_lsn) continue;
    statistics.has_upload_error |= !get_upload_error(timeline).ok();
    statistics.unuploaded_bytes += log->flush_lsn - log->uploaded_lsn;
    statistics.max_quota_usage = std::max(statistics.max_quota_usage, space_manager_.get_quota_usage(*log));
  }
  return statistics;
}

void Keeper::visit_busy_logs(
    const std::function<void(const proto::LogState&, const proto::LogPressure&)>& visit) {
  for (const auto& [timeline, log] : store_.get_logs()) {
    const bool is_idle =
        log->acceptor.is_idle() && log->flush_lsn <= log->uploaded_lsn && !log->is_diverged();
    if (log->is_removed() || is_idle) continue;
    visit(streams_.make_state(timeline, false), get_pressure(*log));
  }
}

StatusOr<Log*> Keeper::get_hosted_log(uint64_t timeline) const {
  Log* log = store_.find_log(TimelineId(timeline));
  if (log != nullptr && !log->is_removed()) return log;
  if (log != nullptr && log->acceptor.get_metadata().is_deleted()) {
    return make_error(StatusCode::kNotFound, "timeline {} was deleted", log->timeline);
  }
  return make_error(StatusCode::kUnavailable, "keeper {} does not have timeline {}", options_.keeper_id,
                    TimelineId(timeline));
}

void Keeper::reply_when_durable(TimelineId timeline, ReplyHandler<proto::LogState> handler) {
  store_.get_journal().run_when_durable(
      [this, timeline, handler = std::move(handler)] { handler(streams_.make_state(timeline, true)); });
}

void Keeper::handle_log_change(Log& log) {
  silence_detector_.update_log(log, environment_.get_time());
  streams_.publish(log);
}

void Keeper::handle_commit(Log& log) {
  read_server_.serve_waiting_reads(log);
  uploader_.add_log(log);
  space_manager_.add_changed_log(log);
}

void Keeper::handle_silence_change(Log& log) {
  streams_.publish(log);
  // The peers may know that the writer has suspended the log or has been replaced.
  if (log.is_writer_silent) synchronizer_.request_sync(log);
}

proto::LogPressure Keeper::get_pressure(Log& log) {
  proto::LogPressure pressure = readers_.get_pressure(log, environment_.get_time());
  pressure.set_quota_usage(space_manager_.get_quota_usage(log));
  pressure.set_quota_limit_bytes(space_manager_.get_quota_limit_bytes(log));
  pressure.set_background_rate_bytes(congestion_.get_rate_limit_bytes(environment_.get_time()));
  pressure.set_has_active_neighbor(congestion_.has_active_neighbor(log.timeline, environment_.get_time()));
  return pressure;
}

}  // namespace baton::keeper
