#pragma once

#include <functional>

#include "proxy/outcome/outcome_resolver.h"
#include "proxy/relay/link_handle.h"

namespace baton::proxy {

/// The slow operations that relay loops leave to the main event loop. The methods are thread-safe, and each
/// callback runs once, on the main event loop.
class ComputeFinder {
 public:
  struct Route {
    std::string tenant_name;
    TimelineId timeline;
    bool is_replica = false;

    auto operator<=>(const Route&) const = default;
  };

  virtual ~ComputeFinder() = default;
  /// Makes one attempt to give `loop` a link, in a series that began at `start_time`. An error with a
  /// SQLSTATE is final.
  virtual void find_destination(RelayLoop* loop, Route route, TimePoint start_time,
                                std::function<void(StatusOr<Destination>)> callback) = 0;
  /// Determines what the requests that were outstanding on the closed `link` have done.
  virtual void find_outcome(LinkPtr link, OutcomeQuery query,
                            std::function<void(StatusOr<TermOutcome>)> callback) = 0;
  /// The compute does not answer packets, or is a replica that has refused a session.
  virtual void suspect_compute(LinkPtr link) = 0;
  /// Clears `link->is_suspended` once the tenant has a primary again, or has left the catalog.
  virtual void watch_suspension(LinkPtr link) = 0;
};

/// Returns the message of the error 57P03.
inline std::string describe_missing_compute(const ComputeFinder::Route& route, Duration wait_limit,
                                            std::string_view cause) {
  return fmt::format("tenant \"{}\" has no {} after {} s: {}", route.tenant_name,
                     route.is_replica ? "caught-up replica" : "primary", to_seconds(wait_limit), cause);
}

}  // namespace baton::proxy
