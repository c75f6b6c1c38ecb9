#pragma once

#include <memory>
#include <optional>

#include "agent/process/compute.h"

namespace baton::agent {

/// Keeps a prestarted compute beside a primary while that one is busy, so that its replacement after a
/// crash does not wait for shared memory. An idle tenant is not worth the spare's memory.
class SpareCompute {
 public:
  explicit SpareCompute(Context& context) : context_(context) {}

  /// Call it periodically with the primary's flush position.
  void update(const Compute& primary, Lsn flush_lsn);
  std::shared_ptr<Compute> take() { return std::exchange(compute_, nullptr); }

 private:
  Context& context_;
  std::shared_ptr<Compute> compute_;
  std::optional<TimePoint> sample_time_;
  Lsn sample_lsn_;
};

}  // namespace baton::agent
