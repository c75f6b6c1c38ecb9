#include "compute/replica/wal_receiver.h"

#include <algorithm>
#include <deque>
#include <string>

#include "compute/replica/wal_stream.h"
#include "compute/spec.h"
#include "wal/segment.h"

#include "compute/postgres_api.h"

extern "C" {
#include "port/pg_bswap.h"
#include "replication/walreceiver.h"
#include "utils/timestamp.h"
}

/// PostgreSQL declares this type and leaves its definition to the transport.
struct WalReceiverConn {
  std::optional<baton::compute::WalStream> stream;
  /// Messages that precede the stream's.
  std::deque<std::string> synthesized_messages;
  /// The message last returned to PostgreSQL.
  std::string message;
};

namespace baton::compute {
namespace {

/// The XLogData message of the streaming protocol: 'w', start, end and send time, then WAL.
constexpr size_t kMessageHeaderBytes = 1 + 3 * sizeof(uint64_t);

void write_message_header(std::string& message, XLogRecPtr start_lsn) {
  const uint64_t fields[] = {pg_hton64(start_lsn),
                             pg_hton64(start_lsn + message.size() - kMessageHeaderBytes),
                             pg_hton64(GetCurrentTimestamp())};
  message[0] = 'w';
  memcpy(&message[1], fields, sizeof(fields));
}

/// Returns a message with a page header at `page_lsn`, followed by zeros up to `end_lsn`.
std::string synthesize_page(XLogRecPtr page_lsn, XLogRecPtr end_lsn) {
  std::string message(kMessageHeaderBytes, '\0');
  message += wal::make_page_header(GetSystemIdentifier(), Lsn(page_lsn));
  message.resize(kMessageHeaderBytes + end_lsn - page_lsn);
  write_message_header(message, page_lsn);
  return message;
}

/// PostgreSQL asks for whole segments, but of the WAL before the redo pointer it reads only the headers
/// of that segment and that page. Keepers may not have those: a log begins anywhere in a segment.
bool start_streaming(WalReceiverConn* connection, const WalRcvStreamOptions* options) {
  const XLogRecPtr segment_lsn = options->startpoint;
  const XLogRecPtr start_lsn = std::max(segment_lsn, get_spec().start_lsn());
  const XLogRecPtr page_lsn = start_lsn - start_lsn % XLOG_BLCKSZ;
  if (segment_lsn < page_lsn) {
    connection->synthesized_messages.push_back(synthesize_page(segment_lsn, segment_lsn + XLOG_BLCKSZ));
  }
  if (page_lsn < start_lsn) connection->synthesized_messages.push_back(synthesize_page(page_lsn, start_lsn));
  connection->stream.emplace(Lsn(start_lsn));
  return true;
}

int receive_message(WalReceiverConn* connection, char** buffer, pgsocket* wait_descriptor) {
  std::string& message = connection->message;
  *wait_descriptor = connection->stream->get_descriptor();
  if (!connection->synthesized_messages.empty()) {
    message = std::move(connection->synthesized_messages.front());
    connection->synthesized_messages.pop_front();
  } else if (message.size() > kMessageHeaderBytes) {
    // PostgreSQL wakes the startup process and handles signals only after an empty result.
    message.clear();
    return 0;
  } else {
    message.resize(kMessageHeaderBytes);
    const Lsn start_lsn = connection->stream->read(message);
    if (message.size() == kMessageHeaderBytes) return 0;
    write_message_header(message, start_lsn.value);
  }
  *buffer = message.data();
  return message.size();
}

WalReceiverFunctionsType keeper_transport = {
    .walrcv_connect = [](const char*, bool, bool, bool, const char*,
                         char**) { return new WalReceiverConn(); },
    .walrcv_get_conninfo = [](WalReceiverConn*) { return pstrdup("keepers"); },
    .walrcv_get_senderinfo = [](WalReceiverConn*, char**, int*) {},
    .walrcv_identify_system =
        [](WalReceiverConn*, TimeLineID* timeline) {
          *timeline = wal::kPostgresTimeline;
          return psprintf(UINT64_FORMAT, GetSystemIdentifier());
        },
    .walrcv_startstreaming = start_streaming,
    .walrcv_receive = receive_message,
    // WalStream sends ReaderProgress instead of PostgreSQL's status and feedback messages.
    .walrcv_send = [](WalReceiverConn*, const char*, int) {},
    .walrcv_disconnect = [](WalReceiverConn* connection) { delete connection; },
};

}  // namespace

void init_wal_receiver() {
  WalReceiverFunctions = &keeper_transport;
  // An idle log sends nothing, and WalStream has its own timeouts.
  SetConfigOption("wal_receiver_timeout", "0", PGC_POSTMASTER, PGC_S_OVERRIDE);
  // WAL files are never synced, so filling them with zeros would only stall the stream.
  SetConfigOption("wal_init_zero", "off", PGC_POSTMASTER, PGC_S_OVERRIDE);
  // A promoted replica holds no term, so nothing that it writes may be acknowledged.
  xlog_flush_hook = [](XLogRecPtr) { ereport(PANIC, errmsg("a Baton replica cannot write WAL")); };
}

}  // namespace baton::compute
