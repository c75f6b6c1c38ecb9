#include "compute/sql/cron_progress.h"

#include <optional>
#include <sstream>

#include "common/file.h"
#include "compute/logical/stored_state.h"
#include "compute/spec.h"
#include "wal/replication_files.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/xact.h"
#include "access/xlog.h"
#include "datatype/timestamp.h"
}

namespace baton::compute {
namespace {

/// A new timeline ignores the minute that it inherits, because a restore must not repeat the runs that it
/// undoes.
TimestampTz read_stored_minute() {
  std::istringstream content(read_file(wal::kCronMinuteFile).value_or(""));
  uint64_t timeline = 0;
  TimestampTz minute = 0;
  content >> timeline >> minute;
  return timeline == get_spec().timeline() ? minute : 0;
}

void store_minute(TimestampTz minute) {
  const MemoryContext caller_context = CurrentMemoryContext;
  // A clean stop knows the WAL of transactions, and the commit waits for the quorum.
  StartTransactionCommand();
  GetTopTransactionId();
  ForceSyncCommit();
  save_cron_minute_file(
      minute == 0 ? "" : psprintf(UINT64_FORMAT " " INT64_FORMAT, get_spec().timeline(), minute));
  CommitTransactionCommand();
  MemoryContextSwitchTo(caller_context);
}

/// Stores the minute whose runs the launcher is about to start, and returns the previous one. Each is 0
/// without an active job.
TimestampTz exchange_minute(TimestampTz minute) {
  static std::optional<TimestampTz> stored_minute;
  if (!stored_minute) stored_minute = read_stored_minute();
  const TimestampTz previous_minute = *stored_minute;
  if (minute != previous_minute) store_minute(minute);
  stored_minute = minute;
  return previous_minute;
}

}  // namespace

void init_cron_progress() {
  *find_rendezvous_variable("pg_cron_exchange_minute") = reinterpret_cast<void*>(exchange_minute);
}

}  // namespace baton::compute
