#include "importer/source_database.h"

#include <fmt/ranges.h>

#include <array>
#include <mutex>

namespace baton::importer {

struct SourceDatabase::Reservation {
  Session take_session() {
    const std::lock_guard lock(mutex);
    if (idle_sessions.empty()) return nullptr;
    Session session = std::move(idle_sessions.back());
    idle_sessions.pop_back();
    return session;
  }

  void release_session(Session session) {
    if (PQtransactionStatus(session.get()) != PQTRANS_IDLE) PQclear(PQexec(session.get(), "ROLLBACK"));
    if (PQstatus(session.get()) != CONNECTION_OK) return;
    const std::lock_guard lock(mutex);
    idle_sessions.push_back(std::move(session));
  }

  std::mutex mutex;
  std::vector<Session> idle_sessions;
};

SourceDatabase::SourceDatabase(std::string url)
    : url_(std::move(url)), reservation_(std::make_shared<Reservation>()) {}

StatusOr<std::string> SourceDatabase::reserve_sessions(size_t session_count) const {
  std::vector<int> process_ids;
  while (process_ids.size() < session_count) {
    ASSIGN_OR_RETURN(Session session, baton::open_session(url_));
    RETURN_IF_ERROR(run_statement(session.get(), std::string(kNoTimeoutsQuery)).status());
    ASSIGN_OR_RETURN(const std::string process_id, run_query(session.get(), "SELECT pg_backend_pid()"));
    process_ids.push_back(std::stoi(process_id));
    reservation_->release_session(std::move(session));
  }
  return fmt::format("{{{}}}", fmt::join(process_ids, ","));
}

StatusOr<Session> SourceDatabase::open_session(const char* application_name) const {
  while (const Session reserved = reservation_->take_session()) {
    Session session(reserved.get(), [reserved, reservation = reservation_](PGconn*) {
      reservation->release_session(reserved);
    });
    Status status = run_statement(session.get(), "RESET ALL").status();
    if (status.ok()) status = initialize_session(session.get());
    if (status.ok()) status = run_statement(session.get(), std::string(kNoTimeoutsQuery)).status();
    if (status.ok()) return session;
    if (PQstatus(session.get()) == CONNECTION_OK) return status;
  }
  return baton::open_session(url_, application_name);
}

Session SourceDatabase::open_replication_session() const {
  const std::array<const char*, 4> keywords = {"connect_timeout", "dbname", "replication", nullptr};
  const std::array<const char*, 4> values = {"15", url_.c_str(), "database", nullptr};
  return {PQconnectdbParams(keywords.data(), values.data(), 1), PQfinish};
}

StatusOr<bool> SourceDatabase::has_superuser() const {
  ASSIGN_OR_RETURN(const std::string value, run_query(*this, "SHOW is_superuser"));
  return value == "on";
}

StatusOr<std::string> run_query(const SourceDatabase& source_database, const std::string& statement,
                                const std::vector<std::string>& parameters) {
  ASSIGN_OR_RETURN(const Session session, source_database.open_session());
  return run_query(session.get(), statement, parameters);
}

StatusOr<std::vector<std::string>> list_values(const SourceDatabase& source_database,
                                               const std::string& query,
                                               const std::vector<std::string>& parameters) {
  ASSIGN_OR_RETURN(const Session session, source_database.open_session());
  ASSIGN_OR_RETURN(const QueryResult rows, run_statement(session.get(), query, parameters));
  std::vector<std::string> values(PQntuples(rows.get()));
  for (int row = 0; row < PQntuples(rows.get()); ++row) values[row] = PQgetvalue(rows.get(), row, 0);
  return values;
}

}  // namespace baton::importer
