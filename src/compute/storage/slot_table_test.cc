#include "compute/storage/slot_table.h"

#include <gtest/gtest.h>

#include <array>
#include <random>
#include <thread>
#include <vector>

namespace baton::compute {
namespace {

PageId make_page(uint32_t block) { return {{1663, 5, 16384, 0}, block}; }

class TestTable {
 public:
  explicit TestTable(uint32_t slot_count)
      : memory_(SlotTable::get_memory_bytes(slot_count) / sizeof(CacheLine) + 1),
        table(memory_.data(), slot_count) {}

  std::optional<uint32_t> insert_page(uint32_t block, bool may_grow = true) {
    const std::optional<uint32_t> slot_index = table.begin_insertion(make_page(block), may_grow);
    if (slot_index) table.finish_write(*slot_index, SlotTable::Content{.checksum = block});
    return slot_index;
  }

  bool read_page(uint32_t block) {
    const auto match = table.find_page(make_page(block));
    return match && match->content.checksum == block && table.confirm_read(*match);
  }

 private:
  struct alignas(64) CacheLine {
    std::array<char, 64> bytes = {};
  };
  std::vector<CacheLine> memory_;

 public:
  SlotTable table;
};

TEST(SlotTableTest, AssignsSlotsInAscendingOrderAndThenWraps) {
  TestTable test(100);

  for (uint32_t block = 0; block < 250; ++block) EXPECT_EQ(test.insert_page(block), block % 100);

  EXPECT_FALSE(test.read_page(149));
  for (uint32_t block = 150; block < 250; ++block) EXPECT_TRUE(test.read_page(block));
}

TEST(SlotTableTest, KeepsPageThatWasReadAgain) {
  TestTable test(3);
  for (const uint32_t block : {0, 1, 2}) test.insert_page(block);
  ASSERT_TRUE(test.read_page(0));

  EXPECT_EQ(test.insert_page(3), 1U);

  EXPECT_TRUE(test.read_page(0));
  EXPECT_FALSE(test.read_page(1));
}

TEST(SlotTableTest, ReusesSlotsWhenItMayNotGrow) {
  TestTable test(100);
  EXPECT_EQ(test.insert_page(0, false), std::nullopt);
  for (const uint32_t block : {0, 1}) test.insert_page(block);

  EXPECT_EQ(test.insert_page(2, false), 0U);
}

TEST(SlotTableTest, ShrinkingForgetsLastSlotsAndLetsThemBeUsedAgain) {
  TestTable test(100);
  for (const uint32_t block : {0, 1, 2}) test.insert_page(block);

  test.table.shrink_to(1);

  EXPECT_TRUE(test.read_page(0));
  EXPECT_EQ(test.table.begin_rewrite(make_page(1)), std::nullopt);
  EXPECT_EQ(test.insert_page(2), 1U);
  EXPECT_TRUE(test.read_page(2));
}

TEST(SlotTableTest, InvalidatedPageIsMissingAndKeepsItsSlot) {
  TestTable test(10);
  for (const uint32_t block : {0, 1, 2}) test.insert_page(block);

  test.table.invalidate_page(make_page(1));

  EXPECT_FALSE(test.read_page(1));
  EXPECT_EQ(test.table.begin_rewrite(make_page(1)), 1U);
  EXPECT_EQ(test.table.begin_rewrite(make_page(3)), std::nullopt);
}

TEST(SlotTableTest, FailedRewriteLeavesPageMissing) {
  TestTable test(10);
  test.insert_page(0);

  ASSERT_EQ(test.table.begin_rewrite(make_page(0)), 0U);
  test.table.finish_write(0, std::nullopt);

  EXPECT_FALSE(test.read_page(0));
}

TEST(SlotTableTest, RejectsReadThatOverlapsReplacement) {
  TestTable test(1);
  test.insert_page(0);
  const auto match = test.table.find_page(make_page(0));

  ASSERT_EQ(test.table.begin_insertion(make_page(1), true), 0U);

  EXPECT_FALSE(match && test.table.confirm_read(*match));
  EXPECT_EQ(test.insert_page(2), std::nullopt);
}

TEST(SlotTableTest, InvalidatesPageThatWasBeingWrittenDuringShrinkToZero) {
  TestTable test(10);
  test.insert_page(0);
  ASSERT_EQ(test.table.begin_insertion(make_page(1), true), 1U);
  test.table.shrink_to(0);
  test.table.finish_write(1, SlotTable::Content{.checksum = 1});

  test.table.invalidate_page(make_page(1));
  ASSERT_EQ(test.insert_page(2), 0U);

  EXPECT_FALSE(test.read_page(1));
}

TEST(SlotTableTest, RefusesSecondSlotForPage) {
  TestTable test(10);
  ASSERT_EQ(test.table.begin_insertion(make_page(0), true), 0U);
  EXPECT_EQ(test.insert_page(0), std::nullopt);

  test.table.finish_write(0, SlotTable::Content());
  EXPECT_EQ(test.insert_page(0), std::nullopt);
  EXPECT_TRUE(test.read_page(0));

  test.table.invalidate_page(make_page(0));
  EXPECT_EQ(test.insert_page(0), std::nullopt);
  EXPECT_FALSE(test.read_page(0));
}

TEST(SlotTableTest, InvalidationDiscardsWriteInProgress) {
  TestTable test(10);
  ASSERT_EQ(test.table.begin_insertion(make_page(0), true), 0U);
  test.table.invalidate_page(make_page(0));
  test.table.finish_write(0, SlotTable::Content());
  EXPECT_FALSE(test.read_page(0));

  ASSERT_EQ(test.table.begin_rewrite(make_page(0)), 0U);
  test.table.invalidate_page(make_page(0));
  test.table.finish_write(0, SlotTable::Content());
  EXPECT_FALSE(test.read_page(0));

  ASSERT_EQ(test.table.begin_rewrite(make_page(0)), 0U);
  test.table.finish_write(0, SlotTable::Content());
  EXPECT_TRUE(test.read_page(0));
}

TEST(SlotTableTest, UncoordinatedWritersLeaveNoOutdatedVersion) {
  constexpr uint32_t kThreadCount = 4;
  constexpr uint32_t kPageCount = 12;
  TestTable test(8);
  std::array<std::atomic<uint64_t>, kPageCount> versions = {};
  std::array<std::atomic<uint64_t>, kPageCount> invalidated_versions = {};
  std::atomic<uint64_t> hit_count = 0;
  const auto use_pages = [&](uint32_t thread_index) {
    std::mt19937 random(thread_index);
    for (int step = 0; step < 200'000; ++step) {
      const PageId page = make_page(random() % kPageCount);
      const uint64_t min_version = invalidated_versions[page.block];
      if (const auto match = test.table.find_page(page)) {
        ASSERT_GE(match->content.page_lsn, min_version);
        ++hit_count;
      }
      if (random() % 4 == 0) {
        const uint64_t version = ++versions[page.block];
        test.table.invalidate_page(page);
        invalidated_versions[page.block] = version;
      }
      if (thread_index == 0 && step % 64 == 0) test.table.shrink_to(test.table.get_used_count() / 2);
      std::optional<uint32_t> slot_index = test.table.begin_rewrite(page);
      if (!slot_index) slot_index = test.table.begin_insertion(page, true);
      if (slot_index) test.table.finish_write(*slot_index, SlotTable::Content{versions[page.block]});
    }
  };

  std::vector<std::jthread> threads;
  threads.reserve(kThreadCount);
  for (uint32_t index = 0; index < kThreadCount; ++index) threads.emplace_back(use_pages, index);
  threads.clear();

  EXPECT_GT(hit_count, 10'000U);
}

TEST(SlotTableTest, ConcurrentProcessesReadOnlyCurrentVersions) {
  constexpr uint32_t kThreadCount = 4;
  constexpr uint32_t kPagesPerThread = 12;
  constexpr uint32_t kSlotCount = 32;
  TestTable test(kSlotCount);
  std::array<std::atomic<uint64_t>, kSlotCount> file = {};
  std::atomic<uint64_t> hit_count = 0;
  const auto use_pages = [&](uint32_t thread_index) {
    std::mt19937 random(thread_index);
    std::array<uint32_t, kPagesPerThread> versions = {};
    for (int step = 0; step < 100'000; ++step) {
      const uint32_t offset = random() % kPagesPerThread;
      const PageId page = make_page(thread_index * kPagesPerThread + offset);
      const auto get_bytes = [&] { return uint64_t{page.block} << 32 | versions[offset]; };
      if (const auto match = test.table.find_page(page)) {
        const uint64_t bytes = file[match->slot_index];
        const bool is_hit = test.table.confirm_read(*match);
        ASSERT_TRUE(!is_hit || bytes == get_bytes());
        hit_count += is_hit;
      }
      ++versions[offset];
      test.table.invalidate_page(page);
      if (random() % 4 == 0) continue;
      std::optional<uint32_t> slot_index = test.table.begin_rewrite(page);
      if (!slot_index) slot_index = test.table.begin_insertion(page, true);
      if (!slot_index) continue;
      file[*slot_index] = get_bytes();
      test.table.finish_write(*slot_index, SlotTable::Content());
    }
  };

  std::vector<std::jthread> threads;
  threads.reserve(kThreadCount);
  for (uint32_t index = 0; index < kThreadCount; ++index) threads.emplace_back(use_pages, index);
  threads.clear();

  EXPECT_GT(hit_count, 10'000U);
}

}  // namespace
}  // namespace baton::compute
