#include "compute/session/listen_channels.h"

#include <atomic>

#include "compute/shared_memory.h"
#include "compute/spec.h"

#include "compute/session/stored_session.h"

extern "C" {
#include "commands/async.h"
#include "utils/timestamp.h"
}

namespace baton::compute::session {
namespace {

/// For how long a compute keeps its first notifications for listeners that are still moving.
constexpr int kRetentionMs = 60'000;

/// When PostgreSQL first tried to discard notifications, or 0.
std::atomic<TimestampTz>* retention_start_time = nullptr;

/// The term, then the channel names. Empty without a channel.
std::string reported_entry;

uint64_t get_term() { return get_spec().attach().writer().term(); }

bool should_retain_notifications() {
  const TimestampTz now = GetCurrentTimestamp();
  TimestampTz start_time = 0;
  return retention_start_time->compare_exchange_strong(start_time, now) ||
         !TimestampDifferenceExceeds(start_time, now, kRetentionMs);
}

[[noreturn]] void raise_missed_notifications(const char* detail) {
  ereport(ERROR, errcode(ERRCODE_ADMIN_SHUTDOWN),
          errmsg("terminating connection because it may have missed notifications in a swap"),
          errdetail("%s", detail));
}

}  // namespace

void init_listen_channels() {
  register_shared_state("baton notification retention", &retention_start_time);
  session_hooks.retain_notifications = should_retain_notifications;
}

void restore_listen_channels(std::string_view entry) {
  EntryReader reader(entry);
  const auto previous_term = reader.read_value<uint64_t>();
  if (previous_term + 1 != get_term()) {
    raise_missed_notifications(psprintf("The session listened in term " UINT64_FORMAT
                                        ", and this is term " UINT64_FORMAT ".",
                                        previous_term, get_term()));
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
  if (channels != NIL) append_value<uint64_t>(entry, get_term());
  for (int index = 0; index < list_length(channels); ++index) {
    append_text(entry, static_cast<const char*>(list_nth(channels, index)));
  }
  if (entry == reported_entry) return;
  reported_entry = entry;
  visit_change(make_key(EntryKind::kListenChannels),
               entry.empty() ? std::nullopt : std::optional<std::string_view>(entry));
}

}  // namespace baton::compute::session
