#include "log_client/stored_ends.h"

#include <algorithm>

#include "consensus/term_history.h"

namespace baton::log_client {
namespace {

/// An election may replace WAL beyond `commit_lsn`, so only the WAL up to it can contradict `end`.
bool contradicts_end(const proto::LogState& log, Lsn commit_lsn, const proto::CommittedPosition& end) {
  if (Lsn(end.lsn()) <= commit_lsn) return !contains_end(log, end);
  if (end.term() == 0 || commit_lsn <= Lsn(log.start_lsn())) return false;
  const proto::TermStart& entry = consensus::find_end_term(log.history(), commit_lsn);
  // A history forgets only terms whose WAL is archived, and the keeper compares that WAL itself.
  if (const proto::TermStart& stored = consensus::find_end_term(end.history(), commit_lsn);
      stored.term() != 0 && entry.term() != 0)
    return entry.term() != stored.term() || entry.nonce() != stored.nonce();
  return entry.term() > end.term() || (entry.term() == end.term() && entry.nonce() != end.nonce());
}

}  // namespace

void advance_position(proto::CommittedPosition& position, const proto::CommittedPosition& next) {
  if (next.term() == 0) return;
  // Data of earlier releases has no history.
  if (!next.history().empty() &&
      (next.lsn() > position.lsn() || (position.history().empty() && next.term() == position.term())))
    *position.mutable_history() = next.history();
  if (next.lsn() <= position.lsn()) return;
  if (next.history().empty() && next.term() != position.term()) position.clear_history();
  position.set_lsn(next.lsn());
  position.set_term(next.term());
  position.set_nonce(next.nonce());
}

bool contains_end(const proto::LogState& log, const proto::CommittedPosition& end) {
  if (end.lsn() <= log.start_lsn()) return true;
  if (end.lsn() > log.flush_lsn()) return false;
  if (end.term() == 0) return true;
  const proto::TermStart& entry = consensus::find_end_term(log.history(), Lsn(end.lsn()));
  // A compacted history has forgotten only terms below those that it lists.
  if (entry.term() == 0) return !consensus::is_compacted(log.history()) || end.term() < log.history(1).term();
  return entry.term() == end.term() && entry.nonce() == end.nonce();
}

Verdict compare_with_stores(const proto::LogState& log, const AwaitedNodes& stores,
                            const StoreReports& reports) {
  Verdict verdict = Verdict::make_current();
  for (const std::string& store : stores) {
    if (!reports.contains(store)) verdict.merge_verdict(Verdict::make_unknown({store}));
  }
  for (const auto& [store, report] : reports) {
    if (!std::ranges::all_of(report.ends(), [&](const auto& end) { return contains_end(log, end); }))
      return Verdict::make_behind();
  }
  return verdict;
}

std::optional<Lsn> find_fork_with_stores(const proto::LogState& log, const StoreReports& reports) {
  const Lsn commit_lsn(std::min(log.commit_lsn(), log.flush_lsn()));
  std::optional<Lsn> fork_lsn;
  for (const auto& [store, report] : reports) {
    for (const proto::CommittedPosition& end : report.ends()) {
      if (!contradicts_end(log, commit_lsn, end)) continue;
      fork_lsn = std::min(fork_lsn.value_or(consensus::kMaxLsn),
                          estimate_fork_lsn(log, std::min(Lsn(end.lsn()), commit_lsn)));
    }
  }
  return fork_lsn;
}

Lsn estimate_fork_lsn(const proto::LogState& log, Lsn lsn) {
  // The other history has started from a log that contained what this one had uploaded.
  const uint64_t fork_lsn =
      std::min(consensus::find_end_term(log.history(), lsn).start_lsn(), log.uploaded_lsn());
  return Lsn(std::max(fork_lsn, log.start_lsn()));
}

Lsn find_greatest_end(const StoreReports& reports) {
  uint64_t lsn = 0;
  for (const auto& [store, report] : reports) {
    for (const proto::CommittedPosition& end : report.ends()) lsn = std::max(lsn, end.lsn());
  }
  return Lsn(lsn);
}

}  // namespace baton::log_client
