#include "pageserver/store/compaction.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <deque>
#include <functional>
#include <ranges>

#include "pageserver/store/merge_cursor.h"
#include "pageserver/store/seal_writer.h"
#include "pageserver/store/view_reader.h"

namespace baton::pageserver {
namespace {

using Page = std::array<char, kPageSize>;

/// A chain that starts within the run costs no further block reads, and is typical of pages that are
/// filled once, whose size an image would double.
constexpr size_t kSelfContainedImageChainLength = 256;
/// A base run copies a longer chain instead of holding it in memory.
constexpr uint64_t kMaxBufferedChainBytes = 64 * kMiB;

Version make_image(Lsn lsn, const Page& page) {
  return {lsn, VersionKind::kImage, {page.data(), page.size()}};
}

void prefetch_record(const void* address) {
  for (const size_t offset : {0, 64, 128}) __builtin_prefetch(static_cast<const char*>(address) + offset);
}

bool needs_image(size_t record_count, bool has_base) {
  return record_count >= (has_base ? kSelfContainedImageChainLength : kImageChainLength);
}

/// Reads pages for optional images. Only very long chains justify a download, and none after one failed.
class ImageReader {
 public:
  explicit ImageReader(const RunJob& job) : job_(job), may_download_(job.may_download) {}

  bool try_read(const PageKey& key, Lsn lsn, size_t record_count, Page& page) {
    const bool is_remote = may_download_ && record_count >= kHistoryImageChainLength;
    ViewReader reader(job_.storage, job_.view, is_remote ? IoMode::kRemote : IoMode::kLocal);
    const Status status = reader.rebuild_page(key, lsn, page);
    if (absl::IsUnavailable(status)) may_download_ = false;
    return status.ok();
  }

 private:
  const RunJob& job_;
  bool may_download_;
};

/// Replaces records by images within the versions of one key of a memtable.
class ChainShortener {
 public:
  ChainShortener(const RunJob& job, Lsn start_lsn) : job_(job), start_lsn_(start_lsn), reader_(job) {}

  /// `versions` are oldest first. Their images are valid until the next call.
  void insert_images(const PageKey& key, std::span<Version> versions) {
    image_count_ = 0;
    size_t chain_begin = 0;
    bool is_self_contained = false;
    for (size_t index = 0; index < versions.size(); ++index) {
      if (versions[index].kind != VersionKind::kRecord) {
        chain_begin = index;
        is_self_contained = true;
      }
      const auto chain = versions.subspan(chain_begin, index + 1 - chain_begin);
      const bool is_newest = index + 1 == versions.size();
      if (is_newest ? !needs_image(chain.size(), is_self_contained)
                    : chain.size() < kHistoryImageChainLength) {
        continue;
      }
      if (!replace_by_image(key, chain, is_newest ? chain.size() : kHistoryImageChainLength)) return;
      chain_begin = index;
      is_self_contained = false;
    }
  }

 private:
  bool replace_by_image(const PageKey& key, std::span<Version> chain, size_t record_count) {
    if (image_count_ == images_.size()) images_.emplace_back();
    Page& page = images_[image_count_++];
    std::span<const Version> versions = chain;
    if (chain.front().kind == VersionKind::kRecord) {
      // A read within the memtable would follow the key's whole list, at one cache miss per version.
      if (!reader_.try_read(key, start_lsn_, record_count, base_page_)) return false;
      based_chain_.assign(1, make_image(start_lsn_, base_page_));
      based_chain_.insert(based_chain_.end(), chain.begin(), chain.end());
      versions = based_chain_;
    }
    const bool is_built = job_.storage.redo.rebuild_page(job_.view.timeline, key, versions, page).ok();
    if (is_built) chain.back() = make_image(chain.back().lsn, page);
    return is_built;
  }

  const RunJob& job_;
  Lsn start_lsn_;
  ImageReader reader_;
  Page base_page_;
  std::vector<Version> based_chain_;
  std::deque<Page> images_;
  size_t image_count_ = 0;
};

StatusOr<RunStep> finish_step(const RunJob& job, RunWriter& writer, Run run, LayerSpan bulk_layers) {
  ASSIGN_OR_RETURN(const RunPtr written_run, writer.finish(run));
  run.layers = written_run->layers;
  run.layers.insert(run.layers.end(), bulk_layers.begin(), bulk_layers.end());
  return RunStep{std::make_shared<Run>(std::move(run)), job.unit.end_key};
}

/// A copy of the newest versions of one key.
class ChainBuffer {
 public:
  /// Reads until the chain has a base, `max_length` versions or kMaxBufferedChainBytes.
  Status fill(MergeCursor& cursor, size_t max_length) {
    versions_.clear();
    sizes_.clear();
    bytes_.clear();
    while (!has_base() && versions_.size() < max_length && bytes_.size() < kMaxBufferedChainBytes) {
      ASSIGN_OR_RETURN(const Version* version, cursor.read_version());
      if (version == nullptr) break;
      versions_.push_back(*version);
      sizes_.push_back(version->bytes.size());
      bytes_.append(version->bytes);
    }
    const char* bytes = bytes_.data();
    for (size_t index = 0; index < versions_.size(); bytes += sizes_[index++]) {
      versions_[index].bytes = {bytes, sizes_[index]};
    }
    return OkStatus();
  }

