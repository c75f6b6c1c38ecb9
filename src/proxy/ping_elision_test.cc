#include "proxy/ping_elision.h"

#include <gtest/gtest.h>

namespace baton::proxy {
namespace {

using consensus::kReadLease;

constexpr TimePoint kStartTime = TimePoint() + 1h;

void exchange_ping(PingElision& elision, uint64_t ping_id, TimePoint send_time = kStartTime) {
  elision.record_ping(ping_id, send_time);
  elision.record_pong(ping_id);
}

TEST(PingElisionTest, NeedsTwoConsecutiveRoundTrips) {
  PingElision elision;
  exchange_ping(elision, 1);
  EXPECT_FALSE(elision.can_elide(kStartTime));
  exchange_ping(elision, 2);
  EXPECT_TRUE(elision.can_elide(kStartTime));
}

TEST(PingElisionTest, OverlappingPingsDoNotCountAsTwoRoundTrips) {
  PingElision elision;
  elision.record_ping(1, kStartTime);
  elision.record_ping(2, kStartTime);
  elision.record_pong(1);
  elision.record_pong(2);
  EXPECT_FALSE(elision.can_elide(kStartTime));
}

TEST(PingElisionTest, ExpiryCountsFromTheSendTime) {
  PingElision elision;
  exchange_ping(elision, 1);
  elision.record_ping(2, kStartTime);
  elision.record_ping(3, kStartTime + kReadLease);
  elision.record_pong(2);
  elision.record_pong(3);
  EXPECT_TRUE(elision.can_elide(kStartTime + kReadLease - 1ns));
  EXPECT_FALSE(elision.can_elide(kStartTime + kReadLease));
}

TEST(PingElisionTest, LogStateVoidsAnOutstandingRenewal) {
  PingElision elision;
  exchange_ping(elision, 1);
  exchange_ping(elision, 2);
  elision.record_ping(3, kStartTime);
  elision.reset();
  elision.record_pong(3);
  EXPECT_FALSE(elision.can_elide(kStartTime));
}

TEST(PingElisionTest, RenewsOnceAfterHalfOfTheLease) {
  PingElision elision;
  exchange_ping(elision, 1);
  exchange_ping(elision, 2);
  const TimePoint renewal_time = kStartTime + kReadLease / 2;
  EXPECT_FALSE(elision.needs_renewal(renewal_time - 1ns));
  EXPECT_TRUE(elision.needs_renewal(renewal_time));
  elision.record_ping(3, renewal_time);
  EXPECT_FALSE(elision.needs_renewal(renewal_time));
  elision.record_pong(3);
  EXPECT_TRUE(elision.can_elide(kStartTime + kReadLease));
}

}  // namespace
}  // namespace baton::proxy
