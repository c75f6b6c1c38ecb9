#pragma once

#include <array>
#include <map>

#include "common/testing.h"
#include "object_store/memory_store.h"
#include "pageserver/remote/family.h"
#include "pageserver/remote/history.h"
#include "pageserver/remote/layer_copies.h"
#include "pageserver/remote/manifest_edit.h"
#include "pageserver/store/compaction.h"
#include "pageserver/store/view_reader.h"
#include "pageserver/testing/member_check.h"
#include "pageserver/timeline/layer_set.h"

namespace baton::pageserver {

template <class Value>
Value get_value(StatusOr<Value> result) {
  BATON_CHECK(result.ok(), "{}", result.status());
  return *std::move(result);
}

inline PageKey make_page_key(uint32_t block, uint32_t relation = 16384) {
  return {KeyKind::kMainFork, 1663, 5, relation, block};
}

/// A page's first 8 bytes are a digest of its records, so a lost, repeated or reordered record shows.
class DigestRedo final : public Redo {
 public:
  static uint64_t apply_record(uint64_t digest, Lsn lsn) { return digest * 31 + lsn.value; }

  Status rebuild_page(TimelineId, const PageKey& key, std::span<const Version> versions,
                      std::span<char, kPageSize> page) override {
    if (key == failing_key) return absl::DataLossError("injected redo failure");
    max_chain_length = std::max(max_chain_length.load(), versions.size());
    uint64_t digest = 0;
    for (const Version& version : versions) {
      if (version.kind != VersionKind::kImage) {
        digest = apply_record(version.kind == VersionKind::kRecord ? digest : 0, version.lsn);
      } else if (!version.bytes.empty()) {
        digest = load_value<uint64_t>(version.bytes.data());
      }
    }
    std::ranges::fill(page, 0);
    std::ranges::copy(view_bytes(digest), page.data());
    return OkStatus();
  }
  [[nodiscard]] bool is_blocking(const PageKey&, std::span<const Version>) const override { return false; }

  std::optional<PageKey> failing_key;
  std::atomic<size_t> max_chain_length = 0;
};

using BucketPtr = std::shared_ptr<object_store::MemoryStore>;

/// One page server's caches.
struct TestNode {
  explicit TestNode(BucketPtr shared_bucket, DiskCacheLimits limits = {}, uint64_t value_cache_bytes = 0)
      : bucket(std::move(shared_bucket)), cache(directory.get_path(), limits), values(value_cache_bytes) {}

  [[nodiscard]] std::vector<std::filesystem::path> list_files() const {
    return {std::filesystem::directory_iterator(directory.get_path()), {}};
  }

  BucketPtr bucket;
  TemporaryDirectory directory;
  DiskCache cache;
  LayerStore layers{cache, bucket};
  ValueCache values;
  DigestRedo redo;
  Storage storage{layers, values, redo, 64 * kKiB, 4};
};

/// Drives one shard synchronously through the steps of a timeline's tasks, and remembers what each page
/// should be at each position. Every failure aborts.
class TestShard {
 public:
  static constexpr Lsn kStartLsn{1000};
  static constexpr int64_t kRetentionUs = 1000;

  /// Creates an empty shard, or attaches to the one that exists.
  TestShard(TestNode& node, ShardKey shard_key) : key(shard_key), layers(node.cache, key), node_(node) {
    proto::Manifest manifest;
    manifest.set_state(proto::Manifest::ACTIVE);
    manifest.set_family(key.timeline.value);
    *manifest.add_runs() = Run{kStartLsn, kStartLsn, true}.encode();
    if (write_manifest(*node.bucket, to_string(key), manifest, std::nullopt).ok()) {
      BATON_CHECK(register_family_member(*node.bucket, key.timeline, key).ok());
    }
    refresh();
    lsn = layers.get_sealed_lsn();
    layers.reset_memtables(lsn);
  }

