#pragma once

#include <absl/container/flat_hash_set.h>

#include "protocol/keeper.pb.h"
#include "proxy/outcome/term_outcome.h"
#include "rpc/client.h"

namespace baton::proxy {

struct OutcomeQuery {
  TimelineId timeline;
  /// Any configuration of the log. The keepers report a newer one.
  proto::Configuration configuration;
  /// The term whose compute was sent the requests.
  Term term;
  /// The least value that TermCheck::Primary::get_commit_lsn had when one of the requests was first sent to
  /// that compute. 0 stands for the start of the term.
  Lsn start_lsn;
  /// Set if the term continues: a position on a quorum, above every record of the sessions. The resolver then
  /// waits for no later term, and returns this position as the end.
  std::optional<Lsn> end_lsn;
  absl::flat_hash_set<uint64_t> session_keys;
  /// Keepers in this zone are read first.
  std::string zone;
  TimePoint deadline;
};

/// Waits until the history of a term above `query.term` is committed, and then reads the request records of
/// `query.term` from the keepers. It starts no election. It runs on the event loop of `client`.
///
/// Any error leaves the outcomes unknown: DeadlineExceeded if the term was not replaced or its WAL could not
/// be read by `query.deadline`, and OutOfRange if the history no longer has the term or the WAL is too long.
Task<StatusOr<TermOutcome>> resolve_term_outcome(rpc::Client* client, OutcomeQuery query);

}  // namespace baton::proxy
