#pragma once

#include "pageserver/testing/test_shard.h"

namespace baton::pageserver {

/// A shard with functions that create its branches and cold readers.
class FamilyTest : public ShardTest {
 protected:
  /// Branches `source` at `lsn` without a run of its own.
  void create_branch(const ShardKey& source, const ShardKey& branch, Lsn lsn) {
    finish_branch(source, branch, lsn, get_value(join_family(*bucket_, kKey.timeline, branch)));
  }
  void finish_branch(const ShardKey& source, const ShardKey& branch, Lsn lsn, StoredManifest stored) {
    *stored.manifest.mutable_runs() = get_value(
        HistoryReader(*bucket_, get_value(read_active_manifest(*bucket_, source)).manifest).read_runs(lsn));
    stored.manifest.set_state(proto::Manifest::ACTIVE);
    ASSERT_OK(write_manifest(*bucket_, to_string(branch), stored.manifest, stored.etag));
  }
  /// Reads `key` on a node with an empty disk and compares it with `shard_` at `lsn`.
  void expect_cold_content(const ShardKey& key, Lsn lsn) {
    TestNode node(bucket_);
    TestShard shard(node, key);
    shard.history = shard_.history;
    shard.expect_all_pages(lsn);
  }
  void replace_all_runs() {
    write_run();
    shard_.compact(true);
    ASSERT_OK(shard_.collect_garbage());
  }

  static constexpr ShardKey kBranchKey{TimelineId(0xb), {}};
  static constexpr ShardKey kSecondBranchKey{TimelineId(0xc), {}};
};

}  // namespace baton::pageserver
