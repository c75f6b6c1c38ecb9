// Writes to many PostgreSQL databases at once, reads every write back and prints a JSON report.

#include <fmt/os.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <atomic>
#include <cmath>
#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "client.h"
#include "load/quantile.h"

namespace baton::bench {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kConnectTimeout = 60s;

struct Options {
  std::string url_file;
  std::string latency_file;
  bool creates_tables = false;
  size_t clients_per_tenant = 1;
  size_t setup_concurrency = 16;
  double tenant_rate = 0;
  double zipf_rate = 0;
  int seconds = 30;
  int warmup_seconds = 5;
  int64_t start_time = 0;
};

/// Global for the handler of SIGTERM.
Schedule schedule;

/// Calls `action` for each index below `count` on `thread_count` threads and returns the first error.
Status run_in_parallel(size_t count, size_t thread_count, const std::function<Status(size_t)>& action) {
  std::vector<Status> statuses(count);
  std::atomic<size_t> next_index = 0;
  {
    std::vector<std::jthread> threads(std::min(count, thread_count));
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        for (size_t index = next_index++; index < count; index = next_index++)
          statuses[index] = action(index);
      });
    }
  }
  const auto error = std::ranges::find_if_not(statuses, &Status::ok);
  return error == statuses.end() ? OkStatus()
                                 : add_context(*error, fmt::format("client {}", error - statuses.begin()));
}

/// The clients of one tenant are adjacent. The tenant of rank r gets a share of zipf_rate proportional to
/// 1/r.
std::vector<Client> make_clients(const Options& options) {
  std::ifstream file(options.url_file);
  const std::vector<std::string> urls(std::istream_iterator<std::string>(file), {});
  double weight_sum = 0;
  for (size_t rank = 1; rank <= urls.size(); ++rank) weight_sum += 1.0 / static_cast<double>(rank);
  std::vector<Client> clients;
  for (size_t index = 0; index < urls.size() * options.clients_per_tenant; ++index) {
    const size_t rank = index / options.clients_per_tenant + 1;
    const double rate = options.tenant_rate + options.zipf_rate / weight_sum / static_cast<double>(rank);
    clients.emplace_back(urls[rank - 1], rate / static_cast<double>(options.clients_per_tenant));
  }
  return clients;
}

double to_unix_seconds(TimePoint time) {
  return static_cast<double>(get_unix_time_us()) / 1e6 + to_seconds(time - Clock::now());
}

Json summarize_clients(const std::vector<Client>& clients) {
  std::vector<float> latencies_ms;
  size_t error_count = 0;
  Status last_error;
  for (const Client& client : clients) {
    const ClientResult& result = client.get_result();
    for (const MeasuredWrite& write : result.writes) latencies_ms.push_back(write.latency_ms);
    error_count += result.failed_sequences.size();
    last_error.Update(result.last_error);
  }
  std::ranges::sort(latencies_ms);
  const double seconds = std::max(to_seconds(schedule.end.load() - schedule.measurement_start), 1.0);
  Json report = {{"commits_per_s", std::lround(static_cast<double>(latencies_ms.size()) / seconds)},
                 {"error_count", error_count},
                 {"last_error", std::string(last_error.message())}};
  for (const auto& [name, quantile] : {std::pair("p50_ms", 0.5), {"p99_ms", 0.99}, {"max_ms", 1.0}}) {
    if (latencies_ms.empty()) break;
    report[name] = std::round(get_quantile(latencies_ms, quantile) * 100.0) / 100;
  }
  return report;
}

/// Returns, for each tenant, the longest outage among its clients.
Json list_outages(const std::vector<Client>& clients, size_t clients_per_tenant) {
  Json outages = Json::array();
  for (size_t first = 0; first < clients.size(); first += clients_per_tenant) {
    const ClientResult& worst =
        std::ranges::max_element(std::span(clients).subspan(first, clients_per_tenant), {},
                                 [](const Client& client) { return client.get_result().longest_outage; })
            ->get_result();
    outages.push_back({{"seconds", to_seconds(worst.longest_outage)},
                       {"end_time", to_unix_seconds(worst.longest_outage_end)}});
  }
  return outages;
}

