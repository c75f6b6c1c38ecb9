#pragma once

#include <optional>

#include "pageserver/remote/manifest.h"

/// Changes to a manifest. They perform no I/O and read no clock; times are Unix times in microseconds.
namespace baton::pageserver {

/// `run` starts at the manifest's uploaded LSN and ends where a memtable was sealed.
void append_run(proto::Manifest& manifest, proto::RunInfo run, int64_t now_us, int64_t retention_us);

/// Adds the layers of a compaction step that covers the keys from `start_key` to the pending run of the same
/// LSN range. Without `next_key` the run is complete: a base run is inserted after the delta run that ends at
/// its LSN, and a merged run replaces the delta runs that it covers. Returns false, and changes nothing, if
/// the manifest has no such runs or the pending run does not end at `start_key`.
bool apply_compaction(proto::Manifest& manifest, proto::RunInfo run, int64_t now_us,
                      const PageKey& start_key = {}, const std::optional<PageKey>& next_key = std::nullopt);

/// Returns the index of the newest base run at or below `lsn`, or 0.
int find_base_run(const RunInfoList& runs, Lsn lsn);
/// Counts the layers of the manifest's own runs that no read at or above `oldest_reader_lsn` consults.
size_t count_history_layers(const proto::Manifest& manifest, Lsn oldest_reader_lsn);

/// Moves the cutoff to the end of the retention period, and drops the runs that neither later
/// positions nor readers at `oldest_reader_lsn` need.
void expire_history(proto::Manifest& manifest, int64_t now_us, int64_t retention_us, Lsn oldest_reader_lsn);

/// Returns when expire_history will next change the manifest, unless it is modified before.
std::optional<int64_t> get_next_expiry_time(const proto::Manifest& manifest, int64_t now_us,
                                            int64_t retention_us, Lsn oldest_reader_lsn);

/// Deleting a history object also deletes those of its layers that nothing else lists.
void unlink_object(proto::Manifest& manifest, const std::string& key, int64_t now_us);
/// Moves the runs [`begin`, `end`) to the unlinked objects.
void unlink_runs(proto::Manifest& manifest, int begin, int end, int64_t now_us);
/// Unlinks those layers of `runs` that the manifest's own runs do not list.
void unlink_layers(proto::Manifest& manifest, const RunInfoList& runs, int64_t now_us);

/// Moves the first `count` history objects to the unlinked objects.
void unlink_history(proto::Manifest& manifest, int count, int64_t now_us);

/// Returns the runs that a read at `lsn` consults, with none ending above `lsn`.
RunInfoList get_inherited_runs(const RunInfoList& runs, Lsn lsn);

}  // namespace baton::pageserver
