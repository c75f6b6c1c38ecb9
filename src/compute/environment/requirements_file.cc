#include "compute/environment/requirements_file.h"

#include "common/bytes.h"
#include "common/file.h"
#include "compute/logical/stored_state.h"
#include "environment/fingerprint.h"
#include "wal/replication_files.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/xlogrecovery.h"
#include "catalog/pg_collation_d.h"
#include "storage/lmgr.h"
}

namespace baton::compute {
namespace {

constexpr const char* kPendingFile = "baton_requirements.new";
/// Distinguishes the file's lock from the one of requirement_recorder.cc.
constexpr uint16 kFileLockId = 1;

Status modify_file(absl::FunctionRef<void(proto::Requirements&)> modify) {
  const StatusOr<std::string> old_content = read_file(wal::kRequirementsFile);
  if (!absl::IsNotFound(old_content.status())) RETURN_IF_ERROR(old_content.status());
  ASSIGN_OR_RETURN(proto::Requirements requirements,
                   environment::parse_requirements(old_content.value_or("")));
  const std::string unmodified_content = encode_stored_message(requirements);
  modify(requirements);
  const std::string content = encode_stored_message(requirements);
  if (content == unmodified_content) return OkStatus();
  RETURN_IF_ERROR(environment::check_size_limit(requirements));
  RETURN_IF_ERROR(write_file_atomically(kPendingFile, content, Durability::kUnsynced));
  save_requirements_file(content);
  if (rename(kPendingFile, wal::kRequirementsFile) != 0) elog(PANIC, "cannot rename %s: %m", kPendingFile);
  return OkStatus();
}

/// The agent checks the requirements of the settings, which the primary may have applied before the replica.
Status check_logged_requirements(std::string_view record) {
  static const std::string prefix =
      fmt::format("{}{}{}", view_bytes(wal::ReplicationFileHeader()), wal::kRequirementsFile, '\0');
  static std::set<std::pair<environment::Resource, std::string>> checked_entries;
  if (!record.starts_with(prefix)) return OkStatus();
  ASSIGN_OR_RETURN(const auto logged, environment::parse_requirements(record.substr(prefix.size())));
  const proto::Requirements requirements = environment::apply_settings(logged, {});
  for (const proto::Requirement& entry : requirements.entries()) {
    const environment::Resource resource = environment::get_resource(entry);
    if (checked_entries.emplace(resource, entry.fingerprint()).second)
      RETURN_IF_ERROR(environment::check_requirement(entry, compute_local_fingerprint(resource)));
  }
  return OkStatus();
}

/// Returns null for OK. The caller can then raise an error after the status has been destroyed.
const char* copy_error_message(const Status& status) {
  return status.ok() ? nullptr : pnstrdup(status.message().data(), status.message().size());
}

}  // namespace

environment::Fingerprint compute_local_fingerprint(const environment::Resource& resource) {
  return environment::compute_fingerprint(std::filesystem::path(pkglib_path).parent_path(), resource);
}

void update_requirements_file(absl::FunctionRef<void(proto::Requirements&)> modify) {
  LockSharedObject(CollationRelationId, InvalidOid, kFileLockId, ExclusiveLock);
  const char* error = copy_error_message(modify_file(modify));
  UnlockSharedObject(CollationRelationId, InvalidOid, kFileLockId, ExclusiveLock);
  if (error == nullptr) return;
  ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_RESOURCES),
          errmsg("cannot record the tenant's requirements: %s", error));
}

void init_requirement_replay() {
  noop_redo_hook = [](const char* data, Size size_bytes) {
    const char* error = copy_error_message(check_logged_requirements({data, size_bytes}));
    if (error != nullptr) ereport(FATAL, errmsg("this machine cannot run the replica: %s", error));
  };
}

}  // namespace baton::compute
