#pragma once

#include "pageserver/registry.h"
#include "protocol/pageserver.pb.h"

namespace baton::pageserver {

/// Returns InvalidArgument unless `shard` is an index below a power of two.
StatusOr<ShardKey> parse_shard(uint64_t timeline, const proto::Shard& shard);

struct TimelineSnapshot : ReadSnapshot {
  TimelinePtr timeline;
};

/// Attaches the shard if necessary and waits until it has ingested `lsn`. Runs on any event loop.
Task<StatusOr<TimelineSnapshot>> wait_for_lsn(Context* context, Registry* registry, ShardKey key, Lsn lsn);

/// Runs `read` once `lsn` is ingested, on whichever thread its I/O requires, and again after a
/// recoverable error. It receives the ingested position. Runs on any event loop. `missing_ranges` are as in
/// read_with_io.
Task<Status> read_when_ingested(Context* context, Registry* registry, ShardKey key, Lsn lsn,
                                std::function<Status(ViewReader&, Lsn)> read,
                                std::vector<MissingRange> missing_ranges = {});

/// Adds the handlers for pages, relation sizes and heat maps.
void add_read_handlers(rpc::Router& router, Context& context, Registry& registry);

}  // namespace baton::pageserver
