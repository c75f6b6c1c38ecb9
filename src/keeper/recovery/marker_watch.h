#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <thread>

#include "catalog/etcd_client.h"
#include "keeper/environment.h"

namespace baton::keeper {

/// Watches this keeper's witness record in etcd, on a thread of its own. A connection that delivers a marker
/// was open after that marker was made, so the end of a session is detected without a timeout.
class MarkerWatch {
 public:
  MarkerWatch(std::shared_ptr<catalog::EtcdClient> etcd, std::string witness_key);

  /// Thread-safe.
  [[nodiscard]] EtcdSession get_session() const;

 private:
  void run_sessions(const std::stop_token& stop_token);
  Status watch_markers(uint64_t session_id, const std::stop_token& stop_token);
  void set_session(EtcdSession session);

  std::shared_ptr<catalog::EtcdClient> etcd_;
  std::string witness_key_;
  mutable std::mutex mutex_;
  EtcdSession session_;
  std::jthread thread_;
};

}  // namespace baton::keeper
