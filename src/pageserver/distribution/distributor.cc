#include "pageserver/distribution/distributor.h"

#include <map>

namespace baton::pageserver {
namespace {

using FeedPtr = std::shared_ptr<WalFeed>;
using Request = proto::ReadShardWalRequest;

/// A shard advances a feed that is at most this far behind it, instead of starting one.
constexpr uint64_t kMaxJoinDistanceBytes = 16 * kMiB;
/// A feed that is further behind its log is catching up, and serves no other page server.
constexpr uint64_t kMaxFeedLagBytes = 64 * kMiB;
/// Such a feed pauses for an earlier one that a shard has read within kActiveFeedDuration.
constexpr Duration kActiveFeedDuration = 100ms;
constexpr Duration kPauseDuration = 10ms;
constexpr Duration kMaxWait = 1s;
/// Added to a remote read's wait, by its server and by its client.
constexpr Duration kStepTimeout = 300ms;
constexpr Duration kReplyTimeout = 500ms;
constexpr Duration kSweepInterval = 1s;

Duration get_wait(const Request& request) {
  return std::min<Duration>(std::chrono::milliseconds(request.wait_ms()), kMaxWait);
}

/// Returns whether the step has decoded WAL.
Task<StatusOr<bool>> run_step(FeedPtr feed, Duration wait, TimePoint deadline,
                              std::atomic<bool>* has_keeper_access = nullptr) {
  const Lsn start_lsn = feed->get_position().received_lsn;
  const uint64_t step_count = feed->get_finished_step_count();
  feed->start_step(wait);
  while (true) {
    if (has_keeper_access != nullptr) *has_keeper_access = feed->has_keeper_access();
    if (feed->get_finished_step_count() != step_count) break;
    if (!co_await feed->wait_for_change(deadline))
      co_return make_error(StatusCode::kUnavailable, "the read of the log at lsn={} is stalled", start_lsn);
  }
  CO_RETURN_IF_ERROR(feed->get_error());
  co_return feed->get_position().received_lsn > start_lsn;
}

rpc::Response<proto::ShardWalReply> encode_chunk(ShardChunk chunk) {
  proto::ShardWalReply reply;
  reply.set_start_lsn(chunk.wal.start_lsn.value);
  reply.set_end_lsn(chunk.wal.end_lsn.value);
  reply.set_common_entry_bytes(chunk.wal.common_entries.size());
  reply.set_omits_versions(chunk.wal.omits_versions);
  *reply.mutable_read_position() = chunk.read_position;
  reply.set_commit_lsn(chunk.commit_lsn.value);
  reply.set_background_rate_bytes(chunk.background_rate_bytes);
  return {std::move(reply), std::move(chunk.wal.common_entries) + chunk.wal.own_entries};
}

}  // namespace

/// The feeds of the timelines that hash to one event loop.
class Distributor::EventLoop {
 public:
  EventLoop(Context& context, const Executor& executor, const rpc::Credential& credential)
      : context_(context), client_(executor, credential) {
    spawn(executor, sweep_feeds());
  }

  [[nodiscard]] const Executor& get_executor() const { return client_.get_executor(); }

  Task<StatusOr<std::optional<ShardChunk>>> read_locally(LocalRead* read) {
    const Request& request = read->request;
    const TimePoint pause_deadline = Clock::now() + (read->is_urgent ? 0ms : get_wait(request));
    bool has_started_feed = false;
    while (true) {
      FeedPtr feed = find_feed(request);
      if (!feed) {
        if (std::exchange(has_started_feed, true)) {
          co_return make_error(StatusCode::kUnavailable, "the log does not continue lsn={} of term={}",
                               Lsn(request.received_lsn()), request.read_position().term());
        }
        if (!read->ingester) co_return std::nullopt;
        feed = std::make_shared<WalFeed>(context_, client_, read->tenant->keepers(), request,
                                         std::move(read->ingester));
        feeds_.emplace(get_key(request), feed);
      }
      feed->update_keepers(read->tenant->keepers());
      if (feed->can_serve(request)) {
        *read->has_keeper_access = feed->has_keeper_access();
        co_return feed->read_chunk(request);
      }
      if (Clock::now() < pause_deadline && should_pause(*feed, request)) {
        co_await sleep_for(kPauseDuration);
        continue;
      }
      // A failure at an earlier position does not concern this shard. find_feed then skips that feed.
      const bool is_behind = feed->get_position().record_end_lsn < Lsn(request.record_end_lsn());
      const TimePoint deadline = is_behind ? Clock::now() + kStepTimeout : TimePoint::max();
      const auto has_advanced = co_await run_step(feed, get_wait(request), deadline, read->has_keeper_access);
      if (!has_advanced.ok() && !is_behind) co_return has_advanced.status();
      if (has_advanced.ok() && !*has_advanced) co_return feed->read_chunk(request);
    }
  }

