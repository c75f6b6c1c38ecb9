#pragma once

#include "protocol/catalog.pb.h"

namespace baton::catalog {

/// Has a ContinuousJobRecord. See controller/backup/continuous_job.h.
inline constexpr const char* kContinuousJobRecordKey = "/baton/v1/continuous_backup";
/// `backup stop` writes it to advance the lineage, because an etcd from before would store the job again.
inline constexpr const char* kContinuousJobStopKey = "/baton/v1/continuous_backup_stop";

/// Returns whether `node` can stop the continuous backup without changing that record, which is then void.
inline bool ignores_continuous_job_record(const proto::NodeRecord& node) {
  return node.role() == "controller" && (node.version().empty() || node.version() == "0.2.0");
}

}  // namespace baton::catalog