void write_latency_file(const std::vector<Client>& clients, const Options& options) {
  auto file = fmt::output_file(options.latency_file);
  for (size_t index = 0; index < clients.size(); ++index) {
    for (const MeasuredWrite& write : clients[index].get_result().writes) {
      file.print("{} {:.3f} {:.2f}\n", index / options.clients_per_tenant,
                 to_unix_seconds(write.scheduled_time), write.latency_ms);
    }
  }
}

Status run_load(const Options& options) {
  std::vector<Client> clients = make_clients(options);
  RETURN_IF_ERROR(run_in_parallel(clients.size(), options.setup_concurrency, [&](size_t index) {
    RETURN_IF_ERROR(clients[index].connect_until(Clock::now() + kConnectTimeout));
    const bool is_first = index % options.clients_per_tenant == 0;
    return options.creates_tables && is_first ? clients[index].create_tables() : OkStatus();
  }));

  const auto delay = std::chrono::microseconds(options.start_time * 1'000'000 - get_unix_time_us());
  if (options.start_time != 0 && delay < 0s)
    return make_error(StatusCode::kDeadlineExceeded, "connecting ended after start_time={}",
                      options.start_time);
  schedule.start = Clock::now() + std::max<Duration>(delay, 0s);
  schedule.measurement_start = schedule.start + std::chrono::seconds(options.warmup_seconds);
  schedule.end = schedule.measurement_start + std::chrono::seconds(options.seconds);
  struct sigaction action = {};
  action.sa_handler = [](int) { schedule.end = std::min(schedule.end.load(), Clock::now()); };
  action.sa_flags = SA_RESETHAND;
  sigaction(SIGTERM, &action, nullptr);
  RETURN_IF_ERROR(run_in_parallel(clients.size(), clients.size(), [&](size_t index) {
    clients[index].run_writes(schedule);
    return OkStatus();
  }));

  Status status = run_in_parallel(clients.size(), options.setup_concurrency,
                                  [&](size_t index) { return clients[index].verify_writes(); });
  if (!options.latency_file.empty()) write_latency_file(clients, options);
  Json report = summarize_clients(clients);
  report["is_correct"] = status.ok();
  report["outages"] = list_outages(clients, options.clients_per_tenant);
  fmt::print("{}\n", report.dump());
  return status;
}

int run_program(int argument_count, char** arguments) {
  Options options;
  CLI::App app("Writes to many PostgreSQL databases at once and reads every write back");
  app.option_defaults()->always_capture_default();
  app.add_option("URL_FILE", options.url_file, "One URL per line")->required()->check(CLI::ExistingFile);
  app.add_flag("--create-tables", options.creates_tables, "Recreate the tables first");
  app.add_option("--clients", options.clients_per_tenant, "Connections per URL")->check(CLI::PositiveNumber);
  app.add_option("--setup-concurrency", options.setup_concurrency)->check(CLI::PositiveNumber);
  app.add_option("--tenant-rate", options.tenant_rate, "Writes/s per URL; without any rate, closed-loop");
  app.add_option("--zipf-rate", options.zipf_rate, "Further writes/s, divided among the URLs by Zipf's law");
  app.add_option("--latency-file", options.latency_file,
                 "Gets each write's URL index, scheduled Unix time and latency in ms");
  app.add_option("--seconds", options.seconds, "SIGTERM ends the writes earlier")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--warmup", options.warmup_seconds, "Unmeasured leading seconds");
  app.add_option("--start-time", options.start_time,
                 "Unix time of the first write, to align several machines");
  CLI11_PARSE(app, argument_count, arguments);
  const Status status = run_load(options);
  if (!status.ok()) fmt::print(stderr, "fleet_load: {}\n", status);
  return status.ok() ? 0 : 1;
}

}  // namespace
}  // namespace baton::bench

// NOLINTNEXTLINE(bugprone-exception-escape): an exception should terminate the benchmark.
int main(int argument_count, char** arguments) {
  return baton::bench::run_program(argument_count, arguments);
}
