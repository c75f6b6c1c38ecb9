#pragma once

#include "agent/health/health_probe.h"
#include "agent/process/spare_compute.h"

namespace baton::agent {

/// While a primary is busy, keeps one spare beside it for a crash, and has its first successor keep one for
/// planned swaps and the loss of this machine. An idle tenant is not worth their memory.
class SpareCoordinator {
 public:
  explicit SpareCoordinator(Context& context) : context_(context), local_spare_(context) {}

  /// Call it after each answered probe.
  Task<> update_spares(std::shared_ptr<const Compute> primary, HealthProbe* probe);
  /// See common/hot_page_list.h.
  void set_hot_pages(std::string hot_pages) { hot_pages_ = std::move(hot_pages); }
  std::shared_ptr<Compute> take_local_spare() { return local_spare_.take(); }

 private:
  Context& context_;
  SpareCompute local_spare_;
  std::string hot_pages_;
  bool is_busy_ = false;
  std::optional<TimePoint> sample_time_;
  Lsn sample_lsn_;
};

}  // namespace baton::agent
