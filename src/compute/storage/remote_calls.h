#pragma once

#include <optional>
#include <span>

#include "common/ids.h"
#include "common/units.h"
#include "compute/storage/fork_id.h"
#include "compute/storage/pageserver_client.h"
#include "compute/storage/readahead.h"
#include "compute/storage/size_cache.h"

// Calls to page servers from a PostgreSQL process. The waiting functions raise PostgreSQL errors.

namespace baton::compute {

/// The value did not change between the two LSNs, and both are committed.
struct ReadPosition {
  Lsn request_lsn;
  Lsn not_modified_since;
};

/// Returns the LSN as of which this compute reads: the flush position, or a replica's replay position.
/// It is never "the latest", which would show a later term's pages to a fenced compute.
Lsn get_read_lsn();

/// Returns the position for a value with `last_written_lsn`, and commits the WAL up to it if necessary.
ReadPosition make_read_position(Lsn read_lsn, Lsn last_written_lsn);

/// Returns this process's client, with the current routes.
PageServerClient& get_pageserver_client();

void fill_fork(proto::RelationFork& message, const ForkId& fork);
void fill_position(proto::ReadPosition& message, ReadPosition position);

/// Waits for the reply to call `id`, and handles interrupts such as a cancellation meanwhile. Returns false
/// if the call was erased, as by a route change; the caller then starts another one. Raises an error that
/// names `fork` if every server refuses the call or none answers within baton.pageserver_timeout. The
/// timeout does not apply where the transaction can no longer be rolled back. With `repeats_refusal`, a
/// refusal returns false too, and so does one server's reply that the history has expired.
bool await_call(PageServerClient::CallId id, const ForkId& fork, bool repeats_refusal = false);

/// While set, `timeout` limits every wait, because the caller catches the error and continues without the
/// page.
void set_optional_read_timeout(std::optional<Duration> timeout);

struct SizeCall {
  ForkId fork;
  ReadPosition position;
  PageServerClient::CallId id = 0;
  ForkSize size;
};

/// Fills each call's `size` from its `fork` and `position`, in one round trip.
void fetch_fork_sizes(std::span<SizeCall> calls);

struct StorageUsage {
  uint64_t block_count = 0;
  uint64_t fork_count = 0;
};

/// Covers every change so far. 0 matches every database or tablespace.
StorageUsage fetch_storage_usage(uint32_t database, uint32_t tablespace);

/// Reads one page at exactly `lsn`, bypassing all caches. Returns false if the history at `lsn` has expired.
bool fetch_page_version(const ForkId& fork, uint32_t block, Lsn lsn, char* page);

/// Reads pages that have not changed since the compute's start, bypassing all caches. `blocks` are at most
/// 128 of one shard. The result is valid until the next call to a page server.
std::string_view fetch_unmodified_pages(const ForkId& fork, BlockRange blocks);

}  // namespace baton::compute
