#pragma once

#include <set>

#include "consensus/election.h"
#include "simulation/world.h"

namespace baton::simulation {

/// An agent that dies right after its election, and that reaches some keepers sooner than others. Random
/// partitions of the regular agents produce such terms too rarely.
class Candidate : public Process {
 public:
  struct Plan {
    /// The keepers that get its vote requests at once. The others get them late.
    std::set<std::string> voter_ids;
    /// The only keeper that gets its history; empty for none.
    std::string attached_keeper_id;
    Duration lifetime{};
  };

  Candidate(World& world, Plan plan);

 private:
  void run_election();
  void send_vote(const consensus::Election::Request& request);
  void finish_election();

  Plan plan_;
  consensus::Election election_;
  Timer timer_;
};

}  // namespace baton::simulation
