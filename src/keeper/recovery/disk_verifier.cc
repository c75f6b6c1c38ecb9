#include "keeper/recovery/disk_verifier.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace baton::keeper {
namespace {

constexpr Duration kRetryDelay = 100ms;
constexpr Duration kRecoveryCheckInterval = 1s;
constexpr Duration kIdleMarkerInterval = 1s;

}  // namespace

DiskVerifier::DiskVerifier(const Options& options, Environment& environment, LogStore& store,
                           Handlers handlers)
    : options_(options),
      environment_(environment),
      store_(store),
      handlers_(std::move(handlers)),
      peer_witnesses_(options, store) {}

Status DiskVerifier::start() {
  ASSIGN_OR_RETURN(storage_identity_, environment_.get_storage().get_identity());
  start_time_ = awaited_time_ = environment_.get_time();
  proto::KeeperState& state = store_.get_state();

  if (state.storage_identity().empty()) state.set_storage_identity(storage_identity_);
  awaited_marker_.set_incarnation(store_.get_incarnation(options_.keeper_id));
  const std::optional<proto::DiskMarker> local_marker = environment_.get_local_witness().read_local_marker();
  const bool has_local_marker = local_marker && consensus::contains_marker(state.lineage(), *local_marker);
  if (local_marker && !has_local_marker) mark_disk_stale(*local_marker);
  peer_witnesses_.start(has_local_marker &&
                        local_marker->incarnation() == state.lineage().rbegin()->incarnation());
  store_.save_state();
  // The next local marker replaces the evidence, so the verdict has to be durable first.
  store_.get_journal().run_when_durable([this] { store_.start_local_markers(); });
  run_next_step();
  return OkStatus();
}

void DiskVerifier::check_peer_marker(const std::string& peer_id, const proto::DiskMarker& marker) {
  if (!consensus::contains_marker(store_.get_state().lineage(), marker)) mark_disk_stale(marker);
  peer_witnesses_.record_check(peer_id, marker);
  confirm_logs(Verification::kAwaitingPeers);
}

Verification DiskVerifier::get_witness_verification(const Log& log) const {
  return peer_witnesses_.has_enough_checks(log.acceptor.get_configuration()) ? Verification::kWitness
                                                                             : Verification::kAwaitingPeers;
}

std::optional<proto::DiskMarker> DiskVerifier::get_marker() const {
  proto::DiskMarker marker = store_.get_durable_marker();
  if (marker.incarnation() != store_.get_incarnation(options_.keeper_id)) return std::nullopt;
  return marker;
}

void DiskVerifier::tick() {
  const TimePoint now = environment_.get_time();
  if (step_ > Step::kWriteFirstMarker && trust_time_ && now >= *trust_time_) {
    trust_time_.reset();
    confirm_logs(Verification::kNone);
  }
  if (step_ != Step::kStopped) {
    track_etcd_lag(now);
    peer_witnesses_.update_journal(is_etcd_late_);
    advance_idle_journal(now);
  }
  if (step_ == Step::kPublishMarkers && !is_recovery_finished_ && now >= next_recovery_check_time_) {
    next_recovery_check_time_ = now + kRecoveryCheckInterval;
    // A new configuration can have made the checks sufficient.
    confirm_logs(Verification::kAwaitingPeers);
    if (std::ranges::all_of(store_.get_logs(), [](const auto& entry) {
          return entry.second->is_active() || entry.second->is_removed();
        })) {
      finish_recovery();
    }
  }
  run_next_step();
}

void DiskVerifier::track_etcd_lag(TimePoint now) {
  const bool has_timed_out = now >= awaited_time_ + options_.get_marker_timeout();
  if (consensus::is_marker_behind(published_marker_, awaited_marker_)) {
    is_etcd_late_ |= has_timed_out;
    return;
  }
  is_etcd_late_ &= has_timed_out;
  awaited_marker_ = store_.get_durable_marker();
  awaited_time_ = now;
}

