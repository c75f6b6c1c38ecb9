#pragma once

#include <memory>
#include <string>
#include <vector>

#include "sql_client/session.h"

namespace baton::importer {

inline constexpr std::string_view kNoTimeoutsQuery =
    "SELECT set_config(name, '0', false) FROM pg_settings WHERE name IN ('statement_timeout', "
    "'transaction_timeout', 'idle_in_transaction_session_timeout', 'idle_session_timeout')";

/// The database of --from. Copies share their reserved sessions. open_session is thread-safe.
class SourceDatabase {
 public:
  explicit SourceDatabase(std::string url);

  [[nodiscard]] const std::string& get_url() const { return url_; }
  /// Opens the sessions that open_session returns from now on, because a closed database admits only
  /// superusers. Returns an array literal with their process ids.
  [[nodiscard]] StatusOr<std::string> reserve_sessions(size_t session_count) const;
  /// Resets and returns an idle reserved session, or else opens one.
  [[nodiscard]] StatusOr<Session> open_session(const char* application_name = nullptr) const;
  /// Opens a session that accepts the commands of logical replication. Its first statement reports a failure.
  [[nodiscard]] Session open_replication_session() const;
  [[nodiscard]] StatusOr<bool> has_superuser() const;

 private:
  struct Reservation;

  std::string url_;
  std::shared_ptr<Reservation> reservation_;
};

using baton::run_query;
StatusOr<std::string> run_query(const SourceDatabase& source_database, const std::string& statement,
                                const std::vector<std::string>& parameters = {});

/// Returns the first column of the result.
StatusOr<std::vector<std::string>> list_values(const SourceDatabase& source_database,
                                               const std::string& query,
                                               const std::vector<std::string>& parameters = {});

}  // namespace baton::importer
