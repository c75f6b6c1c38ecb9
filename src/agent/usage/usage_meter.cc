#include "agent/usage/usage_meter.h"

#include <absl/strings/str_split.h>
#include <unistd.h>

#include <fstream>

#include "agent/process/compute.h"
#include "agent/usage/statement_text.h"
#include "catalog/timeline_records.h"
#include "common/crypto.h"
#include "log_client/log_reader.h"

namespace baton::agent {
namespace {

constexpr Duration kMeasurementInterval = 2s;
/// A delayed probe says nothing about the statements during its delay.
constexpr Duration kMaxSampleDuration = 1s;
/// The controllers may be unavailable for this long without a loss.
constexpr size_t kMaxHourCount = 48;
constexpr Duration kKeeperTimeout = 2s;
/// How long the end of a term is awaited. A successor or a suspension determines it.
constexpr Duration kTermEndTimeout = 1h;
constexpr size_t kMaxTextBytes = 1024;
constexpr std::array<std::string_view, 6> kWaitTypes = {"Client", "IO", "IPC", "Lock", "LWLock", "Timeout"};

struct ProcessUsage {
  double cpu_seconds = 0;
  uint64_t private_bytes = 0;
};

/// Includes the children that `pid` has reaped. Adds nothing if it has exited.
void add_process_usage(pid_t pid, ProcessUsage& usage) {
  // utime, stime, cutime and cstime, counted from the end of the process's name.
  constexpr size_t kFirstTimeIndex = 12;
  constexpr size_t kEndTimeIndex = 16;
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line);
  const std::vector<std::string> fields = absl::StrSplit(line.substr(line.rfind(')') + 1), ' ');
  for (size_t index = kFirstTimeIndex; index < std::min(kEndTimeIndex, fields.size()); ++index)
    usage.cpu_seconds +=
        std::strtod(fields[index].c_str(), nullptr) / static_cast<double>(sysconf(_SC_CLK_TCK));
  uint64_t mapped_count = 0;
  uint64_t resident_count = 0;
  uint64_t shared_count = 0;
  if (std::ifstream(fmt::format("/proc/{}/statm", pid)) >> mapped_count >> resident_count >> shared_count)
    usage.private_bytes += (resident_count - shared_count) * getpagesize();
}

ProcessUsage read_compute_usage(pid_t postmaster_pid) {
  ProcessUsage usage;
  // In this order, a child that exits meanwhile is not counted twice.
  add_process_usage(postmaster_pid, usage);
  for (const pid_t pid : list_child_processes(postmaster_pid)) add_process_usage(pid, usage);
  return usage;
}

std::string classify_wait(const std::string& wait_type) {
  if (wait_type.empty()) return "CPU";
  return std::ranges::count(kWaitTypes, wait_type) > 0 ? wait_type : "Other";
}

}  // namespace

UsageMeter::UsageMeter(node::Node& node) : node_(node), process_id_(generate_random_id()) {
  node.router->add_handler<proto::ListUsageRequest>(
      [this](const rpc::Responder& responder, proto::ListUsageRequest&& request, std::string_view) {
        responder.reply(list_usage(request.after_time_us()));
      });
  node.router->add_handler<proto::ListStatementCostsRequest>(
      [this](const rpc::Responder& responder, proto::ListStatementCostsRequest&& request, std::string_view) {
        const auto profile = profiles_.find(TimelineId(request.timeline()));
        responder.reply(profile == profiles_.end() ? proto::StatementCostList()
                                                   : profile->second.list_costs());
      });
}

void UsageMeter::record_status(const std::shared_ptr<const Compute>& compute,
                               const proto::ControlStatus& status) {
  std::shared_ptr<ComputeState>& state = computes_[compute->get_label()];
  const bool is_new = state == nullptr;
  if (is_new)
    state = std::make_shared<ComputeState>(
        ComputeState{.compute = compute,
                     .flush_lsn = compute->get_start_lsn(),
                     .term = compute->is_replica() ? 0 : compute->get_info().term()});
  state->tenant = compute->get_tenant();
  const TimePoint now = Clock::now();
  const proto::TenantRecord& tenant = *compute->get_tenant();
  const Duration duration = std::min(now - std::exchange(state->probe_time, now), kMaxSampleDuration);
  for (const proto::RunningStatement& statement : status.running_statements()) {
    const bool is_complete = statement.is_complete() && statement.text().size() <= kMaxTextBytes;
    profiles_[TimelineId(tenant.timeline())].add_sample(
        remove_invalid_utf8(normalize_statement(statement.text().substr(0, kMaxTextBytes), is_complete)),
        classify_wait(statement.wait_type()), duration, now);
  }
  count_wal(*state, Lsn(status.flush_lsn()));
  if (is_new || now >= state->measurement_time + kMeasurementInterval)
    spawn(node_.executor, measure_compute(compute, state));
}

void UsageMeter::record_stop(const Compute& compute, Lsn stop_lsn) {
  if (const auto entry = computes_.find(compute.get_label()); entry != computes_.end())
    count_wal(*entry->second, stop_lsn);
}

