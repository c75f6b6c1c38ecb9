#pragma once

#include <future>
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

  /// Runs the command once half of the keys' lifetime has passed at `now`. While it runs or if it fails, the
  /// earlier keys remain in use until they expire.
  StatusOr<AccessKeys> get_keys(absl::Time now);
  /// Tells that the store has refused the keys. Returns whether get_keys may return others.
  bool request_renewal();

 private:
  struct Renewal {
    AccessKeys keys;
    absl::Time renewal_time;
    absl::Time expiration_time;
  };

  static StatusOr<Renewal> run_command(const std::string& command, absl::Time now);
  /// Waits for pending_renewal_ and applies it.
  void finish_renewal();

  const std::string command_;
  std::mutex mutex_;
  AccessKeys keys_;
  Status command_status_;
  absl::Time renewal_time_ = absl::InfinitePast();
  absl::Time expiration_time_ = absl::InfinitePast();
  TimePoint start_time_;
  TimePoint next_run_time_;
  bool are_keys_refused_ = false;
  std::future<StatusOr<Renewal>> pending_renewal_;
};

}  // namespace baton::object_store
