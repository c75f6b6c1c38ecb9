#pragma once

#include <algorithm>
#include <cstdint>
#include <string>

#include "common/units.h"
#include "runtime/settings.h"

namespace baton::keeper {

/// The driver calls Keeper::tick at this interval.
inline constexpr Duration kTickInterval = 50ms;

/// docs/configuration/keeper.md describes the settings behind these values.
struct Options {
  std::string keeper_id;

  uint64_t segment_bytes = 16 * kMiB;
  /// Prepared segments ahead of the current one. The last of them is reserved for metadata.
  uint64_t spare_segment_count = 4;
  /// Segments further behind the current one get a summary, so that a start reads at most this many.
  uint64_t unsummarized_segment_count = 16;
  /// Limits the journal's size; 0 leaves only the limit of the file system.
  uint64_t disk_quota_bytes = 0;
  /// Space on the file system that the quota leaves unused.
  uint64_t disk_headroom_bytes = 256 * kMiB;
  uint64_t default_log_quota_bytes = 128 * kGiB;
  /// The most uploaded WAL that one log keeps for its readers.
  uint64_t reader_retention_bytes = 512 * kMiB;
  uint64_t cache_bytes = 128 * kMiB;
  /// The unsynced WAL of one log at which its next append waits, while other logs write; 0 is no limit.
  uint64_t max_batch_share_bytes = 256 * kKiB;

  uint64_t upload_bytes = 16 * kMiB;
  Duration upload_age = 5s;
  /// The range of the BackgroundRate of uploads and catch-up, which comes on top of the writers' own rates.
  uint64_t min_background_rate_bytes = 16 * kMiB;
  uint64_t max_background_rate_bytes = 512 * kMiB;
  /// A member skips a longer range of committed WAL, and copies it afterwards.
  uint64_t max_blocking_lag_bytes = 16 * kMiB;

  Duration silence_timeout = 1200ms;
  Duration marker_interval = 100ms;
  /// How long after a start the keeper waits for etcd before it turns to its peers alone.
  Duration etcd_wait_timeout = 2s;
  /// A peer that leaves a request unanswered for this long is silent, and may be excluded.
  Duration peer_silence_timeout = 1200ms;

  /// `tenant_quota_bytes` is 0 for a tenant without its own quota.
  [[nodiscard]] uint64_t resolve_log_quota_bytes(uint64_t tenant_quota_bytes) const {
    return tenant_quota_bytes != 0 ? tenant_quota_bytes : default_log_quota_bytes;
  }
  [[nodiscard]] Duration get_peer_heartbeat_interval() const {
    return std::max(peer_silence_timeout * 5 / 12, 2 * kTickInterval);
  }
};

Options read_options(Settings& settings);

}  // namespace baton::keeper
