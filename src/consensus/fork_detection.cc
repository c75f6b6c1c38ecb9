#include "consensus/fork_detection.h"

#include <algorithm>

namespace baton::consensus {
namespace {

bool have_rival_writers(const proto::LogMetadata& left, const proto::LogMetadata& right) {
  const auto has_known_writer = [&](const proto::LogMetadata& log) {
    return log.term() == left.term() && get_last_term(log.history()) == Term(log.term()) && log.nonce() != 0;
  };
  return has_known_writer(left) && has_known_writer(right) && left.nonce() != right.nonce();
}

}  // namespace

Term find_writer_term(const TermHistory& history, Lsn lsn) {
  return get_log_position(history, lsn).last_log_term;
}

std::optional<Lsn> find_fork(const proto::LogMetadata& left, const proto::LogMetadata& right,
                             Lsn commit_lsn) {
  Lsn fork_lsn = have_rival_writers(left, right) ? Lsn(left.history().rbegin()->start_lsn()) : kMaxLsn;
  for (const TermHistory* history : {&left.history(), &right.history()}) {
    for (const proto::TermStart& entry : *history) {
      const Lsn lsn(entry.start_lsn());
      const Term left_term = find_writer_term(left.history(), lsn);
      const Term right_term = find_writer_term(right.history(), lsn);
      if (left_term != right_term && left_term != Term() && right_term != Term())
        fork_lsn = std::min(fork_lsn, lsn);
    }
  }
  return fork_lsn < commit_lsn ? std::optional(fork_lsn) : std::nullopt;
}

std::optional<Lsn> find_reader_fork(const TermHistory& history, Lsn commit_lsn, Term read_term,
                                    Lsn read_lsn) {
  if (read_term == Term() || read_term >= get_last_term(history)) return std::nullopt;
  // Terms never decrease along one log.
  const Lsn lsn(std::ranges::upper_bound(history, read_term.value, {}, &proto::TermStart::term)->start_lsn());
  return lsn < std::min(commit_lsn, read_lsn) ? std::optional(lsn) : std::nullopt;
}

}  // namespace baton::consensus
