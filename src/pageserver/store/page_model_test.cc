// Compares reads at random LSNs with a model, through compactions, splits, branches and crashes.

#include <random>
#include <set>

#include "pageserver/remote/branch.h"
#include "pageserver/testing/test_shard.h"

namespace baton::pageserver {
namespace {

constexpr uint32_t kRelationCount = 3;
/// The written blocks start here, so that they span two stripes.
constexpr uint32_t kFirstBlock = kStripeBlockCount - 48;
constexpr uint32_t kEndBlock = kStripeBlockCount + 96;
constexpr TimelineId kFamily(1);

/// A timeline's WAL and the digest of each page at each position. It shares no code with the store.
struct Model {
  struct Record {
    PageKey key;
    Lsn lsn;
    VersionKind kind = VersionKind::kImage;
    std::string bytes;
  };

  [[nodiscard]] Lsn get_lsn() const { return TestShard::kStartLsn + 8 * wal.size(); }
  /// Returns a page's digest or a fork's size.
  [[nodiscard]] uint64_t get_value(const PageKey& key, Lsn lsn) const {
    const auto next = values.upper_bound({key, lsn});
    return next != values.begin() && std::prev(next)->first.first == key ? std::prev(next)->second : 0;
  }
  [[nodiscard]] uint64_t get_digest(const PageKey& page, Lsn lsn) const {
    return page.block < get_value(wal::get_size_key(page), lsn) ? get_value(page, lsn) : 0;
  }
  [[nodiscard]] uint32_t get_size(uint32_t relation) const {
    return get_value(wal::get_size_key(make_page_key(0, relation)), get_lsn());
  }

  void append_record(const PageKey& key, VersionKind kind, std::string_view bytes, uint64_t value) {
    wal.push_back({key, get_lsn() + 8, kind, std::string(bytes)});
    values[{key, get_lsn()}] = value;
  }
  void write_page(const PageKey& page, VersionKind kind, size_t record_bytes) {
    const uint64_t previous_digest = kind == VersionKind::kRecord ? get_value(page, get_lsn()) : 0;
    if (kind == VersionKind::kRecord && previous_digest == 0) kind = VersionKind::kInitialRecord;
    const uint64_t digest = DigestRedo::apply_record(previous_digest, get_lsn() + 8);
    std::string bytes(view_bytes(digest));
    bytes.resize(kind == VersionKind::kImage ? kPageSize : record_bytes);
    append_record(page, kind, bytes, digest);
  }
  /// A `size` of 0 drops the relation.
  void set_size(uint32_t relation, uint32_t size) {
    append_record(wal::get_size_key(make_page_key(0, relation)), VersionKind::kImage,
                  size == 0 ? std::string_view() : view_bytes(size), size);
  }
  void grow_sparsely(uint32_t relation, uint32_t size) {
    const uint32_t old_size = get_size(relation);
    append_record(wal::get_sparse_growth_key(make_page_key(0, relation)), VersionKind::kImage,
                  view_bytes(old_size), 0);
    for (uint32_t block = std::max(old_size, kFirstBlock); block < kEndBlock; ++block)
      values[{make_page_key(block, relation), get_lsn()}] = 0;
    set_size(relation, size);
  }
  void truncate_wal(Lsn lsn) {
    wal.resize((lsn - TestShard::kStartLsn) / 8);
    std::erase_if(values, [&](const auto& entry) { return entry.first.second > lsn; });
  }

  std::vector<Record> wal;
  std::map<std::pair<PageKey, Lsn>, uint64_t> values;
};

/// How often the seeds have reached the states that the test exists for.
struct Coverage {
  int kept_layer_count = 0;
  int pending_base_count = 0;
  int split_count = 0;
  int branch_count = 0;
  /// Reads of a history object at a position whose base run it omits.
  int thinned_history_count = 0;
  int kept_history_layer_count = 0;
};

/// An owner and a follower of one shard. After a split or a branch they continue with one of the results.
class Scenario {
 public:
  /// With `has_long_history`, expiry, splits and branches are rare, so that history objects span many base
  /// runs.
  Scenario(uint64_t seed, bool has_long_history, Coverage& coverage)
      : random_(seed), has_long_history_(has_long_history), coverage_(coverage) {
    for (Server& server : servers_) restart_server(server, /*loses_disk=*/true);
    get_owner().acquire();
  }

