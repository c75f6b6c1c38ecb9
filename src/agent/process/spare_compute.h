#pragma once

#include <memory>
#include <optional>

#include "agent/process/compute.h"

namespace baton::agent {

/// A prestarted compute for a busy tenant's next primary, with its shared memory initialized and the current
/// primary's hot pages in its buffers (compute/warm_cache/warm_cache.h).
class SpareCompute {
 public:
  explicit SpareCompute(Context& context) : context_(context) {}

  /// Starts a compute, unless the existing one can serve `tenant`, and passes `request` to it.
  /// Without `default_buffers_bytes`, a tenant that does not set shared_buffers gets this machine's default.
  Status renew(catalog::TenantPtr tenant, std::optional<uint64_t> default_buffers_bytes,
               const proto::KeepSpareRequest& request);
  void stop();
  /// Returns null if there is no spare.
  std::shared_ptr<Compute> take() { return std::exchange(compute_, nullptr); }
  void adopt(std::shared_ptr<Compute> compute) { compute_ = std::move(compute); }

 private:
  Context& context_;
  std::shared_ptr<Compute> compute_;
};

}  // namespace baton::agent
