// A control session has no error handler: an error exits the process and unwinds no frame.

#include "compute/control/control_session.h"

#include <algorithm>
#include <span>

#include "common/crypto.h"
#include "compute/buffer_expiry.h"
#include "compute/control/clean_stop.h"
#include "compute/control/running_statements.h"
#include "compute/control/unlogged_pages.h"
#include "compute/spec.h"
#include "compute/statistics.h"
#include "protocol/compute_control.pb.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/xact.h"
#include "access/xlog_internal.h"
#include "catalog/pg_type_d.h"
#include "libpq/auth.h"
#include "libpq/libpq.h"
#include "libpq/pqformat.h"
#include "postmaster/bgwriter.h"
#include "postmaster/interrupt.h"
#include "postmaster/postmaster.h"
#include "replication/message.h"
#include "storage/sinval.h"
#include "tcop/dest.h"
#include "utils/guc_tables.h"
#include "utils/memutils.h"
#include "utils/ps_status.h"
#include "utils/snapmgr.h"
}

namespace baton::compute {
namespace {

constexpr int kMaxCommandBytes = 256;
constexpr uint16 kBinaryFormat = 1;

int configuration_version = 0;

void send_greeting() {
  StringInfoData message;
  pq_beginmessage(&message, PqMsg_AuthenticationRequest);
  pq_sendint32(&message, AUTH_REQ_OK);
  pq_endmessage(&message);
  pq_beginmessage(&message, PqMsg_BackendKeyData);
  pq_sendint32(&message, MyProcPid);
  pq_sendint32(&message, MyCancelKey);
  pq_endmessage(&message);
}

/// Exits when the agent disconnects. While it waits, it absorbs barriers, reloads and invalidations.
proto::ControlCommand read_command(const Port* port) {
  unsigned char type = 0;
  for (int result = 0; result != 1;) {
    WaitLatchOrSocket(MyLatch, WL_LATCH_SET | WL_SOCKET_READABLE | WL_EXIT_ON_PM_DEATH, port->sock, -1,
                      WAIT_EVENT_CLIENT_READ);
    ResetLatch(MyLatch);
    CHECK_FOR_INTERRUPTS();
    if (catchupInterruptPending) ProcessCatchupInterrupt();
    if (ConfigReloadPending) {
      ConfigReloadPending = false;
      ProcessConfigFile(PGC_SIGHUP);
    }
    result = pq_getbyte_if_available(&type);
    if (result == EOF) proc_exit(0);
  }
  StringInfoData text;
  initStringInfo(&text);
  if (type != PqMsg_Query || pq_getmessage(&text, kMaxCommandBytes) != 0) proc_exit(0);
  proto::ControlCommand command{};
  if (!proto::ControlCommand_Parse(text.data, &command))
    ereport(FATAL, errcode(ERRCODE_PROTOCOL_VIOLATION), errmsg("unknown control command \"%s\"", text.data));
  return command;
}

void send_result(std::string_view value) {
  StringInfoData message;
  pq_beginmessage(&message, PqMsg_RowDescription);
  pq_sendint16(&message, 1);
  pq_send_ascii_string(&message, "status");
  pq_sendint32(&message, InvalidOid);
  pq_sendint16(&message, 0);
  pq_sendint32(&message, BYTEAOID);
  pq_sendint16(&message, UINT16_MAX);
  pq_sendint32(&message, UINT32_MAX);
  pq_sendint16(&message, kBinaryFormat);
  pq_endmessage(&message);
  pq_beginmessage(&message, PqMsg_DataRow);
  pq_sendint16(&message, 1);
  pq_sendint32(&message, value.size());
  pq_sendbytes(&message, value.data(), static_cast<int>(value.size()));
  pq_endmessage(&message);
  pq_puttextmessage(PqMsg_CommandComplete, "SELECT 1");
}

bool is_restart_pending() {
  int count = 0;
  config_generic** parameters = get_guc_variables(&count);
  return std::ranges::any_of(std::span(parameters, count), [](const config_generic* parameter) {
    return (parameter->status & GUC_PENDING_RESTART) != 0;
  });
}

void collect_status(proto::ControlStatus& status) {
  // A snapshot needs the lightweight locks that every query needs.
  StartTransactionCommand();
  GetTransactionSnapshot();
  CommitTransactionCommand();

  static int checked_version = 0;
  static bool was_restart_pending = false;
  if (std::exchange(checked_version, configuration_version) != configuration_version)
    was_restart_pending = is_restart_pending();
  status.set_configuration_version(configuration_version);
  status.set_is_restart_pending(was_restart_pending);
  status.set_statistics(serialize_statistics());
  status.set_used_buffers_bytes(get_used_buffers_bytes());
  if (get_spec().is_replica()) return;
  status.set_flush_lsn(GetFlushRecPtr(nullptr));
  status.set_has_unflushed_wal(GetXLogInsertRecPtr() > status.flush_lsn() + SizeOfXLogLongPHD);
  status.set_is_stopped(is_stopped_cleanly());
}

void mark_log_position(proto::LogPosition& position) {
  position.set_system_identifier(GetSystemIdentifier());
  position.set_record_end_lsn(LogLogicalMessage("baton", "", 0, /*transactional=*/false, /*flush=*/true));
  position.set_record_start_lsn(ProcLastRecPtr);
}

std::string run_command(proto::ControlCommand command) {
  if (command != proto::GET_STATUS && get_spec().is_replica())
    ereport(FATAL, errcode(ERRCODE_PROTOCOL_VIOLATION),
            errmsg("control command %d needs a primary", command));
  proto::ControlStatus status;
  if (command == proto::GET_STATUS) list_running_statements(status);
  if (command == proto::FLUSH_WAL) XLogFlush(GetXLogInsertEndRecPtr());
  if (command == proto::START_CHECKPOINT) RequestCheckpoint(CHECKPOINT_IMMEDIATE | CHECKPOINT_FORCE);
  if (command == proto::STOP_CLEANLY) stop_cleanly();
  if (command == proto::STOP_CLEANLY_BEFORE_END) stop_cleanly(/*may_pause_processes=*/true);
  if (command == proto::STOP_CLEANLY_IF_IDLE) stop_cleanly_if_idle();
  if (command == proto::RESUME_AFTER_STOP) resume_after_stop();
  if (command == proto::MEASURE_UNLOGGED_RELATIONS) {
    measure_unlogged_relations(status);
    status.set_has_uninterruptible_process(has_uninterruptible_process());
  }
  if (command == proto::MARK_LOG_POSITION) mark_log_position(*status.mutable_log_position());
  collect_status(status);
  return status.SerializeAsString();
}

[[noreturn]] void run_control_session(const Port* port) {
  ClientAuthInProgress = false;
  SetConfigOption("default_transaction_isolation", "read committed", PGC_USERSET, PGC_S_OVERRIDE);
  set_ps_display("control");
  MemoryContext context = AllocSetContextCreateInternal(TopMemoryContext, "control", ALLOCSET_SMALL_SIZES);
  send_greeting();
  while (true) {
    MemoryContextReset(context);
    MemoryContextSwitchTo(context);
    ReadyForQuery(DestRemote);
    pq_startmsgread();
    const std::string result = run_command(read_command(port));
    MemoryContextSwitchTo(context);
    send_result(result);
  }
}

}  // namespace

void init_control_sessions() {
  DefineCustomIntVariable("baton.configuration_version", "Counts the agent's changes to postgresql.conf.",
                          nullptr, &configuration_version, 0, 0, INT_MAX, PGC_SIGHUP,
                          GUC_NO_SHOW_ALL | GUC_NOT_IN_SAMPLE, nullptr, nullptr, nullptr);
}

void admit_agent(Port* port, std::string_view control_password) {
  // The start-up options take effect only at the end of the login's transaction.
  SetConfigOption("transaction_timeout", "0", PGC_USERSET, PGC_S_CLIENT);
  if (control_password.empty()) {
    IsPrivilegedSession = true;
    SetConfigOption("lock_timeout", "1s", PGC_USERSET, PGC_S_CLIENT);
    return;
  }
  if (!is_equal_in_constant_time(control_password, get_spec().agent_password()))
    ereport(FATAL, errcode(ERRCODE_INVALID_PASSWORD), errmsg("baton.control_password is incorrect"));
  run_control_session(port);
}

void report_command_progress() {
  StringInfoData message;
  pq_beginmessage(&message, PqMsg_NoticeResponse);
  pq_sendbyte(&message, 0);
  pq_endmessage(&message);
  pq_flush();
}

}  // namespace baton::compute
