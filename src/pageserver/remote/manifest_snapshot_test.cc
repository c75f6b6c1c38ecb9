#include <random>

#include "common/testing.h"
#include "object_store/memory_store.h"
#include "pageserver/remote/family.h"
#include "pageserver/remote/manifest_edit.h"
#include "pageserver/testing/member_check.h"

namespace baton::pageserver {
namespace {

constexpr ShardKey kShardKey{TimelineId(1), {0, 1}};
constexpr size_t kMaxEditLayerCount = 128;

class ManifestSnapshotTest : public testing::Test {
 protected:
  void SetUp() override {
    proto::Manifest manifest;
    manifest.set_state(proto::Manifest::ACTIVE);
    manifest.set_family(kShardKey.timeline.value);
    proto::RunInfo& base = *manifest.add_runs();
    base.set_is_base(true);
    for (int index = 0; index < 1000; ++index) add_layer(base);
    stored_ = *write_manifest(objects_, to_string(kShardKey), manifest, std::nullopt);
    ASSERT_OK(commit(stored_.manifest));
  }

  void add_layer(proto::RunInfo& run) {
    proto::LayerInfo& layer = *run.add_layers();
    layer.set_id(random_());
    layer.set_object_key(make_layer_key(to_string(kShardKey), {}, layer.id()));
    layer.set_first_key(std::string(sizeof(PageKey), '\0'));
    layer.set_last_key(layer.first_key());
  }

  Status commit(const proto::Manifest& manifest) {
    ASSIGN_OR_RETURN(stored_, commit_manifest(objects_, kShardKey, manifest, stored_, kMaxEditLayerCount, 0));
    return OkStatus();
  }

  std::mt19937_64 random_{1};
  object_store::MemoryStore objects_;
  StoredManifest stored_;
};

TEST_F(ManifestSnapshotTest, RandomChangesAreReadBackExactly) {
  ManifestSnapshotPtr follower_snapshot;
  for (int step = 0; step < 300; ++step) {
    proto::Manifest manifest = stored_.manifest;
    proto::RunInfo* run = manifest.mutable_runs(static_cast<int>(random_() % manifest.runs_size()));
    if (random_() % 4 == 0) run = manifest.add_runs();
    if (random_() % 8 == 0) {
      manifest.clear_pending_runs();
      manifest.add_pending_runs()->set_next_key(std::string(sizeof(PageKey), '\0'));
      run = manifest.mutable_pending_runs(0)->mutable_run();
    }
    for (int index = 0; index < 3; ++index) add_layer(*run);
    const auto draw_index = [&] { return static_cast<int>(random_() % run->layers_size()); };
    const proto::LayerInfo shared_layer = manifest.runs(0).layers(step);
    *run->add_layers() = shared_layer;
    run->mutable_layers(draw_index())->set_bulk_end_lsn(step);
    run->mutable_layers()->SwapElements(draw_index(), draw_index());
    run->mutable_layers()->DeleteSubrange(draw_index(), 1);

    ASSERT_OK(commit(manifest));

    const auto actual = read_active_manifest(objects_, kShardKey, {}, follower_snapshot);
    ASSERT_OK(actual.status());
    ASSERT_TRUE(actual->manifest.SerializeAsString() == stored_.manifest.SerializeAsString()) << step;
    ASSERT_TRUE(ManifestSnapshot::list_layers(actual->manifest).SerializeAsString() ==
                ManifestSnapshot::list_layers(manifest).SerializeAsString());
    ASSERT_LT(objects_.get(get_manifest_key(to_string(kShardKey)))->content.size(),
              manifest.ByteSizeLong() / 5);
    follower_snapshot = actual->snapshot;
  }
  EXPECT_GT(stored_.manifest.unlinked_objects_size(), 3);
}

TEST_F(ManifestSnapshotTest, MissingSnapshotCountsAsRollbackAndStopsDeletionsButNoPurge) {
  const std::string layer_key = stored_.manifest.runs(0).layers(0).object_key();
  ASSERT_OK(objects_.put(layer_key, ""));
  ASSERT_OK(register_family_member(objects_, kShardKey.timeline, kShardKey));
  ASSERT_OK(objects_.remove({stored_.manifest.snapshot_key()}));

  EXPECT_TRUE(is_rollback(read_active_manifest(objects_, kShardKey, get_version(stored_.manifest)).status()));
  EXPECT_EQ(read_active_manifest(objects_, kShardKey).status().code(), StatusCode::kDataLoss);
  EXPECT_FALSE(remove_unreferenced_objects(objects_, accept_members, kShardKey.timeline, {layer_key}).ok());
  EXPECT_OK(objects_.get(layer_key).status());
  ASSERT_OK(delete_shards(objects_, accept_members, kShardKey.timeline, std::nullopt));
  EXPECT_THAT(*objects_.list(""), testing::IsEmpty());
}

}  // namespace
}  // namespace baton::pageserver
