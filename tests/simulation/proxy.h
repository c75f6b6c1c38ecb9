#pragma once

#include "consensus/term_check.h"
#include "simulation/agent.h"
#include "simulation/session_driver.h"

namespace baton::simulation {

/// Sends reads through a production TermCheck to every primary that it has seen, until that is fenced,
/// and asks an agent for a primary while it knows no live one. Its client sessions use any of those
/// primaries.
class Proxy : public Process, private KeeperStreams, private consensus::TermCheck::Output {
 public:
  /// `agents` has the current agent of each machine. The proxy never learns a later catalog version
  /// than `configuration` unless update_configuration is called.
  Proxy(World& world, size_t machine_index, const std::vector<Agent*>& agents,
        proto::Configuration configuration);

  void update_configuration(const proto::Configuration& configuration) { configuration_ = configuration; }
  /// Returns when the latest released read began.
  [[nodiscard]] TimePoint get_released_read_time() const { return released_read_time_; }

 private:
  struct Read {
    uint64_t ticket = 0;
    Term start_term;
    TimePoint start_time;
  };
  struct Link {
    Compute* compute = nullptr;
    bool is_lost = false;
    consensus::TermCheck::Primary* primary = nullptr;
    std::deque<Read> held_reads;
  };

  bool is_keeper_needed(const std::string& keeper_id) override;
  void handle_connect(const std::string& keeper_id) override;
  void handle_message(const std::string& keeper_id, const Message& message) override;
  void handle_disconnect(const std::string& keeper_id) override;
  void send_watch(const std::string& keeper_id, const proto::WatchLogsRequest& request) override;
  void send_ping(const std::string& keeper_id, const proto::Ping& ping) override;
  void report_progress(const consensus::TermCheck::Primary& primary) override;

  void run_reads();
  void run_discovery();
  void update_links();
  void poll_term_check();

  const std::vector<Agent*>& agents_;
  proto::Configuration configuration_;
  consensus::TermCheck term_check_;
  Timer timer_;
  std::map<Term, Link> links_;
  std::deque<SessionDriver> sessions_;
  TimePoint released_read_time_;
};

}  // namespace baton::simulation
