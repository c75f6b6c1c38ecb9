#include "backup/verification.h"

#include "backup/index.h"
#include "backup/wal_gaps.h"
#include "log_client/wal_archive.h"

namespace baton::backup {
namespace {

constexpr size_t kReadWidth = 16;

/// By timeline.
using Results = std::map<uint64_t, proto::BackupReport::Entry>;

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

  Status verify_entry(const proto::BackupEntry& entry, const WalTail& tail) {
    Lsn replay_lsn(UINT64_MAX);
    for (const std::string& key : entry.copy().manifest_keys()) {
      ASSIGN_OR_RETURN(const Lsn uploaded_lsn, verify_manifest(key));
      replay_lsn = std::min(replay_lsn, uploaded_lsn);
    }
    proto::HistoryEnd end = get_restored_end(entry, tail);
    replay_lsn = std::max(replay_lsn, Lsn(end.pages_lsn()));
    if (const std::string key = end.tail_key(); !key.empty())
      RETURN_IF_ERROR(read_message(*bucket.objects, key, end));
    const log_client::WalArchive archive(bucket.objects, TimelineId(entry.record().timeline()));
    ASSIGN_OR_RETURN(const Lsn end_lsn, archive.find_contiguous_end(replay_lsn));
    if (end_lsn < Lsn(entry.copy().end_lsn()))
      return make_error(StatusCode::kDataLoss, "the WAL from {} is missing", end_lsn);
    RETURN_IF_ERROR(check_wal_is_complete(bucket, entry, tail));
    ASSIGN_OR_RETURN(const auto segments, archive.list_segments(Lsn(entry.copy().wal_start_lsn())));
    return run_in_parallel(pool, kReadWidth, segments.size(),
                           [&](size_t index) { return archive.read_segment(segments[index]).status(); });
  }

  /// Replaces the `results` of the entries of `index`.
  Status verify_entries(const proto::BackupIndex& index, Results& results) {
    ASSIGN_OR_RETURN(const WalTails tails, read_wal_tails(bucket, index));
    for (const proto::BackupEntry& entry : index.entries()) {
      const WalTail& tail = tails.at(entry.record().timeline());
      Status status = verify_entry(entry, tail);
      if (passphrase) status.Update(decrypt_record(entry, *passphrase).status());
      auto& result = results[entry.record().timeline()] = describe_copy(entry.record(), entry.copy(), status);
      result.set_end_lsn(tail.end.lsn());
      result.set_time_us(tail.end.time_us());
    }
    return OkStatus();
  }

  const Bucket& bucket;
  const std::optional<std::string>& passphrase;
  LayerVerifier verify_layer;
  ThreadPool pool{kReadWidth};
  std::set<std::string> intact_keys;
  uint64_t layer_bytes = 0;
};

}  // namespace

Status check_wal_is_complete(const Bucket& bucket, const proto::BackupEntry& entry, const WalTail& tail) {
  const proto::TimelineCopy& copy = entry.copy();
  ASSIGN_OR_RETURN(const auto gaps, list_wal_gaps(bucket.objects, TimelineId(entry.record().timeline()),
                                                  Lsn(copy.wal_start_lsn()), Lsn(copy.end_lsn())));
  for (const proto::WalGap& gap : gaps) {
    if (contains_wal_gaps({copy.wal_gaps().begin(), copy.wal_gaps().end()}, {gap})) continue;
    return make_error(StatusCode::kDataLoss, "the WAL from {} to {} is missing, which restore points need",
                      Lsn(gap.start_lsn()), Lsn(gap.end_lsn()));
  }
  return tail.damage;
}

StatusOr<proto::BackupReport> verify_backup(const Bucket& bucket, const std::vector<std::string>& names,
                                            const std::optional<std::string>& passphrase,
                                            LayerVerifier verify_layer) {
  ASSIGN_OR_RETURN(const proto::BackupIndex index, read_selected_entries(bucket, names));
  Verifier verifier{.bucket = bucket, .passphrase = passphrase, .verify_layer = verify_layer};
  Results results;
  RETURN_IF_ERROR(verifier.verify_entries(index, results));
  // A running backup may have replaced or dropped an entry, and deleted its objects, since the index was
  // read.
  std::set<uint64_t> failed_timelines;
  std::erase_if(results, [&](const auto& result) {
    return !result.second.error().empty() && failed_timelines.insert(result.first).second;
  });
  if (!failed_timelines.empty()) {
    ASSIGN_OR_RETURN(const proto::BackupIndex current, read_index(bucket));
    proto::BackupIndex failed;
    for (const proto::BackupEntry& entry : current.entries()) {
      if (failed_timelines.contains(entry.record().timeline())) *failed.add_entries() = entry;
    }
    RETURN_IF_ERROR(verifier.verify_entries(failed, results));
  }
  proto::BackupReport report;
  for (auto& [timeline, result] : results) *report.add_entries() = std::move(result);
  report.set_copied_bytes(verifier.layer_bytes);
  return report;
}

}  // namespace baton::backup
