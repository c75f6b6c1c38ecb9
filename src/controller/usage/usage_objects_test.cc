#include "controller/usage/usage_objects.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "catalog/timeline_records.h"
#include "controller/usage/usage_cache.h"
#include "object_store/memory_store.h"

namespace baton::controller {
namespace {

TEST(UsageObjectsTest, RepeatedAndReorderedUploadsCountEverythingOnce) {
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
    for (const proto::HourlyUsage& upload : uploads)
      ASSERT_TRUE(store_hours(store, {{kHour, upload}}, kHour).ok());

    const proto::TenantUsage stored = read_hour(store, kHour)->tenants().at(kTenantId);
    EXPECT_EQ(sum_compute_usage(stored).wal_bytes(), expected_wal_bytes) << seed;
    EXPECT_EQ(stored.project(), std::to_string(kUpdateCount));
    EXPECT_EQ(stored.current().size_bytes(), 100 - kUpdateCount);
  }
}

constexpr int64_t kMidnightHour = 20'000 * 24;
constexpr int64_t kHourUs = 1h / 1us;

struct Total {
  bool operator==(const Total&) const = default;

  uint64_t wal_bytes = 0;
  uint64_t last_size_bytes = 0;
  int64_t last_hour = 0;
};
/// By project.
using Totals = std::map<std::string, Total>;

void add_hour(int64_t hour, const proto::HourlyUsage& hourly_usage, Totals& totals) {
  for (const auto& [tenant_id, usage] : hourly_usage.tenants()) {
    Total& total = totals[usage.project()];
    if (std::exchange(total.last_hour, hour) != hour) total.last_size_bytes = 0;
    total.wal_bytes += sum_compute_usage(usage).wal_bytes();
    total.last_size_bytes += usage.current().size_bytes();
  }
}

Totals read_totals(object_store::ObjectStore& store, int64_t first_hour, UsageResolution resolution) {
  Totals totals;
  const auto visit_hour = [&](int64_t hour, const proto::HourlyUsage& usage) {
    add_hour(hour, usage, totals);
    return true;
  };
  EXPECT_TRUE(visit_usage(store, {}, first_hour, resolution, visit_hour).ok());
  return totals;
}

/// The bucket has outages of many hours, controller 0 leads and crashes, and an agent reports old hours.
TEST(UsageObjectsTest, NoHourIsLostWhileOneControllerKeepsRunning) {
  constexpr int64_t kEndHour = kMidnightHour + 80;
  for (uint32_t seed = 0; seed < 50; ++seed) {
    std::mt19937 random(seed);
    object_store::MemoryStore store;
    std::array<UsageCache, 2> caches;
    UsageHours expected_hours;
    int64_t time_us = kMidnightHour * kHourUs;
    const auto report_usage = [&] {
      const int64_t hour = get_hour(time_us) - (random() % 4 == 0 ? random() % 30 : 0);
      proto::TenantUsage& usage = (*expected_hours[hour].mutable_tenants())[random() % 3];
      usage.set_project(fmt::format("project_{}", time_us / kHourUs / 10 + random() % 2));
      usage.set_update_time_us(++time_us);
      proto::ComputeUsage& counters = (*usage.mutable_computes())[random() % 2];
      counters.set_wal_bytes(counters.wal_bytes() + 1 + random() % 1000);
      usage.mutable_current()->set_time_us(hour * kHourUs + sum_compute_usage(usage).wal_bytes());
      usage.mutable_current()->set_size_bytes(hour % 1000);
      for (UsageCache& cache : caches) cache.merge_hour(hour, expected_hours[hour]);
    };
    for (; get_hour(time_us) < kEndHour + 4; time_us += kHourUs / 4) {
      const int64_t hour = get_hour(time_us);
      const bool is_active = hour < kEndHour;
      store.has_outage = is_active && store.has_outage != (random() % 20 == 0);
      if (is_active) report_usage();
      if (random() % 10 == 0) caches[0] = {};
      for (size_t index = 0; index < caches.size(); ++index) {
        const UsageHours uploads = caches[index].select_uploads(hour, /*is_leader=*/index == 0);
        if (is_active && random() % 4 == 0) report_usage();
        if (store_hours(store, uploads, hour).ok()) caches[index].confirm_uploads(uploads, hour);
      }
    }

    for (const UsageCache& cache : caches) EXPECT_TRUE(cache.get_hours().empty()) << seed;
    for (const int64_t first_hour : {int64_t{0}, kMidnightHour, kMidnightHour + 1 + seed % 24}) {
      Totals expected_totals;
      for (const auto& [hour, usage] : expected_hours) {
        if (hour >= first_hour) add_hour(hour, usage, expected_totals);
      }
      EXPECT_EQ(read_totals(store, first_hour, UsageResolution::kHourly), expected_totals) << seed;
      EXPECT_EQ(read_totals(store, first_hour, UsageResolution::kTotal), expected_totals) << seed;
    }
  }
}

TEST(UsageObjectsTest, TotalOfAClosedDayReadsOnlyItsSummary) {
  object_store::MemoryStore store;
  proto::HourlyUsage usage;
  (*(*usage.mutable_tenants())[1].mutable_computes())[1].set_wal_bytes(1);
  for (int64_t hour = kMidnightHour; hour < kMidnightHour + 26; ++hour)
    ASSERT_TRUE(store_hours(store, {{hour, usage}}, hour).ok());
  ASSERT_TRUE(summarize_missing_days(store, kMidnightHour + 26).ok());
  ASSERT_TRUE(store.put(fmt::format("usage.{:08}", kMidnightHour + 5), "damaged").ok());

  EXPECT_EQ(read_totals(store, kMidnightHour, UsageResolution::kTotal).at("").wal_bytes, 26);
}

TEST(UsageCacheTest, NextHourInheritsSizesButNoCounter) {
  proto::TenantRecord tenant;
  tenant.set_name("suspended");
  tenant.set_timeline(1);
  UsageCache cache;
  const int64_t midnight_us = kMidnightHour * kHourUs;
  proto::TenantUsage& usage = cache.update_usage(tenant, midnight_us - 1);
  (*usage.mutable_computes())[1].set_wal_bytes(1);
  for (proto::SizeSample* sample : {usage.mutable_current(), usage.mutable_retained()}) {
    sample->set_time_us(midnight_us - 1);
    sample->set_size_bytes(100);
  }
  proto::SizeSample& later_sample = *cache.update_usage(tenant, midnight_us).mutable_retained();
  later_sample.set_time_us(midnight_us);
  later_sample.set_size_bytes(50);

  for (int64_t hour = kMidnightHour; hour < kMidnightHour + 3; ++hour) {
    cache.carry_sizes_over(tenant, hour * kHourUs);
    const proto::TenantUsage& next_usage = cache.find_usage(hour, catalog::get_tenant_id(tenant).value);
    EXPECT_EQ(next_usage.name(), "suspended");
    EXPECT_EQ(next_usage.current().size_bytes(), 100);
    EXPECT_EQ(next_usage.retained().size_bytes(), 50);
    EXPECT_TRUE(next_usage.computes().empty());
  }
}

}  // namespace
}  // namespace baton::controller
