#pragma once

#include <boost/asio/thread_pool.hpp>
#include <memory>
#include <optional>

#include "etcd/membership.h"

namespace baton::etcd_member {

/// Serves the ports of an etcd member without a log, and takes part in a cluster's first start.
///
/// Invariant: a member bootstraps a cluster only after catalog::EtcdClient::request_first_start, and only if
/// every configured member has answered that request with the token of a process that has no log. The member
/// that receives the request collects the tokens and sends them to all. They also make the cluster's id
/// unique, so that a member of an earlier cluster cannot join.
class EtcdFirstStart {
 public:
  explicit EtcdFirstStart(EmptyEtcdMember self);

  /// The destructor closes the listeners, which leaves the ports to etcd.
  Status start_servers();
  /// Returns etcd's --initial-cluster-token once the first start was agreed.
  [[nodiscard]] std::optional<std::string> get_cluster_token() const;
  /// Refuses any first start that has collected its tokens before this call. Returns false if one was agreed
  /// already.
  [[nodiscard]] bool refuse_first_start();

 private:
  struct State;
  std::shared_ptr<State> state_;
  boost::asio::thread_pool pool_{1};
};

}  // namespace baton::etcd_member
