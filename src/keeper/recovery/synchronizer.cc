#include "keeper/recovery/synchronizer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "consensus/election.h"
#include "consensus/fork_detection.h"
#include "consensus/quorum.h"

namespace baton::keeper {
namespace {

using consensus::get_last_term;

constexpr Duration kMinPollInterval = 100ms;
constexpr Duration kMaxPollInterval = 1s;
constexpr Duration kFetchTimeout = 3s;
constexpr size_t kMaxConcurrentFetches = 16;
/// Small fetches keep the batches that they share with commits short.
constexpr uint32_t kFetchBytes = 256 * kKiB;
/// A log has one fetch in flight. Over a long round trip it grows, to copy this multiple of the write rate.
constexpr uint64_t kCatchUpFactor = 2;
constexpr uint32_t kUrgentFetchBytes = 4 * kMiB;
constexpr uint64_t kMaxCreditBytes = 32 * kMiB;
/// After a fetch of this size the log is probably still behind, so the peers are polled again at once.
constexpr uint64_t kLargeFetchBytes = 64 * kKiB;

/// Returns the position up to which the peer's WAL also belongs to the installed history.
Lsn find_common_lsn(const Log& log, const proto::PeerLogState& peer) {
  return consensus::find_divergence_lsn(log.acceptor.get_metadata().history(), peer.metadata().history());
}

/// After a vote, an active keeper leaves its log as it reported it, until that term attaches.
bool can_extend(const Log& log) {
  return !log.is_active() || log.acceptor.is_attached(log.acceptor.get_term());
}

bool is_changing_members(const Log& log) {
  const proto::Configuration& configuration = log.acceptor.get_configuration();
  return !configuration.new_members().empty() || !configuration.learners().empty();
}

}  // namespace

Synchronizer::Synchronizer(const Options& options, Environment& environment, LogStore& store,
                           PeerPoller& poller, LogProver& prover, Certificates& certificates,
                           Membership& membership, Uploader& uploader, const BackgroundRate& background_rate,
                           std::function<void(Log&)> handle_status_change)
    : options_(options),
      environment_(environment),
      store_(store),
      poller_(poller),
      prover_(prover),
      certificates_(certificates),
      membership_(membership),
      uploader_(uploader),
      background_rate_(background_rate),
      handle_status_change_(std::move(handle_status_change)) {}

void Synchronizer::request_sync(Log& log) {
  if (log.is_removed()) return;
  if (log.is_writer_silent) silent_timelines_.insert(log.timeline);
  const auto [position, is_new] = syncs_.try_emplace(log.timeline, Sync{.log = &log});
  Sync& sync = position->second;
  sync.is_poll_requested = true;
  if (is_new || (!sync.is_fetching && environment_.get_time() >= sync.poll_time + kTickInterval / 10)) {
    poll_peers(sync);
  }
}

void Synchronizer::handle_answer(Log& log, const std::string& peer_id, const proto::PeerLogState* state) {
  if (state != nullptr) {
    const proto::LogMetadata& metadata = state->metadata();
    if (metadata.is_deleted()) membership_.remove_log(log.timeline, metadata.configuration(), true);
    membership_.apply_configuration(log.timeline, metadata.configuration(), Lsn(metadata.start_lsn()));
    const Lsn commit_lsn = std::min(log.acceptor.get_commit_lsn(), Lsn(state->commit_lsn()));
    store_.record_fork(
        log, consensus::find_fork(log.acceptor.get_metadata(), metadata, commit_lsn).value_or(Lsn()));
    store_.record_fork(log, Lsn(metadata.fork_lsn()));
    if (prover_.merge_claims(log, metadata)) request_sync(log);
  }
  const auto position = syncs_.find(log.timeline);
  if (position == syncs_.end()) return;
  Sync& sync = position->second;
  sync.awaited_peer_ids.erase(peer_id);
  if (state == nullptr || state->incarnation() < store_.get_incarnation(peer_id) || log.is_removed() ||
      log.is_diverged()) {
    sync.failed_peer_ids.insert(peer_id);
  } else if (prover_.lacks_claim(log, *state)) {
    sync.is_poll_requested = true;
  } else {
    sync.failed_peer_ids.erase(peer_id);
    sync.peers[peer_id] = *state;
    log.acceptor.learn_start_lsn(Lsn(state->metadata().start_lsn()));
    store_.save_metadata(log);
    uploader_.advance_uploaded_lsn(log, Lsn(state->uploaded_lsn()));
  }
  advance(sync);
}

void Synchronizer::handle_incarnation_change(const std::string& keeper_id) {
  for (auto& [timeline, sync] : syncs_) {
    if (keeper_id == options_.keeper_id) {
      sync.peers.clear();
      sync.proof = {};
    }
    sync.peers.erase(keeper_id);
    poll_peers(sync);
  }
}

void Synchronizer::handle_damage(Log& log) {
  request_sync(log);
  if (const auto position = syncs_.find(log.timeline); position != syncs_.end())
    position->second.contiguous_lsn = {};
}

void Synchronizer::reconsider_logs() {
  std::vector<TimelineId> timelines;
  for (const auto& [timeline, sync] : syncs_) {
    if (!sync.log->is_active()) timelines.push_back(timeline);
  }
  for (const TimelineId timeline : timelines) {
    if (const auto position = syncs_.find(timeline); position != syncs_.end()) advance(position->second);
  }
}

void Synchronizer::sync_for_readers() {
  for (const TimelineId timeline : std::exchange(silent_timelines_, {})) {
    Log* log = store_.find_log(timeline);
    if (log == nullptr || log->is_removed() || !log->is_writer_silent) continue;
    silent_timelines_.insert(timeline);
    if (std::exchange(log->has_expired_read, false)) request_sync(*log);
  }
}

void Synchronizer::tick() {
  sync_for_readers();
  const auto tick_budget_bytes = static_cast<int64_t>(
      std::min(background_rate_.get_rate_bytes(), peer_rate_bytes_) * to_seconds(kTickInterval));
  fetch_budget_bytes_ = std::min(fetch_budget_bytes_ + tick_budget_bytes, tick_budget_bytes);
  const TimePoint now = environment_.get_time();
  absl::btree_set<TimelineId> due_timelines = std::exchange(throttled_timelines_, {});
  for (auto& [timeline, sync] : syncs_) {
    if (!sync.is_poll_requested && now < sync.poll_time + sync.poll_interval) continue;
    poll_peers(sync);
    due_timelines.insert(timeline);
  }
  for (const TimelineId timeline : due_timelines) {
    if (const auto position = syncs_.find(timeline); position != syncs_.end()) advance(position->second);
  }
}

size_t Synchronizer::count_incomplete_logs() const {
  return std::ranges::count_if(syncs_, [&](const auto& entry) {
    if (is_abandoned(entry.second)) return false;
    const Log& log = *entry.second.log;
    const bool is_behind = std::ranges::any_of(entry.second.peers, [&](const auto& peer) {
      return can_extend(log) && Lsn(peer.second.commit_lsn()) > log.flush_lsn + kUrgentFetchBytes;
    });
    return !log.is_removed() &&
           (!log.is_active() || is_behind || is_excluded(entry.second) || find_gap(entry.second));
  });
}

void Synchronizer::collect_waits(std::vector<Wait>& waits) const {
  for (const auto& [timeline, sync] : syncs_) {
    const Log& log = *sync.log;
    // An earlier target does not end the wait: its peer may have lost that WAL since.
    if (!log.is_active() && !log.is_removed() && !log.is_diverged() && !is_abandoned(sync))
      waits.push_back(prover_.describe_wait(log, sync.proof));
  }
}

bool Synchronizer::is_abandoned(const Sync& sync) const {
  const Log& log = *sync.log;
  if (log.is_active() || sync.proof.target) return false;
  if (log.acceptor.get_term() != consensus::kFinalTerm && !prover_.is_absent_from_catalog(log)) return false;
  return std::ranges::all_of(consensus::list_keepers(log.acceptor.get_configuration()),
                             [&](const auto& keeper) {
                               return keeper.id() == options_.keeper_id || sync.peers.contains(keeper.id()) ||
                                      sync.failed_peer_ids.contains(keeper.id());
                             });
}

bool Synchronizer::is_excluded(const Sync& sync) {
  return std::ranges::any_of(sync.peers, [&](const auto& peer) {
    return peer.second.excludes_requester() && !sync.failed_peer_ids.contains(peer.first) &&
           consensus::is_voter(sync.log->acceptor.get_configuration(), peer.first);
  });
}

void Synchronizer::poll_peers(Sync& sync) {
  if (sync.log->is_removed()) return;
  sync.poll_interval = sync.is_poll_requested
                           ? kMinPollInterval
                           : std::clamp(2 * sync.poll_interval, kMinPollInterval, kMaxPollInterval);
  sync.is_poll_requested = false;
  sync.poll_time = environment_.get_time();
  for (const proto::NodeAddress& keeper : consensus::list_keepers(sync.log->acceptor.get_configuration())) {
    if (keeper.id() == options_.keeper_id) continue;
    sync.awaited_peer_ids.insert(keeper.id());
    poller_.poll(*sync.log, keeper);
  }
  // A log without peers gets no answer that would advance it.
  if (sync.awaited_peer_ids.empty()) throttled_timelines_.insert(sync.log->timeline);
}

void Synchronizer::advance(Sync& sync) {
  Log& log = *sync.log;
  if (log.is_removed()) {
    // Answers and the target belong to the membership that has ended.
    if (!sync.is_fetching) syncs_.erase(log.timeline);
    return;
  }
  if (log.is_awaiting_first_poll && (!sync.peers.empty() || sync.awaited_peer_ids.empty())) {
    log.is_awaiting_first_poll = false;
    handle_status_change_(log);
  }
  // The entry remains, so that its polls tell every peer of the fork.
  if (log.is_diverged()) return;
  adopt_peer_history(sync);
  adopt_peer_positions(sync);
  if (log.uncommitted_gap && log.pending_checkpoint_count == 0) {
    log.update_uncommitted_gap();
    handle_status_change_(log);
  }
  check_recovery(sync);
  if (log.is_active()) certificates_.certify_log(log, sync.peers);
  if (sync.is_fetching) return;
  if (log.pending_checkpoint_count > 0) {
    sync.is_fetching = true;
    return store_.get_journal().run_when_durable([this, &sync] {
      sync.is_fetching = false;
      advance(sync);
    });
  }
  if (const std::optional<Fetch> fetch = find_fetch(sync)) return start_fetch(sync, *fetch);
  if (log.is_active() && !find_gap(sync) && !is_changing_members(log) && !is_excluded(sync) &&
      sync.awaited_peer_ids.empty() && !sync.is_poll_requested) {
    syncs_.erase(log.timeline);
  }
}

void Synchronizer::adopt_peer_history(Sync& sync) {
  Log& log = *sync.log;
  const auto get_rank = [&](const proto::PeerLogState& peer) {
    // An active keeper follows the latest writer. A recovering one needs the log that its target came from.
    return log.is_active() ? consensus::LogPosition{get_last_term(peer.metadata().history()),
                                                    Lsn(peer.metadata().writer().phase())}
                           : consensus::get_log_position(peer);
  };
  const proto::PeerLogState* donor = nullptr;
  for (const auto& [peer_id, peer] : sync.peers) {
    if (peer.metadata().history().empty()) continue;
    if (donor == nullptr || get_rank(peer) > get_rank(*donor)) donor = &peer;
  }
  if (donor == nullptr || !store_.get_journal().has_space_for_terms()) return;
  const consensus::Acceptor& acceptor = log.acceptor;
  const bool is_donor_ahead =
      consensus::get_log_position(*donor) >
      consensus::get_log_position(acceptor.get_metadata().history(), acceptor.get_end_lsn());
  const bool is_allowed = get_last_term(donor->metadata().history()) >= acceptor.get_term();
  if (!is_allowed && (log.is_active() || !is_donor_ahead)) return;
  // The answer can be older than a commit position from the writer; a later answer then replaces it.
  log.acceptor.adopt_history(donor->metadata()).IgnoreError();
  store_.save_metadata(log);
}

void Synchronizer::adopt_peer_positions(Sync& sync) {
  Log& log = *sync.log;
  Lsn commit_lsn;
  for (const auto& [peer_id, peer] : sync.peers) {
    commit_lsn = std::max(commit_lsn, std::min(Lsn(peer.commit_lsn()), find_common_lsn(log, peer)));
  }
  store_.advance_commit_lsn(log, commit_lsn);
  if (!can_extend(log) || store_.get_journal().is_full()) return;
  log.acceptor.skip_to(std::min(commit_lsn, log.uploaded_lsn));
  // A joining keeper copies everything in order, so that a membership change never drops a copy.
  const auto& members = log.acceptor.get_configuration().members();
  if (commit_lsn > log.acceptor.get_end_lsn() + options_.max_blocking_lag_bytes &&
      std::ranges::count(members, options_.keeper_id, &proto::NodeAddress::id) > 0) {
    spdlog::info("timeline {} skips from {} to {} to rejoin the quorum, and copies that WAL afterwards",
                 log.timeline, log.acceptor.get_end_lsn(), commit_lsn);
    log.acceptor.skip_to(commit_lsn);
  }
  store_.save_metadata(log);
}

void Synchronizer::check_recovery(Sync& sync) {
  Log& log = *sync.log;
  if (log.is_active() || log.checkpoint_segment_id == 0 || store_.is_superseded()) return;
  switch (prover_.evaluate_answers(log, sync.peers, sync.proof)) {
    case LogProver::Outcome::kWaiting:
      break;
    case LogProver::Outcome::kClaimed:
      sync.peers.clear();
      return store_.get_journal().run_when_durable([this, &log] {
        if (const auto position = syncs_.find(log.timeline); position != syncs_.end())
          poll_peers(position->second);
      });
    case LogProver::Outcome::kWitnessed:
      handle_status_change_(log);
      return check_recovery(sync);
    case LogProver::Outcome::kTargetFound:
      discard_unreplicated_wal(sync);
  }
  const std::optional<consensus::RecoveryTarget>& target = sync.proof.target;
  if (!target || !log.is_history_durable() || log.get_position() < target->position) return;
  if (log.flush_lsn == Lsn() || log.uncommitted_gap) return;
  const bool was_stale = log.acceptor.get_metadata().is_stale();
  log.acceptor.raise_term(target->term);
  certificates_.drop_unconfirmed(log, sync.peers);
  log.acceptor.mark_proven(store_.get_incarnation(options_.keeper_id));
  log.verification = Verification::kComplete;
  sync.proof = {};
  store_.save_metadata(log);
  spdlog::log(was_stale ? spdlog::level::info : spdlog::level::debug,
              "timeline {} has recovered: term={} flush_lsn={}", log.timeline, log.acceptor.get_term(),
              log.flush_lsn);
  handle_status_change_(log);
}

void Synchronizer::discard_unreplicated_wal(Sync& sync) {
  Log& log = *sync.log;
  if (!log.uncommitted_gap || log.pending_checkpoint_count > 0 || sync.is_fetching) return;
  const Lsn gap_lsn = log.uncommitted_gap->start_lsn;
  const auto has_wal = [&](const auto& entry) {
    const proto::PeerLogState& peer = entry.second;
    return !peer.metadata().is_stale() &&
           std::min(find_common_lsn(log, peer), Lsn(peer.flush_lsn())) > gap_lsn;
  };
  if (std::ranges::any_of(sync.peers, has_wal)) return;
  spdlog::warn("timeline {} discards its WAL from the damage at {}, which no peer has", log.timeline,
               gap_lsn);
  log.acceptor.discard_from(gap_lsn);
  store_.save_metadata(log);
}

bool Synchronizer::is_quorum_waiting(const Sync& sync) const {
  const proto::Configuration& configuration = sync.log->acceptor.get_configuration();
  return consensus::is_voter(configuration, options_.keeper_id) &&
         !consensus::has_quorum(configuration, [&](const std::string& keeper_id) {
           if (keeper_id == options_.keeper_id || sync.failed_peer_ids.contains(keeper_id)) return false;
           const auto peer = sync.peers.find(keeper_id);
           return peer == sync.peers.end() || peer->second.is_active();
         });
}

std::optional<Synchronizer::Fetch> Synchronizer::find_fetch(Sync& sync) {
  const Log& log = *sync.log;
  const Lsn end_lsn = log.acceptor.get_end_lsn();
  const std::optional<LsnRange> gap = find_gap(sync);
  if (!log.uncommitted_gap) sync.contiguous_lsn = gap ? gap->start_lsn : log.readable_lsn;
  std::optional<Fetch> fetch;
  Lsn best_lsn = end_lsn;
  for (const auto& [peer_id, peer] : sync.peers) {
    if (sync.failed_peer_ids.contains(peer_id)) continue;
    const Lsn common_lsn = find_common_lsn(log, peer);
    const Lsn lsn = std::min(common_lsn, Lsn(peer.flush_lsn()));
    if (log.uncommitted_gap) {
      if (gap && lsn > gap->start_lsn)
        return Fetch{peer_id, {gap->start_lsn, std::min(gap->end_lsn, lsn)}, true};
    } else if (lsn > best_lsn && can_extend(log)) {
      best_lsn = lsn;
      fetch = Fetch{peer_id, {end_lsn, common_lsn}};
    } else if (const Lsn valid_lsn = std::max(lsn, Lsn(peer.commit_lsn()));
               !fetch && gap && valid_lsn > gap->start_lsn) {
      // Committed WAL is the same in all histories.
      fetch = Fetch{peer_id, {gap->start_lsn, std::min(gap->end_lsn, valid_lsn)}, true};
    }
  }
  return fetch;
}

void Synchronizer::start_fetch(Sync& sync, const Fetch& fetch) {
  const Log& log = *sync.log;
  // A short lag is on the path of a swap, or about to hand over to the writer's stream.
  const uint64_t lag_bytes = Lsn(sync.peers[fetch.peer_id].flush_lsn()) - fetch.range.start_lsn;
  const bool is_urgent = !fetch.is_gap && is_quorum_waiting(sync);
  const bool is_rate_limited = !is_urgent && lag_bytes > kFetchBytes && fetch_budget_bytes_ <= 0 &&
                               (fetch.is_gap || sync.credit_bytes == 0);
  if (is_rate_limited || running_fetch_count_ >= kMaxConcurrentFetches * (is_urgent ? 2 : 1) ||
      !store_.get_journal().has_space(0)) {
    throttled_timelines_.insert(log.timeline);
    sync.was_throttled = true;
    return;
  }
  proto::FetchWalRequest request;
  request.set_timeline(log.timeline.value);
  request.set_start_lsn(fetch.range.start_lsn.value);
  request.set_recipient_id(fetch.peer_id);
  const uint64_t fetch_bytes = fetch.is_gap ? kFetchBytes
                                            : std::clamp<uint64_t>(kCatchUpFactor * sync.commit_growth_bytes,
                                                                   kFetchBytes, kUrgentFetchBytes);
  // A reply that exceeds the prepared segments could never be stored.
  request.set_max_bytes(
      std::min<uint64_t>(is_urgent ? kUrgentFetchBytes : fetch_bytes, options_.segment_bytes / 4));
  const auto keepers = consensus::list_keepers(log.acceptor.get_configuration());
  const auto peer = std::ranges::find(keepers, fetch.peer_id, &proto::NodeAddress::id);
  if (peer == keepers.end()) {
    sync.peers.erase(fetch.peer_id);
    return advance(sync);
  }
  sync.is_fetching = true;
  ++running_fetch_count_;
  const Term own_term = log.acceptor.get_history_term();
  const Term peer_term = get_last_term(sync.peers[fetch.peer_id].metadata().history());
  environment_.fetch_wal(
      *peer, request, kFetchTimeout,
      [=, this, &sync](const StatusOr<proto::FetchWalReply>& reply, std::string_view wal) {
        // The common range was computed from these two histories.
        const bool is_current = reply.ok() && Term(reply->history_term()) == peer_term &&
                                sync.log->acceptor.get_history_term() == own_term;
        if (reply.ok() && reply->background_rate_bytes() != 0)
          peer_rate_bytes_ = reply->background_rate_bytes();
        if (is_current) record_commit_growth(sync, Lsn(reply->commit_lsn()));
        if (!is_current || !store_fetched_wal(sync, fetch, *reply, wal)) {
          sync.failed_peer_ids.insert(fetch.peer_id);
          sync.is_poll_requested = true;
        } else if (!fetch.is_gap && wal.size() >= kLargeFetchBytes && wal.size() >= lag_bytes) {
          poll_peers(sync);
        }
        store_.get_journal().run_when_durable([this, &sync] { finish_fetch(sync); });
      });
}

void Synchronizer::record_commit_growth(Sync& sync, Lsn commit_lsn) {
  const Lsn previous_lsn = std::exchange(sync.fetch_commit_lsn, std::max(sync.fetch_commit_lsn, commit_lsn));
  const uint64_t growth_bytes = previous_lsn == Lsn() ? 0 : sync.fetch_commit_lsn - previous_lsn;
  sync.credit_bytes = std::min(sync.credit_bytes + growth_bytes, kMaxCreditBytes);
  if (!std::exchange(sync.was_throttled, false))
    sync.commit_growth_bytes = (7 * sync.commit_growth_bytes + growth_bytes) / 8;
}

void Synchronizer::finish_fetch(Sync& sync) {
  sync.is_fetching = false;
  --running_fetch_count_;
  // A log that waits for the slot goes first, so that a long catch-up does not keep it.
  if (!throttled_timelines_.empty()) {
    const auto next = syncs_.find(throttled_timelines_.extract(throttled_timelines_.begin()).value());
    if (next != syncs_.end() && &next->second != &sync) advance(next->second);
  }
  advance(sync);
}

bool Synchronizer::store_fetched_wal(Sync& sync, const Fetch& fetch, const proto::FetchWalReply& reply,
                                     std::string_view wal) {
  Log& log = *sync.log;
  const Lsn start_lsn = fetch.range.start_lsn;
  const Lsn end_lsn =
      fetch.is_gap ? std::min(fetch.range.end_lsn, log.acceptor.get_end_lsn()) : fetch.range.end_lsn;
  if (end_lsn <= start_lsn || wal.empty() || !store_.get_journal().has_space(wal.size())) return false;
  wal = wal.substr(0, end_lsn - start_lsn);
  const uint64_t credit_bytes = fetch.is_gap ? 0 : std::min(sync.credit_bytes, wal.size());
  sync.credit_bytes -= credit_bytes;
  // Fetches that are not rate-limited must not build up a debt that stalls the later ones.
  fetch_budget_bytes_ = std::max(fetch_budget_bytes_ - static_cast<int64_t>(wal.size() - credit_bytes),
                                 -int64_t{kUrgentFetchBytes});
  fetched_bytes_ += wal.size();
  if (fetch.is_gap) {
    store_.copy_wal(log, start_lsn, wal);
    return true;
  }
  if (!can_extend(log) || store_.append_wal(log, start_lsn, wal) != LogStore::AppendResult::kAccepted)
    return false;
  store_.advance_commit_lsn(log, std::min(Lsn(reply.commit_lsn()), end_lsn));
  return true;
}

std::optional<LsnRange> Synchronizer::find_gap(const Sync& sync) {
  const Log& log = *sync.log;
  if (log.uncommitted_gap) return log.uncommitted_gap;
  return log.index.find_gap({std::max(sync.contiguous_lsn, log.uploaded_lsn), log.readable_lsn});
}

}  // namespace baton::keeper
