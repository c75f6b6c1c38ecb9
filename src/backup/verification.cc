#include "backup/verification.h"

#include "backup/index.h"
#include "backup/wal_batch.h"
#include "log_client/wal_archive.h"

namespace baton::backup {
namespace {

constexpr size_t kReadWidth = 16;

struct Verifier {
  /// Returns the end of the manifest's layers.
  StatusOr<Lsn> verify_manifest(const std::string& key) {
    proto::Manifest manifest;
    RETURN_IF_ERROR(read_message(*bucket.root, key, manifest));
    if (manifest.runs().empty()) return make_error(StatusCode::kDataLoss, "manifest {} has no runs", key);
    ASSIGN_OR_RETURN(ListedObjects listed_objects, list_manifest_objects(*bucket.objects, manifest));
    std::erase_if(listed_objects, [&](const auto& object) { return intact_keys.contains(object.first); });
    const std::vector<ListedObjects::value_type> objects(listed_objects.begin(), listed_objects.end());
    RETURN_IF_ERROR(run_in_parallel(pool, kReadWidth, objects.size(), [&](size_t index) {
      return read_verified_object(*bucket.objects, objects[index], verify_layer).status();
    }));
    for (const auto& [object_key, info] : objects) {
      intact_keys.insert(object_key);
      layer_bytes += info.size_bytes();
    }
    return Lsn(manifest.runs().rbegin()->end_lsn());
  }

  Status verify_entry(const proto::BackupEntry& entry) {
    Lsn replay_lsn(UINT64_MAX);
    for (const std::string& key : entry.copy().manifest_keys()) {
      ASSIGN_OR_RETURN(const Lsn uploaded_lsn, verify_manifest(key));
      replay_lsn = std::min(replay_lsn, uploaded_lsn);
    }
    if (entry.copy().is_final()) {
      proto::HistoryEnd end = entry.record().history_end();
      replay_lsn = std::max(replay_lsn, Lsn(end.pages_lsn()));
      if (const std::string key = end.tail_key(); !key.empty())
        RETURN_IF_ERROR(read_message(*bucket.objects, key, end));
    }
    const log_client::WalArchive archive(bucket.objects, TimelineId(entry.record().timeline()));
    ASSIGN_OR_RETURN(const Lsn end_lsn, archive.find_contiguous_end(replay_lsn));
    if (end_lsn < Lsn(entry.copy().end_lsn()))
      return make_error(StatusCode::kDataLoss, "the WAL from {} is missing", end_lsn);
    ASSIGN_OR_RETURN(const auto segments, archive.list_segments(Lsn(entry.copy().wal_start_lsn())));
    return run_in_parallel(pool, kReadWidth, segments.size(),
                           [&](size_t index) { return archive.read_segment(segments[index]).status(); });
  }

  /// A running backup may have replaced the entry, and deleted its objects, since the index was read.
  Status verify_current_entry(const proto::BackupEntry& entry) {
    if (verify_entry(entry).ok()) return OkStatus();
    ASSIGN_OR_RETURN(const proto::BackupIndex index, read_index(bucket));
    for (const proto::BackupEntry& current : index.entries()) {
      if (current.record().timeline() == entry.record().timeline()) return verify_entry(current);
    }
    return OkStatus();
  }

  const Bucket& bucket;
  LayerVerifier verify_layer;
  ThreadPool pool{kReadWidth};
  std::set<std::string> intact_keys;
  uint64_t layer_bytes = 0;
};

}  // namespace

StatusOr<proto::BackupReport> verify_backup(const Bucket& bucket, const std::vector<std::string>& names,
                                            const std::string& passphrase, LayerVerifier verify_layer) {
  ASSIGN_OR_RETURN(const proto::BackupIndex index, read_selected_entries(bucket, names));
  ASSIGN_OR_RETURN(const auto tails, read_wal_tails(bucket, index));
  Verifier verifier{.bucket = bucket, .verify_layer = verify_layer};
  proto::BackupReport report;
  for (const proto::BackupEntry& entry : index.entries()) {
    Status status = verifier.verify_current_entry(entry);
    status.Update(decrypt_record(entry, passphrase).status());
    auto& result = *report.add_entries() = describe_copy(entry.record(), entry.copy(), status);
    const proto::StreamPosition& end = tails.at(entry.record().timeline()).end;
    result.set_end_lsn(end.lsn());
    result.set_time_us(end.time_us());
  }
  report.set_copied_bytes(verifier.layer_bytes);
  return report;
}

}  // namespace baton::backup
