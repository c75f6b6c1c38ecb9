#pragma once

#include "rpc/channel_set.h"

namespace baton::compute {

/// Writes the outages of keeper connections to the server's log.
class KeeperListener : public rpc::ChannelSet::Listener {
 protected:
  ~KeeperListener() = default;

 private:
  void report_reachability(const proto::NodeAddress& keeper, const Status& status) final;
};

}  // namespace baton::compute
