#include "pageserver/testing/test_shard.h"

namespace baton::pageserver {
namespace {

/// Runs `handle_read` once, before the first read of `trigger_key`.
struct InterceptingStore : object_store::MemoryStore {
  StatusOr<object_store::Object> get(const std::string& key,
                                     std::optional<object_store::ByteRange> range) override {
    if (key == trigger_key && handle_read) std::exchange(handle_read, nullptr)();
    return MemoryStore::get(key, range);
  }

  std::string trigger_key;
  std::function<void()> handle_read;
};

TEST(FamilyDeletionTest, RemovesLayerThatMembersUnlinkDuringTheDeletionOfItsHistoryObject) {
  const TimelineId family(1);
  const ShardKey layer_member{family, {}};
  const ShardKey history_member{TimelineId(2), {}};
  const std::string layer_key = make_layer_key(to_string(layer_member), {}, 1);
  InterceptingStore store;
  ASSERT_OK(store.put(layer_key, ""));
  proto::Manifest empty_manifest;
  empty_manifest.set_state(proto::Manifest::ACTIVE);
  const auto replace_manifest = [&](const ShardKey& key, const proto::Manifest& manifest) {
    ASSERT_OK(
        write_manifest(store, to_string(key), manifest, get_value(join_family(store, family, key)).etag));
  };
  proto::History history;
  history.add_runs()->set_is_base(true);
  proto::LayerInfo& layer = *history.mutable_runs(0)->add_layers();
  layer.set_object_key(layer_key);
  layer.set_first_key(std::string(sizeof(PageKey), '\0'));
  layer.set_last_key(layer.first_key());
  proto::Manifest manifest = empty_manifest;
  *manifest.mutable_runs() = history.runs();
  replace_manifest(layer_member, manifest);
  manifest = empty_manifest;
  ASSERT_OK(append_history(store, history_member, history, Lsn(1), manifest, 0));
  replace_manifest(history_member, manifest);
  const std::string history_key = manifest.history(0).object_key();
  store.trigger_key = get_manifest_key(to_string(history_member));
  store.handle_read = [&] {
    replace_manifest(layer_member, empty_manifest);
    ASSERT_OK(remove_unreferenced_objects(store, accept_members, family, {layer_key}));
    replace_manifest(history_member, empty_manifest);
  };

  // A third member deletes first, then history_member.
  ASSERT_OK(remove_unreferenced_objects(store, accept_members, family, {history_key}));
  ASSERT_OK(remove_unreferenced_objects(store, accept_members, family, {history_key}));

  EXPECT_EQ(store.get(layer_key, std::nullopt).status().code(), StatusCode::kNotFound);
}

}  // namespace
}  // namespace baton::pageserver
