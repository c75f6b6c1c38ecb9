#include "pageserver/read_handlers.h"

#include <absl/container/inlined_vector.h>

#include <bit>

#include "common/compression.h"
#include "pageserver/admission_control.h"
#include "pageserver/timeline/hot_ranges.h"
#include "runtime/metrics.h"

namespace baton::pageserver {
namespace {

constexpr int kMaxBlockCount = 128;
constexpr uint32_t kMaxShardCount = 4096;
constexpr int kMaxReadAttemptCount = 3;
/// Reply bytes that a connection may leave unread.
constexpr size_t kMaxPendingOutputBytes = 64 * kMiB;
/// The compaction task wakes after this many excess block reads.
constexpr uint64_t kExcessReadBatchCount = 1024;

using KeyList = absl::InlinedVector<PageKey, 16>;

struct ReadMetrics {
  prometheus::Counter& pages = metrics::get_counter("baton_pageserver_pages_total", "Pages served");
  prometheus::Counter& block_reads = metrics::get_counter(
      "baton_pageserver_block_reads_total", "Layer blocks that the served pages were built from");
  prometheus::Counter& deferred_pages =
      metrics::get_counter("baton_pageserver_deferred_pages_total",
                           "Requested pages that could not be served from memory at once");
  prometheus::Counter& shed_requests =
      metrics::get_counter("baton_pageserver_shed_requests_total", "Page requests refused under load");
  prometheus::Histogram& deferred_latency =
      metrics::get_latency_histogram("baton_pageserver_deferred_read_seconds",
                                     "Latency of page requests that waited for WAL, I/O or a redo process");
};

ReadMetrics& get_metrics() {
  static ReadMetrics read_metrics;
  return read_metrics;
}

StatusOr<PageKey> parse_fork(const proto::RelationFork& fork) {
  if (fork.fork() > static_cast<uint32_t>(KeyKind::kInitFork)) {
    return make_error(StatusCode::kInvalidArgument, "fork={} is not a fork number", fork.fork());
  }
  return PageKey{static_cast<KeyKind>(fork.fork()), fork.tablespace(), fork.database(), fork.relation()};
}

StatusOr<PageKey> parse_fork_or_slru(const proto::RelationFork& fork) {
  const auto kind = static_cast<KeyKind>(fork.fork());
  if (kind >= KeyKind::kCommitLog && kind <= KeyKind::kMultiXactMembers) return PageKey{.kind = kind};
  return parse_fork(fork);
}

/// A validated request's shard and position.
struct ReadTarget {
  template <class Request>
  static StatusOr<ReadTarget> parse(const Request& request) {
    ASSIGN_OR_RETURN(const ShardKey key, parse_shard(request.timeline(), request.shard()));
    const ReadTarget target{key, Lsn(request.position().request_lsn()),
                            Lsn(request.position().not_modified_since())};
    if (target.not_modified_since > target.request_lsn) {
      return make_error(StatusCode::kInvalidArgument, "not_modified_since={} exceeds request_lsn={}",
                        target.not_modified_since, target.request_lsn);
    }
    // Any lagging server would satisfy 0, so an unset field would silently get stale pages.
    if (target.not_modified_since == Lsn())
      return make_error(StatusCode::kInvalidArgument, "not_modified_since is 0");
    return target;
  }

