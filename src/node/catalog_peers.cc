#include "node/catalog_peers.h"

namespace baton::node {

Task<StatusOr<proto::CatalogSnapshot>> fetch_cached_catalog(rpc::Client* client,
                                                            std::vector<std::string> addresses,
                                                            Duration timeout) {
  std::vector<Task<StatusOr<proto::CatalogSnapshot>>> calls;
  calls.reserve(addresses.size());
  for (const std::string& address : addresses) {
    calls.push_back(client->call<proto::CatalogSnapshot>(address, proto::GetCatalogRequest(), timeout));
  }
  StatusOr<proto::CatalogSnapshot> newest = absl::UnavailableError("no node has a cached catalog");
  for (auto& snapshot : co_await await_all(std::move(calls))) {
    if (snapshot.ok() && (!newest.ok() || snapshot->revision() > newest->revision()))
      newest = std::move(snapshot);
  }
  co_return newest;
}

}  // namespace baton::node
