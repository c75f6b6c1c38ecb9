#include "pageserver/remote/history.h"

#include <algorithm>

#include "common/crypto.h"
#include "common/file.h"
#include "pageserver/remote/manifest_edit.h"

namespace baton::pageserver {
namespace {

/// A base run with fewer bytes of its own always stays in the history.
constexpr uint64_t kMinRedundantBaseBytes = 64 * kKiB;

StatusOr<proto::HistoryInfo> write_history(ObjectStore& objects, const ShardKey& key, uint64_t generation,
                                           const proto::History& history, Lsn end_lsn) {
  proto::HistoryInfo info;
  info.set_object_key(make_history_key(to_string(key), {end_lsn, generation}, generate_random_id()));
  info.set_start_lsn(history.runs(0).end_lsn());
  info.set_end_lsn(end_lsn.value);
  info.set_min_layer_lsn(UINT64_MAX);
  for (const std::string& layer_key : get_layer_keys(history.runs())) {
    const uint64_t lsn = parse_object_origin(layer_key).lsn.value;
    info.set_min_layer_lsn(std::min(info.min_layer_lsn(), lsn));
    info.set_max_layer_lsn(std::max(info.max_layer_lsn(), lsn));
    info.set_layer_count(info.layer_count() + 1);
  }
  RETURN_IF_ERROR(objects.put(info.object_key(), encode_stored_message(history)));
  return info;
}

/// Replaces the two adjacent history objects with the fewest layers by one.
Status merge_smallest_pair(ObjectStore& objects, const ShardKey& key, proto::Manifest& manifest,
                           int64_t now_us) {
  auto& infos = *manifest.mutable_history();
  const auto count_layers = [&](int index) {
    return infos[index].layer_count() + infos[index + 1].layer_count();
  };
  int first_index = 0;
  for (int index = 1; index + 1 < infos.size(); ++index) {
    if (count_layers(index) < count_layers(first_index)) first_index = index;
  }
  proto::History merged;
  for (const int index : {first_index, first_index + 1}) {
    ASSIGN_OR_RETURN(const proto::History history, read_history(objects, infos[index].object_key()));
    merged.MergeFrom(history);
    unlink_object(manifest, infos[index].object_key(), now_us);
  }
  ASSIGN_OR_RETURN(infos[first_index], write_history(objects, key, manifest.generation(), merged,
                                                     Lsn(infos[first_index + 1].end_lsn())));
  infos.DeleteSubrange(first_index + 1, 1);
  return OkStatus();
}

/// Returns whether `base` would cost `history` more than the delta runs since its last base run, which serve
/// the same positions. One that follows a large drop is needed, so that the dropped pages expire.
bool is_redundant_base(const proto::History& history, const proto::RunInfo& base) {
  const RunInfoList& runs = history.runs();
  if (!base.is_base() || runs.empty() || runs.rbegin()->end_lsn() != base.end_lsn()) return false;
  uint64_t delta_bytes = 0;
  absl::flat_hash_set<uint64_t> listed_ids;
  for (int index = find_base_run(runs, Lsn(base.end_lsn())); index < runs.size(); ++index) {
    if (runs[index].logical_bytes() / 4 * 3 > base.logical_bytes()) return false;
    for (const proto::LayerInfo& layer : runs[index].layers()) {
      listed_ids.insert(layer.id());
      if (!runs[index].is_base()) delta_bytes += layer.raw_bytes();
    }
  }
  uint64_t own_bytes = 0;
  for (const proto::LayerInfo& layer : base.layers()) {
    if (!listed_ids.contains(layer.id())) own_bytes += layer.raw_bytes();
  }
  return own_bytes > std::max(delta_bytes, kMinRedundantBaseBytes);
}

/// Removes the manifest's last history object and returns its content, if that makes the manifest's first run
/// redundant. Otherwise returns an empty history.
StatusOr<proto::History> reopen_last_history(ObjectStore& objects, proto::Manifest& manifest,
                                             int64_t now_us) {
  if (manifest.history().empty()) return proto::History();
  const std::string object_key = manifest.history().rbegin()->object_key();
  StatusOr<proto::History> history = read_history(objects, object_key);
  if (is_retryable(history.status())) return history;
  if (!history.ok() || !is_redundant_base(*history, manifest.runs(0))) return proto::History();
  manifest.mutable_history()->RemoveLast();
  unlink_object(manifest, object_key, now_us);
  return history;
}

}  // namespace

StatusOr<proto::History> read_history(ObjectStore& objects, const std::string& object_key) {
  ASSIGN_OR_RETURN(const object_store::Object object, objects.get(object_key));
  proto::History history;
  RETURN_IF_ERROR(add_context(decode_stored_message(object.content, history), object_key));
  if (history.runs().empty()) return make_error(StatusCode::kDataLoss, "{} has no run", object_key);
  RETURN_IF_ERROR(add_context(check_runs(history.runs()), object_key));
  return history;
}

Status append_history(ObjectStore& objects, const ShardKey& key, const proto::History& history, Lsn end_lsn,
                      proto::Manifest& manifest, int64_t now_us) {
  ASSIGN_OR_RETURN(proto::HistoryInfo info,
                   write_history(objects, key, manifest.generation(), history, end_lsn));
  *manifest.add_history() = std::move(info);
  if (manifest.history_size() <= kMaxHistoryObjectCount) return OkStatus();
  return merge_smallest_pair(objects, key, manifest, now_us);
}

Status offload_history(ObjectStore& objects, const ShardKey& key, Lsn oldest_reader_lsn,
                       proto::Manifest& manifest, int64_t now_us) {
  const int run_count = find_base_run(manifest.runs(), oldest_reader_lsn);
  if (run_count == 0) return OkStatus();
  ASSIGN_OR_RETURN(proto::History history, reopen_last_history(objects, manifest, now_us));
  RunInfoList redundant_runs;
  for (int index = 0; index < run_count; ++index) {
    const proto::RunInfo& run = manifest.runs(index);
    const bool is_redundant = is_redundant_base(history, run);
    *(is_redundant ? redundant_runs.Add() : history.add_runs()) = run;
  }
  manifest.mutable_runs()->DeleteSubrange(0, run_count);
  unlink_layers(manifest, redundant_runs, now_us);
  return append_history(objects, key, history, Lsn(manifest.runs(0).end_lsn()), manifest, now_us);
}

StatusOr<RunInfoList> HistoryReader::read_runs(Lsn lsn) {
  const auto info = std::ranges::find_if(manifest_.history(), [&](const proto::HistoryInfo& candidate) {
    return lsn.value < candidate.end_lsn();
  });
  if (info == manifest_.history().end()) return get_inherited_runs(manifest_.runs(), lsn);
  if (object_key_ != info->object_key()) {
    ASSIGN_OR_RETURN(history_, read_history(objects_, info->object_key()));
    object_key_ = info->object_key();
  }
  return get_inherited_runs(history_.runs(), lsn);
}

}  // namespace baton::pageserver
