#include "node/shard_call.h"

namespace baton::node {
namespace {

constexpr size_t kMaxUnassignedServerCount = 4;

}  // namespace

std::vector<proto::ShardRoute> make_shard_routes(const catalog::CatalogCache& catalog,
                                                 const proto::TenantRecord& tenant) {
  const std::vector<catalog::NodePtr> servers = catalog.list_nodes("pageserver");
  std::vector<proto::ShardRoute> routes;
  for (const proto::ShardPlacement& shard : tenant.shards()) {
    proto::ShardRoute& route = routes.emplace_back();
    for (const std::string& server_id : shard.pageservers()) {
      if (const auto server = catalog.find_node(server_id)) *route.add_pageservers() = server->node();
    }
    size_t unassigned_count = 0;
    for (size_t offset = 0; offset < servers.size() && unassigned_count < kMaxUnassignedServerCount;
         ++offset) {
      const proto::NodeRecord& server =
          *servers[(tenant.timeline() + routes.size() + offset) % servers.size()];
      if (server.is_draining() || std::ranges::count(shard.pageservers(), server.node().id()) > 0) continue;
      *route.add_pageservers() = server.node();
      ++unassigned_count;
    }
  }
  return routes;
}

}  // namespace baton::node
