#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "simulation/checker.h"

namespace baton::simulation {

/// What the WAL of each term means, since the simulated keepers store only filler bytes. It also checks what
/// clients are told against the committed history.
class Database {
 public:
  struct Record {
    Term term;
    Lsn end_lsn;
    /// The unique number of the committed write, or 0 in a no-repeat record.
    uint64_t write_id = 0;
    std::string request_record;
  };

  explicit Database(Checker& checker) : checker_(checker) {}

  uint64_t allocate_id() { return ++last_id_; }
  void add_record(const Record& record);
  [[nodiscard]] const std::vector<Record>& get_records(Term term) { return records_[term]; }
  /// Returns the writes that the compute of `term` has inherited or made, in order.
  const std::vector<Record>& get_visible_writes(Term term);

  void record_outside_effect(uint64_t id);
  /// P1: a client was shown `write_id`, as the last of `write_count` writes.
  void record_shown_write(uint64_t write_id, uint64_t write_count);
  /// P5: a client was told that `write_id` was rolled back.
  void record_refused_write(uint64_t write_id);
  /// P3: a read that starts now must see this many writes.
  [[nodiscard]] uint64_t get_shown_write_count() const { return shown_write_count_; }

 private:
  [[nodiscard]] bool is_committed(uint64_t write_id) const;

  Checker& checker_;
  uint64_t last_id_ = 0;
  uint64_t shown_write_count_ = 0;
  std::map<Term, std::vector<Record>> records_;
  std::map<Term, std::vector<Record>> visible_writes_;
  std::multimap<uint64_t, std::pair<Term, Lsn>> write_positions_;
  std::set<uint64_t> outside_effect_ids_;
  std::set<uint64_t> refused_write_ids_;
};

}  // namespace baton::simulation
