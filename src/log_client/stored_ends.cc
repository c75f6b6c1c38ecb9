#include "log_client/stored_ends.h"

#include <algorithm>

#include "consensus/term_history.h"

namespace baton::log_client {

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
  std::optional<Lsn> fork_lsn;
  for (const auto& [store, report] : reports) {
    for (const proto::CommittedPosition& end : report.ends()) {
      // An election may replace WAL beyond commit_lsn.
      if (end.lsn() > std::min(log.commit_lsn(), log.flush_lsn()) || contains_end(log, end)) continue;
      // The other history has started from a log that contained what this one had uploaded.
      const Lsn lsn(
          std::min(consensus::find_end_term(log.history(), Lsn(end.lsn())).start_lsn(), log.uploaded_lsn()));
      fork_lsn = std::min(fork_lsn.value_or(consensus::kMaxLsn), std::max(lsn, Lsn(log.start_lsn())));
    }
  }
  return fork_lsn;
}

Lsn find_greatest_end(const StoreReports& reports) {
  uint64_t lsn = 0;
  for (const auto& [store, report] : reports) {
    for (const proto::CommittedPosition& end : report.ends()) lsn = std::max(lsn, end.lsn());
  }
  return Lsn(lsn);
}

}  // namespace baton::log_client
