#pragma once

#include <mutex>

#include "object_store/object_store.h"

namespace baton::object_store {

struct AccessKeys {
  std::string access_key;
  std::string secret_key;
  /// Only temporary credentials have one.
  std::string session_token;
};

/// The fixed keys of S3Options, or the rotating ones that its credentials_command prints. Thread-safe.
class CredentialSource {
 public:
  explicit CredentialSource(const S3Options& options)
      : command_(options.credentials_command), keys_{options.access_key, options.secret_key} {}

  /// Runs the command once half of the keys' lifetime has passed at `now`. If it fails, the earlier keys
  /// remain in use until they expire.
  StatusOr<AccessKeys> get_keys(absl::Time now);
  /// Tells that the store has refused the keys. Returns whether get_keys may return others.
  bool request_renewal();

 private:
  Status run_command(absl::Time now);

  const std::string command_;
  std::mutex mutex_;
  AccessKeys keys_;
  Status command_status_;
  absl::Time renewal_time_ = absl::InfinitePast();
  absl::Time expiration_time_ = absl::InfinitePast();
  TimePoint next_run_time_;
};

}  // namespace baton::object_store
