#include <random>

#include "pageserver/testing/test_shard.h"

namespace baton::pageserver {
namespace {

using ViewReaderTest = ShardTest;

TEST_F(ViewReaderTest, ReadsEveryPositionFromMemtablesAndRuns) {
  write_run();
  write_all_pages(shard_);
  shard_.seal();
  write_all_pages(shard_);
  shard_.freeze();
  write_all_pages(shard_);

  for (Lsn lsn = TestShard::kStartLsn; lsn <= shard_.lsn; lsn = lsn + 997) shard_.expect_all_pages(lsn);
  shard_.expect_all_pages(shard_.lsn);
}

TEST_F(ViewReaderTest, ReadsZerosBeyondTheRelationSize) {
  write_run();
  const Lsn lsn_before_truncation = shard_.lsn;
  shard_.set_size(10);

  EXPECT_EQ(get_value(shard_.read_digest(make_page_key(10), shard_.lsn)), 0);
  EXPECT_NE(get_value(shard_.read_digest(make_page_key(9), shard_.lsn)), 0);
  shard_.expect_all_pages(lsn_before_truncation);
}

TEST_F(ViewReaderTest, OldRelationSizeDoesNotAffectTheNewest) {
  TestNode node(bucket_, {}, kMiB);
  const Lsn old_lsn = shard_.lsn;
  shard_.set_size(500);
  ASSERT_OK(shard_.flush());
  const ViewPtr view = TestShard(node, kKey).layers.make_view();
  ViewReader reader(node.storage, *view, IoMode::kRemote);

  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(get_value(reader.read_relation_size(make_page_key(0), TestShard::kStartLsn)), std::nullopt);
    EXPECT_EQ(get_value(reader.read_relation_size(make_page_key(0), old_lsn)), kBlockCount);
    EXPECT_EQ(get_value(reader.read_relation_size(make_page_key(0), shard_.lsn)), 500);
  }
}

TEST_F(ViewReaderTest, CachedPageOlderThanAStoredImageAppliesNoRecordTwice) {
  TestNode node(bucket_, {}, kMiB);
  TestShard shard(node, {TimelineId(0xb), {}});
  const PageKey page = make_page_key(0);
  shard.set_size(1);
  shard.write_page(page, 20);
  const Lsn cached_lsn = shard.lsn;
  shard.expect_all_pages(cached_lsn);
  shard.write_page(page, 10);
  node.redo.max_chain_length = 0;
  ASSERT_OK(shard.read_digest(page, Lsn(cached_lsn.value + 8)));
  ASSERT_EQ(node.redo.max_chain_length, 2) << "the read did not start from the cached page";

  shard.write_page(page, 500);
  shard.seal();
  shard.write_page(page, 5);

  shard.expect_all_pages(shard.lsn);
  shard.expect_all_pages(cached_lsn);
}

TEST_F(ViewReaderTest, KeysWithHighBitsRoundTrip) {
  for (const uint32_t relation : {0x00800001U, 0x80000000U, UINT32_MAX}) {
    shard_.set_size(UINT32_MAX, relation);
    shard_.write_page(make_page_key(UINT32_MAX - 1, relation), 2);
  }
  ASSERT_OK(shard_.flush());
  shard_.compact(true);

  shard_.expect_all_pages(shard_.lsn);
}

TEST_F(ViewReaderTest, RecordWithoutABaseIsAnError) {
  shard_.history[make_page_key(1)][TestShard::kStartLsn] = 1;
  shard_.write_page(make_page_key(1));

  EXPECT_EQ(shard_.read_digest(make_page_key(1), shard_.lsn).status().code(), StatusCode::kDataLoss);
}

TEST_F(ViewReaderTest, ViewSurvivesCompactionAndExpiry) {
  write_run();
  const Lsn old_lsn = shard_.lsn;
  write_run();
  const ViewPtr old_view = shard_.layers.make_view();

  shard_.compact(false);
  shard_.compact(true);
  ASSERT_OK(shard_.collect_garbage());
  node_.cache.sweep();

  shard_.expect_all_pages(old_lsn, old_view);
  EXPECT_EQ(shard_.read_digest(make_page_key(0), old_lsn).status().code(), StatusCode::kOutOfRange);
}

TEST_F(ViewReaderTest, ColdReadReportsTheMissingRangesOfAllRunsAtOnce) {
  for (int run = 0; run < 4; ++run) write_run();
  TestNode node(bucket_);
  TestShard cold_shard(node, kKey);
  const ViewPtr view = cold_shard.layers.make_view();
  const PageKey page = make_page_key(7);
  std::array<char, kPageSize> bytes{};
  EXPECT_TRUE(is_miss(cold_shard.read_digest(page, shard_.lsn, IoMode::kNonBlocking).status()));

  int round_count = 0;
  for (ViewReader reader(node.storage, *view, IoMode::kLocal);
       is_miss(reader.read_pages({&page, 1}, shard_.lsn, bytes.data()));) {
    for (const MissingRange& range : reader.take_missing_ranges())
      ASSERT_OK(node.layers.read_range(*range.layer, range, IoMode::kRemote));
    ASSERT_LE(++round_count, 2);
  }

  EXPECT_EQ(load_value<uint64_t>(bytes.data()), shard_.get_expected_digest(page, shard_.lsn));
}

/// An owner and a follower see the same WAL, seal at different positions and swap roles.
void run_random_history(uint64_t seed) {
  SCOPED_TRACE(fmt::format("seed={}", seed));
  std::mt19937_64 random(seed);
  const auto bucket = std::make_shared<object_store::MemoryStore>();
  const ShardKey key{TimelineId(1), {}};
  TestNode first_node(bucket, {.disk_bytes = 256 * kKiB}, kMiB);
  TestNode second_node(bucket, {}, 64 * kKiB);
  TestShard first_shard(first_node, key);
  TestShard second_shard(second_node, key);
  uint32_t block_count = 16;
  TestShard* owner = &first_shard;
  TestShard* follower = &second_shard;
  for (TestShard* shard : {owner, follower}) shard->set_size(block_count);
  owner->acquire();
  for (int step = 0; step < 300; ++step) {
    // Growth gives bulk layers, whose pages then change again.
    for (uint64_t count = random() % 8 == 0 ? random() % 8 : 0; count > 0; --count, ++block_count) {
      for (TestShard* shard : {owner, follower}) {
        shard->set_size(block_count + 1);
        shard->write_page(make_page_key(block_count));
      }
    }
    for (uint64_t count = random() % 20; count > 0; --count) {
      const PageKey page = make_page_key(block_count - 1 - random() % (1 + random() % block_count));
      const size_t record_count = random() % 50 == 0 ? random() % 1500 : 1 + random() % 8;
      for (TestShard* shard : {owner, follower}) shard->write_page(page, record_count);
    }
    switch (random() % 14) {
      case 0:
        owner->freeze();
        break;
      case 1:
        follower->freeze();
        break;
      case 2:
        follower->seal();
        break;
      case 3:
      case 4:
        ASSERT_OK(owner->flush());
        break;
      case 5:
        follower->refresh();
        break;
      case 6:
      case 7:
      case 10: {
        const auto& pending_runs = owner->stored.manifest.pending_runs();
        const bool is_base = pending_runs.empty() ? random() % 3 == 0 : pending_runs[0].run().is_base();
        owner->run_compaction_step(is_base, random() % kMiB);
        break;
      }
      case 11:
        owner->offload_history();
        break;
      case 8:
        ASSERT_OK(owner->collect_garbage());
        follower->refresh();
        break;
      case 9:
        std::swap(owner, follower);
        owner->acquire();
        break;
      default:
        first_node.cache.sweep();
        second_node.cache.sweep();
    }
    for (TestShard* shard : {owner, follower}) {
      const Lsn oldest_lsn = shard->layers.get_remote_runs().front()->end_lsn;
      ASSERT_NO_FATAL_FAILURE(shard->expect_all_pages(
          random() % 2 == 0 ? shard->lsn : oldest_lsn + random() % (shard->lsn - oldest_lsn + 1)));
    }
  }
}

TEST(RandomHistoryTest, OwnerAndFollowerMatchTheModel) {
  for (uint64_t seed = 1; seed <= 8; ++seed) ASSERT_NO_FATAL_FAILURE(run_random_history(seed));
}

}  // namespace
}  // namespace baton::pageserver
