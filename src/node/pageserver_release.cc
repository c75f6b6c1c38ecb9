#include "node/pageserver_release.h"

#include "protocol/pageserver.pb.h"

namespace baton::node {
namespace {

constexpr Duration kProbeTimeout = 500ms;

Task<Status> probe_release(rpc::Client* client, proto::NodeAddress server) {
  // Both earlier releases register feature_level 0, and only the second one has this request.
  const auto reply = co_await client->call<proto::IngestPositions>(
      server.address(), proto::ListIngestPositionsRequest(), kProbeTimeout);
  if (reply.ok()) co_return OkStatus();
  if (!absl::IsUnimplemented(reply.status()))
    co_return make_error(StatusCode::kUnavailable, "{} may run release 0.1.0: {}", server.id(),
                         reply.status());
  co_return make_error(StatusCode::kFailedPrecondition, "{} runs release 0.1.0 and has to be upgraded first",
                       server.id());
}

}  // namespace

Task<Status> check_pageservers_ingest_all_records(Node* node) {
  std::vector<Task<Status>> probes;
  for (const catalog::NodePtr& record : node->catalog->list_nodes("pageserver")) {
    if (record->feature_level() == 0) probes.push_back(probe_release(node->client.get(), record->node()));
  }
  if (probes.empty()) co_return OkStatus();
  Status result;
  for (const Status& status : co_await await_all(std::move(probes))) {
    if (absl::IsFailedPrecondition(status)) co_return status;
    result.Update(status);
  }
  co_return result;
}

}  // namespace baton::node
