#pragma once

#include <optional>

#include "pageserver/remote/manifest.h"

/// Changes to a manifest. They perform no I/O and read no clock; times are Unix times in microseconds.
namespace baton::pageserver {

/// `run` starts at the manifest's uploaded LSN and ends where a memtable was sealed.
void append_run(proto::Manifest& manifest, proto::RunInfo run, int64_t now_us, int64_t retention_us);

/// Inserts a base run after the delta run that ends at its LSN, or replaces the delta runs that a merged
/// run covers. Returns false, and changes nothing, if the manifest has no such runs.
bool apply_compaction(proto::Manifest& manifest, proto::RunInfo run, int64_t now_us);

/// Moves the cutoff to the end of the retention period, and drops the runs that neither later
/// positions nor readers at `oldest_reader_lsn` need.
void expire_history(proto::Manifest& manifest, int64_t now_us, int64_t retention_us, Lsn oldest_reader_lsn);

/// Returns when expire_history will next change the manifest, unless it is modified before.
std::optional<int64_t> get_next_expiry_time(const proto::Manifest& manifest, int64_t retention_us,
                                            Lsn oldest_reader_lsn);

void unlink_object(proto::Manifest& manifest, const std::string& key, int64_t now_us);
/// Moves the runs [`begin`, `end`) to the unlinked objects.
void unlink_runs(proto::Manifest& manifest, int begin, int end, int64_t now_us);

/// Returns the runs that a read at `lsn` consults, with none ending above `lsn`.
google::protobuf::RepeatedPtrField<proto::RunInfo> get_inherited_runs(const proto::Manifest& manifest,
                                                                      Lsn lsn);

}  // namespace baton::pageserver
