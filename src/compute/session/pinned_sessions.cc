#include "compute/session/pinned_sessions.h"

#include "compute/session/backend_resources.h"
#include "compute/shared_memory.h"

// These include PostgreSQL's headers.
#include "compute/session/libraries.h"
#include "compute/session/settings.h"

extern "C" {
#include "catalog/pg_authid_d.h"
#include "commands/async.h"
#include "funcapi.h"
#include "utils/acl.h"
#include "utils/builtins.h"
}

namespace baton::compute::session {
namespace {

struct PinnedSession {
  Pin pin = Pin::kNone;
  int pid = 0;
  Oid role = InvalidOid;
  char reasons[256] = {};
};

struct Slot {
  slock_t lock = {};
  PinnedSession session;
};

/// Indexed by ProcNumber. Only that backend writes a slot.
std::span<Slot> slots;
bool is_published = false;

void write_slot(const PinnedSession& session) {
  Slot& slot = slots[MyProcNumber];
  SpinLockAcquire(&slot.lock);
  slot.session = session;
  SpinLockRelease(&slot.lock);
  is_published = session.pin != Pin::kNone;
}

const char* describe_swap_outcome(Pin pin) {
  if (pin == Pin::kMovable) return "no swap";
  return pin == Pin::kMovableAtHandover ? "crash" : "any swap";
}

void list_pinned_sessions(ReturnSetInfo* result) {
  for (Slot& slot : slots) {
    SpinLockAcquire(&slot.lock);
    const PinnedSession session = slot.session;
    SpinLockRelease(&slot.lock);
    if (session.pin == Pin::kNone || !(has_privs_of_role(GetUserId(), session.role) ||
                                       has_privs_of_role(GetUserId(), ROLE_PG_READ_ALL_STATS)))
      continue;
    Datum values[] = {Int32GetDatum(session.pid), CStringGetTextDatum(session.reasons),
                      CStringGetTextDatum(describe_swap_outcome(session.pin))};
    bool nulls[std::size(values)] = {};
    tuplestore_putvalues(result->setResult, result->setDesc, values, nulls);
  }
}

}  // namespace

void init_pinned_sessions() {
  register_shared_memory(
      "baton pinned sessions", [] { return MaxBackends * sizeof(Slot); },
      [](std::span<char> memory) { slots = std::span(new (memory.data()) Slot[MaxBackends], MaxBackends); });
}

void publish_pin(Pin pin) {
  if (pin == Pin::kNone || attached_session == nullptr) {
    if (is_published) write_slot({});
    return;
  }
  if (static bool has_exit_callback = false; !std::exchange(has_exit_callback, true))
    before_shmem_exit([](int /*code*/, Datum /*argument*/) { write_slot({}); }, 0);
  PinnedSession session = {pin, attached_session->identity.pid, attached_session->identity.login_role};
  const auto add_reason = [&](const char* reason) {
    if (session.reasons[0] != '\0') strlcat(session.reasons, ", ", sizeof(session.reasons));
    strlcat(session.reasons, reason, sizeof(session.reasons));
  };
  list_backend_resources(add_reason);
  if (attached_session->has_unreported_state) add_reason("large session state");
  if (GetListenChannels() != NIL) add_reason("LISTEN");
  if (has_pinning_setting())
    add_reason(IdleSessionTimeout > 0 ? "idle_session_timeout" : "debug_discard_caches");
  if (get_library_pin() != Pin::kNone) {
    add_reason("library ");
    strlcat(session.reasons, get_pinning_library(), sizeof(session.reasons));
  }
  write_slot(session);
}

}  // namespace baton::compute::session

extern "C" {

PG_FUNCTION_INFO_V1(baton_list_pinned_sessions);
Datum baton_list_pinned_sessions(PG_FUNCTION_ARGS) {
  InitMaterializedSRF(fcinfo, 0);
  baton::compute::session::list_pinned_sessions(reinterpret_cast<ReturnSetInfo*>(fcinfo->resultinfo));
  return 0;
}

}  // extern "C"
