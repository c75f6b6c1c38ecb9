#include "compute/sql/cron_progress.h"

#include <sstream>
#include <string>

#include "common/file.h"
#include "compute/logical/stored_state.h"
#include "compute/spec.h"
#include "wal/replication_files.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/xact.h"
#include "access/xlog.h"
}

namespace baton::compute {
namespace {

/// The launcher's text, which follows the timeline in the file. It is empty without an active job.
std::string stored_progress;

/// A new timeline ignores the progress that it inherits, because a restore must not repeat the runs that it
/// undoes.
const char* load_progress() {
  std::istringstream content(read_file(wal::kCronMinuteFile).value_or(""));
  uint64_t timeline = 0;
  content >> timeline >> std::ws;
  if (timeline == get_spec().timeline()) std::getline(content, stored_progress);
  return stored_progress.c_str();
}

void store_progress(const char* progress) {
  if (stored_progress == progress) return;
  const MemoryContext caller_context = CurrentMemoryContext;
  // A clean stop knows the WAL of transactions, and the commit waits for the quorum.
  StartTransactionCommand();
  GetTopTransactionId();
  ForceSyncCommit();
  save_cron_minute_file(*progress == '\0' ? ""
                                          : psprintf(UINT64_FORMAT " %s", get_spec().timeline(), progress));
  CommitTransactionCommand();
  MemoryContextSwitchTo(caller_context);
  stored_progress = progress;
}

}  // namespace

void init_cron_progress() {
  *find_rendezvous_variable("pg_cron_load_progress") = reinterpret_cast<void*>(load_progress);
  *find_rendezvous_variable("pg_cron_store_progress") = reinterpret_cast<void*>(store_progress);
}

}  // namespace baton::compute
