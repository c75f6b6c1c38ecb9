// Sends the single-page requests of many cold computes to one page server. bench/storage/cold_clients.py
// provides the flags, and on standard input the timeline and the URL of each tenant. The tenants are
// branches of one source, so a block of `parcel` has the same content in all of them.

#include <absl/container/flat_hash_map.h>
#include <libpq-fe.h>
#include <poll.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <iostream>
#include <random>
#include <thread>

#include "bench_support.h"
#include "common/bytes.h"
#include "common/checksum.h"
#include "common/page_key.h"
#include "protocol/pageserver.pb.h"
#include "rpc/channel.h"
#include "runtime/settings.h"

namespace baton {
namespace {

constexpr size_t kThreadCount = 8;
constexpr size_t kMaxOutstandingCount = 256;
constexpr Duration kCommitInterval = 100ms;
constexpr uint32_t kDefaultTablespace = 1663;

std::string query_value(PGconn* connection, const char* statement) {
  const std::unique_ptr<PGresult, decltype(&PQclear)> result(PQexec(connection, statement), PQclear);
  BATON_CHECK(PQntuples(result.get()) == 1, "{}", PQerrorMessage(connection));
  return PQgetvalue(result.get(), 0, 0);
}

/// Commits a small update every kCommitInterval.
struct Tenant {
  Tenant(const std::string& timeline_text, const std::string& url)
      : timeline(get_value(parse_timeline_id(timeline_text))),
        connection(PQconnectdb(url.c_str()), PQfinish) {
    commit_update();
    start_lsn = commit_lsn;
  }

  void commit_update() {
    commit_lsn = std::stoull(
        query_value(connection.get(),
                    "UPDATE counter SET value = value + 1 RETURNING pg_current_wal_insert_lsn() - '0/0'"));
  }

  void start_writer(Duration delay) {
    writer = std::jthread([this, delay](const std::stop_token& stop) {
      for (std::this_thread::sleep_for(delay); !stop.stop_requested();
           std::this_thread::sleep_for(kCommitInterval))
        commit_update();
    });
  }

  /// Returns a position beyond the latest commit record, which only the next transaction reaches.
  [[nodiscard]] uint64_t get_future_lsn() const { return commit_lsn + 48; }

  TimelineId timeline;
  std::unique_ptr<PGconn, decltype(&PQfinish)> connection;
  uint64_t start_lsn = 0;
  /// The start of the latest commit record.
  std::atomic<uint64_t> commit_lsn = 0;
  std::jthread writer;
};

struct Workload {
  std::string address;
  rpc::Credential credential;
  uint64_t rate = 0;
  Duration duration{};
  proto::RelationFork fork;
  /// By block; 0 until it has been read.
  std::vector<std::atomic<uint32_t>> page_checksums;
  std::deque<Tenant> tenants;
};

struct Results {
  /// Of requests at replayed and at future positions, from their scheduled start.
  std::array<std::vector<float>, 2> latencies_ms;
  /// Of requests at replayed positions.
  absl::flat_hash_map<const Tenant*, std::vector<float>> tenant_latencies_ms;
  uint64_t error_count = 0;
};

float get_percentile(std::vector<float>& latencies, size_t percent) {
  std::ranges::sort(latencies);
  return latencies.at(latencies.size() * percent / 100);
}

/// One thread's connections, one per tenant.
class ClientGroup {
 public:
  ClientGroup(Workload& workload, size_t thread_index) : workload_(workload) {
    for (size_t index = thread_index; index < workload.tenants.size(); index += kThreadCount) {
      clients_.push_back({&workload.tenants[index],
                          get_value(rpc::Channel::connect(workload.address, workload.credential))});
    }
    *request_.mutable_fork() = workload.fork;
    request_.add_blocks(0);
  }

  Results run() {
    const TimePoint end_time = Clock::now() + workload_.duration;
    TimePoint due_time = Clock::now();
    while (due_time < end_time || !calls_.empty()) {
      if (workload_.rate == 0) {
        due_time = Clock::now();
        for (Client& client : clients_) {
          while (due_time < end_time && client.outstanding_count < kMaxOutstandingCount)
            queue_request(client, due_time);
        }
      } else {
        for (; due_time < std::min(Clock::now(), end_time);
             due_time += Duration(1s) * kThreadCount / workload_.rate)
          queue_request(clients_[random_() % clients_.size()], due_time);
      }
      exchange_frames();
    }
    return std::move(results_);
  }

 private:
  struct Client {
    const Tenant* tenant;
    rpc::Channel channel;
    size_t outstanding_count = 0;
  };
  struct Call {
    TimePoint due_time;
    uint32_t block;
    bool is_future;
  };

  void queue_request(Client& client, TimePoint due_time) {
    const Call call{due_time, static_cast<uint32_t>(random_() % workload_.page_checksums.size()),
                    random_() % 3 == 0};
    const Tenant& tenant = *client.tenant;
    const uint64_t lsn = call.is_future ? tenant.get_future_lsn() : tenant.commit_lsn.load();
    request_.set_timeline(tenant.timeline.value);
    request_.mutable_position()->set_request_lsn(lsn);
    request_.mutable_position()->set_not_modified_since(call.is_future ? lsn : tenant.start_lsn);
    request_.set_blocks(0, call.block);
    calls_[++last_request_id_] = call;
    client.channel.queue_request(last_request_id_, request_);
    ++client.outstanding_count;
  }

