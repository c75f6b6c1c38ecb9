#pragma once

#include <deque>

#include "consensus/proposer.h"
#include "simulation/keeper_streams.h"

namespace baton::simulation {

/// Exchanges the messages of a production Proposer, and reports its commits to the checker.
class ProposerDriver : public KeeperStreams {
 public:
  /// `handle_event` runs after each input of `proposer`, and calls send_messages.
  ProposerDriver(Process& process, consensus::Proposer& proposer, bool is_agent,
                 std::function<void()> handle_event);

  void send_messages();

 private:
  bool is_keeper_needed(const std::string& keeper_id) override;
  void handle_connect(const std::string& keeper_id) override;
  void handle_message(const std::string& keeper_id, const Message& message) override;
  void handle_disconnect(const std::string& keeper_id) override;

  void send_attach(size_t index, Stream& stream, const proto::AttachRequest& request);
  void finish_event();
  [[nodiscard]] size_t find_index(const std::string& keeper_id) const;

  World& world_;
  consensus::Proposer& proposer_;
  bool is_agent_;
  std::function<void()> handle_event_;
};

/// The PostgreSQL instance of one term. It writes frames at random times and exits when it is fenced.
class Compute : public Process {
 public:
  Compute(World& world, size_t machine_index, const proto::AttachRequest& attach, Lsn start_lsn,
          std::function<void()> handle_exit);

  void write_frame();
  /// Appends a frame and returns its end. Call it in this process.
  Lsn append_wal(uint64_t size_bytes);
  void update_configuration(const proto::Configuration& configuration);
  /// Ends the process and tells its agent.
  void crash();

  [[nodiscard]] const consensus::Proposer& get_proposer() const { return proposer_; }

 private:
  void run_workload();
  void poll_proposer();

  consensus::Proposer proposer_;
  ProposerDriver driver_;
  Timer timer_;
  std::function<void()> handle_exit_;
  /// Committed WAL that the compute can still resend.
  uint64_t retained_bytes_;
  /// Frame ends that are not yet below the retained position.
  std::deque<Lsn> frame_ends_;
};

}  // namespace baton::simulation
