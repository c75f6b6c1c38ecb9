#include "proxy/routing/balance_policy.h"

#include <algorithm>
#include <utility>

namespace baton::proxy {
namespace {

/// A loop takes further sessions while it stays below this share of the maximum utilization. The gap
/// prevents oscillation.
constexpr double kSpareShare = 0.7;

}  // namespace

bool BalancePolicy::record_load(std::span<const Loop> loops, TimePoint now) {
  const bool is_new_period = now >= period_end_time_;
  if (is_new_period) period_end_time_ = now + kMergeDelay;
  for (size_t index = 0; index < loops.size(); ++index) {
    History& history = histories_[index];
    if (is_new_period) history.previous_peak_utilization = std::exchange(history.peak_utilization, 0);
    history.peak_utilization = std::max(history.peak_utilization, loops[index].utilization);
  }
  return now >= next_utilization_check_time_ || std::ranges::any_of(loops, &Loop::is_backlogged);
}

std::vector<BalancePolicy::Transfer> BalancePolicy::plan_transfers(std::span<const Loop> loops,
                                                                   std::span<const Link> links,
                                                                   TimePoint now) {
  const bool checks_utilization = now >= next_utilization_check_time_;
  if (checks_utilization) next_utilization_check_time_ = now + kUtilizationDelay;
  const double spare_utilization = kSpareShare * max_utilization_;
  std::vector<size_t> session_counts(loops.size());
  for (const Link& link : links) session_counts[link.loop_index] += link.active_session_count;
  // The utilization that this call's transfers add to each loop.
  std::vector<double> added_utilizations(loops.size());
  const auto get_peak = [&](size_t index) {
    return std::max(histories_[index].peak_utilization, histories_[index].previous_peak_utilization);
  };

  std::vector<Transfer> transfers;
  for (size_t link_index = 0; link_index < links.size(); ++link_index) {
    const Link& link = links[link_index];
    const Loop& source = loops[link.loop_index];
    const Duration settled_time = now - histories_[link.loop_index].transfer_time;
    const bool is_backlogged = source.is_backlogged && settled_time >= kBacklogDelay;
    if (link.active_session_count == 0 ||
        !(is_backlogged || (checks_utilization && settled_time >= kUtilizationDelay)))
      continue;
    const bool is_overloaded = is_backlogged || source.utilization > max_utilization_;
    const double share =
        static_cast<double>(link.active_session_count) / static_cast<double>(session_counts[link.loop_index]);
    for (size_t offset = 0; offset < loops.size(); ++offset) {
      const size_t index = (link.first_loop_index + offset) % loops.size();
      if (index == link.loop_index && !is_overloaded) break;
      const double utilization = loops[index].utilization + added_utilizations[index];
      const bool has_capacity =
          is_overloaded
              ? utilization < spare_utilization && !loops[index].is_backlogged
              : get_peak(index) + added_utilizations[index] + get_peak(link.loop_index) < spare_utilization;
      if (!has_capacity || index == link.loop_index || now - histories_[index].transfer_time < kBacklogDelay)
        continue;
      const double source_utilization = is_backlogged ? 1 : source.utilization;
      const double fraction = is_overloaded ? (1 - utilization / source_utilization) / 2 : 1;
      const auto session_count =
          static_cast<size_t>(fraction * static_cast<double>(link.active_session_count));
      if (session_count == 0) break;
      transfers.push_back({link_index, index, session_count});
      // Half of a backlogged loop's sessions may saturate another one.
      added_utilizations[index] += share * (is_backlogged ? 1 : fraction * get_peak(link.loop_index));
      break;
    }
  }
  for (const Transfer& transfer : transfers) {
    histories_[transfer.target_loop_index].transfer_time = now;
    histories_[links[transfer.link_index].loop_index].transfer_time = now;
  }
  return transfers;
}

}  // namespace baton::proxy
