#pragma once

#include "common/units.h"

namespace baton::compute {

/// Decides which batches the keepers need not acknowledge at once. Proxies learn of commits from the keepers,
/// so the compute itself can often do without (journal/messages-per-commit.md). Performs no I/O and reads no
/// clock.
class AckPolicy {
 public:
  /// The first batch after this interval requests acknowledgements.
  static constexpr Duration kRequestInterval = 160ms;
  /// Without a further batch, they are requested this long after the last one.
  static constexpr Duration kIdleTimeout = 100ms;
  static constexpr uint64_t kMaxDeferredBytes = 32 * kKiB;

  /// `unacknowledged_bytes` includes the batch that is about to be sent.
  [[nodiscard]] bool can_defer_ack(uint64_t unacknowledged_bytes, TimePoint now) const {
    return unacknowledged_bytes <= kMaxDeferredBytes && now < request_time_ + kRequestInterval;
  }
  void record_deferral(TimePoint now) { request_deadline_ = now + kIdleTimeout; }
  void record_request(TimePoint now) {
    request_time_ = now;
    request_deadline_ = TimePoint::max();
  }
  /// Returns when to request the deferred acknowledgements, unless a further batch follows.
  [[nodiscard]] TimePoint get_request_deadline() const { return request_deadline_; }

 private:
  TimePoint request_time_ = TimePoint::min();
  TimePoint request_deadline_ = TimePoint::max();
};

}  // namespace baton::compute