  Task<StatusOr<rpc::Response<proto::ShardWalReply>>> serve_remote_read(Request request) {
    if (request.shard().index() >= request.shard().count()) {
      co_return make_error(StatusCode::kInvalidArgument, "shard index={} is not below count={}",
                           request.shard().index(), request.shard().count());
    }
    const TimePoint deadline = Clock::now() + get_wait(request) + kStepTimeout;
    for (bool has_advanced = true;;) {
      const FeedPtr feed = find_feed(request);
      if (!feed || !feed->has_keeper_access() || feed->get_lag_bytes() > kMaxFeedLagBytes) {
        co_return make_error(StatusCode::kNotFound, "no current feed of timeline {} is near lsn={}",
                             TimelineId(request.timeline()), Lsn(request.received_lsn()));
      }
      if (!has_advanced || feed->can_serve(request)) co_return encode_chunk(feed->read_chunk(request));
      CO_ASSIGN_OR_RETURN(has_advanced, co_await run_step(feed, get_wait(request), deadline));
    }
  }

 private:
  /// The timeline and the shard count.
  using Key = std::pair<uint64_t, uint32_t>;

  static Key get_key(const Request& request) { return {request.timeline(), request.shard().count()}; }

  /// Returns the most advanced feed that serves `request` now or soon, or null. Shards thus converge on one
  /// feed, and the others expire.
  [[nodiscard]] FeedPtr find_feed(const Request& request) const {
    const Lsn lsn(request.received_lsn());
    FeedPtr best_feed;
    for (auto [entry, end] = feeds_.equal_range(get_key(request)); entry != end; ++entry) {
      const FeedPtr& feed = entry->second;
      const auto [record_end_lsn, received_lsn] = feed->get_position();
      const bool is_near = record_end_lsn == Lsn(request.record_end_lsn()) ||
                           (received_lsn + kMaxJoinDistanceBytes >= lsn && !feed->is_stalled());
      if ((received_lsn > lsn ? feed->can_serve(request) : is_near) &&
          (!best_feed || received_lsn > best_feed->get_position().received_lsn))
        best_feed = feed;
    }
    return best_feed;
  }

  /// Shards that attach together start at different positions. They share one pass over the log if the later
  /// ones wait for the feed of the earliest.
  [[nodiscard]] bool should_pause(const WalFeed& feed, const Request& request) const {
    const auto [begin, end] = feeds_.equal_range(get_key(request));
    return feed.get_lag_bytes() > kMaxFeedLagBytes && std::any_of(begin, end, [&](const auto& entry) {
             return entry.second->get_position().received_lsn < feed.get_position().received_lsn &&
                    Clock::now() < entry.second->get_read_time() + kActiveFeedDuration;
           });
  }

  Task<> sweep_feeds() {
    while (true) {
      co_await sleep_for(kSweepInterval);
      std::erase_if(feeds_, [](const auto& entry) { return entry.second->is_expired(); });
      for (const auto& [key, feed] : feeds_) feed->trim_buffer();
    }
  }

  Context& context_;
  rpc::Client client_;
  std::multimap<Key, FeedPtr> feeds_;
};

Distributor::Distributor(Context& context, const std::vector<Executor>& executors,
                         const rpc::Credential& credential) {
  for (const Executor& executor : executors)
    event_loops_.push_back(std::make_unique<EventLoop>(context, executor, credential));
}

Distributor::~Distributor() = default;

Task<StatusOr<std::optional<ShardChunk>>> Distributor::read_locally(LocalRead* read) {
  EventLoop& event_loop = get_event_loop(read->request.timeline());
  return run_on(event_loop.get_executor(), event_loop.read_locally(read));
}

void Distributor::add_handler(rpc::Router& router) {
  router.add_async_handler<Request>([this](Request request) {
    EventLoop& event_loop = get_event_loop(request.timeline());
    return run_on(event_loop.get_executor(), event_loop.serve_remote_read(std::move(request)));
  });
}

Task<StatusOr<ShardChunk>> read_from_distributor(rpc::Client* client, std::string address, Request request) {
  static auto& received_bytes = metrics::get_counter("baton_pageserver_distributed_bytes_total",
                                                     "Decoded WAL received from other page servers");
  const Duration timeout = get_wait(request) + kReplyTimeout;
  CO_ASSIGN_OR_RETURN(auto response, co_await client->call_with_payload<proto::ShardWalReply>(
                                         std::move(address), std::move(request), timeout));
  received_bytes.Increment(static_cast<double>(response.payload.size()));
  const proto::ShardWalReply& reply = response.message;
  std::string common_entries = response.payload.substr(0, reply.common_entry_bytes());
  response.payload.erase(0, common_entries.size());
  co_return ShardChunk{{Lsn(reply.start_lsn()), Lsn(reply.end_lsn()), std::move(common_entries),
                        std::move(response.payload), reply.omits_versions()},
                       reply.read_position(),
                       Lsn(reply.commit_lsn()),
                       reply.background_rate_bytes()};
}

}  // namespace baton::pageserver
