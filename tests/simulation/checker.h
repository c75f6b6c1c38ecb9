#pragma once

#include <map>
#include <string>
#include <string_view>

#include "consensus/term_history.h"
#include "object_store/object_store.h"

namespace baton::simulation {

inline constexpr TimelineId kTimeline{3};
inline constexpr Lsn kStartLsn{0x1000000};

/// Observes every election, commit and read of one log, and keeps the first violated invariant. It
/// compares histories by itself, so that a bug in the production comparison cannot hide a violation.
class Checker {
 public:
  /// P2: a term has one winner. P1: its log contains every commit of an earlier term.
  void record_election(const consensus::TermHistory& history);
  /// P1 and P2: the log of every later term contains the commit.
  void record_commit(Term term, Lsn commit_lsn);
  /// P3: `wal` is a part of the committed log.
  void check_wal(std::string_view source, Lsn start_lsn, std::string_view wal);
  /// P3: a read is released only if no later term had been won when it began. `start_term` is the value
  /// of get_latest_term at that time.
  void check_read(Term primary_term, Term start_term);
  /// P1: every object is committed WAL, and together they have no gap below `end_lsn`.
  void check_archive(std::shared_ptr<object_store::ObjectStore> store, Lsn end_lsn);
  void report_violation(std::string description);

  [[nodiscard]] Term get_latest_term() const { return terms_.empty() ? Term() : terms_.rbegin()->first; }
  /// Returns whether the log that follows `history` and ends at `end_lsn` has every committed byte.
  [[nodiscard]] bool contains_commits(const consensus::TermHistory& history, Lsn end_lsn) const;
  /// These tell whether the WAL that `term` wrote below `lsn` is in the log of `log_term`, and is committed.
  [[nodiscard]] bool is_in_log(Term log_term, Term term, Lsn lsn) const;
  [[nodiscard]] bool is_committed(Term term, Lsn lsn) const {
    return lsn <= commit_lsn_ && is_in_log(commit_term_, term, lsn);
  }
  [[nodiscard]] Term get_commit_term() const { return commit_term_; }
  [[nodiscard]] Lsn get_commit_lsn() const { return commit_lsn_; }
  /// Empty while every invariant holds.
  [[nodiscard]] const std::string& get_violation() const { return violation_; }

 private:
  struct TermRecord {
    consensus::TermHistory history;
    Lsn commit_lsn = kStartLsn;
  };

  /// Restores the terms that compaction has dropped.
  [[nodiscard]] consensus::TermHistory expand_history(const consensus::TermHistory& history) const;
  void check_inheritance(Term earlier_term, Term later_term);

  std::map<Term, TermRecord> terms_;
  /// The greatest commit position, and a term that has committed it.
  Lsn commit_lsn_ = kStartLsn;
  Term commit_term_;
  std::string violation_;
};

}  // namespace baton::simulation
