#include "pageserver/remote/manifest_owner.h"

#include "pageserver/remote/manifest_edit.h"

namespace baton::pageserver {

bool ManifestOwner::should_release_manifest(std::optional<uint64_t> owner_epoch) const {
  return is_held() && owner_epoch != stored_.manifest.owner_epoch();
}

void ManifestOwner::handle_acquisition(StoredManifest stored) {
  check_state(State::kReleased);
  stored_ = std::move(stored);
  state_ = State::kListingOrphans;
}

void ManifestOwner::handle_orphans(const std::vector<std::string>& keys, int64_t now_us) {
  check_state(State::kListingOrphans);
  for (const std::string& key : keys) unlink_object(stored_.manifest, key, now_us);
  state_ = State::kHeld;
}

void ManifestOwner::handle_commit(StoredManifest stored) {
  check_state(State::kHeld);
  stored_ = std::move(stored);
}

Status ManifestOwner::check_upload(Lsn start_lsn) const {
  if (start_lsn == get_uploaded_lsn(stored_.manifest)) return OkStatus();
  return make_error(StatusCode::kFailedPrecondition,
                    "another page server has written the manifest: start_lsn={} differs from uploaded_lsn={}",
                    start_lsn, get_uploaded_lsn(stored_.manifest));
}

proto::Manifest ManifestOwner::propose_runs(const RunInfoList& runs, int64_t now_us,
                                            int64_t retention_us) const {
  proto::Manifest manifest = start_proposal();
  for (const proto::RunInfo& run : runs) append_run(manifest, run, now_us, retention_us);
  return manifest;
}

std::optional<proto::Manifest> ManifestOwner::propose_compaction(uint64_t generation, proto::RunInfo run,
                                                                 const PageKey& start_key,
                                                                 const std::optional<PageKey>& next_key,
                                                                 int64_t now_us) const {
  proto::Manifest manifest = start_proposal();
  if (generation != get_generation()) return std::nullopt;
  if (!apply_compaction(manifest, std::move(run), now_us, start_key, next_key)) return std::nullopt;
  return manifest;
}

bool ManifestOwner::is_expiry_due(int64_t now_us, int64_t retention_us, Lsn oldest_reader_lsn) const {
  return get_next_expiry_time(stored_.manifest, now_us, retention_us, oldest_reader_lsn)
             .value_or(INT64_MAX) <= now_us;
}

std::optional<proto::Manifest> ManifestOwner::propose_expiry(int64_t now_us, int64_t retention_us,
                                                             Lsn oldest_reader_lsn) const {
  if (!is_expiry_due(now_us, retention_us, oldest_reader_lsn)) return std::nullopt;
  proto::Manifest manifest = start_proposal();
  expire_history(manifest, now_us, retention_us, oldest_reader_lsn);
  return manifest;
}

std::vector<std::string> ManifestOwner::get_deletable_keys(int64_t now_us, int64_t delay_us) const {
  check_state(State::kHeld);
  std::vector<std::string> keys;
  for (const proto::UnlinkedObject& object : stored_.manifest.unlinked_objects()) {
    if (object.unix_time_us() > now_us - delay_us) break;
    keys.push_back(object.key());
  }
  return keys;
}

proto::Manifest ManifestOwner::propose_deletion_record(size_t key_count) const {
  proto::Manifest manifest = start_proposal();
  manifest.mutable_unlinked_objects()->DeleteSubrange(0, static_cast<int>(key_count));
  return manifest;
}

void ManifestOwner::check_state(State expected_state) const {
  BATON_CHECK(state_ == expected_state, "state={} expected_state={}", static_cast<int>(state_),
              static_cast<int>(expected_state));
}

proto::Manifest ManifestOwner::start_proposal() const {
  check_state(State::kHeld);
  return stored_.manifest;
}

}  // namespace baton::pageserver
