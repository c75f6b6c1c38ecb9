#include "pageserver/timeline/layer_set.h"

#include <algorithm>

#include "pageserver/remote/manifest_edit.h"

namespace baton::pageserver {

namespace {

/// The template's files have one user that never releases them, instead of one per tenant.
uint64_t get_file_user(const ShardKey& key, const Layer& layer) {
  return is_template_object(layer.info.object_key()) ? 1 : absl::Hash<ShardKey>()(key);
}

}  // namespace

void LayerSet::set_manifest(const proto::Manifest& manifest) {
  manifest_ = manifest;
  remote_runs_ = decode_runs(manifest_.runs(), cache_);
  pending_runs_.clear();
  for (const auto& pending : manifest_.pending_runs())
    pending_runs_.push_back(Run::decode(pending.run(), cache_));
}

void LayerSet::load(const proto::LocalTimeline& stored) {
  set_manifest(stored.manifest());
  set_local_runs(decode_runs(stored.local_runs(), cache_), {});
}

proto::LocalTimeline LayerSet::encode() const {
  proto::LocalTimeline stored;
  stored.set_timeline(key_.timeline.value);
  stored.set_shard_index(key_.shard.index);
  stored.set_shard_count(key_.shard.count);
  *stored.mutable_manifest() = manifest_;
  for (const RunPtr& run : local_runs_) *stored.add_local_runs() = run->encode();
  return stored;
}

bool LayerSet::adopt_manifest(const proto::Manifest& manifest) {
  if (manifest.sequence() <= manifest_.sequence() ||
      pageserver::get_uploaded_lsn(manifest) < get_uploaded_lsn())
    return false;
  RunList previous_runs = get_file_runs();
  set_manifest(manifest);
  set_local_runs(RunList(local_runs_), std::move(previous_runs));
  return true;
}

void LayerSet::add_local_run(const RunPtr& run) {
  RunList candidates = local_runs_;
  const auto position =
      std::ranges::find_if(candidates, [&](const RunPtr& other) { return other->end_lsn > run->start_lsn; });
  candidates.insert(position, run);
  set_local_runs(candidates, {});
}

void LayerSet::discard_local_runs() { set_local_runs({}, local_runs_); }

void LayerSet::set_replica_start_lsn(Lsn lsn) {
  const Lsn previous_lsn = std::exchange(replica_start_lsn_, lsn);
  if (lsn != previous_lsn &&
      find_base_run(manifest_.runs(), lsn) != find_base_run(manifest_.runs(), previous_lsn))
    record_file_uses();
}

void LayerSet::set_is_followed(bool is_followed) {
  if (std::exchange(is_followed_, is_followed) != is_followed) record_file_uses();
}

void LayerSet::set_local_runs(const RunList& candidates, RunList previous_runs) {
  local_runs_.clear();
  for (RunPtr run : candidates) {
    const Lsn sealed_lsn = get_sealed_lsn();
    if (run->start_lsn > sealed_lsn || run->end_lsn <= sealed_lsn) continue;
    if (run->start_lsn < sealed_lsn) run = std::make_shared<Run>(run->clip(sealed_lsn));
    local_runs_.push_back(std::move(run));
  }
  std::erase_if(frozen_memtables_, [&](const FrozenMemtable& frozen) {
    return frozen.memtable->get_end_lsn() <= get_sealed_lsn();
  });

  absl::flat_hash_set<uint64_t> kept_ids;
  for (const RunPtr& run : get_file_runs()) {
    for (const LayerPtr& layer : run->layers) kept_ids.insert(layer->info.id());
  }
  previous_runs.insert(previous_runs.end(), candidates.begin(), candidates.end());
  release_files(previous_runs, kept_ids);
  record_file_uses();
}

std::pair<RunPtr, PageKey> LayerSet::find_pending_base() const {
  for (int index = 0; index < manifest_.pending_runs_size(); ++index) {
    if (pending_runs_[index]->is_base)
      return {pending_runs_[index], decode_key(manifest_.pending_runs(index).next_key())};
  }
  return {};
}

void LayerSet::record_file_uses() const {
  const RunList runs = get_file_runs();
  const size_t history_run_count = find_base_run(manifest_.runs(), replica_start_lsn_);
  const auto [pending_base, pending_end_key] = find_pending_base();
  const FileUse current_use = is_followed_ ? FileUse::kFollowed : FileUse::kCurrent;
  // The newest run that lists a file decides its use.
  absl::flat_hash_set<uint64_t> visited_ids;
  for (size_t index = runs.size(); index-- > 0;) {
    const bool is_input =
        pending_base && index < remote_runs_.size() && runs[index]->end_lsn <= pending_base->end_lsn;
    for (const LayerPtr& layer : runs[index]->layers) {
      if (!visited_ids.insert(layer->info.id()).second) continue;
      FileUse use = is_input && layer->last_key < pending_end_key && is_relation_page_key(layer->last_key)
                        ? FileUse::kSuperseded
                        : current_use;
      if (index < history_run_count) use = FileUse::kHistory;
      if (is_template_object(layer->info.object_key())) use = FileUse::kCurrent;
      layer->file->is_pinned = !layer->is_uploaded();
      layer->file->set_use(get_file_user(key_, *layer), use);
    }
  }
}

void LayerSet::release_files(const RunList& runs, const absl::flat_hash_set<uint64_t>& kept_ids) const {
  for (const RunPtr& run : runs) {
    for (const LayerPtr& layer : run->layers) {
      if (kept_ids.contains(layer->info.id()) || is_template_object(layer->info.object_key())) continue;
      layer->file->release(get_file_user(key_, *layer));
    }
  }
}

void LayerSet::reset_memtables(Lsn lsn) {
  frozen_memtables_.clear();
  active_memtable_ = std::make_shared<Memtable>(key_.shard, lsn);
}

void LayerSet::freeze_memtable(const IngestState& state, TimePoint now) {
  const Lsn end_lsn = state.lsn;
  active_memtable_->freeze(state);
  if (end_lsn > get_sealed_lsn()) frozen_memtables_.push_back({active_memtable_, now});
  active_memtable_ = std::make_shared<Memtable>(key_.shard, end_lsn);
}

RunList LayerSet::get_all_runs() const {
  RunList runs = remote_runs_;
  runs.insert(runs.end(), local_runs_.begin(), local_runs_.end());
  return runs;
}

RunList LayerSet::get_file_runs() const {
  RunList runs = get_all_runs();
  runs.insert(runs.end(), pending_runs_.begin(), pending_runs_.end());
  return runs;
}

ViewPtr LayerSet::make_view() const {
  View view{key_.timeline, key_.shard, get_all_runs()};
  std::tie(view.pending_base, view.pending_end_key) = find_pending_base();
  for (const FrozenMemtable& frozen : frozen_memtables_) view.memtables.push_back(frozen.memtable);
  if (active_memtable_) view.memtables.push_back(active_memtable_);
  return std::make_shared<const View>(std::move(view));
}

}  // namespace baton::pageserver
