#include "keeper/options.h"

namespace baton::keeper {

Options read_options(Settings& settings) {
  Options options;
  options.disk_quota_bytes = settings.get_size("disk_quota", options.disk_quota_bytes);
  options.disk_headroom_bytes = settings.get_size("disk_headroom", options.disk_headroom_bytes);
  options.default_log_quota_bytes = settings.get_size("default_log_quota", options.default_log_quota_bytes);
  options.reader_retention_bytes = settings.get_size("reader_retention", options.reader_retention_bytes);
  options.cache_bytes = settings.get_size("cache_size", options.cache_bytes);
  options.max_batch_share_bytes = settings.get_size("max_batch_share", options.max_batch_share_bytes);
  options.upload_bytes = settings.get_size("upload_size", options.upload_bytes);
  options.upload_age = settings.get_duration("upload_age", options.upload_age);
  options.max_blocking_lag_bytes = settings.get_size("max_blocking_lag", options.max_blocking_lag_bytes);
  options.silence_timeout = settings.get_duration("silence_timeout", options.silence_timeout);
  options.marker_interval = settings.get_duration("marker_interval", options.marker_interval);

  if (options.disk_quota_bytes != 0 && options.disk_quota_bytes < 8 * options.segment_bytes) {
    settings.reject("disk_quota", "it must be 0 or at least 128MB");
  }
  if (options.default_log_quota_bytes < kMiB) settings.reject("default_log_quota", "it must be at least 1MB");
  if (options.upload_bytes == 0 || options.upload_bytes > 256 * kMiB) {
    settings.reject("upload_size", "it must be positive and at most 256MB");
  }
  if (options.silence_timeout < 300ms) settings.reject("silence_timeout", "it must be at least 300ms");
  return options;
}

}  // namespace baton::keeper
