#include "controller/recovery/surviving_pages.h"

namespace baton::controller {
namespace {

using proto::TenantRecord;

/// For a page server that did not answer its latest probe.
constexpr Duration kProbeTimeout = 3s;
constexpr Duration kFlushTimeout = 60s;

template <class Request>
Request make_shard_request(const TenantRecord& tenant, int shard_index) {
  Request request;
  request.set_timeline(tenant.timeline());
  request.mutable_shard()->set_index(shard_index);
  request.mutable_shard()->set_count(tenant.shards_size());
  return request;
}

Task<Status> make_owner(Cluster* cluster, TenantRecord tenant, int shard_index, std::string pageserver_id) {
  if (tenant.shards(shard_index).pageservers(0) == pageserver_id) co_return OkStatus();
  const auto result = co_await cluster->modify_active_tenant(tenant, [&](TenantRecord& current) {
    proto::ShardPlacement& shard = *current.mutable_shards(shard_index);
    if (std::ranges::count(shard.pageservers(), pageserver_id) == 0)
      return absl::AbortedError("the shard's page servers have changed");
    set_owner(shard, pageserver_id);
    return OkStatus();
  });
  co_return result.status();
}

}  // namespace

void set_owner(proto::ShardPlacement& shard, const std::string& pageserver_id) {
  if (std::ranges::count(shard.pageservers(), pageserver_id) == 0) shard.add_pageservers(pageserver_id);
  auto& node_ids = *shard.mutable_pageservers();
  const auto position = std::ranges::find(node_ids, pageserver_id);
  if (position != node_ids.begin()) shard.set_owner_epoch(shard.owner_epoch() + 1);
  std::rotate(node_ids.begin(), position, position + 1);
}

Lsn SurvivingPages::get_ingested_lsn() const {
  return std::ranges::min(shards, {}, &Shard::ingested_lsn).ingested_lsn;
}

proto::SealedPosition SurvivingPages::get_sealed_position() const {
  const auto shard = std::ranges::min_element(shards, {}, &Shard::uploaded_lsn);
  proto::SealedPosition position;
  position.set_lsn(shard->uploaded_lsn.value);
  position.set_shard_index(shard - shards.begin());
  return position;
}

Task<StatusOr<SurvivingPages>> find_surviving_pages(Cluster* cluster, TenantRecord tenant) {
  SurvivingPages pages;
  std::map<std::string, Status> errors_by_node;
  for (int index = 0; index < tenant.shards_size(); ++index) {
    SurvivingPages::Shard& shard = pages.shards.emplace_back();
    const auto request = make_shard_request<proto::GetTimelineStatusRequest>(tenant, index);
    for (const std::string& node_id : tenant.shards(index).pageservers()) {
      proto::TenantRecovery::Source& source = pages.sources.emplace_back();
      source.set_name(node_id);
      source.set_remark(fmt::format("unreachable; shard {}", index));
      if (errors_by_node.contains(node_id)) continue;
      const auto status = co_await cluster->call_node<proto::TimelineStatus>(
          node_id, request, cluster->is_live(node_id) ? kFlushTimeout : kProbeTimeout);
      if (!status.ok()) {
        if ((co_await cluster->call_node<proto::NodeStatus>(node_id, proto::GetNodeStatusRequest(),
                                                            kProbeTimeout))
                .ok())
          co_return status.status();
        errors_by_node[node_id] = status.status();
        continue;
      }
      source.set_lsn(status->ingested_lsn());
      source.set_remark(fmt::format("committed; shard {}", index));
      shard.uploaded_lsn = std::max(shard.uploaded_lsn, Lsn(status->uploaded_lsn()));
      if (status->read_term() != 0) pages.read_terms[Lsn(status->read_lsn())] = Term(status->read_term());
      if (Lsn(status->ingested_lsn()) <= shard.ingested_lsn) continue;
      shard.ingested_lsn = Lsn(status->ingested_lsn());
      shard.pageserver_id = node_id;
    }
    if (shard.pageserver_id.empty()) {
      co_return make_error(StatusCode::kUnavailable, "no page server of shard {} answers: {}", index,
                           errors_by_node[tenant.shards(index).pageservers(0)]);
    }
  }
  co_return pages;
}

Task<StatusOr<Lsn>> read_checkpoint_lsn(Cluster* cluster, TenantRecord tenant, SurvivingPages pages,
                                        Lsn lsn) {
  auto request = make_shard_request<proto::GetStartupArchiveRequest>(tenant, 0);
  request.set_lsn(lsn.value);
  request.set_is_replica(true);
  request.set_is_minimal(true);
  CO_ASSIGN_OR_RETURN(const auto reply, co_await cluster->call_node<proto::StartupReply>(
                                            pages.shards[0].pageserver_id, request, kFlushTimeout));
  co_return Lsn(reply.start_lsn());
}

Task<Status> upload_surviving_pages(Cluster* cluster, TenantRecord tenant, SurvivingPages* pages) {
  for (int index = 0; index < tenant.shards_size(); ++index) {
    SurvivingPages::Shard& shard = pages->shards[index];
    if (shard.ingested_lsn <= shard.uploaded_lsn) continue;
    CO_RETURN_IF_ERROR(co_await make_owner(cluster, tenant, index, shard.pageserver_id));
    auto request = make_shard_request<proto::FlushTimelineRequest>(tenant, index);
    request.set_lsn(shard.ingested_lsn.value);
    CO_RETURN_IF_ERROR(co_await retry_until(Clock::now() + kFlushTimeout, [&]() -> Task<Status> {
      CO_ASSIGN_OR_RETURN(const auto status, co_await cluster->call_node<proto::TimelineStatus>(
                                                 shard.pageserver_id, request, kFlushTimeout));
      shard.uploaded_lsn = Lsn(status.uploaded_lsn());
      co_return OkStatus();
    }));
  }
  co_return OkStatus();
}

}  // namespace baton::controller
