#include "proxy/routing/loop_balancer.h"

#include <algorithm>

#include "proxy/routing/balance_policy.h"

namespace baton::proxy {
namespace {

constexpr Duration kLinkTimeout = 400ms;

}  // namespace

RelayLoop* LoopBalancer::select_loop(TimelineId timeline) const {
  for (size_t offset = 0; offset < loops_.size(); ++offset) {
    RelayLoop* loop = loops_[(timeline.value + offset) % loops_.size()].get();
    if (loop->get_utilization() < max_utilization_ && !loop->is_backlogged()) return loop;
  }
  return std::ranges::min_element(loops_, {}, &RelayLoop::get_utilization)->get();
}

Task<> LoopBalancer::run() {
  BalancePolicy policy(loops_.size(), max_utilization_);
  while (true) {
    co_await sleep_for(BalancePolicy::kPlanInterval);
    std::vector<BalancePolicy::Loop> loops;
    loops.reserve(loops_.size());
    for (const auto& loop : loops_) loops.push_back({loop->get_utilization(), loop->is_backlogged()});
    if (!policy.record_load(loops, Clock::now())) continue;
    const std::vector<LinkPtr> handles = links_.list_open_links();
    std::vector<BalancePolicy::Link> links;
    for (const LinkPtr& handle : handles) {
      const size_t index =
          std::ranges::find(loops_, handle->loop, &std::unique_ptr<RelayLoop>::get) - loops_.begin();
      links.push_back({index, handle->compute.timeline.value, handle->active_session_count});
    }
    for (const auto& [link_index, loop_index, session_count] :
         policy.plan_transfers(loops, links, Clock::now()))
      spawn(executor_, transfer_sessions(handles[link_index], loops_[loop_index].get(), session_count));
  }
}

Task<> LoopBalancer::transfer_sessions(LinkPtr source, RelayLoop* target_loop, size_t session_count) {
  const auto target =
      co_await links_.get_link(target_loop, source->tenant, source->compute, {Clock::now() + kLinkTimeout});
  if (target.ok()) source->loop->transfer_sessions(source, *target, session_count);
}

}  // namespace baton::proxy
