#include "log_client/stored_ends.h"

#include <algorithm>

#include "consensus/term_history.h"

namespace baton::log_client {
namespace {

constexpr int kMaxEarlierPositionCount = 32;

/// An election may replace WAL beyond `commit_lsn`, so only the WAL up to it can contradict `end`.
bool contradicts_end(const proto::LogState& log, Lsn commit_lsn, const proto::CommittedPosition& end) {
  if (Lsn(end.lsn()) <= commit_lsn) return !contains_end(log, end);
  if (end.term() == 0 || commit_lsn <= Lsn(log.start_lsn())) return false;
  const proto::TermStart& entry = consensus::find_end_term(log.history(), commit_lsn);
  return entry.term() > end.term() || (entry.term() == end.term() && entry.nonce() != end.nonce());
}

}  // namespace

void advance_position(proto::CommittedPosition& position, const proto::CommittedPosition& next) {
  if (next.term() == 0 || next.lsn() <= position.lsn()) return;
  if (!next.earlier_positions().empty()) {
    position = next;
    return;
  }
  if (next.term() == position.term()) return position.set_lsn(next.lsn());
  google::protobuf::RepeatedPtrField<proto::CommittedPosition> earlier;
  earlier.Swap(position.mutable_earlier_positions());
  if (position.term() != 0) *earlier.Add() = position;
  *earlier.Add() = position = next;
  earlier.DeleteSubrange(0, std::max(earlier.size() - kMaxEarlierPositionCount, 0));
  earlier.Swap(position.mutable_earlier_positions());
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
  const auto compare_end = [&](const proto::CommittedPosition& end) {
    if (!contradicts_end(log, commit_lsn, end)) return;
    fork_lsn = std::min(fork_lsn.value_or(consensus::kMaxLsn),
                        estimate_fork_lsn(log, std::min(Lsn(end.lsn()), commit_lsn)));
  };
  for (const auto& [store, report] : reports) {
    for (const proto::CommittedPosition& end : report.ends()) {
      compare_end(end);
      std::ranges::for_each(end.earlier_positions(), compare_end);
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
