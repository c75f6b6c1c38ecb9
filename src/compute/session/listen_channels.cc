#include "compute/session/listen_channels.h"

#include <atomic>
#include <utility>

#include "compute/full_disk.h"
#include "compute/shared_memory.h"
#include "compute/spec.h"

#include "compute/session/stored_session.h"
#include "compute/worker_sleep.h"

extern "C" {
#include "access/xact.h"
#include "commands/async.h"
#include "utils/fmgrprotos.h"
#include "utils/timestamp.h"
}

namespace baton::compute::session {
namespace {

/// For how long a compute keeps its first notifications for listeners that are still moving.
constexpr int kRetentionMs = 60'000;
/// A queue of this size may grow on a disk that is short of space.
constexpr size_t kMaxExemptQueueBytes = size_t{1} << 20;

/// An epoch has the term in these low bits, and the number of the term's earlier handovers above them.
constexpr int kTermBitCount = 48;

struct NotificationState {
  /// When PostgreSQL first tried to discard notifications, or 0.
  std::atomic<TimestampTz> retention_start_time;
  std::atomic<bool> is_blocked;
  std::atomic<uint32_t> committing_count;
  std::atomic<uint64_t> handover_count;
  std::atomic<uint64_t> handed_over_epoch;
};

NotificationState* state = nullptr;
uint64_t inherited_epoch = 0;
/// This process is part of committing_count.
bool is_committing = false;

/// The epoch, then the channel names. Empty without a channel.
std::string reported_entry;

uint64_t get_epoch() { return state->handover_count << kTermBitCount | get_spec().attach().writer().term(); }

/// The call also discards the notifications that no listener needs.
size_t measure_queue_bytes() {
  LOCAL_FCINFO(call, 0);
  InitFunctionCallInfoData(*call, nullptr, 0, InvalidOid, nullptr, nullptr);
  return static_cast<size_t>(DatumGetFloat8(pg_notification_queue_usage(call)) * max_notify_queue_pages *
                             BLCKSZ);
}

void wait_until_notifications_are_allowed() {
  if (is_disk_short()) {
    if (const size_t queue_bytes = measure_queue_bytes(); queue_bytes > kMaxExemptQueueBytes)
      check_disk_growth("queue a notification", queue_bytes);
  }
  // Either this process sees the flag, or is_notification_committing sees the count.
  for (++state->committing_count; state->is_blocked; ++state->committing_count) {
    --state->committing_count;
    while (state->is_blocked) sleep_in_worker(10ms);
  }
  is_committing = true;
}

void finish_notification_commit(XactEvent event, void* /*argument*/) {
  if ((event == XACT_EVENT_COMMIT || event == XACT_EVENT_ABORT) && std::exchange(is_committing, false))
    --state->committing_count;
}

bool should_retain_notifications() {
  if (is_disk_short()) return false;
  const TimestampTz now = GetCurrentTimestamp();
  TimestampTz start_time = 0;
  return state->retention_start_time.compare_exchange_strong(start_time, now) ||
         !TimestampDifferenceExceeds(start_time, now, kRetentionMs);
}

[[noreturn]] void raise_missed_notifications(const char* detail) {
  ereport(ERROR, errcode(ERRCODE_ADMIN_SHUTDOWN),
          errmsg("terminating connection because it may have missed notifications in a swap"),
          errdetail("%s", detail));
}

}  // namespace

void init_listen_channels() {
  register_shared_state("baton notifications", &state);
  before_notify_hook = wait_until_notifications_are_allowed;
  RegisterXactCallback(finish_notification_commit, nullptr);
  session_hooks.retain_notifications = should_retain_notifications;
}

void restore_listen_channels(std::string_view entry) {
  EntryReader reader(entry);
  if (reader.read_value<uint64_t>() != inherited_epoch) {
    raise_missed_notifications(
        "The session was not part of the previous primary's last handover, or that "
        "primary did not stop cleanly.");
  }
  run_in_transaction([&] {
    do Async_Listen(reader.read_text());
    while (!reader.is_at_end());
  });
  if (RewindNotificationQueue()) return;
  run_in_transaction(Async_UnlistenAll);
  raise_missed_notifications("The new primary has already discarded its first notifications.");
}

void collect_listen_channels(ChangeVisitor visit_change) {
  const List* channels = GetListenChannels();
  if (channels == NIL && reported_entry.empty()) return;
  static std::string entry;
  entry.clear();
  if (channels != NIL) append_value<uint64_t>(entry, get_epoch());
  for (int index = 0; index < list_length(channels); ++index) {
    append_text(entry, static_cast<const char*>(list_nth(channels, index)));
  }
  if (entry == reported_entry) return;
  reported_entry = entry;
  attached_session->channel_bytes = entry.size();
  visit_change(make_key(EntryKind::kListenChannels),
               entry.empty() ? std::nullopt : std::optional<std::string_view>(entry));
}

void block_notifications() { state->is_blocked = true; }

void unblock_notifications() {
  state->handed_over_epoch = 0;
  state->is_blocked = false;
}

bool is_notification_committing() { return state->committing_count > 0; }

void request_last_notifications() {
  if (state->is_blocked) HandleNotifyInterrupt();
}

void record_listener_handover() {
  state->handed_over_epoch = get_epoch();
  ++state->handover_count;
}

uint64_t get_handed_over_listener_epoch() { return state->handed_over_epoch; }

void set_inherited_listener_epoch(uint64_t epoch) { inherited_epoch = epoch; }

}  // namespace baton::compute::session
