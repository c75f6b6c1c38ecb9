#pragma once

#include <map>
#include <string>

#include "common/status.h"
#include "common/units.h"
#include "protocol/operation.pb.h"

namespace baton::controller::api {

/// Limits the bytes that the requests of each token, and of all tokens of a project, add to etcd through this
/// controller. An unused budget is full again after a day, when the operations have been removed.
class WriteBudget {
 public:
  static constexpr uint64_t kTokenBytes = 64 * kMiB;
  /// An administrator of a project can create further tokens.
  static constexpr uint64_t kProjectBytes = 2 * kTokenBytes;
  static constexpr Duration kRefillPeriod = 24h;

  /// Returns Unavailable, and charges nothing, if a budget lacks `size_bytes`.
  Status charge_request(const proto::Actor& actor, uint64_t size_bytes, TimePoint now);

 private:
  /// By the description of a budget's owner: when the budget will be full.
  std::map<std::string, TimePoint> refill_times_;
};

}  // namespace baton::controller::api