  ShardKey key;
  Lsn request_lsn;
  Lsn not_modified_since;
};

StatusOr<KeyList> parse_keys(const proto::GetPagesRequest& request, ShardId shard) {
  if (request.blocks_size() > kMaxBlockCount) {
    return make_error(StatusCode::kInvalidArgument, "{} blocks exceed the limit of {}", request.blocks_size(),
                      kMaxBlockCount);
  }
  ASSIGN_OR_RETURN(PageKey key, parse_fork_or_slru(request.fork()));
  KeyList keys;
  for (const uint32_t block : request.blocks()) {
    key.block = block;
    if (!is_stored_by_shard(key, shard)) {
      return make_error(StatusCode::kInvalidArgument, "page {} is not on shard {} of {}", to_string(key),
                        shard.index, shard.count);
    }
    keys.push_back(key);
  }
  return keys;
}

/// Tries to make a failed read succeed on a newer view. Returns the error to report if it cannot.
Task<Status> repair_view(TimelinePtr timeline, Status error) {
  if (absl::IsNotFound(error)) {
    const Status status = co_await timeline->refresh_manifest();
    if (is_rollback(status) && absl::IsDataLoss(timeline->sync.error)) co_return timeline->sync.error;
    if (!absl::IsNotFound(status) && !is_rollback(status)) co_return status;
    // The shard was deleted or replaced by a split, unless the sync task finds that it has to be restored.
    const Status reason = make_error(StatusCode::kUnavailable, "{}", status);
    if (absl::IsNotFound(status)) timeline->stop(Timeline::Phase::kDiscarded, reason);
    co_return reason;
  }
  timeline->handle_storage_error(error);
  co_return OkStatus();
}

Task<StatusOr<proto::HeatMap>> get_heat_map(Registry* registry, proto::GetHeatMapRequest request) {
  const TimelinePtr timeline = registry->find_timeline(
      {TimelineId(request.timeline()), {request.shard_index(), request.shard_count()}});
  if (!timeline) co_return proto::HeatMap();
  co_return co_await run_on(timeline->executor, encode_heat_map(timeline));
}

class ReadHandlers {
 public:
  ReadHandlers(Context& context, Registry& registry) : context_(context), registry_(registry) {}

  Status handle_pages(const rpc::Responder& responder, const proto::GetPagesRequest& request) {
    ASSIGN_OR_RETURN(const ReadTarget target, ReadTarget::parse(request));
    ASSIGN_OR_RETURN(KeyList keys, parse_keys(request, target.key.shard));
    const size_t output_limit_bytes = kMaxPendingOutputBytes / (request.is_prefetch() ? 2 : 1);
    if (responder.get_connection()->get_pending_output_bytes() > output_limit_bytes) {
      return shed_request("the client is not reading its replies");
    }
    thread_local const auto pages = std::make_unique_for_overwrite<char[]>(kMaxBlockCount * kPageSize);
    const TimelinePtr timeline = registry_.find_timeline(target.key);
    if (timeline) timeline->heat.record_reads(keys);
    std::vector<MissingRange> missing_ranges;
    const auto read = [&](ViewReader& reader, Lsn lsn) {
      return read_pages(reader, target.key, keys, lsn, pages.get());
    };
    if (try_read(timeline, target, read, &missing_ranges)) {
      send_pages(responder, {pages.get(), keys.size() * kPageSize}, request.accepts_compression());
      return OkStatus();
    }
    if (!deferred_reads_.try_admit(target.key.timeline, keys.size(), request.is_prefetch())) {
      return shed_request("too many reads are waiting");
    }
    spawn(responder.get_connection()->get_executor(),
          serve_deferred_pages(responder, target, std::move(keys), request.accepts_compression(),
                               std::move(missing_ranges)));
    return OkStatus();
  }

  Status handle_size(const rpc::Responder& responder, const proto::GetRelationSizeRequest& request) {
    ASSIGN_OR_RETURN(const ReadTarget target, ReadTarget::parse(request));
    ASSIGN_OR_RETURN(const PageKey fork, parse_fork(request.fork()));
    proto::RelationSize size;
    if (try_read(registry_.find_timeline(target.key), target,
                 [&](ViewReader& reader, Lsn lsn) { return read_size(reader, fork, lsn, size); })) {
      responder.reply(size);
      return OkStatus();
    }
    if (!deferred_reads_.try_admit(target.key.timeline, 1, false))
      return shed_request("too many reads are waiting");
    spawn(responder.get_connection()->get_executor(), serve_deferred_size(responder, target, fork));
    return OkStatus();
  }

 private:
  static Status shed_request(std::string_view cause) {
    get_metrics().shed_requests.Increment();
    return make_error(StatusCode::kResourceExhausted, "the page server is overloaded: {}", cause);
  }

