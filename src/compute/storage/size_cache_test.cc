#include "compute/storage/size_cache.h"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

#include "compute/storage/last_written_lsns.h"

namespace baton::compute {
namespace {

ForkId make_fork(uint32_t relation, uint32_t fork = 0) { return {1663, 5, relation, fork}; }

class SizeCacheTest : public testing::Test {
 protected:
  SizeCache make_cache(size_t entry_count) {
    EXPECT_LE(SizeCache::get_memory_bytes(entry_count), memory_.size());
    return {memory_.data(), entry_count};
  }

  alignas(64) std::array<char, 4096> memory_ = {};
};

TEST_F(SizeCacheTest, DistinguishesMissingForkFromMissingEntry) {
  SizeCache cache = make_cache(100);
  cache.set_size(make_fork(1, 2), ForkSize{.exists = false});

  EXPECT_EQ(cache.find_size(make_fork(1, 2)), ForkSize{.exists = false});
  EXPECT_EQ(cache.find_size(make_fork(1)), std::nullopt);
}

TEST_F(SizeCacheTest, SingleEntryCacheKeepsOnlyLatestFork) {
  SizeCache cache = make_cache(1);
  cache.set_size(make_fork(1), ForkSize{true, 10});
  cache.set_size(make_fork(2), ForkSize{true, 20});

  EXPECT_EQ(cache.find_size(make_fork(1)), std::nullopt);
  EXPECT_EQ(cache.find_size(make_fork(2)), (ForkSize{true, 20}));
}

TEST_F(SizeCacheTest, ReusesErasedEntryBeforeEvicting) {
  SizeCache cache = make_cache(2);
  cache.set_size(make_fork(1), ForkSize{true, 10});
  cache.set_size(make_fork(2), ForkSize{true, 20});
  cache.set_size(make_fork(2), std::nullopt);
  cache.set_size(make_fork(3), ForkSize{true, 30});

  EXPECT_EQ(cache.find_size(make_fork(1)), (ForkSize{true, 10}));
  EXPECT_EQ(cache.find_size(make_fork(2)), std::nullopt);
}

TEST_F(SizeCacheTest, ConcurrentEvictionNeverReturnsSizeOfAnotherFork) {
  SizeCache cache = make_cache(1);
  std::vector<std::jthread> threads;
  for (uint32_t relation = 1; relation <= 4; ++relation) {
    threads.emplace_back([&cache, relation] {
      const ForkSize expected = {true, relation};
      for (int iteration = 0; iteration < 50000; ++iteration) {
        cache.set_size(make_fork(relation), expected);
        ASSERT_EQ(cache.find_size(make_fork(relation)).value_or(expected), expected);
      }
    });
  }
}

TEST(LastWrittenLsnsTest, NeverDecreases) {
  const auto lsns = std::make_unique<LastWrittenLsns>();
  lsns->raise_page_lsn(make_fork(1), 7, Lsn(200));
  lsns->raise_page_lsn(make_fork(1), 7, Lsn(100));

  EXPECT_EQ(lsns->get_page_lsn(make_fork(1), 7), Lsn(200));
  EXPECT_EQ(lsns->get_page_lsn(make_fork(1), 8), Lsn(0));
}

TEST(LastWrittenLsnsTest, RelationLsnCoversEveryForkAndSize) {
  const auto lsns = std::make_unique<LastWrittenLsns>();
  lsns->raise_relation_lsn(make_fork(1), Lsn(300));

  EXPECT_EQ(lsns->get_page_lsn(make_fork(1, 2), 99), Lsn(300));
  EXPECT_EQ(lsns->get_size_lsn(make_fork(1, 1)), Lsn(300));
  EXPECT_EQ(lsns->get_size_lsn(make_fork(2)), Lsn(0));
}

}  // namespace
}  // namespace baton::compute
