#include "node/object_storage.h"

#include "node/bucket_probe.h"

namespace baton::node {
namespace {

constexpr Duration kRecheckInterval = 2s;

Task<> recheck_failed_store(Node* node) {
  while (true) {
    co_await sleep_for(kRecheckInterval);
    if (node->object_store->get_failure().ok()) continue;
    const Status status = co_await run_blocking(node->blocking_executor,
                                                [node] { return node->object_store->check_conditions(); });
    if (status.ok()) spdlog::info("object storage accepts writes again");
  }
}

}  // namespace

Status open_object_store(Node& node, object_store::S3Options options) {
  // The blob role's certificate derives from the cluster secret.
  ASSIGN_OR_RETURN(TlsIdentity identity, node.secret.get_http_identity());
  options.extra_authorities = std::move(identity.authority_certificate);
  node.object_store = std::make_shared<object_store::CheckedStore>(
      object_store::make_s3_store(std::move(options)), kCheckKeyPrefix + node.get_id());
  add_bucket_probe_handler(node);
  spawn(node.executor, recheck_failed_store(&node));
  return OkStatus();
}

void collect_object_store_wait(const Node& node, TimelineId timeline, std::vector<Wait>& waits) {
  const Status failure = node.object_store ? node.object_store->get_failure() : OkStatus();
  if (failure.ok()) return;
  waits.push_back({.timeline = timeline,
                   .awaited_nodes = {kAwaitedObjectStorage},
                   .purpose = fmt::format("accept its writes: {}", failure.message())});
}

}  // namespace baton::node
