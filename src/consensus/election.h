#pragma once

#include <absl/container/btree_map.h>

#include <string>
#include <vector>

#include "common/ids.h"
#include "common/units.h"
#include "consensus/quorum.h"

namespace baton::consensus {

/// A keeper that has promised this term has sealed its log: no candidate can exceed it, and none requests it.
inline constexpr Term kFinalTerm{UINT64_MAX};

inline bool is_sealed(const proto::LogState& state) { return Term(state.term()) == kFinalTerm; }

struct ElectionParameters {
  TimelineId timeline;
  proto::Configuration configuration;
  /// Random and used for one election only.
  uint64_t nonce = 0;
  /// The highest term that any keeper is known to have promised.
  Term known_term;
  /// A live holder of a term up to this one may be deposed.
  Term replaces_term;
  /// A history longer than twice this count is compacted to it. Every resume of a tenant adds a term.
  int retained_term_count = 32;
};

/// One attempt to win a term. A pre-vote comes first, so that an attempt that cannot succeed changes no
/// keeper and disturbs no writer. The vote then asks for one term per configuration. The owner enforces a
/// deadline.
class Election {
 public:
  enum class Phase { kPreVote, kVote, kWon, kLost };

  struct Request {
    proto::NodeAddress keeper;
    proto::VoteRequest message;
  };

  explicit Election(ElectionParameters parameters);

  /// Returns the requests to send now. Call it after every event and at get_next_deadline.
  [[nodiscard]] std::vector<Request> take_requests(TimePoint now);
  /// Replies may be lost, duplicated or reordered.
  void handle_reply(const Request& request, const proto::VoteReply& reply, TimePoint now);
  void handle_error(const Request& request, TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;

  [[nodiscard]] Phase get_phase() const { return phase_; }
  [[nodiscard]] Term get_term() const { return Term(request_.term()); }
  [[nodiscard]] const proto::Configuration& get_configuration() const { return view_.get_configuration(); }

  /// Requires kWon. The history is the donor's, followed by this term at the donor's flush_lsn.
  [[nodiscard]] proto::AttachRequest make_attach_request(const std::string& agent_id) const;

 private:
  enum class Answer { kNone, kGranted, kRefused, kOmitted };
  struct Voter {
    proto::NodeAddress keeper;
    Answer answer = Answer::kNone;
    TimePoint send_time = TimePoint::min();
  };

  [[nodiscard]] bool is_current(const Request& request) const;
  [[nodiscard]] bool has_granted(const std::string& keeper_id) const;
  /// A keeper whose vote excludes another granted vote is asked again, until it has released the exclusion.
  [[nodiscard]] bool has_final_answer(const std::string& keeper_id) const;
  [[nodiscard]] bool is_finished() const { return phase_ == Phase::kWon || phase_ == Phase::kLost; }
  /// Loses the election if the next term is not below kFinalTerm.
  void select_term_above(Term term);
  void start_round();
  void count_answers(TimePoint now);
  /// Requires a grant.
  [[nodiscard]] const proto::LogState& find_donor() const;
  /// Stops counting the votes of the keepers that alone have a tail which an earlier term failed to commit,
  /// if the others form a quorum. Returns false if they still may.
  bool try_omit_stalled_donors();

  int retained_term_count_;
  Phase phase_ = Phase::kPreVote;
  proto::VoteRequest request_;
  /// Holds, for each voter that answered in this round, the state that came with its answer.
  QuorumView view_;
  absl::btree_map<std::string, Voter> voters_;
  /// When the vote stops waiting for the keepers that have not answered.
  TimePoint decision_time_ = TimePoint::max();
};

}  // namespace baton::consensus
