#include "pageserver/distribution/share_reader.h"

namespace baton::pageserver {
namespace {

/// How long a distributor is skipped if it lacks the position.
constexpr Duration kNotFoundDelay = 10ms;
/// After an error. The delay doubles with each further one, because a timeout stops ingest while it lasts.
constexpr Duration kMinErrorDelay = 2s;
constexpr Duration kMaxErrorDelay = 30s;

void count_failure(StatusCode code) {
  metrics::get_counter("baton_pageserver_distributor_failures_total",
                       "Requests for decoded WAL that another page server did not serve",
                       {{"code", absl::StatusCodeToString(code)}})
      .Increment();
}

}  // namespace

std::vector<std::string> list_distributors(const proto::TenantRecord& tenant, ShardId shard,
                                           const std::string& node_id) {
  if (std::cmp_not_equal(shard.count, tenant.shards_size())) return {};
  const auto& first_shard_ids = tenant.shards(0).pageservers();
  std::vector<std::string> ids(first_shard_ids.begin(), first_shard_ids.end());
  if (std::ranges::count(ids, node_id) > 0) return {};
  if (get_role(tenant, shard, node_id) != Role::kOwner) std::ranges::reverse(ids);
  const auto& shard_ids = tenant.shards(static_cast<int>(shard.index)).pageservers();
  std::ranges::stable_partition(
      ids, [&](const std::string& id) { return std::ranges::count(shard_ids, id) == 0; });
  return ids;
}

Task<StatusOr<ShardChunk>> ShareReader::read_chunk(Duration wait) {
  proto::ReadShardWalRequest request;
  request.set_timeline(timeline_.key.timeline.value);
  request.mutable_shard()->set_index(timeline_.key.shard.index);
  request.mutable_shard()->set_count(timeline_.key.shard.count);
  request.set_record_end_lsn(timeline_.ingester->get_record_end_lsn().value);
  request.set_received_lsn(timeline_.ingester->get_received_lsn().value);
  *request.mutable_read_position() = read_position_;
  request.set_wait_ms(to_milliseconds(wait));

  std::optional<ShardChunk> chunk = co_await read_remotely(request);
  if (!chunk) {
    skipped_distributor_count_ = 0;
    CO_ASSIGN_OR_RETURN(chunk, co_await read_locally(request));
  }
  chunk->commit_lsn = commit_lsn_ = std::max(commit_lsn_, chunk->commit_lsn);
  if (!timeline_.ingester) chunk->wal = {};
  if (chunk->read_position.term() != 0) read_position_ = chunk->read_position;
  read_position_.clear_history();
  co_return *std::move(chunk);
}

Task<std::optional<ShardChunk>> ShareReader::read_remotely(proto::ReadShardWalRequest request) {
  const Context& context = timeline_.context;
  const auto ids = list_distributors(*timeline_.tenant, timeline_.key.shard, context.node_id);
  for (size_t index = skipped_distributor_count_; index < ids.size(); ++index) {
    const catalog::NodePtr node = context.catalog->find_node(ids[index]);
    if (!node || Clock::now() < backoffs_[ids[index]].retry_time) continue;
    auto chunk = co_await read_from_distributor(&timeline_.client, node->node().address(), request);
    const bool is_empty = chunk.ok() && chunk->wal.get_size_bytes() == 0;
    Backoff& backoff = backoffs_[ids[index]];
    const bool has_answered = chunk.ok() || absl::IsNotFound(chunk.status());
    backoff.delay =
        has_answered ? kNotFoundDelay : std::clamp(2 * backoff.delay, kMinErrorDelay, kMaxErrorDelay);
    if (!chunk.ok() || (is_empty && chunk->commit_lsn < Lsn(request.received_lsn()))) {
      count_failure(chunk.ok() ? StatusCode::kOutOfRange : chunk.status().code());
      backoff.retry_time = Clock::now() + backoff.delay;
      continue;
    }
    skipped_distributor_count_ = is_empty ? index + 1 : 0;
    timeline_.has_keeper_access = true;
    co_return *std::move(chunk);
  }
  co_return std::nullopt;
}

Task<StatusOr<ShardChunk>> ShareReader::read_locally(proto::ReadShardWalRequest request) {
  Distributor::LocalRead read{std::move(request), timeline_.tenant, timeline_.gate.has_waiters(),
                              &timeline_.has_keeper_access};
  Distributor& distributor = *timeline_.context.distributor;
  CO_ASSIGN_OR_RETURN(std::optional<ShardChunk> chunk, co_await distributor.read_locally(&read));
  if (!chunk && timeline_.ingester) {
    read.ingester = timeline_.ingester->clone();
    CO_ASSIGN_OR_RETURN(chunk, co_await distributor.read_locally(&read));
  }
  co_return std::move(chunk).value_or(ShardChunk());
}

}  // namespace baton::pageserver
