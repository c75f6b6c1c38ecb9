#include "keeper/recovery/disk_verifier.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace baton::keeper {
namespace {

constexpr Duration kRetryDelay = 100ms;
constexpr size_t kMaxOtherDiskCount = 15;
constexpr Duration kIdleMarkerInterval = 1s;

}  // namespace

DiskVerifier::DiskVerifier(const Options& options, Environment& environment, LogStore& store,
                           Exclusions& exclusions, Handlers handlers)
    : options_(options),
      environment_(environment),
      store_(store),
      exclusions_(exclusions),
      handlers_(std::move(handlers)) {}

Status DiskVerifier::start() {
  ASSIGN_OR_RETURN(storage_identity_, environment_.get_storage().get_identity());
  start_time_ = environment_.get_time();
  first_incarnation_ = store_.get_incarnation(options_.keeper_id);
  proto::KeeperState& state = store_.get_state();

  if (state.storage_identity().empty()) state.set_storage_identity(storage_identity_);
  const proto::DiskMarker& last_marker = *state.lineage().rbegin();
  LocalWitness& witness = environment_.get_local_witness();
  const auto local_marker = witness.read_last_marker(last_marker.disk_id());
  has_local_continuity_ = local_marker && local_marker->incarnation() == last_marker.incarnation() &&
                          consensus::contains_marker(state.lineage(), *local_marker);
  if (!has_local_continuity_) {
    *state.mutable_interruption_marker() = last_marker;
    state.set_previous_continuity_incarnation(state.continuity_incarnation());
    state.set_continuity_incarnation(first_incarnation_);
  }
  if (const auto marker = witness.read_local_marker(last_marker.disk_id());
      marker && consensus::lacks_marker(state.lineage(), *marker))
    mark_disk_stale(*marker);
  store_.save_state();
  // The next local marker replaces the evidence, so the verdict has to be durable first.
  store_.get_journal().run_when_durable([this] { store_.start_local_markers(); });
  run_next_step();
  return OkStatus();
}

void DiskVerifier::check_peer_marker(const proto::DiskMarker& marker) {
  proto::KeeperState& state = store_.get_state();
  if (marker.incarnation() == 0 || consensus::contains_marker(state.lineage(), marker)) return;
  if (is_of_this_disk(marker) && consensus::lacks_marker(state.lineage(), marker))
    return mark_disk_stale(marker);
  // The marker may have replaced one of a later copy of this disk, which only etcd can rule out.
  state.set_needs_etcd_check(!is_verdict_known_);
  state.set_continuity_incarnation(std::max(state.continuity_incarnation(), state.first_etcd_incarnation()));
  state.set_previous_continuity_incarnation(
      std::max(state.previous_continuity_incarnation(), state.first_etcd_incarnation()));
  store_.save_state();
}

Status DiskVerifier::confirm_disk() {
  if (!has_listed_tenants()) {
    return make_error(StatusCode::kUnavailable, "{} has not yet compared its disk with its marker in etcd",
                      options_.keeper_id);
  }
  spdlog::warn("an operator has confirmed that this disk was not restored from a copy");
  proto::KeeperState& state = store_.get_state();
  state.set_continuity_incarnation(0);
  state.set_first_etcd_incarnation(0);
  state.clear_interruption_marker();
  shutdown_incarnation_ = 0;
  is_confirmed_ = true;
  state.set_confirmation_time_us(environment_.get_unix_time_us());
  store_.save_state();
  store_.get_journal().run_when_durable(handlers_.handle_evidence);
  return OkStatus();
}

void DiskVerifier::confirm_shutdown() {
  if (std::exchange(shutdown_incarnation_, 0) == 0) return;
  proto::KeeperState& state = store_.get_state();
  state.set_continuity_incarnation(state.previous_continuity_incarnation());
  store_.save_state();
  store_.get_journal().run_when_durable(handlers_.handle_evidence);
}

bool DiskVerifier::try_forget_other_disks() {
  other_disk_markers_.clear();
  run_next_step();
  return !has_other_disks_in_etcd_;
}

