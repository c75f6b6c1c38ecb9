#include "simulation/checker.h"

#include "keeper/testing/simulated_writer.h"
#include "log_client/wal_archive.h"

namespace baton::simulation {
namespace {

/// Returns, by start position, the terms that have written at least one byte below `end_lsn`.
std::map<uint64_t, uint64_t> list_authors(const consensus::TermHistory& history, Lsn end_lsn) {
  std::map<uint64_t, uint64_t> authors;
  for (const proto::TermStart& entry : history) {
    if (entry.start_lsn() < end_lsn.value) authors[entry.start_lsn()] = entry.term();
  }
  return authors;
}

}  // namespace

void Checker::record_election(const consensus::TermHistory& history) {
  const Term term(history.rbegin()->term());
  if (!terms_.emplace(term, TermRecord{expand_history(history)}).second) {
    return report_violation(fmt::format("P2: term {} has two winners", term));
  }
  for (auto earlier = terms_.begin(); earlier->first < term; ++earlier)
    check_inheritance(earlier->first, term);
}

void Checker::record_commit(Term term, Lsn commit_lsn) {
  TermRecord& record = terms_.at(term);
  if (commit_lsn <= record.commit_lsn) return;
  record.commit_lsn = commit_lsn;
  for (auto later = terms_.upper_bound(term); later != terms_.end(); ++later)
    check_inheritance(term, later->first);
  if (commit_lsn > commit_lsn_) std::tie(commit_lsn_, commit_term_) = std::pair(commit_lsn, term);
}

void Checker::check_wal(std::string_view source, Lsn start_lsn, std::string_view wal) {
  const Lsn end_lsn = start_lsn + wal.size();
  if (wal.empty()) return;
  if (end_lsn > commit_lsn_) {
    report_violation(
        fmt::format("P3: {} has served WAL up to {}, above commit_lsn={}", source, end_lsn, commit_lsn_));
  } else if (wal != keeper::make_wal(terms_.at(commit_term_).history, {start_lsn, end_lsn})) {
    report_violation(
        fmt::format("P3: {} has served wrong WAL between {} and {}", source, start_lsn, end_lsn));
  }
}

void Checker::check_read(Term primary_term, Term start_term) {
  if (start_term <= primary_term) return;
  report_violation(fmt::format("P3: a read of term {} was released, but began after term {} was won",
                               primary_term, start_term));
}

void Checker::check_archive(std::shared_ptr<object_store::ObjectStore> store, Lsn end_lsn) {
  const log_client::WalArchive archive(std::move(store), kTimeline);
  const auto segments = archive.list_segments(Lsn()).value();
  std::multimap<Lsn, Lsn> ranges;
  for (const log_client::WalArchive::Segment& segment : segments) {
    check_wal("the archive", segment.start_lsn, archive.read_segment(segment).value());
    ranges.emplace(segment.start_lsn, segment.end_lsn);
  }
  Lsn contiguous_lsn = kStartLsn;
  for (const auto& [range_start_lsn, range_end_lsn] : ranges) {
    if (range_start_lsn <= contiguous_lsn) contiguous_lsn = std::max(contiguous_lsn, range_end_lsn);
  }
  if (contiguous_lsn >= end_lsn) return;
  report_violation(
      fmt::format("P1: the archive has a gap at {}, below uploaded_lsn={}", contiguous_lsn, end_lsn));
}

void Checker::report_violation(std::string description) {
  if (violation_.empty()) violation_ = std::move(description);
}

bool Checker::contains_commits(const consensus::TermHistory& history, Lsn end_lsn) const {
  if (commit_lsn_ == kStartLsn) return true;
  return end_lsn >= commit_lsn_ && list_authors(expand_history(history), commit_lsn_) ==
                                       list_authors(terms_.at(commit_term_).history, commit_lsn_);
}

bool Checker::is_in_log(Term log_term, Term term, Lsn lsn) const {
  return list_authors(terms_.at(log_term).history, lsn).rbegin()->second == term.value;
}

consensus::TermHistory Checker::expand_history(const consensus::TermHistory& history) const {
  if (!consensus::is_compacted(history)) return history;
  consensus::TermHistory expanded = terms_.at(Term(history[1].term())).history;
  expanded.Add(history.begin() + 2, history.end());
  return expanded;
}

void Checker::check_inheritance(Term earlier_term, Term later_term) {
  const TermRecord& earlier = terms_.at(earlier_term);
  const Lsn commit_lsn = earlier.commit_lsn;
  if (list_authors(earlier.history, commit_lsn) == list_authors(terms_.at(later_term).history, commit_lsn))
    return;
  report_violation(
      fmt::format("P1: term {} has committed {}, which term {} lacks", earlier_term, commit_lsn, later_term));
}

}  // namespace baton::simulation
