#include "cluster_status/etcd_members.h"

#include "catalog/etcd_client.h"

namespace baton::cluster_status {

std::vector<proto::NodeRecord> make_etcd_records(const std::vector<std::string>& endpoints) {
  std::vector<proto::NodeRecord> records(endpoints.size());
  for (size_t index = 0; index < endpoints.size(); ++index) {
    records[index].set_role("etcd");
    records[index].mutable_node()->set_id(fmt::format("etcd-{}", index + 1));
    records[index].mutable_node()->set_address(endpoints[index]);
  }
  return records;
}

Task<Status> query_etcd(Executor blocking_executor, proto::NodeAddress member, http::TlsOptions tls,
                        NodeReports* reports) {
  CO_RETURN_IF_ERROR(co_await run_blocking(blocking_executor, [&] {
    return catalog::EtcdClient({member.address()}, kNodeTimeout, tls).get("probe").status();
  }));
  reports->node_statuses[member.id()];
  co_return OkStatus();
}

}  // namespace baton::cluster_status
