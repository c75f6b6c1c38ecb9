#include "node/catalog_peers.h"

#include "catalog/records.h"

namespace baton::node {

Task<StatusOr<proto::CatalogSnapshot>> fetch_cached_catalog(rpc::Client* client,
                                                            std::vector<std::string> addresses,
                                                            Duration timeout) {
  std::vector<Task<StatusOr<proto::CatalogSnapshot>>> calls;
  calls.reserve(addresses.size());
  for (const std::string& address : addresses) {
    calls.push_back(client->call<proto::CatalogSnapshot>(address, proto::GetCatalogRequest(), timeout));
  }
  // A copy without an identity may be of an etcd that lost its data.
  const auto get_rank = [](const proto::CatalogSnapshot& copy) {
    return std::pair(copy.catalog_id() != 0, catalog::get_version(copy));
  };
  StatusOr<proto::CatalogSnapshot> newest = absl::UnavailableError("no node has a cached catalog");
  for (auto& snapshot : co_await await_all(std::move(calls))) {
    if (snapshot.ok() && (!newest.ok() || get_rank(*snapshot) > get_rank(*newest)))
      newest = std::move(snapshot);
  }
  co_return newest;
}

}  // namespace baton::node
