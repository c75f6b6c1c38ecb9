// Times page requests to a running page server against a bare TCP exchange of the same size.
// bench/pageserver/read provides the arguments.

#include <poll.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <random>
#include <thread>

#include "bench_support.h"
#include "common/bytes.h"
#include "common/page_key.h"
#include "protocol/pageserver.pb.h"
#include "rpc/channel.h"

namespace baton {
namespace {

namespace asio = boost::asio;

constexpr Duration kRoundDuration = 2s;
constexpr size_t kRequestBytes = 80;

void wait_for_input(int descriptor, int timeout_ms) {
  pollfd entry{descriptor, POLLIN, 0};
  poll(&entry, 1, timeout_ms);
}

/// Returns the median duration of `exchange` in microseconds.
double measure_median(const std::function<void()>& exchange) {
  std::vector<double> durations;
  for (const TimePoint end_time = Clock::now() + kRoundDuration; Clock::now() < end_time;) {
    const TimePoint start_time = Clock::now();
    exchange();
    durations.push_back(to_seconds(Clock::now() - start_time) * 1e6);
  }
  std::ranges::sort(durations);
  return durations[durations.size() / 2];
}

double measure_bare_round_trip() {
  asio::io_context context;
  asio::ip::tcp::acceptor listener(context, {asio::ip::address_v4::loopback(), 0});
  asio::ip::tcp::socket client(context);
  client.connect(listener.local_endpoint());
  client.set_option(asio::ip::tcp::no_delay(true));
  std::jthread server([socket = listener.accept()]() mutable {
    socket.set_option(asio::ip::tcp::no_delay(true));
    std::string buffer(kPageSize, 'x');
    for (boost::system::error_code error;
         asio::read(socket, asio::buffer(buffer, kRequestBytes), error) > 0;) {
      asio::write(socket, asio::buffer(buffer), error);
    }
  });
  std::string buffer(kPageSize, 'x');
  const double median = measure_median([&] {
    asio::write(client, asio::buffer(buffer, kRequestBytes));
    wait_for_input(client.native_handle(), 1000);
    asio::read(client, asio::buffer(buffer));
  });
  client.close();
  return median;
}

class PageClient {
 public:
  explicit PageClient(char** arguments)
      : channel_(get_value(rpc::Channel::connect(
            arguments[1], get_value(rpc::ClusterSecret::load(arguments[2])).get_cluster_credential()))),
        block_count_(std::stoul(arguments[8])),
        server_pid_(std::stoi(arguments[3])) {
    request_.set_timeline(get_value(parse_timeline_id(arguments[4])).value);
    request_.mutable_position()->set_request_lsn(get_value(parse_lsn(arguments[5])).value);
    request_.mutable_position()->set_not_modified_since(request_.position().request_lsn());
    request_.mutable_fork()->set_tablespace(1663);
    request_.mutable_fork()->set_database(std::stoul(arguments[6]));
    request_.mutable_fork()->set_relation(std::stoul(arguments[7]));
  }

  /// Requests `page_count` consecutive pages from a random block on.
  void send_request(uint32_t page_count) {
    request_.clear_blocks();
    const uint32_t first_block = random_() % (block_count_ - page_count);
    for (uint32_t index = 0; index < page_count; ++index) request_.add_blocks(first_block + index);
    channel_.queue_request(1, request_);
    BATON_CHECK(channel_.flush().ok());
  }

  void receive_reply() {
    std::optional<rpc::Frame> frame;
    while (!(frame = get_value(channel_.read_frame()))) {
      wait_for_input(channel_.get_descriptor(), 1);
      get_value(channel_.receive());
      BATON_CHECK(channel_.flush().ok());
    }
    proto::GetPagesReply reply;
    const Status status = frame->parse(reply);
    BATON_CHECK(status.ok(), "no page: {}", status);
    // Concurrent insertions extend a table by pages that stay empty.
    ++reply_count_;
    empty_count_ += load_value<uint64_t>(frame->payload.data()) == 0 ? 1 : 0;
    BATON_CHECK(empty_count_ < 100 + reply_count_ / 10, "{} of {} replies are empty", empty_count_,
                reply_count_);
  }

  /// Returns the pages served per second of the server's CPU time.
  double measure_pages_per_core(uint32_t page_count) {
    constexpr int kPipelineDepth = 4;
    for (int count = 0; count < kPipelineDepth; ++count) send_request(page_count);
    const double start_seconds = get_cpu_seconds(server_pid_);
    double total_page_count = 0;
    measure_median([&] {
      receive_reply();
      send_request(page_count);
      total_page_count += page_count;
    });
    const double seconds = get_cpu_seconds(server_pid_) - start_seconds;
    for (int count = 0; count < kPipelineDepth; ++count) receive_reply();
    return total_page_count / seconds;
  }

 private:
  rpc::Channel channel_;
  uint32_t block_count_;
  pid_t server_pid_;
  uint64_t reply_count_ = 0;
  uint64_t empty_count_ = 0;
  proto::GetPagesRequest request_;
  std::mt19937 random_{std::random_device()()};
};

}  // namespace
}  // namespace baton

int main(int argument_count, char** arguments) {
  BATON_CHECK(argument_count == 9,
              "usage: ADDRESS SECRET_FILE PID TIMELINE LSN DATABASE RELATION BLOCK_COUNT");
  baton::PageClient client(arguments);
  for (int round = 0; round < 3; ++round) {
    const double pages_per_core = client.measure_pages_per_core(16);
    const double page_us = baton::measure_median([&] {
      client.send_request(1);
      client.receive_reply();
    });
    fmt::print("batches of 16: {:.0f} pages/s per core; one page: {:.1f} us; bare TCP: {:.1f} us\n",
               pages_per_core, page_us, baton::measure_bare_round_trip());
  }
}
