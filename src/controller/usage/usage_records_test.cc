#include "controller/usage/usage_records.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "object_store/memory_store.h"

namespace baton::controller {
namespace {

TEST(UsageRecordsTest, RepeatedAndReorderedUploadsCountEverythingOnce) {
  constexpr uint64_t kTenantId = 7;
  constexpr int64_t kHour = 500'000;
  constexpr int kUpdateCount = 30;
  for (uint32_t seed = 0; seed < 100; ++seed) {
    std::mt19937 random(seed);
    std::map<uint64_t, proto::HourlyUsage> usage_by_agent;
    std::vector<proto::HourlyUsage> uploads;
    uint64_t expected_wal_bytes = 0;
    for (int time_us = 1; time_us <= kUpdateCount; ++time_us) {
      const uint64_t process_id = random() % 3;
      const uint64_t wal_bytes = random() % 1000;
      proto::TenantUsage& usage = (*usage_by_agent[process_id].mutable_tenants())[kTenantId];
      proto::ComputeUsage& counters = (*usage.mutable_computes())[process_id];
      counters.set_wal_bytes(counters.wal_bytes() + wal_bytes);
      expected_wal_bytes += wal_bytes;
      usage.set_project(std::to_string(time_us));
      usage.set_update_time_us(time_us);
      usage.mutable_current()->set_time_us(time_us);
      usage.mutable_current()->set_size_bytes(100 - time_us);
      uploads.insert(uploads.end(), 1 + random() % 3, usage_by_agent[process_id]);
    }
    std::ranges::shuffle(uploads, random);
    object_store::MemoryStore store;
    for (const proto::HourlyUsage& upload : uploads) ASSERT_TRUE(store_usage(store, kHour, upload).ok());

    const proto::TenantUsage stored = read_usage(store, kHour)->tenants().at(kTenantId);
    EXPECT_EQ(sum_compute_usage(stored).wal_bytes(), expected_wal_bytes) << seed;
    EXPECT_EQ(stored.project(), std::to_string(kUpdateCount));
    EXPECT_EQ(stored.current().size_bytes(), 100 - kUpdateCount);
    EXPECT_EQ(*list_usage_hours(store, kHour), std::vector{kHour});
    EXPECT_TRUE(list_usage_hours(store, kHour + 1)->empty());
  }
}

}  // namespace
}  // namespace baton::controller
