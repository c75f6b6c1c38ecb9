#include "pageserver/remote/intact_runs.h"

#include <random>
#include <ranges>

#include "pageserver/remote/restoration.h"
#include "pageserver/testing/test_family.h"

namespace baton::pageserver {
namespace {

TEST(StoredLayersTest, FindsMissingLayersAcrossSeveralListings) {
  const auto objects = std::make_shared<object_store::MemoryStore>();
  LayerInfos infos;
  LayerInfos expected;
  for (const char* prefix : {"a/shard-0-1", "a/shard-0-16", "b/shard-0-1"}) {
    for (uint64_t index = 0; index < 3500; ++index) {
      const std::string key = make_layer_key(prefix, {Lsn(index)}, index);
      if (index % 7 == 0) infos[key];
      if (index % 21 == 0) expected[key];
      if (index % 3 != 0) ASSERT_OK(objects->put(key, ""));
    }
  }

  ASSERT_OK(erase_stored_layers(*objects, infos));

  EXPECT_TRUE(std::ranges::equal(std::views::keys(infos), std::views::keys(expected)));
}

/// Generates a history with merges, base runs and history objects, a non-atomic copy of the bucket, and a
/// cache that has lost layers.
class IncompleteCopyTest : public FamilyTest, public testing::WithParamInterface<int> {
 protected:
  bool draw_boolean(uint32_t percent) { return random_() % 100 < percent; }

  void extend_history() {
    for (size_t count = 2 + random_() % 5; count > 0; --count) {
      write_run();
      sealed_lsns_.push_back(shard_.lsn);
      if (draw_boolean(50)) shard_.compact(/*is_base=*/draw_boolean(60));
      if (!draw_boolean(15)) continue;
      proto::Manifest manifest = shard_.stored.manifest;
      ASSERT_OK(offload_history(*bucket_, kKey, shard_.lsn, manifest, 0));
      ASSERT_OK(shard_.commit(manifest));
    }
  }

  /// Returns whether a branch at `lsn` needs no WAL, and then compares its pages with the model.
  bool check_position(Lsn lsn) {
    const StatusOr<proto::Manifest> intact = read_intact_manifest(*bucket_, kKey);
    if (absl::IsDataLoss(intact.status())) return false;
    const RunInfoList runs = get_inherited_runs(get_value(intact).runs(), lsn);
    if (Lsn(runs.rbegin()->end_lsn()) != lsn) return false;
    const ShardKey branch_key{TimelineId(lsn.value), {}};
    StoredManifest stored = get_value(join_family(*bucket_, kKey.timeline, branch_key));
    *stored.manifest.mutable_runs() = runs;
    EXPECT_OK(activate_manifest(*bucket_, branch_key, stored));
    expect_cold_content(branch_key, lsn);
    return true;
  }

  std::mt19937 random_{static_cast<uint32_t>(GetParam())};
  std::vector<Lsn> sealed_lsns_;
};

TEST_P(IncompleteCopyTest, FlushSucceedsOnlyIfEveryPositionOfTheCopyIsReadable) {
  extend_history();
  const Lsn copied_lsn = shard_.lsn;
  const uint32_t omitted_percent = GetParam() % 3 * 10;
  std::map<std::string, std::string> copy;
  for (const std::string& key : list_objects()) {
    const bool is_upload = key.find("/layer-") != std::string::npos || is_history_key(key);
    if (!is_upload || !draw_boolean(omitted_percent)) copy[key] = get_value(bucket_->get(key)).content;
  }
  extend_history();
  const proto::Manifest known = shard_.stored.manifest;
  const uint32_t evicted_percent = GetParam() / 3 % 3 * 10;
  for (const auto& [object_key, info] : list_layers(known.runs())) {
    if (draw_boolean(evicted_percent)) node_.cache.evict(*node_.cache.get_file(info.id()));
  }
  ASSERT_OK(bucket_->remove(list_objects()));
  for (const auto& [key, content] : copy) ASSERT_OK(bucket_->put(key, content));

  const Status repair_status = restore_manifest(node_.layers, kKey, known).status();
  const Status history_status = restore_history_layers(node_.layers, kKey);

  ASSERT_TRUE(repair_status.ok() || (evicted_percent > 0 && absl::IsDataLoss(repair_status)))
      << repair_status;
  ASSERT_TRUE(history_status.ok() || (omitted_percent > 0 && absl::IsDataLoss(history_status)))
      << history_status;
  for (const Lsn lsn : sealed_lsns_) {
    const bool is_cached = evicted_percent == 0 && lsn >= Lsn(known.runs(0).end_lsn());
    const bool is_required =
        is_cached || (history_status.ok() && lsn <= copied_lsn) || (repair_status.ok() && lsn == shard_.lsn);
    EXPECT_TRUE(check_position(lsn) || !is_required) << to_string(lsn);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, IncompleteCopyTest, testing::Range(0, 45));

}  // namespace
}  // namespace baton::pageserver
