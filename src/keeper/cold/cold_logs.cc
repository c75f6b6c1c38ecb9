#include "keeper/cold/cold_logs.h"

#include "consensus/election.h"
#include "consensus/membership.h"
#include "consensus/quorum.h"
#include "keeper/cold/reserved_file.h"
#include "node/catalog_peers.h"

namespace baton::keeper {
namespace {

constexpr const char* kFileName = "warm_logs";
constexpr Duration kRoundInterval = 50ms;
/// With many cold logs, a round is followed by a delay of this many times its duration.
constexpr int kRoundDelayFactor = 20;
constexpr Duration kIdleRoundInterval = 1s;
/// After one machine's reboot, the peers usually answer before any store is asked.
constexpr Duration kFirstSurveyDelay = 40ms;
constexpr Duration kSurveyRetryDelay = 100ms;
/// An operator may replace a store that is ahead of the log.
constexpr Duration kBehindSurveyDelay = 10s;
/// A process that was frozen for this long may not have noticed the end of its watch on etcd yet.
constexpr Duration kMaxRoundGap = 3s;
constexpr Duration kComparisonTimeout = 5s;
constexpr Duration kMinReportedWait = 1s;
constexpr Duration kSaveInterval = 20ms;
constexpr size_t kMaxSurveyCount = 64;

proto::LogState make_durable_state(const Log& log) {
  proto::LogState state;
  state.set_timeline(log.timeline.value);
  *state.mutable_history() = log.durable_metadata.history();
  state.set_term(log.durable_metadata.term());
  state.set_start_lsn(log.durable_metadata.start_lsn());
  state.set_uploaded_lsn(log.uploaded_lsn.value);
  state.set_commit_lsn(log.readable_lsn.value);
  state.set_flush_lsn(log.flush_lsn.value);
  return state;
}

/// A keeper that has voted copies nothing until that term attaches, but its disk postdates the peer's WAL.
bool is_as_recent_as_peer(const proto::LogState& log, const proto::WarmLog& peer) {
  return log_client::contains_end(log, peer.end()) || log.term() > peer.last_log_term();
}

std::string describe_outdated_log(const Log& log, const log_client::StoreReports& reports) {
  return fmt::format(
      "timeline {} is stored up to {}, beyond the keepers' log at lsn={}; if their disks were restored from "
      "a backup, run `baton tenant recover`",
      log.timeline, log_client::find_greatest_end(reports), log.flush_lsn);
}

}  // namespace

Status ColdLogs::start() {
  if (!read_message_file(node_.data_directory / kFileName, file_).ok()) file_.Clear();
  if (!keeper_.has_continuous_journal()) {
    // After the next local marker, the journal is continuous again.
    RETURN_IF_ERROR(remove_tree(node_.data_directory / kFileName));
    file_.clear_proven_lsns();
  }
  // The first write reserves the space for the later ones.
  has_unsaved_changes_ = true;
  spawn(node_.executor, run_rounds());
  spawn(node_.executor, save_changes());
  return OkStatus();
}

Status ColdLogs::check_warm(TimelineId timeline) {
  const ColdLogPtr cold_log = is_cold(timeline) ? track_log(keeper_.find_log(timeline)) : nullptr;
  if (cold_log) evaluate_evidence(*cold_log);
  if (!cold_log || !is_cold(timeline)) return OkStatus();
  if (cold_log->verdict.get_kind() == Verdict::kBehind)
    return absl::UnavailableError(describe_outdated_log(*keeper_.find_log(timeline), cold_log->reports));
  return make_error(StatusCode::kUnavailable,
                    "{} awaits {} to prove that timeline {} was not restored from a backup", node_.get_id(),
                    fmt::join(cold_log->verdict.get_awaited_nodes(), ", "), timeline);
}

Status ColdLogs::check_compared(TimelineId timeline) {
  Status status = check_warm(timeline);
  if (status.ok()) return status;
  const ColdLogPtr cold_log = cold_logs_.at(timeline);
  if (cold_log->has_finished_survey && cold_log->has_compared_archive) return OkStatus();
  spawn(node_.executor, compare_archive(cold_log));
  return status;
}

Status ColdLogs::check_readable(const proto::ReadWalRequest& request) {
  const TimelineId timeline(request.timeline());
  Status status = check_warm(timeline);
  if (status.ok() || !request.is_local_only()) return status;
  const bool is_sealed = keeper_.find_log(timeline)->acceptor.get_term() == consensus::kFinalTerm;
  return is_sealed || cold_logs_.at(timeline)->is_released ? check_compared(timeline) : status;
}

Task<Status> ColdLogs::release_wal(TimelineId timeline) {
  if (const ColdLogPtr cold_log = track_log(keeper_.find_log(timeline))) cold_log->is_released = true;
  const TimePoint deadline = Clock::now() + kComparisonTimeout;
  while (!check_compared(timeline).ok() && Clock::now() < deadline) co_await sleep_for(kRoundInterval);
  co_return check_compared(timeline);
}

void ColdLogs::confirm_disk() {
  track_all_logs();
  for (const auto& [timeline, cold_log] : cold_logs_) cold_log->is_confirmed = true;
}

proto::WarmLogList ColdLogs::list_warm_logs(const proto::ListWarmLogsRequest& request) const {
  proto::WarmLogList list;
  for (const uint64_t timeline : request.timelines()) {
    const Log* log = keeper_.find_log(TimelineId(timeline));
    if (log == nullptr || log->is_removed()) continue;
    if (is_cold(log->timeline)) {
      const auto entry = cold_logs_.find(log->timeline);
      if (entry != cold_logs_.end() && entry->second->verdict.get_kind() == Verdict::kBehind &&
          log->is_active())
        (*list.mutable_outdated_log_errors())[timeline] = describe_outdated_log(*log, entry->second->reports);
      continue;
    }
    const Lsn lsn = std::max(log->readable_lsn, Lsn(file_.proven_lsns().at(timeline)));
    proto::WarmLog& entry = (*list.mutable_logs())[timeline];
    entry.set_is_corroborated(corroborated_timelines_.contains(log->timeline) && !has_lost_etcd());
    if (const auto ids = corroborated_session_ids_.find(log->timeline);
        ids != corroborated_session_ids_.end() && log->is_active()) {
      for (const proto::Certificate& certificate : keeper_.list_certificates(*log)) {
        if (std::ranges::count(ids->second, listing_watch_.get_session_id(certificate)) > 0)
          *entry.add_certified_exclusions() = certificate.exclusion();
      }
    }
    entry.set_last_log_term(log->get_position().last_log_term.value);
    entry.mutable_end()->set_lsn(lsn.value);
    if (lsn > log->readable_lsn) continue;
    const proto::TermStart& end_term = consensus::find_end_term(log->durable_metadata.history(), lsn);
    entry.mutable_end()->set_term(end_term.term());
    entry.mutable_end()->set_nonce(end_term.nonce());
  }
  return list;
}

void ColdLogs::collect_waits(std::vector<Wait>& waits) const {
  for (const auto& [timeline, cold_log] : cold_logs_) {
    if (!is_cold(timeline) || Clock::now() < cold_log->start_time + kMinReportedWait ||
        cold_log->peer_report || !node_.catalog->find_tenant(timeline))
      continue;
    if (cold_log->verdict.get_kind() == Verdict::kUnknown) {
      waits.push_back(
          {timeline, cold_log->verdict.get_awaited_nodes(),
           "prove that the keepers were not restored from a backup",
           fmt::format("if they were not, `baton node confirm-disk {}` ends the wait", node_.get_id()),
           true});
    } else if (keeper_.find_log(timeline)->is_active()) {
      waits.push_back({timeline,
                       {"an operator"},
                       "recover commits that are stored beyond the keepers' log",
                       "if most keepers report this, run `baton tenant recover`",
                       true});
    }
  }
}

ColdLogs::ColdLogPtr ColdLogs::track_log(const Log* log) {
  if (log == nullptr) return nullptr;
  if (log->is_removed()) has_unsaved_changes_ |= file_.mutable_proven_lsns()->erase(log->timeline.value) > 0;
  if (log->is_removed() || log->is_diverged() || !is_cold(log->timeline)) {
    if (cold_logs_.erase(log->timeline) > 0) file_.mutable_awaited_pageservers()->erase(log->timeline.value);
    return nullptr;
  }
  ColdLogPtr& cold_log = cold_logs_[log->timeline];
  if (!cold_log) {
    cold_log = std::make_shared<ColdLog>(
        ColdLog{.timeline = log->timeline, .survey_time = Clock::now() + kFirstSurveyDelay});
    round_requested_.notify_all();
  }
  return cold_log;
}

void ColdLogs::track_all_logs() {
  for (const auto& [timeline, log] : keeper_.get_logs()) track_log(log.get());
}

void ColdLogs::mark_warm(TimelineId timeline, Lsn proven_lsn) {
  (*file_.mutable_proven_lsns())[timeline.value] = proven_lsn.value;
  corroborated_timelines_.insert(timeline);
  file_.mutable_awaited_pageservers()->erase(timeline.value);
  has_unsaved_changes_ = true;
  file_changed_.notify_all();
}

AwaitedNodes ColdLogs::update_stores(const proto::TenantRecord& tenant) {
  auto& server_ids = *(*file_.mutable_awaited_pageservers())[tenant.timeline()].mutable_ids();
  const auto add_server = [&](const std::string& server_id) {
    if (std::ranges::count(server_ids, server_id) > 0) return;
    *server_ids.Add() = server_id;
    has_unsaved_changes_ = true;
    file_changed_.notify_all();
  };
  for (const proto::ShardPlacement& shard : tenant.shards())
    std::ranges::for_each(shard.pageservers(), add_server);
  std::ranges::for_each(tenant.replaced_pageservers(), add_server);
  AwaitedNodes stores = {kAwaitedObjectStorage};
  // Only an operator unregisters a node.
  std::ranges::copy_if(server_ids, std::inserter(stores, stores.end()),
                       [this](const std::string& id) { return node_.catalog->find_node(id) != nullptr; });
  return stores;
}

void ColdLogs::evaluate_evidence(ColdLog& cold_log) {
  const TimelineId timeline = cold_log.timeline;
  const Log& log = *keeper_.find_log(timeline);
  if (!is_cold(timeline) || log.is_removed() || log.is_diverged()) return;
  const proto::LogState state = make_durable_state(log);
  if (cold_log.peer_report) {
    if (is_as_recent_as_peer(state, *cold_log.peer_report))
      mark_warm(timeline, Lsn(cold_log.peer_report->end().lsn()));
    return;
  }
  const catalog::TenantPtr tenant = node_.catalog->find_tenant(timeline);
  if (!tenant || survey_.is_record_outdated(*tenant)) {
    cold_log.verdict = Verdict::make_unknown({kAwaitedEtcd});
    cold_log.reports.clear();
    return;
  }
  cold_log.verdict = log_client::compare_with_stores(state, update_stores(*tenant), cold_log.reports);
  if (cold_log.verdict.get_kind() == Verdict::kBehind) {
    if (const auto fork_lsn = log_client::find_fork_with_stores(state, cold_log.reports))
      keeper_.record_fork(timeline, *fork_lsn);
  } else if (cold_log.verdict.get_kind() == Verdict::kCurrent ||
             (cold_log.is_confirmed && cold_log.has_finished_survey)) {
    mark_warm(timeline, log_client::find_greatest_end(cold_log.reports));
  } else if (cold_log.has_finished_survey) {
    accept_certified_report(cold_log, log);
  }
}

void ColdLogs::accept_certified_report(ColdLog& cold_log, const Log& log) {
  const proto::Configuration& configuration = log.acceptor.get_configuration();
  if (!log.is_active() || !consensus::is_stable(configuration) || configuration.members_size() != 3) return;
  for (const auto& [peer_id, report] : cold_log.warm_peers) {
    for (const proto::Exclusion& exclusion : report.certified_exclusions()) {
      const std::set<std::string> keeper_ids{peer_id, exclusion.owner_id(), exclusion.excluded_id()};
      const auto is_named = [&](const proto::NodeAddress& member) {
        return keeper_ids.contains(member.id());
      };
      if (!std::ranges::all_of(configuration.members(), is_named) || !keeper_.check_listings(exclusion))
        continue;
      cold_log.peer_report = report;
      cold_log.verdict = Verdict::make_unknown({peer_id});
      return;
    }
  }
}

void ColdLogs::record_corroborated_certificates() {
  for (const auto& [timeline, log] : keeper_.get_logs()) {
    const bool is_corroborated = corroborated_timelines_.contains(timeline);
    if (is_corroborated) corroborated_session_ids_.erase(timeline);
    if (!log->is_active()) continue;
    for (const proto::Certificate& certificate : keeper_.list_certificates(*log)) {
      listing_watch_.watch_certificate(certificate);
      const uint64_t session_id = listing_watch_.get_session_id(certificate);
      if (is_corroborated && session_id != 0) corroborated_session_ids_[timeline].push_back(session_id);
    }
  }
}

bool ColdLogs::has_lost_etcd() const {
  return etcd_session_ == 0 || etcd_session_ != node_.catalog->get_session() ||
         Clock::now() > round_time_ + kMaxRoundGap;
}

void ColdLogs::handle_peer_report(const Log& log, const std::string& peer_id, const proto::WarmLog& report) {
  const proto::Configuration& configuration = log.acceptor.get_configuration();
  if (!is_cold(log.timeline) && consensus::has_quorum(configuration, [&](const std::string& id) {
        return id == peer_id || id == node_.get_id();
      }))
    corroborated_timelines_.insert(log.timeline);
  const ColdLogPtr cold_log = track_log(&log);
  if (!cold_log || cold_log->peer_report) return;
  auto& peers = cold_log->warm_peers;
  peers[peer_id] = report;
  if (!report.is_corroborated() &&
      !consensus::has_quorum(configuration, [&](const std::string& id) { return peers.contains(id); }))
    return;
  const auto latest =
      std::ranges::max_element(peers, {}, [](const auto& peer) { return peer.second.end().lsn(); });
  cold_log->peer_report = latest->second;
  cold_log->verdict = Verdict::make_unknown({latest->first});
  evaluate_evidence(*cold_log);
}

void ColdLogs::query_peers() {
  std::map<std::string, std::pair<proto::NodeAddress, proto::ListWarmLogsRequest>> requests;
  for (const auto& [timeline, log] : keeper_.get_logs()) {
    const auto entry = cold_logs_.find(timeline);
    const bool needs_report = is_cold(timeline)
                                  ? entry != cold_logs_.end() && !entry->second->peer_report
                                  : etcd_session_ != 0 && !corroborated_timelines_.contains(timeline);
    if (!needs_report) continue;
    for (const proto::NodeAddress& peer : consensus::list_keepers(log->acceptor.get_configuration())) {
      if (peer.id() == node_.get_id() || queried_peer_ids_.contains(peer.id())) continue;
      auto& [address, request] = requests[peer.id()];
      address = peer;
      request.add_timelines(timeline.value);
    }
  }
  for (auto& [peer_id, entry] : requests) {
    queried_peer_ids_.insert(peer_id);
    spawn(node_.executor, query_peer(std::move(entry.first), std::move(entry.second)));
  }
}

void ColdLogs::start_surveys() {
  for (const auto& [timeline, cold_log] : cold_logs_) {
    evaluate_evidence(*cold_log);
    if (!is_cold(timeline) || cold_log->peer_report || Clock::now() < cold_log->survey_time) continue;
    cold_log->survey_time = TimePoint::max();
    survey_queue_.push_back(cold_log);
  }
  for (size_t count = std::min(survey_queue_.size(), kMaxSurveyCount - survey_count_); count > 0; --count) {
    ++survey_count_;
    spawn(node_.executor, run_surveys());
  }
}

Task<> ColdLogs::query_peer(proto::NodeAddress peer, proto::ListWarmLogsRequest request) {
  const auto list = co_await node_.client->call<proto::WarmLogList>(node::find_current_address(node_, peer),
                                                                    std::move(request), 2s);
  queried_peer_ids_.erase(peer.id());
  if (!list.ok()) co_return;
  for (const auto& [timeline, report] : list->logs()) {
    if (const Log* log = keeper_.find_log(TimelineId(timeline))) handle_peer_report(*log, peer.id(), report);
  }
}

Task<> ColdLogs::compare_archive(ColdLogPtr cold_log) {
  if (cold_log->has_compared_archive || std::exchange(cold_log->is_comparing_archive, true)) co_return;
  const proto::LogState state = make_durable_state(*keeper_.find_log(cold_log->timeline));
  const StatusOr<bool> is_different = co_await survey_.differs_from_archive(state);
  cold_log->is_comparing_archive = false;
  if (is_different.value_or(false))
    keeper_.record_fork(cold_log->timeline, log_client::estimate_fork_lsn(state, Lsn(state.commit_lsn())));
  cold_log->has_compared_archive = is_different.ok();
}

Task<> ColdLogs::run_surveys() {
  while (!survey_queue_.empty()) {
    const ColdLogPtr cold_log = survey_queue_.front();
    survey_queue_.pop_front();
    if (!is_cold(cold_log->timeline) || cold_log->peer_report) continue;
    if (const catalog::TenantPtr tenant = node_.catalog->find_tenant(cold_log->timeline)) {
      // Only a store's new report replaces one that is ahead of the log.
      log_client::StoreReports new_reports;
      const bool is_behind = cold_log->verdict.get_kind() == Verdict::kBehind;
      co_await survey_.request_reports(tenant, update_stores(*tenant),
                                       is_behind ? &new_reports : &cold_log->reports);
      for (auto& [store, report] : new_reports) cold_log->reports[store] = std::move(report);
    }
    cold_log->has_finished_survey = true;
    evaluate_evidence(*cold_log);
    const bool is_final =
        cold_log->verdict.get_kind() == Verdict::kBehind && keeper_.find_log(cold_log->timeline)->is_active();
    if (is_final) co_await compare_archive(cold_log);
    cold_log->survey_time = Clock::now() + (is_final ? kBehindSurveyDelay : kSurveyRetryDelay);
  }
  --survey_count_;
}

Task<> ColdLogs::run_rounds() {
  while (true) {
    const TimePoint start_time = Clock::now();
    if (has_lost_etcd()) corroborated_timelines_.clear();
    record_corroborated_certificates();
    etcd_session_ = node_.catalog->get_session();
    round_time_ = start_time;
    track_all_logs();
    start_surveys();
    query_peers();
    if (cold_logs_.empty()) {
      co_await round_requested_.wait(Clock::now() + kIdleRoundInterval);
    } else {
      co_await sleep_for(std::clamp<Duration>(kRoundDelayFactor * (Clock::now() - start_time), kRoundInterval,
                                              kIdleRoundInterval));
    }
  }
}

Task<> ColdLogs::save_changes() {
  for (Status status;; co_await sleep_for(status.ok() ? kSaveInterval : kIdleRoundInterval)) {
    co_await file_changed_.wait_until([&] { return has_unsaved_changes_ || !status.ok(); });
    has_unsaved_changes_ = false;
    // A reboot makes every log cold, so only the awaited page servers must survive one.
    const Durability durability =
        file_.awaited_pageservers().empty() ? Durability::kUnsynced : Durability::kSynced;
    const std::string content = encode_stored_message(file_);
    status = co_await run_blocking(node_.blocking_executor, [&] {
      return write_reserved_file(node_.data_directory / kFileName, content, durability);
    });
  }
}

}  // namespace baton::keeper