  void run_step() {
    for (uint64_t count = draw(4); count > 0; --count) write_wal();
    for (Server& server : servers_) ingest_wal(*server.shard);
    draw(has_long_history_ ? 60 : 12) == 0 ? inject_change() : run_task();
    for (Server& server : servers_) ASSERT_NO_FATAL_FAILURE(compare_shard(*server.shard));
    compare_history();
  }

  /// Lets the next compaction step keep the layers that the previous one has begun to rewrite, or the
  /// reverse.
  void vary_garbage_threshold() { servers_[0].node->storage.max_kept_garbage_percent = draw(2) * 20'000; }

 private:
  struct Server {
    std::unique_ptr<TestNode> node;
    std::unique_ptr<TestShard> shard;
  };

  uint64_t draw(uint64_t count) { return random_() % count; }
  Lsn draw_lsn(Lsn min_lsn, Lsn max_lsn) { return min_lsn + 8 * draw((max_lsn - min_lsn) / 8 + 1); }
  TestShard& get_owner() { return *servers_[0].shard; }
  TestShard& get_follower() { return *servers_[1].shard; }

  void write_wal() {
    const uint32_t relation = 1 + draw(1 + draw(kRelationCount));
    const uint32_t size = model_.get_size(relation);
    const uint64_t choice = draw(100);
    if (size == 0 && choice >= 20) return;
    if (size <= kFirstBlock || choice == 0) {
      model_.grow_sparsely(relation,
                           std::min<uint32_t>(std::max(size, kFirstBlock) + 1 + draw(30), kEndBlock));
    } else if (choice < 5) {
      model_.set_size(relation, draw(4) == 0 ? 0 : size - 1 - draw(1 + draw(size - kFirstBlock)));
    } else if (choice < 20) {
      const uint32_t new_size = std::min<uint32_t>(size + draw(24), kEndBlock);
      const auto kind = draw(2) == 0 ? VersionKind::kImage : VersionKind::kInitialRecord;
      for (uint32_t block = size; block < new_size; ++block)
        model_.write_page(make_page_key(block, relation), kind, 5000);
      model_.set_size(relation, new_size);
    } else if (choice < 30) {
      // Gives a bulk layer over older pages, some of whose chains continue below it.
      const uint32_t first_block = kFirstBlock + draw(size - kFirstBlock);
      for (uint32_t block = first_block; block < std::min(first_block + 30, size); ++block)
        model_.write_page(make_page_key(block, relation),
                          draw(4) == 0 ? VersionKind::kRecord : VersionKind::kImage, 40);
    } else {
      const PageKey page = make_page_key(size - 1 - draw(1 + draw(size - kFirstBlock)), relation);
      for (uint64_t count = draw(6) == 0 ? draw(130) : 1 + draw(4); count > 0; --count)
        model_.write_page(page, VersionKind::kRecord, 8 + draw(40));
    }
  }

  void ingest_wal(TestShard& shard) {
    while (shard.lsn < model_.get_lsn()) {
      const Model::Record& record = model_.wal[(shard.lsn - TestShard::kStartLsn) / 8];
      shard.add_version(record.key, record.kind, record.bytes);
    }
  }

  void run_task() {
    TestShard& owner = get_owner();
    const uint64_t choice = draw(20);
    if (choice < 5) {
      ASSERT_OK(owner.flush());
    } else if (choice < 12) {
      const auto& pending_runs = owner.stored.manifest.pending_runs();
      const bool is_base = pending_runs.empty() ? draw(2) == 0 : pending_runs[0].run().is_base();
      owner.run_compaction_step(is_base, draw(200 * kKiB), 1 + draw(4));
    } else if (choice < 14) {
      get_follower().refresh();
    } else if (choice == 14) {
      get_follower().seal();
    } else if (choice == 15) {
      servers_[draw(2)].shard->freeze();
    } else if (choice == 16) {
      owner.offload_history();
    } else if (choice == 17) {
      ASSERT_OK(draw(has_long_history_ ? 12 : 3) == 0 ? owner.collect_garbage()
                                                      : owner.delete_unlinked_objects());
      get_follower().refresh();
    } else {
      for (Server& server : servers_) server.node->cache.sweep();
    }
  }

  void inject_change() {
    const uint64_t choice = draw(8);
    if (choice == 0 && key_.shard.count < 4) {
      const uint32_t count = 2 * key_.shard.count;
      const uint32_t index = key_.shard.index + key_.shard.count * draw(2);
      ASSERT_OK(create_split_shard(*bucket_, {key_.timeline, {index, count}}));
      ++coverage_.split_count;
      replace_shard({key_.timeline, {index, count}});
    } else if (choice == 1) {
      create_branch();
    } else if (choice < 5) {
      std::swap(servers_[0], servers_[1]);
    } else {
      restart_server(servers_[draw(2)], /*loses_disk=*/draw(2) == 0);
    }
    get_owner().acquire();
  }

  void create_branch() {
    const ShardKey branch_key{TimelineId(key_.timeline.value + 1), key_.shard};
    StoredManifest branch = get_value(join_family(*bucket_, kFamily, branch_key));
    const proto::Manifest source = get_value(read_active_manifest(*bucket_, key_)).manifest;
    const Lsn min_lsn(source.history().empty() ? source.runs(0).end_lsn() : source.history(0).start_lsn());
    Lsn lsn = draw_lsn(min_lsn, get_uploaded_lsn(source));
    // Prefers a position among the new pages of a bulk layer.
    const auto is_at_new_page = [&] {
      return lsn < model_.get_lsn() && model_.wal[(lsn - TestShard::kStartLsn) / 8].bytes.size() > 1000;
    };
    for (int attempt = 0; attempt < 3 && !is_at_new_page(); ++attempt)
      lsn = draw_lsn(min_lsn, get_uploaded_lsn(source));
    *branch.manifest.mutable_runs() = get_value(HistoryReader(*bucket_, source).read_runs(lsn));
    ASSERT_OK(activate_manifest(*bucket_, branch_key, branch));
    model_.truncate_wal(lsn);
    ++coverage_.branch_count;
    replace_shard(branch_key);
  }

  /// Deletes the previous shard, which must leave every object that `key` needs.
  void replace_shard(const ShardKey& key) {
    ASSERT_OK(delete_shards(*bucket_, accept_members, key_.timeline, key_.shard.count));
    key_ = key;
    base_lsns_.clear();
    for (Server& server : servers_) {
      server.shard->layers.release_files();
      restart_server(server, /*loses_disk=*/false);
    }
  }

  void restart_server(Server& server, bool loses_disk) {
    server.shard.reset();
    if (loses_disk) {
      const DiskCacheLimits tiny_limits{.disk_bytes = 96 * kKiB, .index_bytes = kKiB, .open_file_count = 4};
      server.node = std::make_unique<TestNode>(bucket_, draw(2) == 0 ? tiny_limits : DiskCacheLimits(),
                                               draw(2) * draw(4 * kMiB));
      server.node->storage.max_layer_bytes = 512 << draw(4);
      // No estimate of garbage may be what keeps a read right.
      if (draw(3) != 0) server.node->storage.max_kept_garbage_percent = 10 << draw(12);
    }
    server.shard = std::make_unique<TestShard>(*server.node, key_);
    ingest_wal(*server.shard);
  }

  void compare_shard(TestShard& shard) {
    const ViewPtr view = shard.layers.make_view();
    coverage_.kept_layer_count +=
        static_cast<int>(!get_current_runs(view->runs).front()->get_bulk_layers().empty());
    coverage_.pending_base_count += static_cast<int>(view->pending_base != nullptr);
    compare_pages(shard, view, draw(2) == 0 ? shard.lsn : draw_lsn(view->runs.front()->end_lsn, shard.lsn));
  }

  /// Reads what a branch at a position within the history objects would inherit.
  void compare_history() {
    const proto::Manifest& manifest = get_owner().stored.manifest;
    for (const proto::RunInfo& run : manifest.runs()) {
      if (run.is_base()) base_lsns_.insert(Lsn(run.end_lsn()));
    }
    if (manifest.history().empty()) return;
    const Lsn lsn = draw_lsn(Lsn(manifest.history(0).start_lsn()), Lsn(manifest.runs(0).end_lsn()));
    const RunInfoList runs = get_value(HistoryReader(*bucket_, manifest).read_runs(lsn));
    // A new timeline has no entries in the value cache.
    const auto view = std::make_shared<const View>(
        View{TimelineId(random_()), key_.shard, decode_runs(runs, servers_[0].node->cache)});
    const Run& base = *view->runs.front();
    coverage_.thinned_history_count +=
        static_cast<int>(base_lsns_.upper_bound(base.end_lsn) != base_lsns_.upper_bound(lsn));
    coverage_.kept_history_layer_count += static_cast<int>(!base.get_bulk_layers().empty());
    compare_pages(get_owner(), view, lsn);
  }

  void compare_pages(TestShard& shard, const ViewPtr& view, Lsn lsn) {
    const uint32_t relation = 1 + draw(kRelationCount);
    for (uint32_t block = kFirstBlock; block < kEndBlock; ++block) {
      const PageKey page = make_page_key(block, relation);
      if (!is_stored_by_shard(page, key_.shard)) continue;
      ASSERT_EQ(shard.read_digest(page, lsn, IoMode::kRemote, view),
                StatusOr<uint64_t>(model_.get_digest(page, lsn)))
          << to_string(page) << " at " << to_string(lsn);
    }
  }

  std::mt19937_64 random_;
  bool has_long_history_;
  Coverage& coverage_;
  BucketPtr bucket_ = std::make_shared<object_store::MemoryStore>();
  ShardKey key_{kFamily, {}};
  Model model_;
  /// The positions of all base runs that the shard has had.
  std::set<Lsn> base_lsns_;
  /// The owner, then the follower.
  std::array<Server, 2> servers_;
};

void run_scenarios(int seed_count, bool has_long_history, Coverage& coverage, bool varies_threshold = false) {
  const int first_seed = seed_count * GTEST_FLAG_GET(random_seed);
  for (int seed = first_seed; seed < first_seed + seed_count; ++seed) {
    Scenario scenario(seed, has_long_history, coverage);
    for (int step = 0; step < 400; ++step) {
      if (varies_threshold) scenario.vary_garbage_threshold();
      ASSERT_NO_FATAL_FAILURE(scenario.run_step()) << "seed=" << seed << " step=" << step;
    }
  }
}

TEST(PageModelTest, ReadsOfThinnedHistoryMatchTheModel) {
  Coverage coverage;
  ASSERT_NO_FATAL_FAILURE(run_scenarios(6, /*has_long_history=*/true, coverage));

  EXPECT_GT(coverage.thinned_history_count, 100);
  EXPECT_GT(coverage.kept_history_layer_count, 100);
}

TEST(PageModelTest, ReadsMatchTheModelIfStepsKeepDifferentLayers) {
  Coverage coverage;
  ASSERT_NO_FATAL_FAILURE(run_scenarios(6, /*has_long_history=*/false, coverage, /*varies_threshold=*/true));

  EXPECT_GT(coverage.kept_layer_count, 200);
  EXPECT_GT(coverage.pending_base_count, 100);
}

TEST(PageModelTest, ReadsMatchTheModel) {
  Coverage coverage;
  ASSERT_NO_FATAL_FAILURE(run_scenarios(12, /*has_long_history=*/false, coverage));

  EXPECT_GT(coverage.kept_layer_count, 500);
  EXPECT_GT(coverage.pending_base_count, 200);
  EXPECT_GT(coverage.split_count, 5);
  EXPECT_GT(coverage.branch_count, 5);
}

}  // namespace
}  // namespace baton::pageserver
