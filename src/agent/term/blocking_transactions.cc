#include "agent/term/blocking_transactions.h"

namespace baton::agent {
namespace {

constexpr Duration kPollInterval = 20ms;

/// The locks of a prepared transaction have no process. Its lock on its own id identifies it. Among the
/// holders of a relation's lock, only the strong modes block a change of rows, and writers also block LOCK
/// TABLE.
constexpr const char* kListBlockers = R"(
  WITH locks AS MATERIALIZED (
    SELECT *, ROW(locktype, database, relation, transactionid, classid, objid)::text AS target FROM pg_locks)
  SELECT DISTINCT prepared.gid, prepared.database FROM locks AS awaited
  JOIN locks AS held ON held.pid IS NULL AND held.target = awaited.target
    AND NOT (held.locktype = 'relation' AND (held.mode IN ('AccessShareLock', 'RowShareLock')
      OR held.mode IN ('RowExclusiveLock', 'ShareUpdateExclusiveLock') AND awaited.mode <> 'ShareRowExclusiveLock'))
  JOIN locks AS own ON own.virtualtransaction = held.virtualtransaction
  JOIN pg_prepared_xacts AS prepared ON prepared.transaction = own.transactionid
  WHERE awaited.pid = $1 AND NOT awaited.granted)";

Task<Status> roll_back_blockers(std::shared_ptr<const Compute> compute, std::string database,
                                pid_t backend_pid, const bool* is_finished) {
  SqlConnection observer = compute->make_connection(std::move(database));
  const std::vector<std::string> parameters = {std::to_string(backend_pid)};
  for (; !*is_finished; co_await sleep_for(kPollInterval)) {
    CO_ASSIGN_OR_RETURN(const auto blockers, co_await observer.fetch_rows(kListBlockers, 2, parameters));
    for (const auto& blocker : blockers) {
      spdlog::warn("{}: rolling back the inherited prepared transaction {:?}, which blocks provisioning",
                   compute->get_label(), blocker[0]);
      SqlConnection connection = compute->make_connection(blocker[1]);
      CO_RETURN_IF_ERROR(co_await connection.connect());
      CO_RETURN_IF_ERROR(
          (co_await connection.execute("ROLLBACK PREPARED " + connection.quote_literal(blocker[0])))
              .status());
    }
  }
  co_return OkStatus();
}

Task<Status> run_and_set_flag(Task<Status> task, bool* is_finished) {
  const Status status = co_await std::move(task);
  *is_finished = true;
  co_return status;
}

}  // namespace

Task<Status> run_with_blocker_rollback(std::shared_ptr<const Compute> compute, std::string database,
                                       pid_t backend_pid, Task<Status> task) {
  bool is_finished = false;
  std::vector<Task<Status>> tasks;
  tasks.push_back(run_and_set_flag(std::move(task), &is_finished));
  tasks.push_back(roll_back_blockers(std::move(compute), std::move(database), backend_pid, &is_finished));
  const std::vector<Status> results = co_await await_all(std::move(tasks));
  co_return results[0].ok() || results[1].ok() ? results[0] : results[1];
}

}  // namespace baton::agent
