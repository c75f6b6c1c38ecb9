#pragma once

#include "consensus/swap_policy.h"
#include "simulation/term_driver.h"

namespace baton::simulation {

/// Watches the log with a production WatchTable and starts the terms that a production SwapPolicy decides.
class Agent : public Process, private KeeperStreams {
 public:
  static constexpr size_t kCount = 3;

  /// Runs on the machine World::kKeeperCount + `index`.
  Agent(World& world, size_t index, const proto::Configuration& configuration);

  /// These are messages, which a paused agent handles when it resumes.
  void request_primary(Term replaces_term);
  void request_suspension();
  void update_configuration(const proto::Configuration& configuration);
  /// Ends the agent and its computes.
  void crash();

  [[nodiscard]] std::vector<Compute*> list_computes();
  /// Returns the compute that accepts connections, or null.
  [[nodiscard]] Compute* find_primary();

 private:
  bool is_keeper_needed(const std::string& keeper_id) override;
  void handle_connect(const std::string& keeper_id) override;
  void handle_message(const std::string& keeper_id, const Message& message) override;
  void handle_disconnect(const std::string& keeper_id) override;

  void run_probes();
  void schedule_reconcile() { timer_.set_deadline(world_.get_time()); }
  void reconcile();
  void collect_starting_term();
  void collect_running_term();
  [[nodiscard]] const consensus::QuorumView& get_view() const { return *table_.find_view(kTimeline); }

  std::string id_;
  consensus::WatchTable table_;
  consensus::SwapPolicy policy_;
  Timer timer_;
  std::list<TermDriver> terms_;
  TermDriver* starting_ = nullptr;
  TermDriver* running_ = nullptr;
};

}  // namespace baton::simulation
