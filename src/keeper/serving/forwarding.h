#pragma once

#include "keeper/environment.h"
#include "keeper/store/log.h"

// Small appends of many logs share packets between keepers (journal/messages-per-commit.md).

namespace baton::keeper {

/// Sends a copy of the writer's `append` to the other keepers of `log`, unless it is large.
void forward_append(Environment& environment, const std::string& own_keeper_id, const Log& log,
                    const proto::Append& append, std::string_view wal);

/// Notes the arrival of such a copy. Returns false if `log` already has its WAL.
bool record_forwarded_append(Log& log, const proto::Append& append, std::string_view wal, TimePoint now);

}  // namespace baton::keeper
