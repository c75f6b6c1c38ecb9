#pragma once

#include "common/file.h"
#include "node/node.h"

namespace baton::agent {

/// Copies the standard error of computes into two bounded files per timeline. A compute gets a pipe, so it
/// can neither truncate a log nor write to another one. A separate thread does the copying, so that a verbose
/// tenant cannot delay a swap.
class TenantLogs {
 public:
  /// Also adds the handler of ReadTenantLogRequest to the router of `node`.
  explicit TenantLogs(node::Node& node);

  /// Returns the write end of a pipe, which is read until its last copy is closed. Writes to a full pipe
  /// fail instead of blocking, because a compute must keep serving while its agent is frozen.
  StatusOr<FileDescriptor> open_pipe(TimelineId timeline);

 private:
  std::filesystem::path directory_;
  Executor executor_;
};

}  // namespace baton::agent
