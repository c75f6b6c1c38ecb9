#include "agent/health/machine_monitor.h"

#include <unistd.h>

#include "agent/health/disk_check.h"
#include "consensus/quorum.h"
#include "protocol/echo.pb.h"

namespace baton::agent {
namespace {

constexpr Duration kUrgentInterval = 40ms;
constexpr int kNormalIntervalFactor = 4;
constexpr Duration kProbeLifetime = 3s;
constexpr Duration kEchoTimeout = 5s;
constexpr Duration kRateInterval = 1s;
constexpr size_t kDiskProbeBytes = 4 * kKiB;
/// A disk that transfers this much is busy, and the same load would slow any other.
constexpr uint64_t kBusyDiskBytesPerSecond = 32 * kMiB;

}  // namespace

bool MachineMonitor::Probe::renew(bool is_urgent) {
  end_time = Clock::now() + kProbeLifetime;
  if (is_urgent) urgency_end_time = end_time;
  return !std::exchange(is_running, true);
}

Task<bool> MachineMonitor::Probe::wait_for_next_round() {
  for (int count = 0; count == 0 || (count < kNormalIntervalFactor && Clock::now() > urgency_end_time);
       ++count)
    co_await sleep_for(kUrgentInterval);
  if (Clock::now() > end_time) *this = {};
  co_return is_running;
}

std::optional<consensus::MachineLatency> MachineMonitor::measure_latency(const proto::Configuration& keepers,
                                                                         bool is_urgent) {
  update_rates();
  const TimePoint now = Clock::now();
  if (disk_probe_.renew(is_urgent)) spawn(node_.executor, probe_disk());
  // A quorum reaches high values, so these count down from UINT64_MAX.
  std::map<std::string, std::optional<uint64_t>> inverted_latencies;
  for (const proto::NodeAddress& keeper : consensus::list_keepers(keepers)) {
    Probe& probe = keeper_probes_[keeper.address()];
    if (probe.renew(is_urgent)) spawn(node_.executor, probe_keeper(keeper.address(), &probe));
    if (const auto latency = probe.window.get_latency(now))
      inverted_latencies[keeper.id()] = UINT64_MAX - latency->count();
  }
  const auto inverted_latency = consensus::get_quorum_value(
      keepers, [&](const std::string& keeper_id) { return inverted_latencies[keeper_id]; });
  if (!inverted_latency) return std::nullopt;
  const bool is_disk_busy = rates_.disk_bytes >= kBusyDiskBytesPerSecond;
  return consensus::MachineLatency{
      Duration(UINT64_MAX - *inverted_latency),
      is_disk_busy ? Duration() : disk_probe_.window.get_latency(now).value_or(Duration())};
}

Task<> MachineMonitor::probe_keeper(std::string address, Probe* probe) {
  const auto read_busy_time = [] {
    const SchedulerTimes times = read_scheduler_times(gettid());
    return times.run_time + times.wait_time;
  };
  do {
    Status status = (co_await node_.client->get_connection(address, kEchoTimeout)).status();
    if (status.ok()) {
      const Duration initial_busy_time = read_busy_time();
      probe->window.begin_probe(Clock::now());
      status = (co_await node_.client->call<proto::EchoReply>(address, proto::EchoRequest(), kEchoTimeout))
                   .status();
      const TimePoint end_time = Clock::now();
      probe->window.end_probe(end_time, read_busy_time() - initial_busy_time);
    }
    if (!status.ok()) probe->window = {};
  } while (co_await probe->wait_for_next_round());
}

Task<> MachineMonitor::probe_disk() {
  do {
    const TimePoint start_time = Clock::now();
    disk_probe_.window.begin_probe(start_time);
    const Duration latency = co_await run_blocking(disk_thread_.get_executor(), [&] {
      return time_direct_writes(node_.data_directory, 1, kDiskProbeBytes).value_or(Duration());
    });
    const TimePoint end_time = Clock::now();
    disk_probe_.window.end_probe(end_time, end_time - start_time - latency);
  } while (co_await disk_probe_.wait_for_next_round());
}

void MachineMonitor::update_rates() {
  const TimePoint now = Clock::now();
  if (now < counters_time_ + kRateInterval) return;
  const double seconds = to_seconds(now - std::exchange(counters_time_, now));
  const TransferCounters previous = std::exchange(counters_, read_transfer_counters(node_.data_directory));
  for (const auto field :
       {&TransferCounters::sent_bytes, &TransferCounters::received_bytes, &TransferCounters::disk_bytes}) {
    const uint64_t increase = counters_.*field - std::min(counters_.*field, previous.*field);
    rates_.*field = static_cast<uint64_t>(static_cast<double>(increase) / seconds);
  }
}

}  // namespace baton::agent
