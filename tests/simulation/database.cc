#include "simulation/database.h"

#include <algorithm>

namespace baton::simulation {

void Database::add_record(const Record& record) {
  records_[record.term].push_back(record);
  if (record.write_id == 0) return;
  if (std::ranges::count(get_visible_writes(record.term), record.write_id, &Record::write_id) > 0)
    checker_.report_violation(
        fmt::format("write {} was applied again in term {}", record.write_id, record.term));
  visible_writes_[record.term].push_back(record);
  write_positions_.emplace(record.write_id, std::pair(record.term, record.end_lsn));
}

const std::vector<Database::Record>& Database::get_visible_writes(Term term) {
  const auto [entry, is_new] = visible_writes_.try_emplace(term);
  if (!is_new) return entry->second;
  for (const auto& [earlier_term, records] : records_) {
    for (const Record& record : records) {
      if (earlier_term >= term || record.write_id == 0 ||
          !checker_.is_in_log(term, earlier_term, record.end_lsn))
        continue;
      if (refused_write_ids_.contains(record.write_id))
        checker_.report_violation(fmt::format("P5: term {} has the refused write {}", term, record.write_id));
      entry->second.push_back(record);
    }
  }
  return entry->second;
}

void Database::record_outside_effect(uint64_t id) {
  if (!outside_effect_ids_.insert(id).second)
    checker_.report_violation(fmt::format("the outside effect of request {} was repeated", id));
}

void Database::record_shown_write(uint64_t write_id, uint64_t write_count) {
  shown_write_count_ = std::max(shown_write_count_, write_count);
  if (write_id != 0 && !is_committed(write_id))
    checker_.report_violation(fmt::format("P1: a client was shown the uncommitted write {}", write_id));
}

void Database::record_refused_write(uint64_t write_id) {
  refused_write_ids_.insert(write_id);
  if (is_committed(write_id))
    checker_.report_violation(
        fmt::format("P5: the committed write {} was reported as rolled back", write_id));
}

bool Database::is_committed(uint64_t write_id) const {
  const auto [first, last] = write_positions_.equal_range(write_id);
  return std::any_of(first, last, [&](const auto& entry) {
    return checker_.is_committed(entry.second.first, entry.second.second);
  });
}

}  // namespace baton::simulation