  void add_version(const PageKey& page, VersionKind kind, std::string_view bytes) {
    lsn = lsn + 8;
    layers.get_active_memtable().add_version(page, {lsn, kind, bytes});
    layers.get_active_memtable().publish();
  }
  void set_size(uint32_t block_count, uint32_t relation = 16384) {
    add_version(wal::get_size_key(make_page_key(0, relation)), VersionKind::kImage, view_bytes(block_count));
  }
  void drop_relation(uint32_t relation) {
    add_version(wal::get_size_key(make_page_key(0, relation)), VersionKind::kImage, {});
  }
  /// Like a truncation to `first_block` blocks, followed by a large extension.
  void grow_sparsely(uint32_t first_block) {
    add_version(wal::get_sparse_growth_key(make_page_key(0)), VersionKind::kImage, view_bytes(first_block));
    for (auto& [page, digests] : history) {
      if (page.block >= first_block) digests[lsn] = 0;
    }
  }
  void write_zero_page(const PageKey& page) { add_version(page, VersionKind::kImage, {}); }
  /// The first record of a page initializes it, as does the first of this call with `should_initialize`.
  void write_page(const PageKey& page, size_t record_count = 1, bool should_initialize = false) {
    for (size_t index = 0; index < record_count; ++index) {
      auto& digests = history[page];
      std::array<uint64_t, 8> record{};
      std::ranges::generate(
          record, [&, count = 0U]() mutable { return hash_key(make_page_key(lsn.value, ++count)); });
      const bool is_initial = digests.empty() || (should_initialize && index == 0);
      add_version(page, is_initial ? VersionKind::kInitialRecord : VersionKind::kRecord, view_bytes(record));
      const uint64_t digest = DigestRedo::apply_record(is_initial ? 0 : digests.rbegin()->second, lsn);
      digests[lsn] = digest;
    }
  }

  void freeze() {
    if (lsn != layers.get_active_memtable().get_start_lsn()) layers.freeze_memtable({lsn, "snapshot"}, {});
  }
  void seal() {
    freeze();
    while (!layers.get_frozen_memtables().empty()) {
      const ViewPtr view = layers.make_view();
      const Memtable& memtable = *layers.get_frozen_memtables().front().memtable;
      layers.add_local_run(get_value(
          seal_memtable({node_.storage, *view, make_seal_handler(node_.layers, memtable)}, memtable)));
    }
  }
  void acquire(uint64_t owner_epoch = 1) {
    stored = get_value(acquire_manifest(*node_.bucket, key, owner_epoch));
    layers.adopt_manifest(stored.manifest);
  }
  void refresh() { layers.adopt_manifest(get_value(read_active_manifest(*node_.bucket, key)).manifest); }
  Status commit(const proto::Manifest& manifest) {
    ASSIGN_OR_RETURN(stored, write_manifest(*node_.bucket, to_string(key), manifest, stored.etag));
    layers.adopt_manifest(stored.manifest);
    return OkStatus();
  }
  /// Seals, uploads and commits everything.
  Status flush() {
    if (stored.etag.empty()) acquire();
    seal();
    proto::Manifest manifest = stored.manifest;
    for (const RunPtr& local_run : layers.get_local_runs()) {
      Run run = *local_run;
      for (LayerPtr& layer : run.layers) {
        const std::string object_key =
            make_layer_key(to_string(key), {run.end_lsn, manifest.generation()}, layer->info.id());
        ASSIGN_OR_RETURN(layer, node_.layers.upload(*layer, object_key));
      }
      append_run(manifest, run.encode(), now_us, kRetentionUs);
    }
    return commit(manifest);
  }
  /// Merges the current delta runs, or builds a base run from the current runs.
  void compact(bool is_base, uint64_t max_input_bytes = UINT64_MAX) {
    while (run_compaction_step(is_base, max_input_bytes)) continue;
  }
  /// Starts or continues the manifest's only pending run. Returns whether it is still incomplete.
  bool run_compaction_step(bool is_base, uint64_t max_input_bytes, size_t unit_count = 1) {
    const ViewPtr view = layers.make_view();
    auto runs = get_current_runs(layers.get_remote_runs());
    PageKey start_key;
    for (const proto::PendingRun& pending : stored.manifest.pending_runs()) {
      start_key = decode_key(pending.next_key());
      while (runs.back()->end_lsn.value > pending.run().end_lsn()) runs = runs.first(runs.size() - 1);
    }
    if (runs.size() < 2) return false;
    const ObjectOrigin origin{runs.back()->end_lsn, stored.manifest.generation()};
    if (!is_base) runs = runs.subspan(1);
    std::vector<RunStep> steps;
    for (const CompactionUnit& unit :
         get_value(plan_step(node_.storage, *view, runs, {start_key, max_input_bytes, unit_count}))) {
      const RunJob job{node_.storage, *view,   make_uploader(node_.layers, to_string(key), origin),
                       true,          nullptr, unit};
      steps.push_back(get_value(is_base ? build_base_run(job, runs) : merge_runs(job, runs)));
    }
    const RunStep step = combine_steps(steps);
    proto::Manifest manifest = stored.manifest;
    BATON_CHECK(apply_compaction(manifest, step.run->encode(), now_us, start_key, step.next_key) &&
                commit(manifest).ok());
    return step.next_key.has_value();
  }
  void offload_history() {
    proto::Manifest manifest = stored.manifest;
    BATON_CHECK(pageserver::offload_history(*node_.bucket, key, lsn, manifest, now_us).ok() &&
                commit(manifest).ok());
  }
  /// Lets the retention period pass and deletes what is no longer needed.
  Status collect_garbage(Lsn oldest_reader_lsn = Lsn(UINT64_MAX)) {
    proto::Manifest manifest = stored.manifest;
    expire_history(manifest, now_us += kRetentionUs, kRetentionUs, oldest_reader_lsn);
    RETURN_IF_ERROR(commit(manifest));
    return delete_unlinked_objects();
  }
  Status delete_unlinked_objects() {
    proto::Manifest manifest = stored.manifest;
    std::vector<std::string> keys;
    for (const auto& object : manifest.unlinked_objects()) keys.push_back(object.key());
    RETURN_IF_ERROR(
        remove_unreferenced_objects(*node_.bucket, accept_members, TimelineId(manifest.family()), keys));
    manifest.clear_unlinked_objects();
    return commit(manifest);
  }

