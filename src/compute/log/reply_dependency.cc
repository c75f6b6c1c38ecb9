#include "compute/log/reply_dependency.h"

#include "compute/spec.h"

#include "compute/postgres_api.h"

namespace baton::compute {

Lsn get_reply_dependency_lsn() { return {}; }

Lsn get_own_commit_lsn() { return {}; }

Lsn get_latest_commit_lsn() { return get_quorum_flush_lsn(); }

Lsn get_quorum_flush_lsn() {
  return get_spec().is_replica() || RecoveryInProgress() ? Lsn() : Lsn(GetFlushRecPtr(nullptr));
}

}  // namespace baton::compute
