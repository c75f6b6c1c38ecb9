#pragma once

#include <list>

#include "consensus/term_sequence.h"
#include "simulation/compute.h"

namespace baton::simulation {

/// Drives a production TermSequence in an agent's process, and owns the term's compute.
class TermDriver {
 public:
  /// `handle_phase_change` must not call back before it returns.
  TermDriver(Process& agent, consensus::TermSequence sequence, std::function<void()> handle_phase_change);

  void abandon(Status cause);
  /// Does nothing unless is_serving holds.
  void suspend();

  [[nodiscard]] const consensus::TermSequence& get_sequence() const { return sequence_; }
  [[nodiscard]] std::optional<Term> get_term() const;
  [[nodiscard]] bool was_ready() const { return was_ready_; }
  [[nodiscard]] bool is_serving() const { return sequence_.get_phase() == Phase::kReady; }
  /// Returns null unless the compute is running.
  [[nodiscard]] Compute* find_compute() { return compute_ && compute_->is_running() ? &*compute_ : nullptr; }

 private:
  using Phase = consensus::TermSequence::Phase;

  void poll_sequence();
  void relay_tail(const consensus::TermSequence::TailFetch& fetch);
  void send_vote(const consensus::Election::Request& request);
  void enter_phase();
  void wait_for_archive();
  void start_compute();

  World& world_;
  Process& agent_;
  consensus::TermSequence sequence_;
  std::function<void()> handle_phase_change_;
  Phase entered_phase_ = Phase::kElecting;
  bool was_ready_ = false;
  Timer timer_;
  /// One for the start and one for a suspension.
  std::list<ProposerDriver> drivers_;
  std::optional<Compute> compute_;
};

}  // namespace baton::simulation