void UsageMeter::count_wal(ComputeState& state, Lsn end_lsn) {
  if (end_lsn <= state.flush_lsn) return;
  proto::ComputeUsage& usage = update_usage(*state.tenant);
  usage.set_wal_bytes(usage.wal_bytes() + (end_lsn - std::exchange(state.flush_lsn, end_lsn)));
}

Task<> UsageMeter::count_final_wal(std::shared_ptr<ComputeState> state) {
  const TimelineId timeline(state->tenant->timeline());
  const TimePoint deadline = Clock::now() + kTermEndTimeout;
  for (Duration delay = 500ms; Clock::now() < deadline; co_await sleep_for(std::exchange(delay, 2 * delay))) {
    const catalog::TenantPtr current = node_.catalog->find_tenant(timeline);
    const auto logs = co_await log_client::read_quorum_states(
        node_.client.get(), timeline, (current ? current : state->tenant)->keepers(), kKeeperTimeout);
    bool is_final = current == nullptr;
    for (const proto::LogState& log : logs.value_or(std::vector<proto::LogState>())) {
      const auto successor =
          std::ranges::upper_bound(log.history(), state->term, {}, &proto::TermStart::term);
      const bool has_ended = successor != log.history().end() && successor->start_lsn() <= log.commit_lsn();
      if (log.last_log_term() < state->term) continue;
      count_wal(*state, Lsn(has_ended ? successor->start_lsn() : log.commit_lsn()));
      is_final |= has_ended || log.writer().phase() == proto::Writer::SUSPENDED;
    }
    if (is_final) break;
  }
}

Task<> UsageMeter::measure_compute(std::shared_ptr<const Compute> compute,
                                   std::shared_ptr<ComputeState> state) {
  const TimePoint now = Clock::now();
  const double seconds = to_seconds(now - std::exchange(state->measurement_time, now));
  const pid_t pid = compute->get_pid();
  const ProcessUsage processes =
      co_await run_blocking(node_.blocking_executor, [pid] { return read_compute_usage(pid); });
  const double added_cpu_seconds = std::max(processes.cpu_seconds - state->cpu_seconds, 0.0);
  state->cpu_seconds += added_cpu_seconds;
  state->memory_bytes = compute->get_shared_buffers_bytes() + processes.private_bytes;
  proto::ComputeUsage& usage = update_usage(*compute->get_tenant());
  usage.set_compute_seconds(usage.compute_seconds() + seconds);
  usage.set_cpu_seconds(usage.cpu_seconds() + added_cpu_seconds);
  usage.set_memory_byte_seconds(usage.memory_byte_seconds() +
                                static_cast<double>(state->memory_bytes) * seconds);
}

proto::ComputeUsage& UsageMeter::update_usage(const proto::TenantRecord& tenant) {
  const int64_t time_us = get_unix_time_us();
  update_time_us_ = std::max(update_time_us_ + 1, time_us);
  proto::TenantUsage& usage =
      (*hours_[time_us * 1us / 1h].mutable_tenants())[catalog::get_tenant_id(tenant).value];
  usage.set_name(tenant.name());
  usage.set_project(tenant.project());
  usage.set_update_time_us(update_time_us_);
  return (*usage.mutable_computes())[process_id_];
}

proto::UsageList UsageMeter::list_usage(int64_t after_time_us) const {
  proto::UsageList list;
  list.set_time_us(update_time_us_);
  for (const auto& [hour, hourly_usage] : hours_) {
    for (const auto& [tenant_id, usage] : hourly_usage.tenants()) {
      if (usage.update_time_us() > after_time_us)
        (*(*list.mutable_hours())[hour].mutable_tenants())[tenant_id] = usage;
    }
  }
  return list;
}

void UsageMeter::expire_entries() {
  std::erase_if(computes_, [this](const auto& entry) {
    if (!entry.second->compute.expired()) return false;
    if (entry.second->term != 0) spawn(node_.executor, count_final_wal(entry.second));
    return true;
  });
  if (hours_.size() > kMaxHourCount) hours_.erase(hours_.begin());
  for (auto& [timeline, profile] : profiles_) profile.expire_periods(Clock::now());
  std::erase_if(profiles_, [](const auto& entry) { return entry.second.is_empty(); });
}

void UsageMeter::collect_metrics(metrics::Snapshot& snapshot) const {
  for (const auto& [label, state] : computes_) {
    const auto compute = state->compute.lock();
    if (!compute || !compute->get_end_cause().ok()) continue;
    const prometheus::Labels labels = {
        {"tenant", compute->get_tenant()->name()},
        {"project", compute->get_tenant()->project()},
        {"compute", compute->is_replica() ? label.substr(label.find(' ') + 1) : "primary"}};
    snapshot.add_counter("baton_compute_cpu_seconds_total", "CPU time of all processes", labels,
                         state->cpu_seconds);
    snapshot.add_gauge("baton_compute_memory_bytes", "Shared buffers and private memory", labels,
                       static_cast<double>(state->memory_bytes));
  }
}

}  // namespace baton::agent
