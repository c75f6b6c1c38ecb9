#pragma once

#include <compare>
#include <cstdint>
#include <optional>

#include "common/ids.h"
#include "protocol/keeper.pb.h"

namespace baton::consensus {

/// The terms of a log in increasing order, each with the position of its first byte. Only the winner of
/// an election makes a history, so its last term identifies it. A compacted history begins with an entry
/// of term 0, which stands for committed WAL of forgotten terms.
using TermHistory = google::protobuf::RepeatedPtrField<proto::TermStart>;

inline constexpr Lsn kMaxLsn{UINT64_MAX};

/// Orders logs: a log contains everything that is committed in a log with a lower position.
struct LogPosition {
  Term last_log_term;
  Lsn flush_lsn;

  friend auto operator<=>(const LogPosition&, const LogPosition&) = default;
};

/// Returns InvalidArgument unless `history` is not empty, its terms increase and its positions do not
/// decrease.
Status validate_history(const TermHistory& history);

/// Drops the entries of terms without WAL, and all but the last `retained_count` of those that have WAL
/// below `commit_lsn`. That position must be committed in this history.
///
/// Some retained term has a committed byte, so a quorum has reached the start of that term or a later one,
/// and outranks in every election each log that ends in the forgotten range.
void compact_history(TermHistory& history, Lsn commit_lsn, int retained_count);
bool is_compacted(const TermHistory& history);

/// Returns 0 for an empty history.
Term get_last_term(const TermHistory& history);

/// Returns the position of a log that follows `history` and ends at `flush_lsn`.
LogPosition get_log_position(const TermHistory& history, Lsn flush_lsn);

/// Returns the entry of the term that wrote the byte before `end_lsn`. Its term is 0 if that is not known.
const proto::TermStart& find_end_term(const TermHistory& history, Lsn end_lsn);

/// Returns the position up to which logs that follow the two histories have the same bytes: kMaxLsn for
/// equal histories, and 0 without a common term.
Lsn find_divergence_lsn(const TermHistory& left, const TermHistory& right);

struct TermExtent {
  Lsn start_lsn;
  Lsn end_lsn;

  bool operator==(const TermExtent&) const = default;
};

/// Returns the WAL of `term` that every future log contains, or nullopt while an election can still change
/// it. `commit_lsn` is committed in `history`. Returns OutOfRange if the committed history does not list the
/// term.
StatusOr<std::optional<TermExtent>> find_final_extent(const TermHistory& history, Lsn commit_lsn, Term term);

}  // namespace baton::consensus
