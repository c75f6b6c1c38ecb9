#include "backup/object_copy.h"

#include <algorithm>
#include <ranges>

#include "common/file.h"
#include "log_client/wal_archive.h"

namespace baton::backup {
namespace {

using log_client::WalArchive;
using Segments = std::vector<WalArchive::Segment>;

constexpr size_t kCopyWidth = 4;
constexpr uint64_t kJoinedWalBytes = 16 * kMiB;

void add_layers(const google::protobuf::RepeatedPtrField<proto::RunInfo>& runs, ListedObjects& objects) {
  for (const proto::RunInfo& run : runs) {
    for (const proto::LayerInfo& layer : run.layers()) objects[layer.object_key()] = layer;
  }
}

ListedObjects list_direct_objects(const proto::Manifest& manifest) {
  ListedObjects objects;
  add_layers(manifest.runs(), objects);
  for (const proto::HistoryInfo& history : manifest.history()) objects[history.object_key()] = {};
  return objects;
}

/// Names sort by LSN, so a listing that starts at the first required one skips most of the history.
Status erase_stored_objects(ObjectStore& store, ListedObjects& objects) {
  std::map<std::string, std::string> first_keys;
  for (const auto& [key, info] : objects)
    first_keys.try_emplace(key.substr(0, key.find('-', key.rfind('/'))), key);
  for (const auto& [prefix, key] : first_keys) {
    ASSIGN_OR_RETURN(const auto listing, store.list(prefix, key.substr(0, key.size() - 1)));
    for (const object_store::ObjectInfo& object : listing) objects.erase(object.key);
  }
  return OkStatus();
}

/// Returns the start of each gapless range of `segments`, by its end.
std::map<Lsn, Lsn> merge_segments(const Segments& segments) {
  std::map<Lsn, Lsn> ranges;
  for (const WalArchive::Segment& segment : std::views::reverse(segments)) {
    const bool is_adjacent = !ranges.empty() && segment.end_lsn >= ranges.begin()->second;
    Lsn& start_lsn = is_adjacent ? ranges.begin()->second : (ranges[segment.end_lsn] = segment.start_lsn);
    start_lsn = std::min(start_lsn, segment.start_lsn);
  }
  return ranges;
}

/// Returns gapless groups of the `segments` whose WAL `stored` lacks.
std::vector<Segments> group_missing_segments(const Segments& segments, const Segments& stored, Lsn max_lsn) {
  const std::map<Lsn, Lsn> ranges = merge_segments(stored);
  std::vector<Segments> groups;
  for (const WalArchive::Segment& segment : segments) {
    const auto range = ranges.lower_bound(std::min(segment.end_lsn, max_lsn));
    if (segment.start_lsn >= max_lsn || (range != ranges.end() && range->second <= segment.start_lsn))
      continue;
    if (groups.empty() || segment.start_lsn > groups.back().back().end_lsn ||
        segment.start_lsn < groups.back().front().start_lsn ||
        segment.end_lsn - groups.back().front().start_lsn > kJoinedWalBytes)
      groups.emplace_back();
    groups.back().push_back(segment);
  }
  return groups;
}

StatusOr<bool> copy_until_deadline(ObjectCopier& copier, size_t count,
                                   const std::function<StatusOr<size_t>(size_t)>& copy_object) {
  std::atomic<bool> is_complete = true;
  RETURN_IF_ERROR(run_in_parallel(copier.pool, kCopyWidth, count, [&](size_t index) {
    if (index > 0 && Clock::now() >= copier.deadline) {
      is_complete = false;
      return OkStatus();
    }
    const StatusOr<size_t> size_bytes = copy_object(index);
    copier.copied_bytes += size_bytes.value_or(0);
    return size_bytes.status();
  }));
  return is_complete.load();
}

}  // namespace

StatusOr<ListedObjects> list_manifest_objects(ObjectStore& store, const proto::Manifest& manifest,
                                              const proto::Manifest& known) {
  const ListedObjects known_objects = list_direct_objects(known);
  ListedObjects objects = list_direct_objects(manifest);
  for (const proto::HistoryInfo& info : manifest.history()) {
    if (known_objects.contains(info.object_key())) continue;
    proto::History history;
    RETURN_IF_ERROR(read_message(store, info.object_key(), history));
    add_layers(history.runs(), objects);
  }
  std::erase_if(objects, [&](const auto& object) { return known_objects.contains(object.first); });
  return objects;
}

StatusOr<std::string> read_verified_object(ObjectStore& store, const ListedObjects::value_type& object,
                                           LayerVerifier verify_layer) {
  const auto& [key, info] = object;
  ASSIGN_OR_RETURN(object_store::Object stored, store.get(key));
  proto::History history;
  RETURN_IF_ERROR(add_context(info.object_key().empty() ? decode_stored_message(stored.content, history)
                                                        : verify_layer(info, stored.content),
                              "object " + key));
  return std::move(stored.content);
}

StatusOr<std::vector<proto::WalGap>> list_wal_gaps(StorePtr store, TimelineId timeline, Lsn start_lsn,
                                                   Lsn end_lsn) {
  ASSIGN_OR_RETURN(const Segments segments, WalArchive(std::move(store), timeline).list_segments(start_lsn));
  std::vector<proto::WalGap> gaps;
  const auto add_gap_below = [&](Lsn lsn) {
    if (start_lsn >= lsn) return;
    gaps.emplace_back().set_start_lsn(start_lsn.value);
    gaps.back().set_end_lsn(lsn.value);
  };
  for (const auto& [range_end_lsn, range_start_lsn] : merge_segments(segments)) {
    add_gap_below(std::min(range_start_lsn, end_lsn));
    start_lsn = range_end_lsn;
  }
  add_gap_below(end_lsn);
  return gaps;
}

StatusOr<bool> ObjectCopier::copy_objects(ListedObjects objects) {
  RETURN_IF_ERROR(erase_stored_objects(*target, objects));
  // The newest layers go first, because compaction replaces them soonest.
  const std::vector<ListedObjects::value_type> missing_objects(objects.rbegin(), objects.rend());
  std::vector<Status> read_results(missing_objects.size());
  const auto copy_object = [&](size_t index) -> StatusOr<size_t> {
    const StatusOr<std::string> content = read_verified_object(*source, missing_objects[index], verify_layer);
    const Status& status = read_results[index] = content.status();
    if (defers_damage && (absl::IsDataLoss(status) || absl::IsNotFound(status))) return 0;
    RETURN_IF_ERROR(status);
    RETURN_IF_ERROR(target->put(missing_objects[index].first, *content));
    return content->size();
  };
  ASSIGN_OR_RETURN(const bool is_complete, copy_until_deadline(*this, missing_objects.size(), copy_object));
  std::erase(read_results, OkStatus());
  if (!is_complete || read_results.empty()) return is_complete;
  return make_error(StatusCode::kDataLoss, "{} objects are damaged or missing, such as: {}",
                    read_results.size(), read_results.front());
}

StatusOr<bool> ObjectCopier::copy_wal(TimelineId timeline, Lsn lsn) {
  const WalArchive source_archive(source, timeline);
  const WalArchive target_archive(target, timeline);
  ASSIGN_OR_RETURN(const Segments segments, source_archive.list_segments(lsn));
  ASSIGN_OR_RETURN(const Segments stored_segments, target_archive.list_segments(lsn));
  const std::vector<Segments> groups = group_missing_segments(segments, stored_segments, max_lsn);
  return copy_until_deadline(*this, groups.size(), [&](size_t index) -> StatusOr<size_t> {
    const Lsn start_lsn = groups[index].front().start_lsn;
    std::string wal;
    for (const WalArchive::Segment& segment : groups[index]) {
      ASSIGN_OR_RETURN(const std::string part, source_archive.read_segment(segment));
      wal.append(part, start_lsn + wal.size() - segment.start_lsn);
    }
    wal.resize(std::min<uint64_t>(wal.size(), max_lsn - start_lsn));
    RETURN_IF_ERROR(target_archive.upload(start_lsn, wal));
    return wal.size();
  });
}

Status ObjectCopier::copy_tail(const std::string& key) const {
  if (key.empty()) return OkStatus();
  ASSIGN_OR_RETURN(const object_store::Object object, source->get(key));
  proto::HistoryEnd end;
  RETURN_IF_ERROR(add_context(decode_stored_message(object.content, end), "object " + key));
  return target->put(key, object.content);
}

}  // namespace baton::backup
