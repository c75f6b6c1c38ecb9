#include "node/bucket_probe.h"

#include <set>

#include "common/crypto.h"
#include "node/object_storage.h"
#include "protocol/object_access.pb.h"

namespace baton::node {
namespace {

constexpr Duration kRequestTimeout = 5s;

struct Votes {
  size_t node_count = 0;
  size_t running_count = 0;
  size_t matching_count = 0;
  size_t differing_count = 0;
};

struct Survey {
  AsyncCondition changed;
  std::string expected_content;
  Votes of_keepers;
  /// The keepers can all have the same wrong settings.
  Votes of_pageservers;
  std::set<std::string> differing_ids;

  Votes& select_votes(const proto::NodeRecord& peer) {
    return peer.role() == "pageserver" ? of_pageservers : of_keepers;
  }
  /// The counts omit this node.
  [[nodiscard]] bool has_majority() const {
    return of_pageservers.matching_count >=
               std::max<size_t>(of_pageservers.differing_count + of_pageservers.running_count, 1) &&
           (of_keepers.matching_count > 0 || of_keepers.node_count == 0) &&
           2 * (of_keepers.matching_count + of_pageservers.matching_count) >=
               of_keepers.node_count + of_pageservers.node_count;
  }
};

std::string make_probe_key(const std::string& node_id) {
  return fmt::format("{}probes/{}", kCheckKeyPrefix, node_id);
}

Task<StatusOr<proto::BucketProbe>> read_probe(Node* node, proto::ReadBucketProbeRequest request) {
  const StatusOr<object_store::Object> object = co_await run_blocking(
      node->blocking_executor, [&] { return node->object_store->get(make_probe_key(request.node_id())); });
  if (!object.ok() && !absl::IsNotFound(object.status())) co_return object.status();
  proto::BucketProbe probe;
  if (object.ok()) probe.set_content(object->content);
  co_return probe;
}

struct SharedRead {
  AsyncCondition finished;
  bool is_running = false;
  uint64_t finished_count = 0;
  StatusOr<proto::BucketProbe> result;
};

/// A controller requests the receiver's own probe once per shard that moves. Concurrent requests share one
/// read, because they would occupy all threads of blocking_executor during an outage.
Task<StatusOr<proto::BucketProbe>> read_own_probe(Node* node, std::shared_ptr<SharedRead> read,
                                                  proto::ReadBucketProbeRequest request) {
  const uint64_t earlier_count = read->finished_count;
  if (!std::exchange(read->is_running, true)) {
    read->result = co_await read_probe(node, std::move(request));
    read->is_running = false;
    ++read->finished_count;
    read->finished.notify_all();
  }
  co_await read->finished.wait_until([&] { return read->finished_count > earlier_count; }, TimePoint::max());
  co_return read->result;
}

Task<> request_probe(Node* node, catalog::NodePtr peer, std::shared_ptr<Survey> survey) {
  proto::ReadBucketProbeRequest request;
  request.set_node_id(node->get_id());
  const auto probe =
      co_await node->client->call<proto::BucketProbe>(peer->node().address(), request, kRequestTimeout);
  // Uploads continue during an online upgrade from 0.2.0, whose nodes do not know the request.
  const bool is_matching =
      probe.ok() ? probe->content() == survey->expected_content : absl::IsUnimplemented(probe.status());
  const bool is_differing = probe.ok() && !is_matching;
  if (is_differing) survey->differing_ids.insert(peer->node().id());
  Votes& votes = survey->select_votes(*peer);
  --votes.running_count;
  votes.matching_count += is_matching ? 1 : 0;
  votes.differing_count += is_differing ? 1 : 0;
  survey->changed.notify_all();
}

}  // namespace

void add_bucket_probe_handler(Node& node) {
  const auto read = std::make_shared<SharedRead>(AsyncCondition(node.executor));
  node.router->add_async_handler<proto::ReadBucketProbeRequest>(
      [&node, read](proto::ReadBucketProbeRequest request) {
        if (request.node_id() != node.get_id()) return read_probe(&node, std::move(request));
        return run_on(node.executor, read_own_probe(&node, read, std::move(request)));
      });
}

Task<StatusOr<BucketAgreement>> check_shared_bucket(Node* node) {
  const auto survey =
      std::make_shared<Survey>(AsyncCondition(node->executor), fmt::format("{:016x}", generate_random_id()));
  CO_RETURN_IF_ERROR(co_await run_blocking(node->blocking_executor, [&] {
    return node->object_store->put(make_probe_key(node->get_id()), survey->expected_content);
  }));
  for (const char* role : {"keeper", "pageserver"}) {
    for (const catalog::NodePtr& peer : node->catalog->list_nodes(role)) {
      // The record of a lost node may have the address that this one has now.
      if (peer->node().id() == node->get_id() || peer->node().address() == node->record.node().address())
        continue;
      Votes& votes = survey->select_votes(*peer);
      votes.running_count = ++votes.node_count;
      spawn(node->executor, request_probe(node, peer, survey));
    }
  }
  co_await survey->changed.wait_until([&] {
    return survey->has_majority() ||
           survey->of_keepers.running_count + survey->of_pageservers.running_count == 0;
  });
  if (survey->has_majority()) co_return BucketAgreement::kMajority;
  if (survey->differing_ids.empty() && survey->of_pageservers.matching_count > 0)
    co_return survey->of_keepers.matching_count > 0 ? BucketAgreement::kKeeper : BucketAgreement::kPageServer;
  if (survey->differing_ids.empty())
    co_return absl::UnavailableError("no page server has confirmed that it has this node's bucket");
  co_return make_error(StatusCode::kFailedPrecondition,
                       "{} cannot see what {} writes: its object_store settings must name their bucket",
                       fmt::join(survey->differing_ids, ", "), node->get_id());
}

}  // namespace baton::node
