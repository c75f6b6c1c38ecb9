#include "simulation/schedule.h"

#include <unistd.h>

#include <csignal>

#include "simulation/fault_injector.h"
#include "simulation/lasting_faults.h"
#include "simulation/quorum_invariants.h"

namespace baton::simulation {
namespace {

/// The limit of P4.
constexpr Duration kRecoveryTimeout = 10s;
constexpr Duration kRepairTimeout = 30s;
constexpr Duration kPollInterval = 20ms;

thread_local std::string abort_message;

void print_abort_message(int /*signal_number*/) {
  std::ignore = write(STDERR_FILENO, abort_message.data(), abort_message.size());
}

class Schedule {
 public:
  explicit Schedule(uint64_t seed) : world_(seed), nodes_(world_) {}

  ScheduleResult run(Duration fault_duration) {
    world_.handle_election_event = [] {};
    run_quorum_checks();
    const bool has_single_target = world_.pick_event(16);
    if (has_single_target) {
      wait_for_primary();
      // Lets the other agents see the primary, which ends their requests for one.
      world_.run_for(500ms);
    }
    const Term initial_term = world_.checker.get_latest_term();
    FaultInjector injector(world_, nodes_, world_.get_time() + fault_duration,
                           has_single_target ? &world_.hosts[world_.pick_index(3)] : nullptr);
    run_operator(injector.get_disks());
    std::ignore = world_.run_until([&] { return has_failed(); }, fault_duration);
    world_.record_event("end_of_faults");
    Duration recovery_time{};
    if (injector.has_lost_majority()) {
      world_.run_for(4s);
    } else {
      recovery_time = wait_for_primary();
      check_repair();
      for (NeighborLog& log : nodes_.neighbor_logs)
        wait_until("a further log did not commit and serve its WAL", kRepairTimeout,
                   [&] { return log.check_repair(); });
      wait_until("the lost keeper did not update the witness", kRepairTimeout,
                 [&] { return injector.is_witness_updated(); });
    }
    has_operator_ = false;
    if (has_single_target) check_term_unchanged(initial_term);
    if (!has_failed() && !injector.has_lost_majority()) {
      if (world_.pick_event(4)) {
        run_lasting_fault(injector.get_disks());
      } else if (!injector.get_disks().has_corrupt_disk() && world_.pick_event(16)) {
        run_relocation_fault(injector.get_disks());
      }
    }
    if (has_failed()) log_keeper_states();
    return {world_.checker.get_violation(), world_.trace_hash ^ world_.random(), world_.counters,
            recovery_time};
  }

 private:
  [[nodiscard]] bool has_failed() const { return !world_.checker.get_violation().empty(); }

  void run_quorum_checks() {
    check_quorums(world_);
    world_.schedule(keeper::kTickInterval, [this] { run_quorum_checks(); });
  }

  void run_operator(DiskFaults& disks) {
    if (!has_operator_) return;
    disks.confirm_intact_disks();
    world_.schedule(world_.pick_duration(200ms, 3s), [this, &disks] { run_operator(disks); });
  }

  void wait_until(std::string_view description, Duration timeout, const std::function<bool()>& predicate) {
    const TimePoint deadline = world_.get_time() + timeout;
    while (!has_failed() && !predicate()) {
      if (world_.get_time() >= deadline) {
        world_.checker.report_violation(
            fmt::format("liveness: {} within {} s", description, to_seconds(timeout)));
      }
      world_.run_for(kPollInterval);
    }
  }

  /// Returns the time until the only compute had committed a new write and a proxy had released a new read.
  Duration wait_for_primary() {
    const TimePoint start_time = world_.get_time();
    const Compute* tested_compute = nullptr;
    Lsn tested_lsn;
    wait_until("no single primary served writes and reads", kRecoveryTimeout, [&] {
      const std::vector<Compute*> computes = nodes_.list_computes();
      if (computes.size() != 1 || std::ranges::none_of(nodes_.agents, &Agent::find_primary)) return false;
      if (std::exchange(tested_compute, computes[0]) != computes[0]) {
        tested_lsn = computes[0]->get_proposer().get_end_lsn();
        computes[0]->write_frame();
      }
      return computes[0]->get_proposer().get_commit_lsn() > tested_lsn &&
             std::ranges::all_of(nodes_.proxies, [&](const Proxy* proxy) {
               return proxy->get_released_read_time() >= start_time;
             });
    });
    return world_.get_time() - start_time;
  }

