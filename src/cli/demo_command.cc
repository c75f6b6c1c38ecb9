#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include <csignal>

#include "cli/commands.h"
#include "cli/demo_traffic.h"
#include "cli/local_cluster.h"
#include "cli/tenant_access.h"
#include "common/crypto.h"

namespace baton::cli {
namespace {

using cluster_status::Json;

/// Beside the range of a default cluster.
constexpr int kDefaultBasePort = 7432;
constexpr Duration kReportInterval = 500ms;
/// A longer time without a commit is shown as an outage.
constexpr Duration kOutageThreshold = 250ms;
constexpr Duration kRecoveryTimeout = 60s;
constexpr size_t kCommitsPerBarCharacter = 50;

std::atomic<bool> is_interrupted = false;

struct Fault {
  const char* description;
  /// Empty for the primary.
  std::vector<std::string> node_ids;
  /// SIGKILL or SIGSTOP.
  int signal_number = SIGKILL;
  bool deletes_disk = false;
  /// The fault also hits the primary.
  bool includes_primary = false;
};

/// Stops a process and its descendants, so that none forks or reacts, and appends them to `pids`.
void freeze_process_tree(pid_t pid, std::vector<pid_t>& pids) {
  if (kill(pid, SIGSTOP) != 0) return;
  pids.push_back(pid);
  const std::string children = read_file(fmt::format("/proc/{0}/task/{0}/children", pid)).value_or("");
  for (const auto child : absl::StrSplit(children, ' ', absl::SkipEmpty()))
    freeze_process_tree(std::stoi(std::string(child)), pids);
}

class Demo {
 public:
  Demo(ClusterClient& cluster, const std::string& url) : cluster_(cluster), traffic_(url) {}

  Status run_demo() {
    RETURN_IF_ERROR(traffic_.start_couriers());
    fmt::print("\n== Couriers scan and track parcels\n");
    RETURN_IF_ERROR(watch_traffic(get_term()));
    const std::vector<Fault> faults = {
        {.description = "Kill the primary", .includes_primary = true},
        {.description = "Freeze the primary, and wake it after its replacement",
         .signal_number = SIGSTOP,
         .includes_primary = true},
        {.description = "Kill keeper-1 and delete its disk", .node_ids = {"keeper-1"}, .deletes_disk = true},
        {.description = "Freeze keeper-2", .node_ids = {"keeper-2"}, .signal_number = SIGSTOP},
        {.description = "Kill pageserver-1 and delete its disk",
         .node_ids = {"pageserver-1"},
         .deletes_disk = true},
        {.description = "Kill etcd, the controller, keeper-3 and the primary at once",
         .node_ids = {"etcd-1", "controller-1", "keeper-3"},
         .includes_primary = true}};
    for (const Fault& fault : faults) RETURN_IF_ERROR(inject_fault(fault));
    return report_verdict();
  }

 private:
  Json get_tenant() { return make_status_document(cluster_)["tenants"][0]; }
  uint64_t get_term() { return get_term(get_tenant()); }
  static uint64_t get_term(Json tenant) {
    return tenant["term"].is_null() ? 0 : tenant["term"].get<uint64_t>();
  }

  /// Waits until every node is up and there is a primary, and returns the tenant's status.
  StatusOr<Json> wait_until_healthy() {
    const auto is_up = [](const Json& node) { return node["state"] == "up"; };
    for (const TimePoint deadline = Clock::now() + kRecoveryTimeout;
         Clock::now() < deadline && !is_interrupted;) {
      Json status = make_status_document(cluster_);
      if (std::ranges::all_of(status["nodes"], is_up) && !status["tenants"][0]["primary"].is_null())
        return status["tenants"][0];
      std::this_thread::sleep_for(100ms);
    }
    return absl::DeadlineExceededError(is_interrupted ? "interrupted" : "the cluster has not recovered");
  }

  /// Prints the commit rate until it has been steady for two seconds in `minimum_term` or a later term.
  Status watch_traffic(uint64_t minimum_term) {
    const TimePoint deadline = Clock::now() + kRecoveryTimeout;
    size_t previous_count = traffic_.get_acknowledged_count();
    TimePoint previous_time = Clock::now();
    for (int steady_count = 0; steady_count < 4 || get_term() < minimum_term;) {
      std::this_thread::sleep_for(kReportInterval);
      if (is_interrupted) return absl::CancelledError("interrupted");
      if (Clock::now() > deadline) return absl::DeadlineExceededError("writes have not resumed");
      const size_t count = traffic_.get_acknowledged_count();
      const double rate = (count - std::exchange(previous_count, count)) /
                          to_seconds(Clock::now() - std::exchange(previous_time, Clock::now()));
      const Duration gap = traffic_.get_current_gap();
      const bool is_outage = gap > kOutageThreshold;
      steady_count += is_outage ? 0 : 1;
      fmt::print("{:7.1f} s {:5.0f} commits/s  {}\n", to_seconds(Clock::now() - start_time_), rate,
                 is_outage ? fmt::format("OUTAGE: no commit for {} ms", to_milliseconds(gap))
                           : std::string(static_cast<size_t>(rate) / kCommitsPerBarCharacter, '#'));
    }
    return OkStatus();
  }

