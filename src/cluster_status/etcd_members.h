#pragma once

#include "cluster_status/node_reports.h"
#include "http/client.h"

namespace baton::cluster_status {

/// Returns a record for each of `endpoints`, because etcd's members do not register in the catalog.
std::vector<proto::NodeRecord> make_etcd_records(const std::vector<std::string>& endpoints);

/// Adds `member` to `reports` if it completes a linearizable read within kNodeTimeout.
Task<Status> query_etcd(Executor blocking_executor, proto::NodeAddress member, http::TlsOptions tls,
                        NodeReports* reports);

}  // namespace baton::cluster_status
