// Measures one keeper's commit path, without a compute. README.md describes the settings.

#include <poll.h>

#include <algorithm>
#include <deque>
#include <random>

#include "common/crypto.h"
#include "load/quantile.h"
#include "protocol/keeper.pb.h"
#include "rpc/channel.h"
#include "runtime/settings.h"

namespace baton {
namespace {

constexpr uint64_t kStartLsn = 16 * kMiB;
constexpr uint64_t kWindowBytes = 16 * kMiB;
/// More queued output would leave the CPU cache, and limit the benchmark instead of the keeper.
constexpr uint64_t kMaxSendBytes = 512 * kKiB;
constexpr Duration kAckTimeout = 30s;

struct BenchOptions {
  proto::NodeAddress keeper;
  std::string secret_file;
  uint64_t log_count = 0;
  uint64_t frame_bytes = 0;
  uint64_t rate = 0;
  Duration duration{};
  bool should_keep_logs = false;
};

/// The writer of logs that have the keeper as their only member.
class Bench {
 public:
  Bench(BenchOptions options, rpc::Channel channel)
      : options_(std::move(options)), channel_(std::move(channel)), logs_(options_.log_count) {
    configuration_.set_generation(1);
    *configuration_.add_members() = options_.keeper;
  }

  Status run() {
    RETURN_IF_ERROR(send_to_each_log([&](uint64_t timeline) {
      proto::CreateLogRequest request;
      request.set_timeline(timeline);
      request.set_start_lsn(kStartLsn);
      *request.mutable_configuration() = configuration_;
      request.set_is_new(true);
      return request;
    }));
    RETURN_IF_ERROR(attach(proto::Writer::READY));
    RETURN_IF_ERROR(append_frames());
    if (options_.should_keep_logs) return attach(proto::Writer::SUSPENDED);
    return send_to_each_log([](uint64_t timeline) {
      proto::DeleteLogRequest request;
      request.set_timeline(timeline);
      return request;
    });
  }

 private:
  struct WrittenLog {
    uint64_t end_lsn = kStartLsn;
    uint64_t commit_lsn = kStartLsn;
    /// When each unacknowledged frame was due.
    std::deque<TimePoint> due_times;
  };

  Status attach(proto::Writer::Phase phase) {
    return send_to_each_log([&](uint64_t timeline) {
      proto::AttachRequest request;
      request.set_timeline(timeline);
      *request.mutable_configuration() = configuration_;
      request.set_nonce(1);
      request.add_history()->set_term(1);
      request.mutable_history(0)->set_start_lsn(kStartLsn);
      request.mutable_writer()->set_term(1);
      request.mutable_writer()->set_phase(phase);
      return request;
    });
  }

  Status send_to_each_log(const auto& make_request) {
    for (size_t index = 0; index < logs_.size(); ++index)
      channel_.queue_request(1, make_request(first_timeline_ + index));
    for (reply_count_ = 0; reply_count_ < logs_.size();) {
      RETURN_IF_ERROR(channel_.flush());
      RETURN_IF_ERROR(receive_frames(1s));
    }
    return OkStatus();
  }

  Status append_frames() {
    const std::string wal = generate_random_bytes(options_.frame_bytes);
    std::mt19937_64 random(first_timeline_);
    const TimePoint start_time = Clock::now();
    TimePoint due_time = start_time;
    while (due_time < start_time + options_.duration || unacknowledged_bytes_ > 0) {
      const auto can_send = [&] {
        return due_time < start_time + options_.duration && unacknowledged_bytes_ < kWindowBytes;
      };
      for (uint64_t queued_bytes = channel_.has_pending_output() ? kMaxSendBytes : 0;
           can_send() && due_time <= Clock::now() && queued_bytes < kMaxSendBytes;
           queued_bytes += wal.size()) {
        if (options_.rate == 0) due_time = Clock::now();
        send_append(random() % logs_.size(), wal, due_time);
        if (options_.rate != 0) due_time += Duration(1s) / options_.rate;
      }
      RETURN_IF_ERROR(channel_.flush());
      RETURN_IF_ERROR(receive_frames(can_send() && !channel_.has_pending_output() ? due_time - Clock::now()
                                                                                  : Duration(10ms)));
      if (Clock::now() > start_time + options_.duration + kAckTimeout)
        return make_error(StatusCode::kDeadlineExceeded,
                          "the keeper did not acknowledge unacknowledged_bytes={}", unacknowledged_bytes_);
    }
    print_report(to_seconds(Clock::now() - start_time));
    for (size_t index = 0; index < logs_.size(); ++index) send_append(index, {}, {});
    return OkStatus();
  }

