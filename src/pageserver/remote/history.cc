#include "pageserver/remote/history.h"

#include <algorithm>

#include "common/crypto.h"
#include "common/file.h"
#include "pageserver/remote/manifest_edit.h"

namespace baton::pageserver {
namespace {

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
  proto::History history;
  history.mutable_runs()->Assign(manifest.runs().begin(), manifest.runs().begin() + run_count);
  manifest.mutable_runs()->DeleteSubrange(0, run_count);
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
