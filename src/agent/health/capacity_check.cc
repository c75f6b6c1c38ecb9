#include "agent/health/capacity_check.h"

#include "agent/health/disk_check.h"
#include "consensus/quorum.h"
#include "protocol/echo.pb.h"

namespace baton::agent {
namespace {

constexpr Duration kSuccessLifetime = 5s;
constexpr Duration kFailureLifetime = 30s;
/// Half a second of the other machine's traffic must pass in this time, plus TCP's slow start.
constexpr Duration kTransferDuration = 250ms;
constexpr int kSlowStartRoundTripCount = 10;
/// A machine with this much traffic is busy, not degraded.
constexpr uint64_t kMaxBytesPerSecond = 64 * kMiB;
constexpr uint64_t kChunkBytes = 256 * kKiB;
/// 128 operations and 32 MiB per second.
constexpr int kDiskWriteCount = 64;
constexpr Duration kDiskDuration = 500ms;

struct Transfer {
  explicit Transfer(const Executor& executor) : changed(executor) {}

  AsyncCondition changed;
  /// By keeper.
  std::map<std::string, uint64_t> reply_counts;
};

Task<> send_chunk(rpc::Client* client, proto::NodeAddress keeper, proto::EchoRequest request,
                  std::shared_ptr<Transfer> transfer) {
  if ((co_await client->call<proto::EchoReply>(keeper.address(), std::move(request), kSuccessLifetime)).ok())
    ++transfer->reply_counts[keeper.id()];
  transfer->changed.notify_all();
}

}  // namespace

Task<bool> CapacityCheck::check_capacity(proto::DegradationReport report,
                                         consensus::DegradationPolicy::Cause cause,
                                         proto::Configuration keepers, Duration own_round_trip) {
  Result& result = results_[{report.agent_id(), cause}];
  co_await finished_.wait_until([&] { return result.expiry != TimePoint::max(); });
  if (Clock::now() < result.expiry) co_return result.has_capacity;
  result.expiry = TimePoint::max();
  result.has_capacity = co_await (cause == consensus::DegradationPolicy::Cause::kDisk
                                      ? check_disk_speed()
                                      : check_network(report, keepers, own_round_trip));
  result.expiry = Clock::now() + (result.has_capacity ? kSuccessLifetime : kFailureLifetime);
  if (!result.has_capacity)
    spdlog::info("{} is slow, but this machine has no more capacity", report.agent_id());
  finished_.notify_all();
  co_return result.has_capacity;
}

Task<bool> CapacityCheck::check_network(proto::DegradationReport report, proto::Configuration keepers,
                                        Duration own_round_trip) {
  const uint64_t bytes_per_second =
      std::max(report.sent_bytes_per_second(), report.received_bytes_per_second());
  if (bytes_per_second > kMaxBytesPerSecond) co_return false;
  const uint64_t share_divisor = 2 * (static_cast<uint64_t>(keepers.members_size()) / 2 + 1);
  const uint64_t chunk_count = bytes_per_second / share_divisor / kChunkBytes + 1;
  proto::EchoRequest request;
  request.mutable_padding()->resize(report.sent_bytes_per_second() / share_divisor / chunk_count);
  request.set_reply_padding_bytes(report.received_bytes_per_second() / share_divisor / chunk_count);
  const auto transfer = std::make_shared<Transfer>(node_.executor);
  for (const proto::NodeAddress& keeper : consensus::list_keepers(keepers)) {
    for (uint64_t index = 0; index < chunk_count; ++index)
      spawn(node_.executor, send_chunk(node_.client.get(), keeper, request, transfer));
  }
  const auto is_complete = [&](const std::string& keeper_id) {
    return transfer->reply_counts[keeper_id] == chunk_count;
  };
  co_return co_await transfer->changed.wait_until(
      [&] { return consensus::has_quorum(keepers, is_complete); },
      Clock::now() + kTransferDuration + kSlowStartRoundTripCount * own_round_trip);
}

Task<bool> CapacityCheck::check_disk_speed() {
  co_return co_await run_blocking(node_.blocking_executor, [&] {
    const StatusOr<Duration> duration =
        time_direct_writes(node_.data_directory, kDiskWriteCount, kChunkBytes);
    return duration.ok() && *duration <= kDiskDuration;
  });
}

}  // namespace baton::agent
