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

/// Returns the index of the newest base run at or below `lsn`, or 0.
int find_base_run(const proto::Manifest& manifest, Lsn lsn) {
  int index = manifest.runs_size() - 1;
  while (index > 0 && (!manifest.runs(index).is_base() || manifest.runs(index).end_lsn() > lsn.value))
    --index;
  return index;
}

}  // namespace

void append_run(proto::Manifest& manifest, proto::RunInfo run, int64_t now_us, int64_t retention_us) {
  BATON_CHECK(Lsn(run.start_lsn()) == get_uploaded_lsn(manifest), "start_lsn={} uploaded_lsn={}",
              Lsn(run.start_lsn()), get_uploaded_lsn(manifest));
  const auto& marks = manifest.marks();
  if (const int count = marks.size(); count >= 2) {
    const int64_t spacing_us = marks[count - 1].unix_time_us() - marks[count - 2].unix_time_us();
    if (spacing_us < retention_us / kMarksPerRetentionPeriod) manifest.mutable_marks()->RemoveLast();
  }
  proto::HistoryMark* mark = manifest.add_marks();
  mark->set_lsn(run.end_lsn());
  mark->set_unix_time_us(now_us);
  *manifest.add_runs() = std::move(run);
}

bool apply_compaction(proto::Manifest& manifest, proto::RunInfo run, int64_t now_us) {
  const auto& runs = manifest.runs();
  const auto last = std::find_if(runs.begin(), runs.end(), [&](const proto::RunInfo& other) {
    return !other.is_base() && other.end_lsn() == run.end_lsn();
  });
  if (last == runs.end()) return false;
  const int end = static_cast<int>(last - runs.begin()) + 1;
  if (run.is_base()) {
    if (end < runs.size() && runs[end].is_base()) return false;
    insert_run(manifest, end, std::move(run));
    return true;
  }
  int begin = end - 1;
  while (!runs[begin].is_base() && runs[begin].start_lsn() > run.start_lsn()) --begin;
  if (runs[begin].is_base() || runs[begin].start_lsn() != run.start_lsn()) return false;
  unlink_runs(manifest, begin, end, now_us);
  insert_run(manifest, begin, std::move(run));
  return true;
}

void expire_history(proto::Manifest& manifest, int64_t now_us, int64_t retention_us, Lsn oldest_reader_lsn) {
  int expired_count = 0;
  for (const proto::HistoryMark& mark : manifest.marks()) {
    if (mark.unix_time_us() + retention_us > now_us) break;
    manifest.set_cutoff_lsn(std::max(manifest.cutoff_lsn(), mark.lsn()));
    ++expired_count;
  }
  manifest.mutable_marks()->DeleteSubrange(0, expired_count);
  const uint64_t reclaimable_lsn = std::min(manifest.cutoff_lsn(), oldest_reader_lsn.value);
  manifest.set_reclaimed_lsn(std::max(manifest.reclaimed_lsn(), reclaimable_lsn));
  unlink_runs(manifest, 0, find_base_run(manifest, Lsn(reclaimable_lsn)), now_us);
}

std::optional<int64_t> get_next_expiry_time(const proto::Manifest& manifest, int64_t retention_us,
                                            Lsn oldest_reader_lsn) {
  const uint64_t reclaimable_lsn = std::min(manifest.cutoff_lsn(), oldest_reader_lsn.value);
  if (reclaimable_lsn > manifest.reclaimed_lsn() || find_base_run(manifest, Lsn(reclaimable_lsn)) > 0)
    return 0;
  if (manifest.marks().empty()) return std::nullopt;
  return manifest.marks(0).unix_time_us() + retention_us;
}

void unlink_object(proto::Manifest& manifest, const std::string& key, int64_t now_us) {
  if (is_template_object(key)) return;
  proto::UnlinkedObject* object = manifest.add_unlinked_objects();
  object->set_key(key);
  object->set_unix_time_us(now_us);
}

void unlink_runs(proto::Manifest& manifest, int begin, int end, int64_t now_us) {
  for (int index = begin; index < end; ++index) {
    for (const auto& layer : manifest.runs(index).layers())
      unlink_object(manifest, layer.object_key(), now_us);
  }
  manifest.mutable_runs()->DeleteSubrange(begin, end - begin);
}

google::protobuf::RepeatedPtrField<proto::RunInfo> get_inherited_runs(const proto::Manifest& manifest,
                                                                      Lsn lsn) {
  google::protobuf::RepeatedPtrField<proto::RunInfo> runs;
  for (int index = find_base_run(manifest, lsn); index < manifest.runs_size(); ++index) {
    const proto::RunInfo& run = manifest.runs(index);
    if (!runs.empty() && run.start_lsn() >= lsn.value) break;
    proto::RunInfo& inherited_run = *runs.Add() = run;
    inherited_run.set_end_lsn(std::min(run.end_lsn(), lsn.value));
  }
  return runs;
}

}  // namespace baton::pageserver