  void send_append(size_t index, std::string_view wal, TimePoint due_time) {
    WrittenLog& log = logs_[index];
    proto::Append append;
    append.set_timeline(first_timeline_ + index);
    append.set_term(1);
    append.set_generation(1);
    append.set_start_lsn(log.end_lsn);
    append.set_commit_lsn(log.commit_lsn);
    channel_.queue_notification(append, {wal});
    log.end_lsn += wal.size();
    unacknowledged_bytes_ += wal.size();
    if (!wal.empty()) log.due_times.push_back(due_time);
  }

  Status receive_frames(Duration timeout) {
    pollfd socket{channel_.get_descriptor(),
                  static_cast<short>(POLLIN | (channel_.has_pending_output() ? POLLOUT : 0))};
    const int64_t timeout_ns = std::clamp<int64_t>(timeout.count(), 0, 999'999'999);
    const timespec wait{0, timeout_ns};
    if (::ppoll(&socket, 1, &wait, nullptr) <= 0) return OkStatus();
    RETURN_IF_ERROR(channel_.receive().status());
    while (true) {
      ASSIGN_OR_RETURN(const std::optional<rpc::Frame> frame, channel_.read_frame());
      if (!frame) return OkStatus();
      if (frame->kind == rpc::FrameKind::kError) return frame->get_error();
      if (frame->kind == rpc::FrameKind::kReply) ++reply_count_;
      if (frame->holds<proto::AppendAck>()) RETURN_IF_ERROR(handle_ack(*frame));
    }
  }

  Status handle_ack(const rpc::Frame& frame) {
    proto::AppendAck ack;
    RETURN_IF_ERROR(frame.parse(ack));
    if (ack.has_gap()) return make_error(StatusCode::kResourceExhausted, "the keeper dropped an append");
    WrittenLog& log = logs_.at(ack.timeline() - first_timeline_);
    for (const TimePoint now = Clock::now(); log.commit_lsn < ack.flush_lsn(); log.due_times.pop_front()) {
      latencies_.push_back(now - log.due_times.front());
      log.commit_lsn += options_.frame_bytes;
      unacknowledged_bytes_ -= options_.frame_bytes;
    }
    return OkStatus();
  }

  void print_report(double seconds) {
    std::ranges::sort(latencies_);
    const auto get_percentile_us = [&](double fraction) {
      return 1e6 * to_seconds(bench::get_quantile(latencies_, fraction));
    };
    fmt::print(
        R"({{"appends_per_s": {:.0f}, "mb_per_s": {:.1f}, "p50_us": {:.0f}, "p99_us": {:.0f}, "max_us": {:.0f}}})"
        "\n",
        latencies_.size() / seconds, latencies_.size() * options_.frame_bytes / seconds / 1e6,
        get_percentile_us(0.5), get_percentile_us(0.99), get_percentile_us(1));
  }

  const BenchOptions options_;
  rpc::Channel channel_;
  proto::Configuration configuration_;
  const uint64_t first_timeline_ = generate_random_id() / 2 + 1;
  std::vector<WrittenLog> logs_;
  std::vector<Duration> latencies_;
  uint64_t unacknowledged_bytes_ = 0;
  size_t reply_count_ = 0;
};

Status run_bench(const std::vector<std::string>& flags) {
  ASSIGN_OR_RETURN(Settings settings, Settings::load({}, flags));
  BenchOptions options;
  options.keeper.set_id(settings.get_string("keeper_id", "keeper-1"));
  options.keeper.set_address(settings.get_required_string("address"));
  options.secret_file = settings.get_required_string("secret_file");
  options.log_count = settings.get_integer("logs", 1, 1, 100'000);
  options.frame_bytes = settings.get_integer("frame_bytes", 2800, 1, kMiB);
  options.rate = settings.get_integer("rate", 15'000, 0, 10'000'000);
  options.duration = std::chrono::seconds(settings.get_integer("seconds", 10, 1, 3600));
  options.should_keep_logs = settings.get_boolean("keep_logs", false);
  RETURN_IF_ERROR(settings.validate());
  ASSIGN_OR_RETURN(const rpc::ClusterSecret secret, rpc::ClusterSecret::load(options.secret_file));
  ASSIGN_OR_RETURN(rpc::Channel channel,
                   rpc::Channel::connect(options.keeper.address(), secret.get_cluster_credential()));
  return Bench(std::move(options), std::move(channel)).run();
}

}  // namespace
}  // namespace baton

int main(int argument_count, char** arguments) {
  const baton::Status status = baton::run_bench({arguments + 1, arguments + argument_count});
  if (!status.ok()) fmt::print(stderr, "{}\n", status);
  return status.ok() ? 0 : 1;
}
