#pragma once

#include <random>

#include "catalog/records.h"
#include "controller/operation/executor.h"
#include "simulation/operations/storage.h"

namespace baton::operation_simulation {

struct Process {
  bool is_killed = false;
  int64_t resume_time_us = 0;
};

using KeyMap = std::map<std::string, catalog::KeyValue>;

template <class Record>
Record decode_record(const std::string& value) {
  Record record;
  BATON_CHECK(decode_stored_message(value, record).ok());
  return record;
}

/// The time, the randomness, etcd and the storage nodes of one schedule.
struct World {
  explicit World(uint64_t seed) : random(seed) {}

  uint64_t draw_below(uint64_t limit) { return random() % limit; }
  bool draw_percent(uint64_t percent) { return draw_below(100) < percent; }

  /// Never returns if `process` is killed, and returns late if it is paused.
  Task<> sleep_for(const Process* process, Duration duration);
  /// Stops early after a violation.
  void run_for(Duration duration);
  void check_invariant(bool condition, std::string_view description);

  [[nodiscard]] catalog::KeyRange read_prefix(const std::string& prefix) const;
  Status commit_writes(const std::vector<catalog::ConditionalWrite>& writes,
                       const std::vector<catalog::RevisionCondition>& conditions = {});
  /// Returns 0 for an absent key.
  [[nodiscard]] int64_t get_revision(const std::string& key) const {
    return keys.contains(key) ? keys.at(key).revision : 0;
  }

  template <class Record>
  [[nodiscard]] std::optional<Record> find_record(const std::string& key) const {
    return keys.contains(key) ? std::optional(decode_record<Record>(keys.at(key).value)) : std::nullopt;
  }
  template <class Record>
  [[nodiscard]] std::vector<Record> list_records(const std::string& prefix) const {
    std::vector<Record> records;
    for (const catalog::KeyValue& entry : read_prefix(prefix).entries)
      records.push_back(decode_record<Record>(entry.value));
    return records;
  }

  std::mt19937_64 random;
  int64_t time_us = 1;
  Status violation;
  /// Of each request to etcd or to a node.
  uint64_t failure_percent = 0;

  /// The requests whose client was told that they have no effect.
  std::set<uint64_t> refused_ids;

  KeyMap keys;
  int64_t revision = 0;
  bool is_catalog_proven = true;
  /// Precedes each transaction whose conditions hold.
  std::function<void(const std::vector<catalog::ConditionalWrite>&)> check_transaction;
  Storage storage;

  /// Reset it before any object that a suspended coroutine refers to is destroyed.
  std::optional<asio::io_context> context{std::in_place, 1};
  std::multimap<int64_t, std::pair<const Process*, asio::steady_timer*>> sleepers;
};

}  // namespace baton::operation_simulation