  static void send_pages(const rpc::Responder& responder, std::string_view pages, bool should_compress) {
    proto::GetPagesReply reply;
    reply.set_is_compressed(should_compress);
    should_compress ? responder.reply(reply, {compress_bytes(pages)}) : responder.reply(reply, {pages});
    const size_t page_count = pages.size() / kPageSize;
    get_metrics().pages.Increment(static_cast<double>(page_count));
  }

  Status read_pages(ViewReader& reader, const ShardKey& shard, const KeyList& keys, Lsn lsn, char* output) {
    RETURN_IF_ERROR(reader.read_pages(keys, lsn, output));
    get_metrics().block_reads.Increment(static_cast<double>(reader.get_block_read_count()));
    // The pages of a batch share their disk reads, so it counts as one page.
    const size_t read_count = reader.get_block_read_count() / std::max<size_t>(keys.size(), 1);
    if (read_count > kTargetBlockReadCount && reader.has_waited_for_io())
      record_excess_reads(shard, read_count - kTargetBlockReadCount);
    return OkStatus();
  }

  void record_excess_reads(const ShardKey& shard, uint64_t read_count) {
    const TimelinePtr timeline = registry_.find_timeline(shard);
    if (!timeline) return;
    const uint64_t total_count = timeline->compaction.excess_read_count += read_count;
    if (total_count % kExcessReadBatchCount < read_count)
      asio::post(timeline->executor, [timeline] { timeline->changed.notify_all(); });
  }

  static Status read_size(ViewReader& reader, const PageKey& fork, Lsn lsn, proto::RelationSize& size) {
    ASSIGN_OR_RETURN(const std::optional<uint32_t> block_count, reader.read_relation_size(fork, lsn));
    size.set_exists(block_count.has_value());
    size.set_block_count(block_count.value_or(0));
    return OkStatus();
  }

  /// The fast path: no coroutine, no other thread and no allocation.
  template <class Read>
  bool try_read(const TimelinePtr& timeline, const ReadTarget& target, Read read,
                std::vector<MissingRange>* missing_ranges = nullptr) {
    if (!timeline) return false;
    const std::optional<ReadSnapshot> snapshot = timeline->gate.try_get_snapshot(target.not_modified_since);
    if (!snapshot) return false;
    ViewReader reader(context_.storage, *snapshot->view, IoMode::kNonBlocking);
    const bool is_read = read(reader, std::min(target.request_lsn, snapshot->ingested_lsn)).ok();
    if (missing_ranges != nullptr) *missing_ranges = reader.take_missing_ranges();
    return is_read;
  }

  Task<> serve_deferred_pages(rpc::Responder responder, ReadTarget target, KeyList keys, bool should_compress,
                              std::vector<MissingRange> missing_ranges) {
    const TimePoint start_time = Clock::now();
    std::unique_ptr<char[]> pages;
    const Status status = co_await read_when_ingested(
        &context_, &registry_, target.key, target.not_modified_since,
        [&](ViewReader& reader, Lsn ingested_lsn) {
          if (!pages) pages = std::make_unique_for_overwrite<char[]>(keys.size() * kPageSize);
          return read_pages(reader, target.key, keys, std::min(target.request_lsn, ingested_lsn),
                            pages.get());
        },
        std::move(missing_ranges));
    status.ok() ? send_pages(responder, {pages.get(), keys.size() * kPageSize}, should_compress)
                : responder.fail(status);
    deferred_reads_.release(target.key.timeline, keys.size());
    get_metrics().deferred_pages.Increment(static_cast<double>(keys.size()));
    get_metrics().deferred_latency.Observe(to_seconds(Clock::now() - start_time));
  }

  Task<> serve_deferred_size(rpc::Responder responder, ReadTarget target, PageKey fork) {
    proto::RelationSize size;
    const Status status = co_await read_when_ingested(
        &context_, &registry_, target.key, target.not_modified_since,
        [&](ViewReader& reader, Lsn ingested_lsn) {
          return read_size(reader, fork, std::min(target.request_lsn, ingested_lsn), size);
        });
    status.ok() ? responder.reply(size) : responder.fail(status);
    deferred_reads_.release(target.key.timeline, 1);
  }

