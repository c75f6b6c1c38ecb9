#include "proxy/routing/loop_balancer.h"

#include <algorithm>

namespace baton::proxy {
namespace {

/// Long enough for the loops' utilization to reflect the previous transfers.
constexpr Duration kBalanceInterval = 400ms;
/// A loop takes further sessions while it stays below this share of the maximum utilization. The gap
/// prevents oscillation.
constexpr double kSpareShare = 0.7;

}  // namespace

RelayLoop* LoopBalancer::find_first_loop(TimelineId timeline, double limit) const {
  for (size_t offset = 0; offset < loops_.size(); ++offset) {
    RelayLoop* loop = loops_[(timeline.value + offset) % loops_.size()].get();
    if (loop->get_utilization() < limit) return loop;
  }
  return nullptr;
}

RelayLoop* LoopBalancer::select_loop(TimelineId timeline) const {
  RelayLoop* loop = find_first_loop(timeline, max_utilization_);
  return loop != nullptr ? loop : std::ranges::min_element(loops_, {}, &RelayLoop::get_utilization)->get();
}

Task<> LoopBalancer::run() {
  while (true) {
    co_await sleep_for(kBalanceInterval);
    for (const LinkPtr& link : links_.list_open_links()) balance_link(link);
  }
}

void LoopBalancer::balance_link(const LinkPtr& link) {
  const double utilization = link->loop->get_utilization();
  const bool is_overloaded = utilization > max_utilization_;
  const TimelineId timeline = link->compute.timeline;
  RelayLoop* target = is_overloaded ? find_first_loop(timeline, kSpareShare * max_utilization_) : nullptr;
  for (size_t offset = 0; !is_overloaded && target == nullptr; ++offset) {
    RelayLoop* loop = loops_[(timeline.value + offset) % loops_.size()].get();
    if (loop == link->loop) break;
    if (loop->get_utilization() + utilization < kSpareShare * max_utilization_) target = loop;
  }
  if (target == nullptr || target == link->loop) return;
  const double fraction = is_overloaded ? std::max(1 - target->get_utilization() / utilization, 0.0) / 2 : 1;
  const auto session_count = static_cast<size_t>(fraction * static_cast<double>(link->active_session_count));
  if (session_count > 0) spawn(executor_, transfer_sessions(link, target, session_count));
}

Task<> LoopBalancer::transfer_sessions(LinkPtr source, RelayLoop* target_loop, size_t session_count) {
  const auto target = co_await links_.get_link(target_loop, source->tenant, source->compute,
                                               {Clock::now() + kBalanceInterval});
  if (target.ok()) source->loop->transfer_sessions(source, *target, session_count);
}

}  // namespace baton::proxy
