#pragma once

#include "consensus/membership.h"
#include "simulation/world.h"

namespace baton::simulation {

/// Continues the membership change that the catalog describes, with production MembershipSteps. Several
/// controllers can run at once, as after the pause of a leader.
class Controller : public Process {
 public:
  Controller(World& world, size_t machine_index);

  /// Begins a change to random keepers, or sometimes aborts the one in progress.
  static void request_change(World& world);

 private:
  /// Stores `next` if the catalog is available and has its predecessor.
  static void store_configuration(World& world, const proto::Configuration& next);
  void run_round();
  void send_request(const std::string& keeper_id, const std::shared_ptr<consensus::MembershipStep>& step);
  void finish_step();

  /// The record from which step_ was made.
  proto::TenantRecord tenant_;
  std::shared_ptr<consensus::MembershipStep> step_;
};

}  // namespace baton::simulation
