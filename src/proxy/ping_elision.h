#pragma once

#include <optional>

#include "consensus/term_check.h"

namespace baton::proxy {

/// Decides, for one keeper's stream, when the absence of a LogState may stand in for a Pong. Performs no
/// I/O and reads no clock. README.md in this directory has the argument for each use.
///
/// Invariant: while can_elide holds, the keeper has answered a ping that was sent less than kReadLease ago
/// and after an earlier Pong had arrived, and it has sent no LogState since that earlier Pong. The keeper
/// therefore had no backlog of output for this stream.
class PingElision {
 public:
  /// Identifiers increase.
  void record_ping(uint64_t ping_id, TimePoint now) {
    if (has_pong_ && !renewal_) renewal_ = Renewal{ping_id, now};
  }
  void record_pong(uint64_t ping_id) {
    has_pong_ = true;
    if (renewal_ && ping_id >= renewal_->ping_id) {
      expiry_time_ = renewal_->send_time + consensus::kReadLease;
      renewal_.reset();
    }
  }
  /// Call it for each LogState, and when the stream closes.
  void reset() { *this = {}; }

  [[nodiscard]] bool can_elide(TimePoint now) const { return now < expiry_time_; }
  /// Whether a real ping should be sent although it could be elided.
  [[nodiscard]] bool needs_renewal(TimePoint now) const {
    return !renewal_ && !can_elide(now + consensus::kReadLease / 2);
  }

 private:
  struct Renewal {
    uint64_t ping_id = 0;
    TimePoint send_time;
  };

  bool has_pong_ = false;
  std::optional<Renewal> renewal_;
  TimePoint expiry_time_ = TimePoint::min();
};

}  // namespace baton::proxy
