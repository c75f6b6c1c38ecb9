#include "controller/tenant/retention.h"

#include <gtest/gtest.h>

#include "controller/operation/state_machine.h"

namespace baton::controller {
namespace {

TEST(RetentionTest, DelayedPurgeEndsTheRetentionExactlyAtItsTime) {
  proto::TenantRecord tenant;
  tenant.set_timeline(1);
  tenant.set_state(proto::TenantRecord::DELETING);
  tenant.set_retention_seconds(2 * kDestructionDelay / 1s);
  tenant.mutable_history_end()->set_time_us(1);
  tenant.set_purge_at_us(kDestructionDelay.count());

  EXPECT_TRUE(assess_retention({make_deletion(tenant)}, {}, tenant.purge_at_us() - 1).at(0).is_retained);
  EXPECT_FALSE(assess_retention({make_deletion(tenant)}, {}, tenant.purge_at_us()).at(0).is_retained);
}

}  // namespace
}  // namespace baton::controller
