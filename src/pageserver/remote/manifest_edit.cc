#include "pageserver/remote/manifest_edit.h"

#include <algorithm>

namespace baton::pageserver {
namespace {

/// History is kept up to 1/kMarksPerRetentionPeriod longer than required.
constexpr int64_t kMarksPerRetentionPeriod = 64;

void insert_run(proto::Manifest& manifest, int index, proto::RunInfo run) {
  auto& runs = *manifest.mutable_runs();
  runs.Add(std::move(run));
  for (int position = runs.size() - 1; position > index; --position)
    runs.SwapElements(position, position - 1);
}

/// Returns the runs [first, second) that the complete `run` replaces; for a base run, none.
std::optional<std::pair<int, int>> find_replaced_runs(const RunInfoList& runs, const proto::RunInfo& run) {
  const auto last = std::find_if(runs.begin(), runs.end(), [&](const proto::RunInfo& other) {
    return !other.is_base() && other.end_lsn() == run.end_lsn();
  });
  if (last == runs.end()) return std::nullopt;
  const int end = static_cast<int>(last - runs.begin()) + 1;
  if (run.is_base())
    return end < runs.size() && runs[end].is_base() ? std::nullopt : std::optional(std::pair(end, end));
  int begin = end - 1;
  while (!runs[begin].is_base() && runs[begin].start_lsn() > run.start_lsn()) --begin;
  if (runs[begin].is_base() || runs[begin].start_lsn() != run.start_lsn()) return std::nullopt;
  return std::pair(begin, end);
}

int count_expired_history(const proto::Manifest& manifest, uint64_t reclaimable_lsn) {
  return static_cast<int>(std::ranges::count_if(
      manifest.history(), [&](const proto::HistoryInfo& info) { return info.end_lsn() <= reclaimable_lsn; }));
}

}  // namespace

int find_base_run(const RunInfoList& runs, Lsn lsn) {
  int index = runs.size() - 1;
  while (index > 0 && (!runs[index].is_base() || runs[index].end_lsn() > lsn.value)) --index;
  return index;
}

size_t count_history_layers(const proto::Manifest& manifest, Lsn oldest_reader_lsn) {
  size_t layer_count = 0;
  for (int index = find_base_run(manifest.runs(), oldest_reader_lsn) - 1; index >= 0; --index)
    layer_count += manifest.runs(index).layers_size();
  return layer_count;
}

void append_run(proto::Manifest& manifest, proto::RunInfo run, int64_t now_us, int64_t retention_us) {
  BATON_CHECK(Lsn(run.start_lsn()) == get_uploaded_lsn(manifest), "start_lsn={} uploaded_lsn={}",
              Lsn(run.start_lsn()), get_uploaded_lsn(manifest));
  const auto& marks = manifest.marks();
  if (const int count = marks.size(); count >= 2) {
    const int64_t spacing_us = marks[count - 1].unix_time_us() - marks[count - 2].unix_time_us();
    // A mark in the future says nothing about the spacing.
    if (marks[count - 2].unix_time_us() <= now_us && spacing_us < retention_us / kMarksPerRetentionPeriod)
      manifest.mutable_marks()->RemoveLast();
  }
  proto::HistoryMark* mark = manifest.add_marks();
  mark->set_lsn(run.end_lsn());
  mark->set_unix_time_us(now_us);
  *manifest.add_runs() = std::move(run);
}

bool apply_compaction(proto::Manifest& manifest, proto::RunInfo run, int64_t now_us, const PageKey& start_key,
                      const std::optional<PageKey>& next_key) {
  auto& pending_runs = *manifest.mutable_pending_runs();
  const auto pending = std::ranges::find_if(pending_runs, [&](const proto::PendingRun& other) {
    return other.run().start_lsn() == run.start_lsn() && other.run().end_lsn() == run.end_lsn();
  });
  const bool is_resumed = pending != pending_runs.end();
  const auto replaced_runs = find_replaced_runs(manifest.runs(), run);
  if (!replaced_runs || start_key != (is_resumed ? decode_key(pending->next_key()) : PageKey())) return false;
  if (is_resumed) {
    pending->mutable_run()->mutable_layers()->MergeFrom(run.layers());
    run = std::move(*pending->mutable_run());
    pending_runs.erase(pending);
    std::stable_partition(run.mutable_layers()->pointer_begin(), run.mutable_layers()->pointer_end(),
                          [](const proto::LayerInfo* layer) { return layer->bulk_end_lsn() == 0; });
  }
  if (next_key) {
    proto::PendingRun& extended = *pending_runs.Add();
    *extended.mutable_run() = std::move(run);
    extended.set_next_key(std::string(view_bytes(*next_key)));
    return true;
  }
  const auto [begin, end] = *replaced_runs;
  absl::flat_hash_set<std::string> kept_keys;
  for (const auto& layer : run.layers()) kept_keys.insert(layer.object_key());
  for (int index = begin; index < end; ++index) {
    for (const auto& layer : manifest.runs(index).layers()) {
      if (!kept_keys.contains(layer.object_key())) unlink_object(manifest, layer.object_key(), now_us);
    }
  }
  manifest.mutable_runs()->DeleteSubrange(begin, end - begin);
  insert_run(manifest, begin, std::move(run));
  return true;
}

void expire_history(proto::Manifest& manifest, int64_t now_us, int64_t retention_us, Lsn oldest_reader_lsn) {
  int expired_count = 0;
  for (int index = 0; index < manifest.marks_size(); ++index) {
    const proto::HistoryMark& mark = manifest.marks(index);
    // A mark from a clock that was ahead expires with the next one.
    if (mark.unix_time_us() > now_us) continue;
    if (mark.unix_time_us() + retention_us > now_us) break;
    manifest.set_cutoff_lsn(std::max(manifest.cutoff_lsn(), mark.lsn()));
    expired_count = index + 1;
  }
  manifest.mutable_marks()->DeleteSubrange(0, expired_count);
  const uint64_t reclaimable_lsn = std::min(manifest.cutoff_lsn(), oldest_reader_lsn.value);
  manifest.set_reclaimed_lsn(std::max(manifest.reclaimed_lsn(), reclaimable_lsn));
  unlink_history(manifest, count_expired_history(manifest, reclaimable_lsn), now_us);
  unlink_runs(manifest, 0, find_base_run(manifest.runs(), Lsn(reclaimable_lsn)), now_us);
}

std::optional<int64_t> get_next_expiry_time(const proto::Manifest& manifest, int64_t now_us,
                                            int64_t retention_us, Lsn oldest_reader_lsn) {
  const uint64_t reclaimable_lsn = std::min(manifest.cutoff_lsn(), oldest_reader_lsn.value);
  if (reclaimable_lsn > manifest.reclaimed_lsn() ||
      find_base_run(manifest.runs(), Lsn(reclaimable_lsn)) > 0 ||
      count_expired_history(manifest, reclaimable_lsn) > 0) {
    return 0;
  }
  if (manifest.marks().empty()) return std::nullopt;
  int64_t min_time_us = INT64_MAX;
  for (const proto::HistoryMark& mark : manifest.marks()) {
    min_time_us = std::min(min_time_us, mark.unix_time_us());
    if (min_time_us <= now_us) break;
  }
  return min_time_us + retention_us;
}

void unlink_object(proto::Manifest& manifest, const std::string& key, int64_t now_us) {
  if (is_template_object(key)) return;
  proto::UnlinkedObject* object = manifest.add_unlinked_objects();
  object->set_key(key);
  object->set_unix_time_us(now_us);
}

void unlink_runs(proto::Manifest& manifest, int begin, int end, int64_t now_us) {
  const RunInfoList runs(manifest.runs().begin() + begin, manifest.runs().begin() + end);
  manifest.mutable_runs()->DeleteSubrange(begin, end - begin);
  unlink_layers(manifest, runs, now_us);
}

void unlink_layers(proto::Manifest& manifest, const RunInfoList& runs, int64_t now_us) {
  if (runs.empty()) return;
  absl::flat_hash_set<std::string> skipped_keys = get_layer_keys(manifest.runs());
  for (const proto::RunInfo& run : runs) {
    for (const auto& layer : run.layers()) {
      if (skipped_keys.insert(layer.object_key()).second) unlink_object(manifest, layer.object_key(), now_us);
    }
  }
}

void unlink_history(proto::Manifest& manifest, int count, int64_t now_us) {
  for (int index = 0; index < count; ++index)
    unlink_object(manifest, manifest.history(index).object_key(), now_us);
  manifest.mutable_history()->DeleteSubrange(0, count);
}

RunInfoList get_inherited_runs(const RunInfoList& runs, Lsn lsn) {
  RunInfoList inherited_runs;
  for (int index = find_base_run(runs, lsn); index < runs.size(); ++index) {
    if (!inherited_runs.empty() && runs[index].start_lsn() >= lsn.value) break;
    proto::RunInfo& run = *inherited_runs.Add() = runs[index];
    if (!run.is_base()) run.set_end_lsn(std::min(run.end_lsn(), lsn.value));
  }
  return inherited_runs;
}

}  // namespace baton::pageserver
