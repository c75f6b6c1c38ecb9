#include "pageserver/remote/intact_runs.h"

#include <algorithm>

#include "log_client/wal_archive.h"
#include "pageserver/remote/history.h"
#include "pageserver/remote/layer_copies.h"

namespace baton::pageserver {
namespace {

/// What one request returns.
constexpr size_t kListingObjectCount = 1000;

}  // namespace

LayerInfos list_layers(const RunInfoList& runs) {
  LayerInfos infos;
  for (const proto::RunInfo& run : runs) {
    for (const proto::LayerInfo& info : run.layers()) infos.emplace(info.object_key(), info);
  }
  return infos;
}

Status erase_stored_layers(ObjectStore& objects, LayerInfos& infos) {
  // Each request starts at the next layer in question, and so skips the unrelated objects before it.
  for (auto entry = infos.begin(); entry != infos.end();) {
    const std::string first_key = entry->first;
    const std::string prefix = first_key.substr(0, first_key.rfind('/') + 1);
    ASSIGN_OR_RETURN(const auto listing,
                     objects.list(prefix, first_key.substr(0, first_key.size() - 1), kListingObjectCount));
    for (const auto& object : listing) infos.erase(object.key);
    entry = infos.upper_bound(listing.size() < kListingObjectCount ? prefix + '~'
                                                                   : std::max(first_key, listing.back().key));
  }
  return OkStatus();
}

StatusOr<LayerInfos> find_absent_layers(ObjectStore& objects, const RunInfoList& runs) {
  LayerInfos infos = list_layers(runs);
  RETURN_IF_ERROR(erase_stored_layers(objects, infos));
  for (const auto& [object_key, info] : infos) {
    Status status = objects.get(object_key, object_store::ByteRange{0, 1}).status();
    // A restoration is in progress. Its layers are read from the backup's bucket, and no listing has them.
    if (status.ok()) return LayerInfos();
    if (is_retryable(status)) return status;
  }
  return infos;
}

RunInfoList select_intact_runs(const RunInfoList& runs,
                               absl::FunctionRef<bool(const proto::LayerInfo&)> is_intact) {
  RunInfoList intact_runs;
  for (const proto::RunInfo& run : runs) {
    const bool is_reachable =
        run.is_base() || (!intact_runs.empty() && intact_runs.rbegin()->end_lsn() == run.start_lsn());
    if (is_reachable && std::ranges::all_of(run.layers(), is_intact)) *intact_runs.Add() = run;
  }
  return intact_runs;
}

std::vector<LsnRange> list_chain_ranges(const RunInfoList& runs) {
  std::vector<LsnRange> ranges;
  for (const proto::RunInfo& run : runs) {
    if (ranges.empty() || ranges.back().end_lsn != Lsn(run.start_lsn()))
      ranges.push_back({Lsn(run.start_lsn())});
    ranges.back().end_lsn = Lsn(run.end_lsn());
  }
  return ranges;
}

StatusOr<RetainedRuns> read_retained_runs(ObjectStore& objects, const proto::Manifest& manifest) {
  RetainedRuns retained;
  for (const proto::HistoryInfo& info : manifest.history()) {
    const StatusOr<proto::History> history = read_history(objects, info.object_key());
    if (absl::IsNotFound(history.status()) || absl::IsDataLoss(history.status())) {
      retained.missing_history.push_back(info);
      continue;
    }
    RETURN_IF_ERROR(history.status());
    retained.runs.MergeFrom(history->runs());
  }
  retained.runs.MergeFrom(manifest.runs());
  return retained;
}

StatusOr<proto::Manifest> read_intact_manifest(ObjectStore& objects, const ShardKey& key,
                                               std::optional<ShardId> required_shard) {
  StatusOr<StoredManifest> stored = read_active_manifest(objects, key);
  if (is_snapshot_missing(stored.status())) stored = read_incomplete_manifest(objects, to_string(key));
  RETURN_IF_ERROR(stored.status());
  proto::Manifest manifest = std::move(stored->manifest);
  ASSIGN_OR_RETURN(const RetainedRuns retained, read_retained_runs(objects, manifest));
  ASSIGN_OR_RETURN(const LayerInfos absent_infos, find_absent_layers(objects, retained.runs));
  *manifest.mutable_runs() = select_intact_runs(retained.runs, [&](const proto::LayerInfo& info) {
    return !is_outline(info) && !absent_infos.contains(info.object_key()) &&
           (!required_shard || has_all_pages(info, *required_shard));
  });
  if (manifest.runs().empty())
    return make_error(StatusCode::kDataLoss, "object storage has no intact base run of {}", to_string(key));
  manifest.clear_history();
  manifest.clear_pending_runs();
  manifest.set_cutoff_lsn(std::max(manifest.cutoff_lsn(), manifest.runs(0).end_lsn()));
  RETURN_IF_ERROR(check_manifest(manifest));
  return manifest;
}

StatusOr<Lsn> find_archived_wal_end(ObjectStore& objects, TimelineId timeline, Lsn lsn) {
  const std::shared_ptr<ObjectStore> unowned_objects(std::shared_ptr<void>(), &objects);
  return log_client::WalArchive(unowned_objects, timeline).find_contiguous_end(lsn);
}

StatusOr<std::optional<LsnRange>> find_unreadable_range(ObjectStore& objects, TimelineId timeline,
                                                        const RetainedRuns& retained,
                                                        const LayerInfos& lost_infos, Lsn cutoff_lsn) {
  if (lost_infos.empty() && retained.missing_history.empty()) return std::nullopt;
  std::vector<LsnRange> listed_ranges = list_chain_ranges(retained.runs);
  for (const proto::HistoryInfo& info : retained.missing_history)
    listed_ranges.push_back({Lsn(info.start_lsn()), Lsn(info.end_lsn())});
  std::ranges::sort(listed_ranges, {}, &LsnRange::start_lsn);
  std::vector<LsnRange> readable_ranges = list_chain_ranges(select_intact_runs(
      retained.runs, [&](const proto::LayerInfo& info) { return !lost_infos.contains(info.object_key()); }));
  for (LsnRange& range : readable_ranges) {
    ASSIGN_OR_RETURN(range.end_lsn, find_archived_wal_end(objects, timeline, range.end_lsn));
  }
  for (const LsnRange& listed : listed_ranges) {
    if (listed.end_lsn < cutoff_lsn) continue;
    LsnRange rest{std::max(listed.start_lsn, cutoff_lsn), listed.end_lsn};
    bool is_start_readable = false;
    for (const LsnRange& readable : readable_ranges) {
      if (readable.start_lsn > rest.start_lsn) {
        rest.end_lsn = std::min(rest.end_lsn, readable.start_lsn);
        break;
      }
      is_start_readable |= readable.end_lsn >= rest.start_lsn;
      rest.start_lsn = std::max(rest.start_lsn, readable.end_lsn);
    }
    if (!is_start_readable || rest.start_lsn < rest.end_lsn) return rest;
  }
  return std::nullopt;
}

}  // namespace baton::pageserver
