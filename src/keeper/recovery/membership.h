#pragma once

#include <functional>

#include "keeper/recovery/disk_verifier.h"

namespace baton::keeper {

/// Decides which logs this keeper has: creates them, follows their configurations and leaves tombstones.
/// Whatever the order of the requests, the highest generation prevails.
class Membership {
 public:
  /// `handle_change` runs when a log was created or has a new configuration.
  Membership(const Options& options, LogStore& store, const DiskVerifier& verifier,
             std::function<void(Log&)> handle_change)
      : options_(options), store_(store), verifier_(verifier), handle_change_(std::move(handle_change)) {}

  static Status validate_configuration(const proto::Configuration& configuration);

  /// Creates an empty, active log, unless it exists.
  Status create_new_log(TimelineId timeline, const proto::Configuration& configuration, Lsn start_lsn);

  /// Adopts a configuration that a node of the cluster reported: joins the log, or leaves it if this
  /// keeper is not listed. `start_lsn` is 0 if it is not known. Returns null if the log is still unknown.
  Log* apply_configuration(TimelineId timeline, const proto::Configuration& configuration, Lsn start_lsn);
  /// As apply_configuration, for the record of an ACTIVE tenant in this keeper's catalog. Only that record
  /// lets a founding member that missed the creation of the log become active without recovery.
  Log* apply_catalog_record(const proto::TenantRecord& tenant);

  /// Leaves a tombstone, for an unknown log too.
  void remove_log(TimelineId timeline, const proto::Configuration& configuration, bool is_deleted);

 private:
  Log& create_log(TimelineId timeline, const proto::Configuration& configuration, Lsn start_lsn,
                  Verification verification);

  const Options& options_;
  LogStore& store_;
  const DiskVerifier& verifier_;
  std::function<void(Log&)> handle_change_;
};

}  // namespace baton::keeper
