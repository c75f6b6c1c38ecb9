#include "node/disk_monitor.h"

#include <fcntl.h>
#include <unistd.h>

#include "common/file.h"
#include "protocol/fleet.pb.h"

namespace baton::node {
namespace {

/// A paused process adds only one such interval to a probe's wait.
constexpr Duration kWaitInterval = 1s;
constexpr int kMinProbeCount = 3;
constexpr size_t kProbeBytes = 4 * kKiB;

/// Overwrites one block, so that the sync does not wait for the file system's journal.
Status probe_disk(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_RDWR | O_CREAT));
  const std::string written_block = fmt::format("{:<{}}", get_unix_time_us(), kProbeBytes);
  RETURN_IF_ERROR(write_at(file.get(), written_block, 0));
  if (fdatasync(file.get()) != 0) return make_errno_error(errno, "cannot sync " + path.string());
  posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  std::string read_block(kProbeBytes, '\0');
  RETURN_IF_ERROR(read_at(file.get(), read_block, 0));
  if (read_block == written_block) return OkStatus();
  return make_error(StatusCode::kDataLoss, "{} does not have the bytes that were written", path.string());
}

}  // namespace

void DiskClassifier::record_result(const Status& status, Duration latency) {
  wait_duration_ = {};
  error_ = status;
  // Each role handles a full disk itself.
  error_count_ = status.ok() || absl::IsResourceExhausted(status) ? 0 : error_count_ + 1;
  if ((latency >= kSlowLatency) != is_slow_) {
    contradiction_duration_ += latency + kProbeInterval;
    if (++contradiction_count_ < kMinProbeCount || contradiction_duration_ < kEvidenceDuration) return;
    is_slow_ = !is_slow_;
  }
  contradiction_duration_ = {};
  contradiction_count_ = 0;
}

Status DiskClassifier::check_health() const {
  if (wait_duration_ >= kEvidenceDuration) {
    return make_error(StatusCode::kUnavailable, "its disk has not completed a write within {} s",
                      kEvidenceDuration / 1s);
  }
  return error_count_ < kMinProbeCount ? OkStatus() : add_context(error_, "its disk fails");
}

std::string DiskClassifier::get_slow_reason() const {
  return is_slow_ ? fmt::format("its disk needs over {} ms per write", kSlowLatency / 1ms) : "";
}

DiskMonitor::DiskMonitor(Node& node) : node_(node), probe_finished_(node.executor) {
  const auto get_health = [this]() -> Task<StatusOr<proto::DiskHealth>> {
    proto::DiskHealth health;
    health.set_slow_reason(classifier_.get_slow_reason());
    co_return health;
  };
  node.router->add_async_handler<proto::GetDiskHealthRequest>(
      [this, get_health](proto::GetDiskHealthRequest) {
        return asio::co_spawn(node_.executor, get_health, asio::use_awaitable);
      });
  spawn(node.executor, run_probes());
}

Task<> DiskMonitor::run_probes() {
  auto& gauge = metrics::get_gauge("baton_node_is_disk_slow", "1 while the disk of data_dir counts as slow");
  while (true) {
    co_await sleep_for(DiskClassifier::kProbeInterval);
    is_probe_running_ = true;
    spawn(node_.executor, run_probe());
    while (!co_await probe_finished_.wait_until([this] { return !is_probe_running_; },
                                                Clock::now() + kWaitInterval))
      classifier_.record_wait(kWaitInterval);
    gauge.Set(classifier_.get_slow_reason().empty() ? 0 : 1);
  }
}

Task<> DiskMonitor::run_probe() {
  Duration latency{};
  const Status status = co_await run_blocking(probe_pool_.get_executor(), [&] {
    const TimePoint start_time = Clock::now();
    Status result = probe_disk(node_.data_directory / "disk-probe");
    latency = Clock::now() - start_time;
    return result;
  });
  classifier_.record_result(status, latency);
  is_probe_running_ = false;
  probe_finished_.notify_all();
}

}  // namespace baton::node
