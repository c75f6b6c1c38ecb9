#include "compute/gateway/repeated_reply.h"

#include <arpa/inet.h>

#include "common/bytes.h"
#include "common/lost_transaction.h"

#include "compute/postgres_api.h"

extern "C" {
#include "libpq/protocol.h"
#include "storage/ipc.h"
#include "tcop/tcopprot.h"
}

namespace baton::compute::gateway {
namespace {

std::string_view unmatched_bytes;
/// It stays set although a function catches the error.
bool has_failed = false;

bool consume_bytes(std::string_view bytes) {
  if (!unmatched_bytes.starts_with(bytes)) return false;
  unmatched_bytes.remove_prefix(bytes.size());
  return true;
}

}  // namespace

void expect_shown_reply(const SessionSlot& session, uint64_t request_number) {
  has_failed = false;
  const bool is_repeated = request_number != 0 && request_number == session.shown_request_number;
  unmatched_bytes = {session.shown_reply.data(), is_repeated ? session.shown_reply_bytes : 0};
}

void compare_reply_message(char type, std::string_view body) {
  if (type == PqMsg_ReadyForQuery) {
    unmatched_bytes = {};
    has_failed = false;
  }
  // The proxy does not compare the asynchronous messages either.
  if (unmatched_bytes.empty() || has_failed || type == PqMsg_ParameterStatus ||
      type == PqMsg_NotificationResponse) {
    return;
  }
  const uint32_t length = htonl(sizeof(length) + body.size());
  has_failed = !consume_bytes({&type, 1}) || !consume_bytes(view_bytes(length)) || !consume_bytes(body);
  if (has_failed) StatementCancelHandler(SIGINT);
}

void require_matched_reply() {
  if ((unmatched_bytes.empty() && !has_failed) || proc_exit_inprogress) return;
  has_failed = true;
  ereport(ERROR, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE), errmsg("%s", kLostTransactionMessage));
}

}  // namespace baton::compute::gateway
