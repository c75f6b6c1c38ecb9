#include "compute/log/keeper_listener.h"

#include "compute/postgres_api.h"

namespace baton::compute {

void KeeperListener::report_reachability(const proto::NodeAddress& keeper, const Status& status) {
  if (status.ok()) {
    ereport(LOG, errmsg("reconnected to keeper %s", keeper.id().c_str()));
  } else {
    ereport(LOG, errmsg("no connection to keeper %s at %s: %s", keeper.id().c_str(), keeper.address().c_str(),
                        std::string(status.message()).c_str()));
  }
}

}  // namespace baton::compute
