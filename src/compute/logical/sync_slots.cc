#include "compute/logical/sync_slots.h"

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "common/units.h"
#include "compute/logical/undelivered_changes.h"

#include "compute/postgres_api.h"

extern "C" {
#include "pgstat.h"
#include "replication/slot.h"
}

namespace baton::compute {
namespace {

using SlotData = ReplicationSlotPersistentData;

int timeout_seconds = 0;

/// Of the slots that this WAL sender has last streamed from, and has marked.
NameData streamed_name;
NameData marked_name;

bool is_sync_slot(const SlotData& slot) {
  const std::string_view name = NameStr(slot.name);
  return name.starts_with("pg_") && name.find("_sync_") != std::string_view::npos && !slot.two_phase &&
         slot.persistency == RS_PERSISTENT;
}

/// The mark is the WAL position of the request, in two_phase_at, which is unused without two_phase.
bool is_marked(const SlotData& slot) { return is_sync_slot(slot) && slot.two_phase_at != InvalidXLogRecPtr; }

void save_mark(XLogRecPtr request_lsn) {
  SpinLockAcquire(&MyReplicationSlot->mutex);
  MyReplicationSlot->data.two_phase_at = request_lsn;
  SpinLockRelease(&MyReplicationSlot->mutex);
  ReplicationSlotMarkDirty();
  ReplicationSlotSave();
}

void drop_if_marked(const char* name) {
  if (SearchNamedReplicationSlot(name, /*need_lock=*/true) == nullptr) return;
  ReplicationSlotAcquire(name, /*nowait=*/true);
  if (is_marked(MyReplicationSlot->data)) return ReplicationSlotDropAcquired();
  ReplicationSlotRelease();
}

std::vector<SlotData> list_slots() {
  std::vector<SlotData> slots;
  slots.reserve(max_replication_slots);
  LWLockAcquire(ReplicationSlotControlLock, LW_SHARED);
  for (int index = 0; index < max_replication_slots; ++index) {
    ReplicationSlot& slot = ReplicationSlotCtl->replication_slots[index];
    SpinLockAcquire(&slot.mutex);
    if (slot.in_use) slots.push_back(slot.data);
    SpinLockRelease(&slot.mutex);
  }
  LWLockRelease(ReplicationSlotControlLock);
  return slots;
}

/// Returns whether `other` shows that the subscriber of `marked` may have had no chance to retry: it has not
/// passed the request, or its synchronization workers are busy.
bool delays_expiry(const SlotData& other, const SlotData& marked) {
  return other.database == marked.database && other.invalidated == RS_INVAL_NONE && !is_marked(other) &&
         (is_sync_slot(other) || other.confirmed_flush <= marked.two_phase_at);
}

/// Returns null if no slot has expired. The name is allocated with palloc.
const char* find_expired_slot() {
  // By name and mark, since when nothing has delayed the expiry.
  static std::map<std::pair<std::string, XLogRecPtr>, TimePoint> start_times;
  auto previous_times = std::exchange(start_times, {});
  const std::vector<SlotData> slots = list_slots();
  const char* expired_name = nullptr;
  for (const SlotData& slot : slots) {
    if (!is_marked(slot) ||
        std::ranges::any_of(slots, [&](const SlotData& other) { return delays_expiry(other, slot); }))
      continue;
    const auto entry =
        previous_times.try_emplace({NameStr(slot.name), slot.two_phase_at}, Clock::now()).first;
    start_times.insert(*entry);
    if (Clock::now() >= entry->second + std::chrono::seconds(timeout_seconds))
      expired_name = pstrdup(NameStr(slot.name));
  }
  return expired_name;
}

}  // namespace

void define_sync_slot_settings() {
  DefineCustomIntVariable(
      "baton.sync_slot_timeout",
      "Time for a subscriber to resume a table synchronization whose slot it has dropped.", nullptr,
      &timeout_seconds, 600, 0, INT_MAX, PGC_SIGHUP, GUC_UNIT_S, nullptr, nullptr, nullptr);
}

void start_streaming() {
  rewind_streamed_slot();
  streamed_name = MyReplicationSlot->data.name;
  if (is_marked(MyReplicationSlot->data)) save_mark(InvalidXLogRecPtr);
}

void request_slot_drop(const char* name, bool fails_if_active) {
  ReplicationSlotAcquire(name, fails_if_active);
  if (!is_sync_slot(MyReplicationSlot->data) || strcmp(NameStr(streamed_name), name) != 0)
    return ReplicationSlotDropAcquired();
  save_mark(GetXLogInsertRecPtr());
  ReplicationSlotRelease();
  marked_name = std::exchange(streamed_name, {});

  static bool has_exit_callback = false;
  if (std::exchange(has_exit_callback, true)) return;
  before_shmem_exit(
      [](int exit_code, Datum) {
        // Only a Terminate message leaves this cause.
        if (exit_code == 0 && pgStatSessionEndCause == DISCONNECT_NORMAL) complete_slot_drop();
      },
      0);
}

void complete_slot_drop() {
  const NameData name = std::exchange(marked_name, {});
  if (NameStr(name)[0] != '\0') drop_if_marked(NameStr(name));
}

void drop_expired_slots() {
  while (const char* name = find_expired_slot()) drop_if_marked(name);
}

}  // namespace baton::compute
