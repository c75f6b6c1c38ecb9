#pragma once

#include <set>

#include "simulation/world.h"

namespace baton::simulation {

/// Damages keeper disks, and holds the simulation's assumption about them (README.md).
class DiskFaults {
 public:
  /// In most schedules a fault is skipped while another keeper is lost. The others may lose a majority, but
  /// only in ways that are evident: empty disks, and with a reachable witness whatever it can detect.
  explicit DiskFaults(World& world)
      : world_(world),
        may_lose_majority_(world.pick_event(16)),
        needs_witness_(may_lose_majority_ && world.pick_event(2)) {}

  void take_snapshot(SimulatedHost& host) {
    snapshots_.insert_or_assign(host.get_machine_index(), Snapshot{host.storage, is_corrupt(host)});
  }
  /// These two leave the keeper stopped if they have an effect.
  void wipe_disk(SimulatedHost& host);
  void restore_snapshot(SimulatedHost& host);
  /// Flips a bit or overwrites sectors, without telling a running keeper; or stops it and removes a segment.
  void corrupt_journal(SimulatedHost& host);
  /// Acts as an operator: confirms the disk of each keeper that has lost nothing and awaits the lost one.
  void confirm_intact_disks();
  /// Records damage that the caller has caused, which allows the keeper of `host` to exit.
  void mark_corrupt(SimulatedHost& host) { corrupt_hosts_.insert(&host); }

  [[nodiscard]] bool is_corrupt(const SimulatedHost& host) const { return corrupt_hosts_.contains(&host); }
  [[nodiscard]] bool has_corrupt_disk() const { return !corrupt_hosts_.empty(); }
  /// Whether the schedule must have no outage of the witness.
  [[nodiscard]] bool needs_witness() const { return needs_witness_; }
  /// Whether two keepers were lost at the same time, after which the log may refuse writes forever.
  [[nodiscard]] bool has_lost_majority() const { return has_lost_majority_; }
  /// Whether the witness has the current incarnation of the last lost keeper. Until then has_recovered can
  /// prevent further losses.
  [[nodiscard]] bool is_witness_updated() const;

 private:
  struct Snapshot {
    keeper::MemoryStorage storage;
    bool is_corrupt = false;
  };

  /// Returns whether `host` may be damaged, and then records it as lost.
  bool begin_loss(SimulatedHost& host);
  [[nodiscard]] bool allows_rollback(bool is_detectable) const {
    return !may_lose_majority_ || (needs_witness_ && is_detectable);
  }
  bool has_recovered(SimulatedHost& host);
  static bool has_recovered_log(SimulatedHost& host, const proto::TenantRecord& tenant);
  /// Returns the name of the fault, or nothing if the journal is empty at the chosen position.
  std::optional<std::string_view> damage_segment(keeper::MemoryStorage& storage,
                                                 const keeper::JournalTail& tail);

  World& world_;
  bool may_lose_majority_;
  bool needs_witness_;
  bool has_lost_majority_ = false;
  SimulatedHost* lost_host_ = nullptr;
  /// Corruption can stay latent, so these keepers are treated as lost until their disk is wiped.
  std::set<const SimulatedHost*> corrupt_hosts_;
  std::map<size_t, Snapshot> snapshots_;
};

}  // namespace baton::simulation
