#pragma once

#include <boost/asio/thread_pool.hpp>
#include <functional>
#include <map>

#include "keeper/environment.h"
#include "node/node.h"

namespace baton::keeper {

/// Polls the bucket for the exclusions that this keeper has certified. Their owners can release them without
/// reaching this keeper, and older copies of etcd and the bucket then list them again.
///
/// A **session** is a series of reads that have all listed the exclusion. It starts only if etcd lists the
/// exclusion too, and ends with any other result or after a gap. Belongs to the main event loop and lives
/// until the process exits.
class ListingWatch {
 public:
  ListingWatch(node::Node& node, std::function<void()> handle_new_session)
      : node_(node), handle_new_session_(std::move(handle_new_session)) {}

  /// Polls for the next few seconds, so the caller repeats it while the certificate exists.
  void watch_certificate(const proto::Certificate& certificate);
  /// Returns 0 without a session. No two sessions have the same identifier.
  [[nodiscard]] uint64_t get_session_id(const proto::Certificate& certificate) const;

 private:
  struct Watch {
    TimePoint stop_time;
    uint64_t session_id = 0;
    TimePoint expiry_time;
  };

  Task<> run_session(proto::Certificate certificate);

  node::Node& node_;
  std::function<void()> handle_new_session_;
  /// Requests to an unresponsive bucket must not occupy the node's blocking executor.
  asio::thread_pool thread_pool_{2};
  /// By certificate identifier.
  std::map<uint64_t, Watch> watches_;
  uint64_t last_session_id_ = 0;
};

}  // namespace baton::keeper