  [[nodiscard]] uint64_t get_expected_digest(const PageKey& page, Lsn read_lsn) const {
    const auto digests = history.find(page);
    if (digests == history.end()) return 0;
    const auto next = digests->second.upper_bound(read_lsn);
    return next == digests->second.begin() ? 0 : std::prev(next)->second;
  }
  StatusOr<uint64_t> read_digest(const PageKey& page, Lsn read_lsn, IoMode mode = IoMode::kRemote,
                                 ViewPtr view = nullptr) {
    if (!view) view = layers.make_view();
    std::array<char, kPageSize> bytes{};
    RETURN_IF_ERROR(ViewReader(node_.storage, *view, mode).read_pages({&page, 1}, read_lsn, bytes.data()));
    return load_value<uint64_t>(bytes.data());
  }
  void expect_all_pages(Lsn read_lsn, const ViewPtr& view = nullptr) {
    for (const auto& [page, digests] : history) {
      if (!is_stored_by_shard(page, key.shard)) continue;
      ASSERT_EQ(read_digest(page, read_lsn, IoMode::kRemote, view),
                StatusOr<uint64_t>(get_expected_digest(page, read_lsn)))
          << to_string(page) << " at " << to_string(read_lsn);
    }
  }

  const ShardKey key;
  LayerSet layers;
  StoredManifest stored;
  Lsn lsn;
  int64_t now_us = 0;
  std::map<PageKey, std::map<Lsn, uint64_t>> history;

 private:
  TestNode& node_;
};

/// A shard whose relation 16384 has kBlockCount blocks, on a node with an unlimited cache.
class ShardTest : public testing::Test {
 protected:
  static constexpr uint32_t kBlockCount = 200;
  static constexpr ShardKey kKey{TimelineId(0xa), {}};

  ShardTest() { shard_.set_size(kBlockCount); }

  static void write_all_pages(TestShard& shard, size_t record_count = 3) {
    for (uint32_t block = 0; block < kBlockCount; ++block)
      shard.write_page(make_page_key(block), record_count);
  }
  /// Writes every page and uploads the result as one run.
  void write_run(size_t record_count = 3) {
    write_all_pages(shard_, record_count);
    ASSERT_OK(shard_.flush());
  }
  std::vector<std::string> list_objects(const std::string& prefix = {}) {
    std::vector<std::string> keys;
    for (const auto& object : get_value(bucket_->list(prefix))) keys.push_back(object.key);
    return keys;
  }

  BucketPtr bucket_ = std::make_shared<object_store::MemoryStore>();
  TestNode node_{bucket_};
  TestShard shard_{node_, kKey};
};

}  // namespace baton::pageserver
