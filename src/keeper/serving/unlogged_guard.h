#pragma once

#include "common/ids.h"
#include "common/units.h"
#include "protocol/keeper.pb.h"

namespace baton::keeper {

/// Orders the commit of a tenant's first unlogged relation and an election that assumes that there is none.
/// Invariant: a keeper admits only the first of the two, so at most one reaches a quorum.
///
/// The pre-vote already decides, because a vote that only a minority grants also ends the writer's term.
class UnloggedGuard {
 public:
  /// Exceeds the time from a pre-vote to its vote.
  static constexpr Duration kReservationDuration = 3s;

  /// Returns whether the WAL of `append` may be accepted. Otherwise the writer resends it later.
  bool admit_append(const proto::Append& append, TimePoint now) {
    const Lsn creation_lsn(append.unlogged_creation_lsn());
    if (now < reservation_expiry_ && Term(append.term()) < candidate_term_ && creation_lsn > checked_lsn_)
      return false;
    creation_lsn_ = creation_lsn;
    return true;
  }

  /// Returns whether `request`, which the acceptor would grant, may depose a live writer.
  bool admit_vote(const proto::VoteRequest& request, TimePoint now) {
    const Lsn checked_lsn(request.no_unlogged_relations_lsn());
    if (checked_lsn == Lsn()) return true;
    if (creation_lsn_ > checked_lsn) return false;
    checked_lsn_ = checked_lsn;
    candidate_term_ = Term(request.term());
    reservation_expiry_ = now + kReservationDuration;
    return true;
  }

 private:
  Lsn creation_lsn_;
  Lsn checked_lsn_;
  Term candidate_term_;
  TimePoint reservation_expiry_;
};

}  // namespace baton::keeper
