#pragma once

#include <list>

#include "keeper/testing/simulated_writer.h"
#include "simulation/disk_faults.h"
#include "simulation/nodes.h"

namespace baton::simulation {

/// Faults that begin in a repaired cluster with a primary, and outlast the wait for its recovery.
class LastingFaults {
 public:
  /// Exceeds the limit of P4.
  static constexpr Duration kDuration = 11s;

  LastingFaults(World& world, Nodes& nodes) : world_(world), nodes_(nodes) {}

  /// One keeper gets the longest tail and the compute crashes. Around the election, that keeper freezes,
  /// loses links in one direction, or runs out of space, for kDuration.
  void crash_compute_beside_faulty_donor();
  /// Object storage fails and the writer fills every member's disk. The compute may crash then.
  void fill_disks();
  /// A member stays down. A second one then reboots, with its disk, an older copy or an empty one.
  void reboot_beside_dead_keeper();
  /// A member loses its disk just after its exclusion was certified, or after it may have been released. The
  /// only other copy of its last commits is down for a while.
  void lose_disk_around_exclusion();
  /// Two members elect a term without the third. Damage hides the vote of one, and the other is down for a
  /// while.
  void damage_vote(DiskFaults& disks);
  /// Object storage fails, one member skips WAL that it copies slowly, and a membership change begins.
  void change_members_beside_skipping_keeper();
  /// Reports a violation unless a majority of the members can serve all WAL that preceded that change.
  void check_copy_count();
  /// Object storage fails, and two members relocate the WAL of an idle log. Both then lose power, and each
  /// gets a flipped bit in different WAL of the main log. Requires disks without earlier damage.
  void damage_wal_after_relocation(DiskFaults& disks);

 private:
  SimulatedHost& pick_member();
  void block_computes(const SimulatedHost& host, Duration duration);
  void write_wal(uint64_t size_bytes);
  /// Commits `size_bytes` to the idle log in a new term, and then stops its writer.
  void write_idle_log(const proto::Configuration& configuration, uint64_t size_bytes);
  /// Writes small frames, which leave most of each segment unused, until `predicate` holds or `timeout` ends.
  bool write_small_frames(Duration timeout, const std::function<bool()>& predicate);
  void crash_compute();
  void block_links(size_t machine_index, bool is_outgoing, size_t end_index, Duration duration);

  World& world_;
  Nodes& nodes_;
  Lsn change_lsn_;
  std::list<keeper::SimulatedWriter> idle_writers_;
};

}  // namespace baton::simulation