  /// Every member recovers and serves the whole committed log, which also reaches the archive.
  void check_repair() {
    const Lsn commit_lsn = world_.checker.get_commit_lsn();
    wait_until("the membership change did not finish", kRepairTimeout,
               [&] { return !world_.get_tenant().has_keeper_change(); });
    for (const proto::NodeAddress& member : world_.get_tenant().keepers().members()) {
      SimulatedHost& host = world_.find_host(member.id());
      Reader& reader = nodes_.add_reader(member.id());
      wait_until(member.id() + " did not recover and serve the committed log", kRepairTimeout, [&] {
        return reader.get_read_lsn() >= commit_lsn && host.is_running() && !host.get_keeper().is_recovering();
      });
      reader.kill();
    }
    Lsn uploaded_lsn;
    proto::UploadLogRequest request;
    request.set_timeline(kTimeline.value);
    request.set_lsn(commit_lsn.value);
    wait_until("the committed log was not uploaded", kRepairTimeout, [&] {
      const auto& members = world_.get_tenant().keepers().members();
      const size_t index = world_.find_host(members[static_cast<int>(world_.pick_index(members.size()))].id())
                               .get_machine_index();
      const auto state = world_.call(index, &Keeper::handle_upload_log, request);
      if (state.ok()) uploaded_lsn = Lsn(state->uploaded_lsn());
      return uploaded_lsn >= commit_lsn;
    });
    if (!has_failed()) world_.checker.check_archive(world_.object_store, uploaded_lsn);
  }

  void run_lasting_fault(DiskFaults& disks) {
    wait_for_primary();
    const uint64_t kind = world_.pick_index(7);
    if (kind == 0) {
      lasting_faults_.change_members_beside_skipping_keeper();
      wait_until("the membership change did not finish during an object storage outage", kRepairTimeout,
                 [&] { return !world_.get_tenant().has_keeper_change(); });
      lasting_faults_.check_copy_count();
    } else if (kind == 1) {
      lasting_faults_.fill_disks();
      world_.object_store->has_outage = false;
    } else if (kind == 2 && !disks.has_corrupt_disk()) {
      lasting_faults_.reboot_beside_dead_keeper();
    } else if (kind == 3 && !disks.has_corrupt_disk()) {
      lasting_faults_.lose_disk_around_exclusion();
    } else if (kind == 4 && !disks.has_corrupt_disk()) {
      lasting_faults_.damage_vote(disks);
    } else {
      lasting_faults_.crash_compute_beside_faulty_donor();
    }
    wait_for_primary();
  }

  void run_relocation_fault(DiskFaults& disks) {
    wait_for_primary();
    lasting_faults_.damage_wal_after_relocation(disks);
    wait_for_primary();
    world_.object_store->has_outage = false;
    check_repair();
  }

  void check_term_unchanged(Term initial_term) {
    world_.record_event("single_keeper_schedule");
    if (world_.checker.get_latest_term() == initial_term) return;
    world_.checker.report_violation("liveness: faults of one keeper caused a swap");
  }

  void log_keeper_states() {
    if (!spdlog::should_log(spdlog::level::debug)) return;
    for (SimulatedHost& host : world_.hosts) {
      if (!host.is_running()) continue;
      spdlog::debug("{}: recovering={}", host.get_id(), host.get_keeper().is_recovering());
      for (const auto& [timeline, log] : host.get_keeper().get_logs()) {
        spdlog::debug("  active={} silent={} flush_lsn={} readable_lsn={} uploaded_lsn={} {}",
                      log->is_active(), log->is_writer_silent, log->flush_lsn, log->readable_lsn,
                      log->uploaded_lsn, log->acceptor.get_metadata().ShortDebugString());
      }
    }
  }

  World world_;
  Nodes nodes_;
  LastingFaults lasting_faults_{world_, nodes_};
  bool has_operator_ = true;
};

}  // namespace

ScheduleResult run_schedule(uint64_t seed, Duration fault_duration) {
  abort_message = fmt::format("seed {} with {} s of faults: aborted\n", seed, to_seconds(fault_duration));
  std::ignore = std::signal(SIGABRT, print_abort_message);
  return Schedule(seed).run(fault_duration);
}

}  // namespace baton::simulation
