#pragma once

#include <string>

#include "compute/log/keeper_listener.h"
#include "compute/spec.h"

namespace baton::compute {

/// Reads committed WAL from one keeper at a time. Unlike a replica, it makes the keepers retain nothing;
/// they read trimmed WAL from object storage.
class WalPoller final : KeeperListener {
 public:
  WalPoller() : connections_(this, get_credential, Duration::max()) {}

  /// Returns the WAL from `start_lsn` that arrives within `timeout`, possibly none. It is valid until the
  /// next call. An unanswered request stays open for that call, and also goes to the next keeper after
  /// `hedge_delay`.
  std::string_view read_wal(Lsn start_lsn, Duration timeout, Duration hedge_delay);

  /// The greatest commit position that a keeper has reported.
  [[nodiscard]] Lsn get_commit_lsn() const { return commit_lsn_; }

 private:
  void handle_connect(size_t /*index*/) override {}
  void handle_disconnect(size_t /*index*/) override {}
  Status handle_frame(size_t index, const rpc::Frame& frame, TimePoint now) override;
  void send_request();

  rpc::ChannelSet connections_;
  size_t keeper_index_ = 0;
  /// Also the request id.
  Lsn requested_lsn_;
  TimePoint request_time_;
  Lsn commit_lsn_;
  std::string wal_;
};

}  // namespace baton::compute
