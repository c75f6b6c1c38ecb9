#include "backup/wal_gaps.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace baton::backup {

WalGaps clip_wal_gaps(WalGaps gaps, Lsn start_lsn) {
  for (proto::WalGap& gap : gaps) gap.set_start_lsn(std::max(gap.start_lsn(), start_lsn.value));
  std::erase_if(gaps, [](const proto::WalGap& gap) { return gap.start_lsn() >= gap.end_lsn(); });
  return gaps;
}

bool contains_wal_gaps(const WalGaps& known_gaps, const WalGaps& gaps) {
  return std::ranges::all_of(gaps, [&](const proto::WalGap& gap) {
    return std::ranges::any_of(known_gaps, [&](const proto::WalGap& known) {
      return known.start_lsn() <= gap.start_lsn() && gap.end_lsn() <= known.end_lsn();
    });
  });
}

WalGaps list_lost_wal(const proto::TimelineCopy& copy) {
  return clip_wal_gaps({copy.wal_gaps().begin(), copy.wal_gaps().end()}, Lsn(copy.retained_lsn()));
}

std::string format_wal_gaps(const WalGaps& gaps) {
  std::vector<std::string> ranges;
  for (const proto::WalGap& gap : gaps)
    ranges.push_back(fmt::format("from {} to {}", Lsn(gap.start_lsn()), Lsn(gap.end_lsn())));
  return fmt::format("{}", fmt::join(ranges, " and "));
}

}  // namespace baton::backup
