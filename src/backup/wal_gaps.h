#pragma once

#include <vector>

#include "common/ids.h"
#include "protocol/backup.pb.h"

namespace baton::backup {

/// In ascending order.
using WalGaps = std::vector<proto::WalGap>;

/// Returns the parts of `gaps` from `start_lsn` on.
WalGaps clip_wal_gaps(WalGaps gaps, Lsn start_lsn);
/// Returns whether each of `gaps` lies within one of `known_gaps`.
bool contains_wal_gaps(const WalGaps& known_gaps, const WalGaps& gaps);
/// Returns the WAL that the restore points of `copy` need, and that neither bucket had.
WalGaps list_lost_wal(const proto::TimelineCopy& copy);
/// Returns "from START to END" for each gap.
std::string format_wal_gaps(const WalGaps& gaps);

}  // namespace baton::backup
