#include "compute/logical/logical_replication.h"

#include <algorithm>
#include <span>

#include "compute/control/unlogged_pages.h"
#include "compute/log/reply_dependency.h"
#include "compute/logical/slot_reader.h"
#include "compute/logical/stored_state.h"
#include "compute/logical/subscriptions.h"
#include "compute/logical/sync_slots.h"
#include "compute/logical/undelivered_changes.h"
#include "compute/spec.h"

#include "compute/postgres_api.h"

extern "C" {
#include "catalog/objectaccess.h"
#include "nodes/replnodes.h"
#include "replication/external_state.h"
#include "replication/slot.h"
#include "utils/fmgroids.h"
#include "utils/guc.h"
}

namespace baton::compute {
namespace {

object_access_hook_type previous_access_hook = nullptr;

/// These functions end at the flush position. A proxy can acknowledge a commit before this compute has
/// learned that it is flushed.
void flush_before_decoding(ObjectAccessType access, Oid class_id, Oid object_id, int sub_id, void* argument) {
  if (previous_access_hook != nullptr) previous_access_hook(access, class_id, object_id, sub_id, argument);
  if (access != OAT_FUNCTION_EXECUTE) return;
  switch (object_id) {
    case F_PG_LOGICAL_SLOT_GET_BINARY_CHANGES:
    case F_PG_LOGICAL_SLOT_GET_CHANGES:
    case F_PG_LOGICAL_SLOT_PEEK_BINARY_CHANGES:
    case F_PG_LOGICAL_SLOT_PEEK_CHANGES:
    case F_PG_REPLICATION_SLOT_ADVANCE:
      return XLogFlush(get_latest_commit_lsn().value);
    default:
      return;
  }
}

bool is_physical_command(const Node* command) {
  if (IsA(command, CreateReplicationSlotCmd))
    return reinterpret_cast<const CreateReplicationSlotCmd*>(command)->kind == REPLICATION_KIND_PHYSICAL;
  if (IsA(command, StartReplicationCmd))
    return reinterpret_cast<const StartReplicationCmd*>(command)->kind == REPLICATION_KIND_PHYSICAL;
  return IsA(command, BaseBackupCmd) || IsA(command, UploadManifestCmd);
}

void check_command(const Node* command) {
  complete_slot_drop();
  // It reports the flush position. See flush_before_decoding.
  if (IsA(command, IdentifySystemCmd)) XLogFlush(get_latest_commit_lsn().value);
  if (!is_physical_command(command)) return;
  ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
          errmsg("Baton does not support physical replication"),
          errhint("Use a logical slot, read replicas or \"baton tenant branch\"."));
}

bool is_wal_limit_confirmed() {
  const uint32_t confirmed_version = get_spec().confirmed_configuration_version();
  const char* version = GetConfigOption("baton.configuration_version", /*missing_ok=*/false, false);
  return confirmed_version != 0 && std::strtoul(version, nullptr, 10) >= confirmed_version;
}

/// The next clean stop would log the existing unlogged rows, for which a new slot must not retain WAL. Beside
/// an older slot, an early copy could only add to the WAL that the older one retains.
void prepare_wal_reservation() {
  // The count includes slots that are being created, so at most one process copies at a time.
  LWLockAcquire(ReplicationSlotControlLock, LW_SHARED);
  const auto slot_count = std::ranges::count_if(
      std::span(ReplicationSlotCtl->replication_slots, max_replication_slots), &ReplicationSlot::in_use);
  LWLockRelease(ReplicationSlotControlLock);
  if (slot_count == 1 && MyReplicationSlot->data.persistency != RS_TEMPORARY) log_unlogged_relations_early();
}

void handle_saved_slot(const ReplicationSlotPersistentData* slot, const char* state, size_t state_bytes) {
  rewind_slot_copy();
  save_slot(slot, state, state_bytes);
}

constexpr ReplicationHooks kHooks = {.read_wal = read_slot_wal,
                                     .save_slot = handle_saved_slot,
                                     .remove_slot = remove_slot,
                                     .save_mapping = save_mapping,
                                     .remove_mapping = remove_mapping,
                                     .check_command = check_command,
                                     .start_streaming = start_streaming,
                                     .drop_slot = request_slot_drop,
                                     .drop_expired_slots = drop_expired_slots,
                                     .consume_changes = consume_changes,
                                     .is_wal_limit_confirmed = is_wal_limit_confirmed,
                                     .prepare_wal_reservation = prepare_wal_reservation};

}  // namespace

void init_logical_replication() {
  define_sync_slot_settings();
  // DROP SUBSCRIPTION derives slot names from it at every wal_level.
  subscriber_id = get_spec().timeline();
  init_subscription_locks();
  if (!XLogLogicalInfoActive()) return;
  replication_hooks = &kHooks;
  previous_access_hook = std::exchange(object_access_hook, flush_before_decoding);
  init_stored_replication_state();
  init_subscriptions();
}

}  // namespace baton::compute