  Context& context_;
  Registry& registry_;
  AdmissionControl deferred_reads_;
};

}  // namespace

StatusOr<ShardKey> parse_shard(uint64_t timeline, const proto::Shard& shard) {
  const uint32_t count = std::max(shard.count(), 1U);
  if (!std::has_single_bit(count) || count > kMaxShardCount || shard.index() >= count) {
    return make_error(StatusCode::kInvalidArgument,
                      "shard {} of {} is invalid: the count is a power of two up to {}", shard.index(), count,
                      kMaxShardCount);
  }
  return ShardKey{TimelineId(timeline), {shard.index(), count}};
}

Task<StatusOr<TimelineSnapshot>> wait_for_lsn(Context* context, Registry* registry, ShardKey key, Lsn lsn) {
  const TimePoint deadline = Clock::now() + context->options.read_wait_timeout;
  while (true) {
    CO_ASSIGN_OR_RETURN(TimelinePtr timeline, co_await registry->get_timeline(key));
    if (timeline->gate.get_ingested_lsn() + context->options.memtable_bytes < lsn)
      asio::post(timeline->executor, [timeline] { timeline->skip_uploaded_wal(); });
    StatusOr<ReadSnapshot> snapshot = co_await timeline->gate.wait_for_snapshot(lsn, deadline);
    if (snapshot.ok()) co_return TimelineSnapshot{*std::move(snapshot), std::move(timeline)};
    if (!absl::IsCancelled(snapshot.status())) co_return snapshot.status();
    // The shard is being detached; the registry is about to learn that.
    co_await sleep_for(1ms);
  }
}

Task<Status> read_when_ingested(Context* context, Registry* registry, ShardKey key, Lsn lsn,
                                std::function<Status(ViewReader&, Lsn)> read,
                                std::vector<MissingRange> missing_ranges) {
  Status status;
  for (int attempt = 0; attempt < kMaxReadAttemptCount; ++attempt) {
    CO_ASSIGN_OR_RETURN(const TimelineSnapshot snapshot, co_await wait_for_lsn(context, registry, key, lsn));
    status = make_miss();
    if (missing_ranges.empty()) {
      ViewReader reader(context->storage, *snapshot.view, IoMode::kNonBlocking);
      status = read(reader, snapshot.ingested_lsn);
      missing_ranges = reader.take_missing_ranges();
    }
    if (is_miss(status)) {
      const auto read_snapshot = [&](ViewReader& reader) { return read(reader, snapshot.ingested_lsn); };
      status =
          co_await read_with_io(context, snapshot.view, read_snapshot, std::exchange(missing_ranges, {}));
    }
    if (!absl::IsNotFound(status) && !is_local_layer_lost(status)) co_return status;
    CO_RETURN_IF_ERROR(co_await run_on(snapshot.timeline->executor, repair_view(snapshot.timeline, status)));
  }
  co_return absl::IsNotFound(status) ? make_error(StatusCode::kDataLoss, "{}", status) : status;
}

void add_read_handlers(rpc::Router& router, Context& context, Registry& registry) {
  const auto handlers = std::make_shared<ReadHandlers>(context, registry);
  router.add_async_handler<proto::GetHeatMapRequest>(std::bind_front(get_heat_map, &registry));
  router.add_handler<proto::GetPagesRequest, rpc::Access::kTimeline>(
      [handlers](const rpc::Responder& responder, proto::GetPagesRequest&& request, std::string_view) {
        if (const Status status = handlers->handle_pages(responder, request); !status.ok())
          responder.fail(status);
      });
  router.add_handler<proto::GetRelationSizeRequest, rpc::Access::kTimeline>(
      [handlers](const rpc::Responder& responder, proto::GetRelationSizeRequest&& request, std::string_view) {
        if (const Status status = handlers->handle_size(responder, request); !status.ok())
          responder.fail(status);
      });
}

}  // namespace baton::pageserver
