#include "agent/control_file.h"

#include "common/bytes.h"
#include "common/file.h"

// PostgreSQL's headers come last because they redefine printf.
extern "C" {
#include <postgres_fe.h>
// Needs the declarations above.
#include <catalog/pg_control.h>
}

namespace baton::agent {

StatusOr<std::map<std::string, int>> read_primary_limits(const std::filesystem::path& data_directory) {
  ASSIGN_OR_RETURN(const std::string bytes, read_file(data_directory / "global/pg_control"));
  if (bytes.size() < sizeof(ControlFileData)) {
    return make_error(StatusCode::kDataLoss, "pg_control has only {} bytes", bytes.size());
  }
  const auto control = load_value<ControlFileData>(bytes.data());
  return std::map<std::string, int>{{"max_connections", control.MaxConnections},
                                    {"max_worker_processes", control.max_worker_processes},
                                    {"max_prepared_transactions", control.max_prepared_xacts},
                                    {"max_locks_per_transaction", control.max_locks_per_xact}};
}

}  // namespace baton::agent
