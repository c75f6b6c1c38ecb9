#include "consensus/term_history.h"

#include <algorithm>

namespace baton::consensus {
namespace {

Lsn get_term_end_lsn(const TermHistory& history, int index) {
  return index + 1 < history.size() ? Lsn(history[index + 1].start_lsn()) : kMaxLsn;
}

}  // namespace

Status validate_history(const TermHistory& history) {
  if (history.empty()) return make_error(StatusCode::kInvalidArgument, "the term history is empty");
  const proto::TermStart* previous = &proto::TermStart::default_instance();
  for (const proto::TermStart& entry : history) {
    const bool is_summary = is_compacted(history) && &entry == &history[0];
    if ((entry.term() <= previous->term() && !is_summary) || entry.start_lsn() < previous->start_lsn()) {
      return make_error(StatusCode::kInvalidArgument,
                        "the term history has term={} start_lsn={} after term={} start_lsn={}", entry.term(),
                        Lsn(entry.start_lsn()), previous->term(), Lsn(previous->start_lsn()));
    }
    previous = &entry;
  }
  return OkStatus();
}

void compact_history(TermHistory& history, Lsn commit_lsn, int retained_count) {
  BATON_CHECK(retained_count > 0);
  TermHistory entries;
  int committed_count = 0;
  for (int index = 0; index < history.size(); ++index) {
    if (get_term_end_lsn(history, index) == Lsn(history[index].start_lsn())) continue;
    *entries.Add() = history[index];
    committed_count += Lsn(history[index].start_lsn()) < commit_lsn ? 1 : 0;
  }
  if (committed_count > retained_count) {
    entries[0].set_term(0);
    entries.DeleteSubrange(1, committed_count - retained_count - 1);
  }
  history = std::move(entries);
}

bool is_compacted(const TermHistory& history) { return history.size() > 1 && history[0].term() == 0; }

Term get_last_term(const TermHistory& history) {
  return history.empty() ? Term() : Term(history.rbegin()->term());
}

LogPosition get_log_position(const TermHistory& history, Lsn flush_lsn) {
  const auto entry = std::find_if(history.rbegin(), history.rend(), [&](const proto::TermStart& candidate) {
    return candidate.start_lsn() <= flush_lsn.value;
  });
  return {entry == history.rend() ? Term() : Term(entry->term()), flush_lsn};
}

const proto::TermStart& find_end_term(const TermHistory& history, Lsn end_lsn) {
  const auto successor = std::ranges::lower_bound(history, end_lsn.value, {}, &proto::TermStart::start_lsn);
  return successor == history.begin() ? proto::TermStart::default_instance() : *std::prev(successor);
}

Lsn find_divergence_lsn(const TermHistory& left, const TermHistory& right) {
  int left_index = left.size() - 1;
  int right_index = right.size() - 1;
  while (left_index >= 0 && right_index >= 0 && left[left_index].term() != 0) {
    if (left[left_index].term() == right[right_index].term()) {
      return std::min(get_term_end_lsn(left, left_index), get_term_end_lsn(right, right_index));
    }
    --(left[left_index].term() > right[right_index].term() ? left_index : right_index);
  }
  return {};
}

StatusOr<std::optional<TermExtent>> find_final_extent(const TermHistory& history, Lsn commit_lsn, Term term) {
  const auto successor = std::find_if(history.begin(), history.end(), [&](const proto::TermStart& entry) {
    return Term(entry.term()) > term;
  });
  // Until a byte of a later term is committed, another election can adopt a longer tail of `term`.
  if (successor == history.end() || commit_lsn <= Lsn(successor->start_lsn())) return std::nullopt;
  if (successor == history.begin() || Term(std::prev(successor)->term()) != term)
    return make_error(StatusCode::kOutOfRange, "the term history does not list term {}", term);
  return TermExtent{Lsn(std::prev(successor)->start_lsn()), Lsn(successor->start_lsn())};
}

}  // namespace baton::consensus
