#pragma once

#include <optional>

#include "consensus/term_history.h"
#include "protocol/keeper_peer.pb.h"

/// A fork is a position at which two histories have both committed WAL, and different WAL. The protocol
/// produces none; it takes keepers that lost acknowledged data without a trace.
namespace baton::consensus {

/// Returns the term that wrote the byte at `lsn`, or 0 if the history has forgotten it.
[[nodiscard]] Term find_writer_term(const TermHistory& history, Lsn lsn);

/// Returns the first fork of two keepers' logs, each of which is committed up to `commit_lsn`.
[[nodiscard]] std::optional<Lsn> find_fork(const proto::LogMetadata& left, const proto::LogMetadata& right,
                                           Lsn commit_lsn);

/// Returns the fork between a log and a reader whose last byte, before `read_lsn`, is of `read_term`. If the
/// log lacks that term, the fork can be earlier.
[[nodiscard]] std::optional<Lsn> find_reader_fork(const TermHistory& history, Lsn commit_lsn, Term read_term,
                                                  Lsn read_lsn);

}  // namespace baton::consensus