  [[nodiscard]] bool has_base() const {
    return !versions_.empty() && versions_.back().kind != VersionKind::kRecord;
  }
  /// Newest first.
  std::vector<Version>& get_versions() { return versions_; }

 private:
  std::vector<Version> versions_;
  std::vector<size_t> sizes_;
  std::string bytes_;
};

/// Writes `chain`, then the cursor's remaining versions of the key.
Status copy_versions(ChainBuffer& chain, MergeCursor& cursor, RunWriter& writer) {
  for (const Version& version : chain.get_versions())
    RETURN_IF_ERROR(writer.add_version(cursor.get_key(), version));
  while (true) {
    ASSIGN_OR_RETURN(const Version* version, cursor.read_version());
    if (version == nullptr) return OkStatus();
    RETURN_IF_ERROR(writer.add_version(cursor.get_key(), *version));
  }
}

/// Writes the value of the cursor's key at `lsn` as an image if possible.
Status write_base_value(const RunJob& job, Lsn lsn, const SparseGrowths& growths, ChainBuffer& chain,
                        MergeCursor& cursor, ImageReader& reader, RunWriter& writer) {
  const PageKey& key = cursor.get_key();
  RETURN_IF_ERROR(chain.fill(cursor, SIZE_MAX));
  std::vector<Version>& versions = chain.get_versions();
  const Version newest = versions.front();
  if (is_relation_page_key(key) && growths.is_obsolete(key.block, newest.lsn)) return OkStatus();
  if (newest.kind == VersionKind::kImage) {
    const bool is_dropped_fork = key.kind == KeyKind::kRelationSize && newest.bytes.empty();
    return is_dropped_fork ? OkStatus() : writer.add_version(key, newest);
  }
  Page page;
  const LayerSpan kept_layers = find_layers(job.unit.kept_layers, key);
  const Lsn kept_lsn = kept_layers.empty() ? Lsn() : Lsn(kept_layers.front()->info.bulk_end_lsn());
  if (!kept_layers.empty() && (!chain.has_base() || versions.back().lsn <= kept_lsn)) {
    // The cursor lacks the kept layer's versions of the chain.
    if (newest.lsn > kept_lsn && needs_image(versions.size(), false) &&
        reader.try_read(key, lsn, versions.size(), page)) {
      return writer.add_version(key, make_image(newest.lsn, page));
    }
  } else if (chain.has_base()) {
    std::ranges::reverse(versions);
    const Status status = job.storage.redo.rebuild_page(job.view.timeline, key, versions, page);
    if (status.ok()) return writer.add_version(key, make_image(newest.lsn, page));
    spdlog::debug("page {} of timeline {} keeps its records: {}", to_string(key), job.view.timeline, status);
    std::ranges::reverse(versions);
  }
  return copy_versions(chain, cursor, writer);
}

}  // namespace

std::optional<std::vector<LayerPtr>> collect_bulk_layers(std::span<const RunPtr> runs) {
  std::vector<LayerPtr> layers;
  for (const RunPtr& run : runs) {
    const Run clipped_run = run->clip(run->start_lsn);
    std::ranges::copy(clipped_run.get_bulk_layers(), std::back_inserter(layers));
  }
  std::ranges::stable_sort(layers, {}, &Layer::first_key);
  const auto overlap = std::ranges::adjacent_find(layers, [](const LayerPtr& first, const LayerPtr& second) {
    return first->last_key >= second->first_key && first->info.bulk_end_lsn() != second->info.bulk_end_lsn();
  });
  return overlap == layers.end() ? std::optional(std::move(layers)) : std::nullopt;
}

RunStep combine_steps(std::span<const RunStep> steps) {
  Run run = *steps.front().run;
  for (const RunStep& step : steps.subspan(1))
    std::ranges::copy(step.run->layers, std::back_inserter(run.layers));
  std::ranges::stable_partition(run.layers, std::not_fn(&Layer::is_bulk));
  return {std::make_shared<Run>(std::move(run)), steps.back().next_key};
}

StatusOr<RunPtr> seal_memtable(const RunJob& job, const Memtable& memtable) {
  constexpr size_t kPrefetchDistance = 16;
  ChainShortener shortener(job, memtable.get_start_lsn());
  std::vector<Version> versions;
  const auto [entries, keys] = memtable.sort_entries();
  SealWriter writers(job, memtable, keys, entries);
  size_t index = 0;
  for (const auto& [key, end_index] : keys) {
    for (versions.clear(); index < end_index; ++index) {
      prefetch_record(entries[std::min(index + kPrefetchDistance, entries.size() - 1)]);
      versions.push_back(entries[index]->get_version());
    }
    if (versions.size() >= kImageChainLength && is_page_key(key)) shortener.insert_images(key, versions);
    RunWriter& writer = writers.select_writer(key);
    for (size_t count = versions.size(); count > 0; --count) {
      // The start of a long chain has left the CPU cache again.
      if (count > kPrefetchDistance) prefetch_record(versions[count - 1 - kPrefetchDistance].bytes.data());
      RETURN_IF_ERROR(writer.add_version(key, versions[count - 1]));
    }
  }
  return writers.finish();
}

StatusOr<RunStep> merge_runs(const RunJob& job, std::span<const RunPtr> runs) {
  RunWriter writer(job.storage.layers.get_cache(), job.storage.max_layer_bytes, job.handle_layer);
  const auto bulk_layers = collect_bulk_layers(runs);
  MergeCursor cursor(job, runs, !bulk_layers);
  ImageReader reader(job);
  ChainBuffer chain;
  Page page;
  while (true) {
    ASSIGN_OR_RETURN(const bool has_key, cursor.advance_key());
    if (!has_key) {
      return finish_step(job, writer,
                         {runs.front()->start_lsn, runs.back()->end_lsn, false, runs.back()->logical_bytes},
                         bulk_layers && !job.unit.end_key ? *bulk_layers : LayerSpan());
    }
    RETURN_IF_ERROR(chain.fill(cursor, kHistoryImageChainLength));
    std::vector<Version>& versions = chain.get_versions();
    const bool is_filled_once = versions.back().kind == VersionKind::kInitialRecord;
    if (needs_image(versions.size(), is_filled_once) &&
        reader.try_read(cursor.get_key(), versions.front().lsn, versions.size(), page)) {
      versions.front() = make_image(versions.front().lsn, page);
    }
    RETURN_IF_ERROR(copy_versions(chain, cursor, writer));
  }
}

StatusOr<RunStep> build_base_run(const RunJob& job, std::span<const RunPtr> runs) {
  const Lsn lsn = runs.back()->end_lsn;
  RunWriter writer(job.storage.layers.get_cache(), job.storage.max_layer_bytes, job.handle_layer);
  MergeCursor cursor(job, runs, true);
  ViewReader reader(job.storage, job.view, IoMode::kRemote);
  ChainBuffer chain;
  std::optional<PageKey> size_key;
  std::optional<uint32_t> block_count;
  SparseGrowths growths;
  ImageReader image_reader(job);
  auto cut_key = job.unit.cut_keys.begin();
  while (true) {
    ASSIGN_OR_RETURN(const bool has_key, cursor.advance_key());
    if (!has_key)
      return finish_step(job, writer, {lsn, lsn, true, runs.back()->logical_bytes}, job.unit.kept_layers);
    for (; cut_key != job.unit.cut_keys.end() && *cut_key <= cursor.get_key(); ++cut_key)
      RETURN_IF_ERROR(writer.cut_layer());
    if (const PageKey& key = cursor.get_key(); is_relation_page_key(key)) {
      if (std::exchange(size_key, wal::get_size_key(key)) != wal::get_size_key(key)) {
        ASSIGN_OR_RETURN(block_count, reader.read_relation_size(key, lsn));
        ASSIGN_OR_RETURN(growths, reader.read_sparse_growths(key, lsn));
      }
      if (key.block >= block_count.value_or(0)) continue;
    } else if (wal::is_sparse_growth_key(key)) {
      // This shard no longer needs the key, but shares its cached values with shards that may.
      PageKey fork = key;
      fork.kind = static_cast<KeyKind>(key.block & ~wal::kSparseGrowthFlag);
      ASSIGN_OR_RETURN(const std::optional<uint32_t> size, reader.read_relation_size(fork, lsn));
      if (!size) continue;
    }
    RETURN_IF_ERROR(write_base_value(job, lsn, growths, chain, cursor, image_reader, writer));
  }
}

}  // namespace baton::pageserver
