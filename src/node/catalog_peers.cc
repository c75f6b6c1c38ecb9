#include "node/catalog_peers.h"

#include <algorithm>
#include <random>

#include "catalog/lineage.h"
#include "catalog/records.h"
#include "common/crypto.h"
#include "node/node.h"

namespace baton::node {
namespace {

constexpr int kSampledNodeCountPerRole = 5;
constexpr Duration kHeaderTimeout = 500ms;
constexpr Duration kSnapshotTimeout = 2s;

/// Returns the controllers first, because sending a snapshot delays a keeper's commits.
std::vector<std::string> sample_peer_addresses(const Node& node) {
  std::vector<std::string> sample;
  for (const char* role : {"controller", "keeper"}) {
    std::vector<std::string> addresses;
    for (const catalog::NodePtr& peer : node.catalog->list_nodes(role)) {
      if (peer->node().id() != node.get_id()) addresses.push_back(peer->node().address());
    }
    std::ranges::sample(addresses, std::back_inserter(sample), kSampledNodeCountPerRole,
                        std::mt19937_64(generate_random_id()));
  }
  return sample;
}

}  // namespace

Task<StatusOr<proto::CatalogSnapshot>> fetch_cached_catalog(rpc::Client* client,
                                                            std::vector<std::string> addresses,
                                                            Duration timeout,
                                                            const proto::CatalogSnapshot* ancestor) {
  std::vector<Task<StatusOr<proto::CatalogSnapshot>>> calls;
  calls.reserve(addresses.size());
  for (const std::string& address : addresses) {
    calls.push_back(client->call<proto::CatalogSnapshot>(address, proto::GetCatalogRequest(), timeout));
  }
  // A copy without an identity may be of an etcd that lost its data.
  const auto get_rank = [ancestor](const proto::CatalogSnapshot& copy) {
    return std::tuple(copy.catalog_id() != 0, ancestor == nullptr || catalog::descends_from(copy, *ancestor),
                      catalog::get_version(copy));
  };
  StatusOr<proto::CatalogSnapshot> newest = absl::UnavailableError("no node has a cached catalog");
  for (auto& snapshot : co_await await_all(std::move(calls))) {
    if (snapshot.ok() && (!newest.ok() || get_rank(*snapshot) > get_rank(*newest)))
      newest = std::move(snapshot);
  }
  co_return newest;
}

std::string find_current_address(const Node& node, const proto::NodeAddress& peer) {
  const catalog::NodePtr record = node.catalog->find_node(peer.id());
  return record ? record->node().address() : peer.address();
}

Task<> adopt_later_catalog(Node* node) {
  catalog::CatalogCache& catalog = *node->catalog;
  if (catalog.is_current()) co_return;
  const std::vector<std::string> addresses = sample_peer_addresses(*node);
  proto::GetCatalogRequest request;
  request.set_omits_records(true);
  std::vector<Task<StatusOr<proto::CatalogSnapshot>>> calls;
  calls.reserve(addresses.size());
  for (const std::string& address : addresses)
    calls.push_back(node->client->call<proto::CatalogSnapshot>(address, request, kHeaderTimeout));
  const auto headers = co_await await_all(std::move(calls));
  for (size_t index = 0; index < addresses.size(); ++index) {
    if (!headers[index].ok() || !catalog.is_superseded_by(*headers[index])) continue;
    const auto snapshot = co_await node->client->call<proto::CatalogSnapshot>(
        addresses[index], proto::GetCatalogRequest(), kSnapshotTimeout);
    if (!snapshot.ok()) continue;
    co_await run_blocking(node->blocking_executor, [&] { catalog.adopt_snapshot(*snapshot); });
  }
}

}  // namespace baton::node