void DiskVerifier::advance_idle_journal(TimePoint now) {
  Journal& journal = store_.get_journal();
  if (std::exchange(idle_sequence_, journal.get_durable_sequence()) != journal.get_durable_sequence())
    idle_start_time_ = now;
  if (now < idle_start_time_ + (is_etcd_late_ ? options_.marker_interval : kIdleMarkerInterval)) return;
  idle_start_time_ = now;
  if (!store_.get_logs().empty() && journal.has_space(0) && journal.get_available_bytes() > 0)
    journal.append_batch();
}

void DiskVerifier::publish_shutdown(std::function<void()> finish) {
  std::optional<proto::DiskMarker> marker = get_marker();
  if (std::exchange(step_, Step::kStopped) <= Step::kWriteFirstMarker || !marker) return finish();
  marker->set_is_clean_shutdown(!has_unproven_log());
  environment_.run_in_background(
      WorkKind::kControlPlane,
      [control_plane = &environment_.get_control_plane(), marker] {
        return control_plane->write_marker(*marker);
      },
      [this, finish = std::move(finish)](const Status& status) {
        // It would only prevent the restore of a whole stopped cluster, etcd included.
        if (status.ok()) environment_.get_local_witness().remove_local_marker();
        if (!status.ok()) spdlog::warn("cannot record a clean shutdown in the witness: {}", status);
        finish();
      });
}

bool DiskVerifier::is_verdict_imminent() const {
  return published_marker_.incarnation() == 0 && store_.get_state().has_all_logs() &&
         environment_.get_time() < start_time_ + options_.unverified_timeout;
}

bool DiskVerifier::is_verdict_pending() const {
  const bool is_copy = store_.get_state().storage_identity() != storage_identity_;
  return !is_verdict_known_ && (is_copy || !has_reported_failure_) &&
         environment_.get_time() < start_time_ + options_.unverified_timeout;
}

void DiskVerifier::run_next_step() {
  if (is_request_running_ || step_ == Step::kStopped || environment_.get_time() < next_request_time_) return;
  if (step_ == Step::kReadMarker) return read_marker();
  if (step_ == Step::kListTenants || (step_ == Step::kPublishMarkers && !has_all_logs()))
    return list_tenants();
  write_marker();
}

void DiskVerifier::read_marker() {
  is_request_running_ = true;
  environment_.run_in_background(
      WorkKind::kControlPlane,
      [control_plane = &environment_.get_control_plane()] { return control_plane->read_marker(); },
      [this](const StatusOr<std::optional<proto::DiskMarker>>& marker) {
        if (finish_request(marker.status())) apply_verdict(*marker);
      });
}

void DiskVerifier::apply_verdict(const std::optional<proto::DiskMarker>& witness_marker) {
  using consensus::DiskVerdict;
  proto::KeeperState& state = store_.get_state();
  const DiskVerdict verdict = consensus::classify_disk(state.lineage(), witness_marker);
  const bool is_copy = state.storage_identity() != storage_identity_;
  if (verdict == DiskVerdict::kStale) {
    mark_disk_stale(*witness_marker);
  } else if (verdict == DiskVerdict::kVerified) {
    trust_time_ = start_time_;
    peer_witnesses_.finish_check();
  } else if (verdict == DiskVerdict::kUnverified && !is_copy && !state.needs_peer_recovery()) {
    trust_time_ = start_time_ + options_.unverified_timeout;
  } else {
    if (is_copy) spdlog::warn("the journal is a copy, so each log has to recover from its peers");
    state.set_has_all_logs(false);
    state.set_needs_peer_recovery(true);
  }
  is_verdict_known_ = true;

  if (witness_marker) {
    google::protobuf::Map<std::string, uint64_t> incarnations;
    incarnations[options_.keeper_id] = witness_marker->incarnation();
    store_.merge_incarnations(incarnations);
  }
  store_.save_state();
  // The new marker replaces the evidence, so the verdict has to be durable first.
  is_request_running_ = true;
  store_.get_journal().run_when_durable([this] {
    if (!finish_request(OkStatus())) return;
    step_ = Step::kWriteFirstMarker;
    run_next_step();
  });
}