uint64_t DiskVerifier::get_founding_incarnation() const {
  const proto::KeeperState& state = store_.get_state();
  // Such a log becomes continuous together with the others, when the shutdown is confirmed.
  const bool awaits_confirmation =
      shutdown_incarnation_ != 0 && state.catalog_incarnation() < state.continuity_incarnation();
  const uint64_t incarnation =
      std::max(awaits_confirmation ? state.previous_continuity_incarnation() : state.continuity_incarnation(),
               state.first_etcd_incarnation());
  return state.catalog_incarnation() >= incarnation ? incarnation : 0;
}

std::optional<proto::DiskMarker> DiskVerifier::get_marker() const {
  proto::DiskMarker marker = store_.get_durable_marker();
  if (marker.incarnation() != store_.get_incarnation(options_.keeper_id)) return std::nullopt;
  return marker;
}

void DiskVerifier::tick() {
  if (step_ != Step::kStopped) advance_idle_journal(environment_.get_time());
  run_next_step();
}

void DiskVerifier::advance_idle_journal(TimePoint now) {
  Journal& journal = store_.get_journal();
  if (std::exchange(idle_sequence_, journal.get_durable_sequence()) != journal.get_durable_sequence())
    idle_start_time_ = now;
  if (now < idle_start_time_ + kIdleMarkerInterval) return;
  idle_start_time_ = now;
  if (!store_.get_logs().empty() && journal.has_space(0) && journal.get_available_bytes() > 0)
    journal.append_batch();
}

void DiskVerifier::publish_later_marker() {
  store_.save_state();
  store_.get_journal().run_when_durable([this] {
    next_marker_time_ = {};
    run_next_step();
  });
}

void DiskVerifier::publish_shutdown(std::function<void()> finish) {
  std::optional<proto::DiskMarker> marker = get_marker();
  if (std::exchange(step_, Step::kStopped) <= Step::kWriteFirstMarker || !marker) return finish();
  marker->set_is_clean_shutdown(true);
  environment_.run_in_background(
      WorkKind::kControlPlane,
      [control_plane = &environment_.get_control_plane(), record = make_record(*marker)] {
        return control_plane->write_witness_record(record);
      },
      [this, finish = std::move(finish)](const Status& status) {
        // It would only prevent the restore of a whole stopped cluster, etcd included.
        if (status.ok())
          environment_.get_local_witness().remove_local_marker(store_.get_journal().get_journal_id());
        if (!status.ok()) spdlog::warn("cannot record a clean shutdown in the witness: {}", status);
        finish();
      });
}

bool DiskVerifier::is_verdict_imminent() const {
  return !has_published_marker() && store_.get_state().has_all_logs() &&
         environment_.get_time() < start_time_ + options_.etcd_wait_timeout;
}

bool DiskVerifier::is_verdict_pending() const {
  const bool is_copy = store_.get_state().storage_identity() != storage_identity_;
  return !is_verdict_known_ && (is_copy || !has_reported_failure_) &&
         environment_.get_time() < start_time_ + options_.etcd_wait_timeout;
}

void DiskVerifier::run_next_step() {
  if (is_request_running_ || step_ == Step::kStopped || environment_.get_time() < retry_time_) return;
  if (step_ == Step::kReadMarker) return read_marker();
  if (step_ == Step::kListTenants || (step_ == Step::kPublishMarkers && !has_all_logs()))
    return list_tenants();
  write_marker();
}

void DiskVerifier::read_marker() {
  is_request_running_ = true;
  environment_.run_in_background(
      WorkKind::kControlPlane,
      [control_plane = &environment_.get_control_plane(), keeper_id = options_.keeper_id] {
        return control_plane->read_witness_record(keeper_id);
      },
      [this](const StatusOr<proto::WitnessRecord>& record) {
        if (finish_request(record.status())) apply_record(*record);
      });
}

