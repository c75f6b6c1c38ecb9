#pragma once

#include "simulation/candidate.h"
#include "simulation/disk_faults.h"
#include "simulation/nodes.h"

namespace baton::simulation {

/// Sequences of faults with random targets and timing, which independent faults would take millions of
/// schedules to form. Each is over after `duration`.
class CompoundFaults {
 public:
  CompoundFaults(World& world, Nodes& nodes, DiskFaults& disks)
      : world_(world), nodes_(nodes), disks_(disks) {}

  /// Two keepers commit without the third. One of them loses data, and restarts with the third.
  void lose_data_beside_lagging_keeper(Duration duration);
  /// One keeper after the other is down and excluded, while a further one reboots or loses data.
  void rotate_dead_keeper(Duration duration);
  /// A keeper runs on an empty disk and commits without a second keeper. Its first disk then returns.
  void return_replaced_disk(Duration duration);
  /// One keeper gets a long uncommitted tail, and another the history of a later term without that tail.
  void create_rival_tails(Duration duration);
  /// One keeper keeps a long uncommitted tail while the others commit in a later term, and then votes.
  void elect_with_outdated_tail(Duration duration);
  /// A keeper loses its disk after its vote, and recovers before the candidate reaches another keeper.
  void lose_vote_during_election(Duration duration);
  /// Two candidates ask different keepers for the same term during a membership change.
  void split_votes_during_membership_change(Duration duration);

 private:
  /// Reboots the keeper, with its disk, an empty one or an older copy.
  void reboot_keeper(SimulatedHost& host);
  void request_swap();
  void write_frames(int frame_count);
  void block_agents(const SimulatedHost& host, Duration duration);

  World& world_;
  Nodes& nodes_;
  DiskFaults& disks_;
  std::list<Candidate> candidates_;
};

}  // namespace baton::simulation
