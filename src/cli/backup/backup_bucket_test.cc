#include "cli/backup/backup_bucket.h"

#include <gtest/gtest.h>

#include "common/testing.h"
#include "object_store/memory_store.h"

namespace baton::cli {
namespace {

/// Accepts deletions without performing them, like a store that they reach late.
struct DelayingStore : object_store::MemoryStore {
  Status remove(const std::vector<std::string>& keys) override {
    delayed_keys.insert(delayed_keys.end(), keys.begin(), keys.end());
    return OkStatus();
  }
  Status finish_deletions() { return MemoryStore::remove(delayed_keys); }

  std::vector<std::string> delayed_keys;
};

class BackupBucketTest : public testing::Test {
 protected:
  std::unique_ptr<BackupBucket> begin_run() {
    auto bucket = std::make_unique<BackupBucket>(store_, std::vector{rpc::ClusterSecret("secret")});
    EXPECT_OK(bucket->read_index());
    EXPECT_OK(bucket->begin_run());
    return bucket;
  }

  std::shared_ptr<DelayingStore> store_ = std::make_shared<DelayingStore>();
};

TEST_F(BackupBucketTest, LaterRunFencesEarlierOneAndUsesItsObjects) {
  const auto earlier_run = begin_run();
  ASSERT_OK(earlier_run->write_object("layer", "content"));
  const auto later_run = begin_run();

  EXPECT_TRUE(absl::IsAborted(earlier_run->commit_run({}, {})));
  EXPECT_OK(later_run->commit_run({}, {"layer"}));
  EXPECT_TRUE(store_->delayed_keys.empty());
}

TEST_F(BackupBucketTest, DelayedDeletionMissesObjectThatLaterRunRequires) {
  const auto earlier_run = begin_run();
  ASSERT_OK(earlier_run->write_object("layer", "content"));
  ASSERT_OK(earlier_run->commit_run({}, {}));

  const auto later_run = begin_run();
  EXPECT_TRUE(absl::IsDataLoss(later_run->commit_run({}, {"layer"})));
  ASSERT_OK(later_run->write_object("layer", "content"));
  ASSERT_OK(later_run->commit_run({}, {"layer"}));
  ASSERT_OK(store_->finish_deletions());

  EXPECT_EQ(begin_run()->read_object("layer").value_or(""), "content");
  EXPECT_EQ(store_->list("baton-backup/objects/")->size(), 1);
}

TEST_F(BackupBucketTest, DetectsDamagedObject) {
  ASSERT_OK(begin_run()->write_object("layer", "content"));
  ASSERT_OK(store_->put(store_->list("baton-backup/objects/")->front().key, "damaged"));

  EXPECT_TRUE(absl::IsDataLoss(begin_run()->read_object("layer").status()));
}

}  // namespace
}  // namespace baton::cli