void DiskVerifier::write_marker() {
  const std::optional<proto::DiskMarker> marker = get_marker();
  if (!marker || !consensus::is_marker_behind(published_marker_, *marker)) return;
  is_request_running_ = true;
  const TimePoint request_time = environment_.get_time();
  environment_.run_in_background(
      WorkKind::kControlPlane,
      [control_plane = &environment_.get_control_plane(), marker] {
        return control_plane->write_marker(*marker);
      },
      [this, marker, request_time](const Status& status) {
        if (!finish_request(status)) return;
        published_marker_ = *marker;
        if (step_ == Step::kWriteFirstMarker) {
          step_ = Step::kListTenants;
          return tick();
        }
        next_request_time_ = request_time + options_.marker_interval - kTickInterval / 2;
      });
}

void DiskVerifier::list_tenants() {
  is_request_running_ = true;
  environment_.run_in_background(
      WorkKind::kControlPlane,
      [control_plane = &environment_.get_control_plane()] { return control_plane->list_tenants(); },
      [this](const StatusOr<std::vector<proto::TenantRecord>>& tenants) {
        if (!finish_request(tenants.status())) return;
        step_ = Step::kPublishMarkers;
        for (const proto::TenantRecord& tenant : *tenants) handlers_.handle_tenant(tenant);
        if (has_all_logs()) return;
        store_.get_state().set_has_all_logs(true);
        store_.save_state();
      });
}

bool DiskVerifier::finish_request(const Status& status) {
  is_request_running_ = false;
  if (!status.ok()) next_request_time_ = environment_.get_time() + kRetryDelay;
  if (std::exchange(has_reported_failure_, !status.ok()) != !status.ok() && !status.ok()) {
    spdlog::warn("cannot reach the witness: {}", status);
  }
  return status.ok() && step_ != Step::kStopped;
}

void DiskVerifier::mark_disk_stale(const proto::DiskMarker& evidence) {
  spdlog::warn("the disk is stale: it lacks sequence {} of incarnation {}, which this keeper published",
               evidence.sequence(), evidence.incarnation());
  store_.get_state().set_has_all_logs(false);
  for (const auto& [timeline, log] : store_.get_logs()) {
    const bool is_proven = log->verification == Verification::kComplete ||
                           log->acceptor.get_metadata().proven_incarnation() > evidence.incarnation();
    if (is_proven || log->is_removed()) continue;
    log->acceptor.mark_stale();
    store_.save_metadata(*log);
    handlers_.handle_status_change(*log);
  }
  store_.save_state();
}

void DiskVerifier::confirm_logs(Verification verification) {
  for (const auto& [timeline, log] : store_.get_logs()) {
    if (log->verification != verification || log->checkpoint_segment_id == 0) continue;
    log->verification = get_witness_verification(*log);
    if (log->verification != verification) handlers_.handle_status_change(*log);
  }
}

void DiskVerifier::finish_recovery() {
  is_recovery_finished_ = true;
  peer_witnesses_.finish_check();
  proto::KeeperState& state = store_.get_state();
  if (state.storage_identity() == storage_identity_ && !state.needs_peer_recovery()) return;
  state.set_storage_identity(storage_identity_);
  state.set_needs_peer_recovery(false);
  store_.save_state();
}

bool DiskVerifier::has_unproven_log() const {
  // A stale log is marked so on disk, which a clean shutdown does not override.
  return std::ranges::any_of(store_.get_logs(), [](const auto& entry) {
    const Log& log = *entry.second;
    return !log.is_verified() && !log.is_removed() && !log.durable_metadata.is_stale();
  });
}

}  // namespace baton::keeper