  Status inject_fault(const Fault& fault) {
    ASSIGN_OR_RETURN(const Json tenant, wait_until_healthy());
    std::vector<NodeProcess> nodes = cluster_.list_local_nodes();
    std::erase_if(
        nodes, [&](const auto& node) { return std::ranges::count(fault.node_ids, node.get_node().id) == 0; });
    fmt::print("\n== {}\n", fault.description);
    traffic_.take_longest_gap();
    {
      std::vector<pid_t> pids;
      for (const NodeProcess& node : nodes) {
        if (const auto process = node.find_process()) freeze_process_tree(process->pid, pids);
      }
      if (fault.includes_primary) freeze_process_tree(tenant["primary"]["pid"].get<pid_t>(), pids);
      for (const pid_t pid : pids) kill(pid, fault.signal_number);
      const absl::Cleanup resume_processes = [&] {
        if (fault.signal_number == SIGSTOP)
          std::ranges::for_each(pids, [](pid_t pid) { kill(pid, SIGCONT); });
      };
      RETURN_IF_ERROR(watch_traffic(get_term(tenant) + (fault.includes_primary ? 1 : 0)));
    }
    const Duration gap = traffic_.take_longest_gap();
    fmt::print("Longest time without a commit: {} ms. The primary has term {}.\n", to_milliseconds(gap),
               get_term());
    if (fault.signal_number == SIGSTOP) return OkStatus();
    for (const NodeProcess& node : nodes) {
      if (fault.deletes_disk) RETURN_IF_ERROR(remove_tree(node.get_data_directory()));
    }
    return start_nodes(cluster_, nodes);
  }

  Status report_verdict() {
    RETURN_IF_ERROR(wait_until_healthy().status());
    ASSIGN_OR_RETURN(const DemoTraffic::Verdict verdict, traffic_.verify_scans());
    fmt::print("\n== Result\nScans in flight at a failure: {}, of which {} committed\n",
               verdict.unknown_count, verdict.committed_unknown_count);
    fmt::print("Acknowledged commits: {}\nFound in the database: {}\n", verdict.acknowledged_count,
               verdict.found_count);
    if (verdict.found_count != verdict.acknowledged_count)
      return absl::DataLossError("acknowledged commits are missing");
    return verdict.is_consistent ? OkStatus()
                                 : absl::DataLossError("a parcel's scan_count differs from its scans");
  }

  ClusterClient& cluster_;
  DemoTraffic traffic_;
  const TimePoint start_time_ = Clock::now();
};

Status run_in_directory(const std::filesystem::path& directory, const UpOptions& options) {
  ASSIGN_OR_RETURN(const std::string url, start_cluster(directory, options));
  ASSIGN_OR_RETURN(const auto cluster, ClusterClient::open(directory));
  return Demo(*cluster, url).run_demo();
}

/// Uses a cluster of its own, so that it never kills a node that holds a user's data.
Status run_demo(UpOptions options) {
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP, SIGPIPE})
    std::signal(signal_number, [](int) { is_interrupted = true; });
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  for (const auto& [role, count] : LocalLayout().node_counts) options.node_counts[role] = count;
  const auto directory =
      std::filesystem::temp_directory_path() / ("baton-demo-" + encode_hex(generate_random_bytes(4)));
  fmt::print("Starting a temporary cluster in {}\n", directory.string());
  Status status;
  try {
    status = run_in_directory(directory, options);
  } catch (const std::exception& error) {
    // fmt::print throws once standard output is closed.
    status = absl::CancelledError(error.what());
  }
  if (const auto cluster = ClusterClient::open(directory); cluster.ok())
    status.Update(stop_nodes((*cluster)->list_local_nodes()));
  if (status.ok() || is_interrupted || !std::filesystem::exists(directory)) {
    status.Update(remove_tree(directory));
    return status;
  }
  return add_context(status, fmt::format("the demonstration failed, and {} is kept", directory.string()));
}

}  // namespace

void add_demo_command(CLI::App& app, CommandLine& command_line) {
  const auto options = std::make_shared<UpOptions>(UpOptions{.base_port = kDefaultBasePort});
  CLI::App* demo = command_line.add_command(
      app, "demo", "Run parcel traffic on a temporary cluster while its nodes are killed and frozen",
      [options] { return run_demo(*options); });
  add_address_options(*demo, *options);
}

}  // namespace baton::cli
