#pragma once

#include "pageserver/remote/family.h"

namespace baton::pageserver {

/// The MemberCheck of tests that have no catalog.
inline Status accept_members(TimelineId /*family*/, const std::set<ShardKey>& /*active_members*/) {
  return OkStatus();
}

}  // namespace baton::pageserver
