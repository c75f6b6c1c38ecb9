#pragma once

#include <optional>
#include <random>
#include <string>
#include <vector>

#include "common/ids.h"
#include "common/units.h"
#include "consensus/quorum.h"
#include "consensus/term_check.h"

namespace baton::consensus {

/// Returns the READY writer that a quorum follows and does not report as silent, or null.
const proto::Writer* find_ready_writer(const QuorumView& view);

/// Returns the highest term that any keeper in `view` has promised.
Term get_highest_term(const QuorumView& view);

struct SwapPolicyOptions {
  /// Each rank waits this much longer before it replaces a silent writer.
  Duration rank_delay = 200ms;
  /// Limit on a start without progress; it doubles with each consecutive failure, up to 32 times this value.
  Duration start_timeout = 4s;
  /// Delay after a failed start. It exceeds the keepers' silence timeout, so that others can elect.
  Duration failure_backoff = 1500ms;
  /// How long a keeper stays in a higher term before the live writer is replaced to regain it.
  Duration higher_term_delay = 2s;
};

/// How a live primary's sessions are treated before it is replaced.
struct DrainOptions {
  /// How long open transactions get to end. With 0, the primary is fenced without a clean stop.
  Duration timeout{};
  /// The swap is abandoned instead of interrupting a session.
  bool is_optional = false;

  bool operator==(const DrainOptions&) const = default;
};

/// For swaps that an operator waits for, and for automatic moves.
inline constexpr DrainOptions kForcedDrain{.timeout = 5s};
inline constexpr DrainOptions kOptionalDrain{.timeout = 5s, .is_optional = true};
/// For a primary on a degraded machine. The timeout also bounds the rest of its clean stop.
inline constexpr DrainOptions kUrgentDrain{.timeout = 250ms};

/// Decides when one agent runs an election for one tenant. Its decisions affect only liveness: the
/// keepers refuse an election that would depose a live holder of a term above `replaces_term`.
class SwapPolicy {
 public:
  struct Decision {
    Term replaces_term;
    Duration start_timeout;
    std::string reason;
    /// The old writer may still be serving, so whatever needs no term is prepared before the election.
    bool is_planned = false;
    DrainOptions drain;
  };

  SwapPolicy(std::string agent_id, uint32_t seed, SwapPolicyOptions options = {})
      : agent_id_(std::move(agent_id)), options_(options), random_(seed) {}

  /// Best first. An agent that is not listed ignores silent writers.
  void set_candidates(std::vector<std::string> agent_ids) { candidates_ = std::move(agent_ids); }

  /// Asks, until `expiry`, for a READY writer in a term above `replaces_term`. Of several requests for one
  /// term, the most urgent `drain` applies.
  void request_primary(Term replaces_term, std::string reason, TimePoint expiry, DrainOptions drain = {});

  /// Call it after every event and at get_next_deadline. A decision starts an attempt; there is no
  /// further one until handle_start_success or handle_start_failure ends it.
  [[nodiscard]] std::optional<Decision> evaluate(const QuorumView& view, TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const { return next_deadline_; }

  void handle_start_success(Term term);
  /// `elected_term` is unset if the attempt did not win a term. `cause` is TermSequence::get_error.
  void handle_start_failure(std::optional<Term> elected_term, const Status& cause, TimePoint now);
  /// This agent's READY writer of `term` has ended, because of `cause` unless it was suspended.
  void handle_writer_end(Term term, const Status& cause);

 private:
  struct Demand {
    Term replaces_term;
    std::string reason;
    TimePoint expiry = TimePoint::max();
    DrainOptions drain;
  };
  struct Plan {
    TimePoint due_time;
    Demand demand;
  };

  void observe_keepers(const QuorumView& view, TimePoint now);
  [[nodiscard]] std::optional<Plan> make_plan(const QuorumView& view) const;
  [[nodiscard]] std::optional<Term> find_live_term(const QuorumView& view) const;
  [[nodiscard]] std::optional<size_t> get_rank(const QuorumView& view) const;

  std::string agent_id_;
  SwapPolicyOptions options_;
  std::minstd_rand random_;
  std::vector<std::string> candidates_;

  std::optional<Demand> request_;
  /// The last term of this agent that ended without a successor, so it needs no silence timeout.
  std::optional<Demand> failed_term_;
  std::optional<Term> running_term_;
  std::optional<TimePoint> silence_start_;
  std::optional<TimePoint> higher_term_start_;
  bool is_attempt_running_ = false;
  /// Consecutive failed attempts that won a term, and those that did not.
  uint32_t failure_count_ = 0;
  uint32_t unelected_count_ = 0;
  uint32_t lost_election_count_ = 0;
  TimePoint retry_time_ = TimePoint::min();
  Duration retry_jitter_{};
  TimePoint next_deadline_ = TimePoint::max();
};

}  // namespace baton::consensus
