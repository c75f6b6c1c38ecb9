#include "agent/admission.h"

#include "common/testing.h"
#include "rpc/server.h"

namespace baton::agent {
namespace {

using ::testing::ElementsAre;

/// An address of its own keeps the test independent of other listeners.
std::string make_loopback_host() {
  const uint64_t bits = generate_random_id();
  return fmt::format("127.{}.{}.{}", 1 + bits % 254, (bits >> 16) % 256, 1 + (bits >> 32) % 254);
}

TEST(PortRangeTest, RejectsMalformedRanges) {
  EXPECT_EQ(parse_port_range("10-20").value().last, 20);
  for (const char* text : {"", "10", "20-10", "0-5", "1-70000", "1-2x"})
    EXPECT_FALSE(parse_port_range(text).ok()) << text;
}

TEST(ResourcePoolTest, ShrinksDefaultBuffersAsTheBudgetFills) {
  ResourcePool pool(make_loopback_host(), {19000, 19009}, 20 * kGiB, 10);
  auto first = pool.reserve(std::nullopt).value();
  EXPECT_EQ(first->shared_buffers_bytes, 4 * kGiB);
  auto second = pool.reserve(12 * kGiB).value();
  EXPECT_EQ(pool.reserve(std::nullopt).value()->shared_buffers_bytes, 1 * kGiB);
  EXPECT_EQ(pool.reserve(std::nullopt, 4 * kGiB).value()->shared_buffers_bytes, 2 * kGiB);
  const auto third = pool.reserve(100 * kGiB).value();
  EXPECT_EQ(pool.reserve(std::nullopt).value()->shared_buffers_bytes, 128 * kMiB);
}

TEST(ResourcePoolTest, AdmitsOnlyAReplacementBeyondMaxComputes) {
  ResourcePool pool(make_loopback_host(), {19000, 19009}, kGiB, 1);
  const auto first = pool.reserve(kMiB).value();
  EXPECT_TRUE(absl::IsResourceExhausted(pool.reserve(kMiB).status()));
  EXPECT_OK(pool.reserve(kMiB, kMiB));
}

TEST(ResourcePoolTest, SkipsAPortThatAnotherProcessUses) {
  const std::string host = make_loopback_host();
  asio::io_context context;
  const auto listener = rpc::open_listener(context.get_executor(), host + ":19000");
  ResourcePool pool(host, {19000, 19001}, kGiB, 10);
  const auto reservation = pool.reserve(kMiB).value();
  EXPECT_EQ(reservation->port, 19001);
  EXPECT_TRUE(absl::IsResourceExhausted(pool.reserve(kMiB).status()));
}

TEST(StartQueueTest, StartsTheBusiestWaiterFirst) {
  asio::io_context context;
  StartQueue queue(context.get_executor(), 1, 1h);
  std::vector<int> order;
  const auto start = [&](int priority) -> Task<> {
    const StartQueue::Permit permit = co_await queue.acquire(priority);
    order.push_back(priority);
  };
  StartQueue::Permit first = run_until_complete(context, queue.acquire(0));
  for (const int priority : {1, 3, 2}) spawn(context.get_executor(), start(priority));
  context.poll();
  EXPECT_TRUE(order.empty());
  first.reset();
  context.run();
  EXPECT_THAT(order, ElementsAre(3, 2, 1));
}

TEST(StartQueueTest, ReclaimsThePermitOfAStalledStart) {
  asio::io_context context;
  StartQueue queue(context.get_executor(), 1, 10ms);
  const StartQueue::Permit first = run_until_complete(context, queue.acquire(0));
  EXPECT_NE(run_until_complete(context, queue.acquire(0)), nullptr);
}

}  // namespace
}  // namespace baton::agent
