#pragma once

#include <optional>
#include <string>

#include "agent/process/control_file.h"
#include "agent/process/settings_fallback.h"
#include "catalog/parameters.h"

namespace baton::agent {

/// What distinguishes one compute's parameters from those of the tenant's other computes.
struct LocalParameters {
  /// Prefixes the compute's log lines.
  std::string label;
  std::string listen_host;
  uint16_t port = 0;
  /// The value that the compute started with.
  uint64_t shared_buffers_bytes = 0;
  /// As in Options.
  uint64_t private_memory_limit_bytes = 0;
  uint64_t min_free_disk_bytes = 0;
  bool is_replica = false;
  PrimaryLimits minimums;
  /// Replaces the tenant's settings.
  FallbackSettings fallback_settings;
  /// Overrides the tenant's wal_level.
  bool keeps_logical_wal = false;
  /// Makes autovacuum visit every database within a second.
  bool is_autovacuum_expedited = false;
};

/// Applies catalog::find_buffers_bytes to `fallback_settings`, if there are any.
std::optional<uint64_t> find_shared_buffers_bytes(const proto::TenantRecord& tenant,
                                                  const FallbackSettings& fallback_settings = {});

/// The same, but with a memory range it returns the lower end, which a new compute reserves.
std::optional<uint64_t> find_initial_buffers_bytes(const proto::TenantRecord& tenant,
                                                   const FallbackSettings& fallback_settings = {});

catalog::Parameters make_compute_parameters(const proto::TenantRecord& tenant, const LocalParameters& local);

/// The content of pg_hba.conf. The compute checks the proxy token before these rules apply.
std::string make_hba_configuration();

/// Returns what the backends of one compute of `tenant` may allocate together.
uint64_t get_private_memory_limit_bytes(const proto::TenantRecord& tenant, uint64_t default_bytes);

}  // namespace baton::agent