  void exchange_frames() {
    descriptors_.clear();
    for (Client& client : clients_) {
      BATON_CHECK(client.channel.flush().ok());
      descriptors_.push_back({client.channel.get_descriptor(), POLLIN, 0});
    }
    const timespec timeout{0, 100'000};
    ppoll(descriptors_.data(), descriptors_.size(), &timeout, nullptr);
    for (size_t index = 0; index < clients_.size(); ++index) {
      if (descriptors_[index].revents == 0) continue;
      Client& client = clients_[index];
      get_value(client.channel.receive());
      for (; const auto frame = get_value(client.channel.read_frame()); --client.outstanding_count)
        handle_reply(*client.tenant, *frame);
    }
  }

  void handle_reply(const Tenant& tenant, const rpc::Frame& frame) {
    const Call call = calls_.extract(frame.request_id).mapped();
    if (frame.kind == rpc::FrameKind::kError) {
      BATON_CHECK(is_retryable(frame.get_error()), "{}", frame.get_error());
      ++results_.error_count;
      return;
    }
    const uint32_t checksum = compute_crc32c(frame.payload);
    const uint32_t expected = workload_.page_checksums[call.block].exchange(checksum);
    BATON_CHECK(frame.payload.size() == kPageSize && load_value<uint64_t>(frame.payload.data()) != 0 &&
                    (expected == 0 || expected == checksum),
                "block={} is empty or differs between replies", call.block);
    results_.latencies_ms[call.is_future].push_back(
        static_cast<float>(to_seconds(Clock::now() - call.due_time) * 1e3));
    if (!call.is_future) results_.tenant_latencies_ms[&tenant].push_back(results_.latencies_ms[0].back());
  }

  Workload& workload_;
  std::vector<Client> clients_;
  std::vector<pollfd> descriptors_;
  absl::flat_hash_map<uint64_t, Call> calls_;
  uint64_t last_request_id_ = 0;
  proto::GetPagesRequest request_;
  std::minstd_rand random_{std::random_device()()};
  Results results_;
};

void connect_tenants(Workload& workload) {
  for (std::string timeline, url; std::cin >> timeline >> url;) workload.tenants.emplace_back(timeline, url);
  BATON_CHECK(workload.tenants.size() >= kThreadCount, "tenant_count={}", workload.tenants.size());
  const auto query_number = [&](const char* statement) {
    return std::stoul(query_value(workload.tenants.front().connection.get(), statement));
  };
  workload.fork.set_tablespace(kDefaultTablespace);
  workload.fork.set_database(query_number("SELECT oid FROM pg_database WHERE datname = current_database()"));
  workload.fork.set_relation(query_number("SELECT pg_relation_filenode('parcel')"));
  workload.page_checksums =
      std::vector<std::atomic<uint32_t>>(query_number("SELECT pg_relation_size('parcel') / 8192"));
  for (size_t index = 0; index < workload.tenants.size(); ++index)
    workload.tenants[index].start_writer(kCommitInterval * index / workload.tenants.size());
}

void run_clients(Workload& workload, pid_t server_pid) {
  std::vector<Results> thread_results(kThreadCount);
  const double start_cpu_seconds = get_cpu_seconds(server_pid);
  const TimePoint start_time = Clock::now();
  std::vector<std::jthread> threads;
  threads.reserve(kThreadCount);
  for (size_t index = 0; index < kThreadCount; ++index)
    threads.emplace_back([&, index] { thread_results[index] = ClientGroup(workload, index).run(); });
  threads.clear();
  const double seconds = to_seconds(Clock::now() - start_time);

  size_t page_count = 0;
  uint64_t error_count = 0;
  for (const Results& results : thread_results) error_count += results.error_count;
  for (const bool is_future : {false, true}) {
    std::vector<float> latencies;
    for (const Results& results : thread_results)
      std::ranges::copy(results.latencies_ms[is_future], std::back_inserter(latencies));
    page_count += latencies.size();
    fmt::print("{} p50 {:.2f} p99 {:.2f} ms; ", is_future ? "future" : "replayed",
               get_percentile(latencies, 50), get_percentile(latencies, 99));
  }
  float worst_p99_ms = 0;
  for (Results& results : thread_results) {
    for (auto& [tenant, latencies] : results.tenant_latencies_ms)
      worst_p99_ms = std::max(worst_p99_ms, get_percentile(latencies, 99));
  }
  fmt::print("the worst tenant's replayed p99 {:.2f} ms; ", worst_p99_ms);
  fmt::print("{:.0f} pages/s, {} retryable errors, {:.1f} server cores\n",
             static_cast<double>(page_count) / seconds, error_count,
             (get_cpu_seconds(server_pid) - start_cpu_seconds) / seconds);
}

}  // namespace
}  // namespace baton

int main(int argument_count, char** arguments) {
  using namespace baton;  // NOLINT(google-build-using-namespace)
  Settings settings = get_value(Settings::load({}, {arguments + 1, arguments + argument_count}));
  Workload workload;
  workload.address = settings.get_required_string("address");
  workload.rate = settings.get_integer("rate", 0, 0, 100'000'000);
  workload.duration = std::chrono::seconds(settings.get_integer("seconds", 10, 1, 3600));
  const auto server_pid = static_cast<pid_t>(settings.get_integer("pid", 0, 0, INT32_MAX));
  const std::string secret_file = settings.get_required_string("secret_file");
  const Status status = settings.validate();
  BATON_CHECK(status.ok(), "{}", status);
  workload.credential = get_value(rpc::ClusterSecret::load(secret_file)).get_cluster_credential();
  connect_tenants(workload);
  run_clients(workload, server_pid);
}