void DiskVerifier::apply_record(const proto::WitnessRecord& record) {
  proto::KeeperState& state = store_.get_state();
  const proto::DiskMarker* own_marker = nullptr;
  for (const proto::DiskMarker& marker : record.markers()) {
    if (is_of_this_disk(marker)) {
      own_marker = &marker;
      continue;
    }
    other_disk_markers_.push_back(marker);
    // A disk that was used after this one may have created logs.
    if (own_marker != nullptr) state.set_has_all_logs(false);
  }
  // The disk with the shortest journal is the least likely to return.
  if (other_disk_markers_.size() > kMaxOtherDiskCount)
    other_disk_markers_.erase(
        std::ranges::min_element(other_disk_markers_, {}, &proto::DiskMarker::sequence));
  has_other_disks_in_etcd_ = !other_disk_markers_.empty();
  check_etcd_marker(record, own_marker);
  state.set_storage_identity(storage_identity_);
  state.set_needs_etcd_check(false);
  is_verdict_known_ = true;
  exclusions_.restore_exclusions(Witness::kEtcd, record.exclusions());

  if (!record.markers().empty()) {
    google::protobuf::Map<std::string, uint64_t> incarnations;
    incarnations[options_.keeper_id] = record.markers().rbegin()->incarnation();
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

void DiskVerifier::check_etcd_marker(const proto::WitnessRecord& record, const proto::DiskMarker* marker) {
  proto::KeeperState& state = store_.get_state();
  if (marker != nullptr && consensus::lacks_marker(state.lineage(), *marker)) {
    mark_disk_stale(*marker);
  } else if (record.markers().empty() && !state.needs_etcd_check()) {
    state.set_has_all_logs(false);
    state.set_first_etcd_incarnation(first_incarnation_);
  } else if (marker == nullptr || !consensus::contains_marker(state.lineage(), *marker)) {
    // Any incarnation up to the last one that wrote the record may have used another copy of this disk.
    state.set_has_all_logs(false);
    const uint64_t incarnation =
        record.markers().empty() ? first_incarnation_ : record.markers().rbegin()->incarnation() + 1;
    state.set_continuity_incarnation(std::max(state.continuity_incarnation(), incarnation));
  } else if (marker->is_clean_shutdown() &&
             marker->incarnation() == state.interruption_marker().incarnation()) {
    shutdown_incarnation_ = marker->incarnation();
  }
  state.clear_interruption_marker();
}

void DiskVerifier::write_marker() {
  const std::optional<proto::DiskMarker> marker = get_marker();
  if (!marker) return;
  const TimePoint request_time = environment_.get_time();
  const bool is_marker_due =
      request_time >= next_marker_time_ && consensus::is_marker_behind(published_marker_, *marker);
  const bool removes_other_disks = has_other_disks_in_etcd_ && other_disk_markers_.empty();
  if (!is_marker_due && !removes_other_disks && !exclusions_.needs_write(Witness::kEtcd)) return;
  is_request_running_ = true;
  const proto::WitnessRecord record = make_record(*marker);
  environment_.run_in_background(
      WorkKind::kControlPlane,
      [control_plane = &environment_.get_control_plane(), record] {
        return control_plane->write_witness_record(record);
      },
      [this, record, request_time, removes_other_disks](const Status& status) {
        if (absl::IsAlreadyExists(status)) store_.exit_as_superseded(status);
        if (!finish_request(status)) return;
        published_marker_ = *record.markers().rbegin();
        store_.mark_incarnation_published();
        has_other_disks_in_etcd_ = record.markers_size() > 1;
        const bool is_first = step_ == Step::kWriteFirstMarker;
        if (is_first) step_ = Step::kListTenants;
        if (!is_first) next_marker_time_ = request_time + options_.marker_interval - kTickInterval / 2;
        exclusions_.handle_write(Witness::kEtcd, record.exclusions());
        if (is_first || removes_other_disks) handlers_.handle_evidence();
        run_next_step();
      });
}

proto::WitnessRecord DiskVerifier::make_record(const proto::DiskMarker& marker) const {
  proto::WitnessRecord record;
  record.mutable_markers()->Assign(other_disk_markers_.begin(), other_disk_markers_.end());
  *record.add_markers() = marker;
  *record.mutable_exclusions() = exclusions_.list_for_witness(Witness::kEtcd);
  return record;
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
        store_.get_state().set_catalog_incarnation(published_marker_.incarnation());
        store_.get_state().set_has_all_logs(true);
        store_.save_state();
      });
}

bool DiskVerifier::finish_request(const Status& status) {
  is_request_running_ = false;
  if (!status.ok()) retry_time_ = environment_.get_time() + kRetryDelay;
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

bool DiskVerifier::is_of_this_disk(const proto::DiskMarker& marker) const {
  return marker.disk_id() == 0 || marker.disk_id() == store_.get_journal().get_journal_id();
}

}  // namespace baton::keeper
