#include "compute/storage/remote_calls.h"

#include <algorithm>

#include "compute/log/irreversible_changes.h"
#include "compute/log/quorum_flush.h"
#include "compute/spec.h"
#include "compute/statistics.h"
#include "compute/storage/shared_state.h"
// clang-format off
#include "compute/storage/postgres_storage_api.h"
// clang-format on

extern "C" {
#include "access/xact.h"
#include "access/xlogrecovery.h"
#include "storage/pmsignal.h"
}

namespace baton::compute {
namespace {

using CallId = PageServerClient::CallId;
using CallState = PageServerClient::CallState;
using Clock = PageServerClient::Clock;

/// A wait longer than this also checks the postmaster, the routes and the timeout.
constexpr auto kSlowCallDuration = std::chrono::milliseconds(40);
/// A longer step means that this process was frozen, which is no fault of the page servers.
constexpr auto kMaxStepDuration = std::chrono::milliseconds(200);

/// The call of the latest execute_call, which an error may have abandoned.
CallId single_call_id = 0;
/// The same for the consecutive calls of the latest fetch_fork_sizes: [first, end).
CallId first_size_call_id = 0;
CallId end_size_call_id = 0;
std::optional<Duration> optional_read_timeout;

const char* describe_fork(const ForkId& fork) {
  if (fork.relation != 0) return get_fork_path(fork);
  if (fork == ForkId()) return "the storage size";
  return fork.get_page_key(0).kind == KeyKind::kCommitLog ? "pg_xact" : "pg_multixact";
}

/// Returns whether an error now would leave effects of the transaction. PostgreSQL holds interrupts while it
/// commits or aborts, and once for each lightweight lock.
bool is_rollback_impossible() {
  if (optional_read_timeout || proc_exit_inprogress) return false;
  if (has_irreversible_change()) return true;
  uint32 lock_count = 0;
  ForEachLWLockHeldByMe([](LWLock*, LWLockMode, void* count) { ++*static_cast<uint32*>(count); },
                        &lock_count);
  // A backend attaches a session, whose request has not begun, with ExitOnAnyError and in a transaction.
  return InterruptHoldoffCount > lock_count && !(ExitOnAnyError && IsTransactionState());
}

[[noreturn]] void raise_call_error(CallId id, const ForkId& fork, const char* cause) {
  std::array<char, 1024> attempts = {};
  get_pageserver_client().describe_attempts(id).copy(attempts.data(), attempts.size() - 1);
  get_pageserver_client().erase_call(id);
  ereport(
      ERROR, errcode(is_rollback_impossible() ? ERRCODE_TRANSACTION_RESOLUTION_UNKNOWN : ERRCODE_IO_ERROR),
      errmsg("cannot read %s: %s", describe_fork(fork), cause), errdetail_internal("%s", attempts.data()));
  pg_unreachable();
}

bool has_timed_out(Clock::duration elapsed) {
  // An error would terminate the server in these cases.
  if (AmStartupProcess() || CritSectionCount > 0) return false;
  const Duration timeout =
      optional_read_timeout.value_or(std::chrono::milliseconds(storage_settings.pageserver_timeout_ms));
  return timeout.count() > 0 && elapsed >= timeout && !is_rollback_impossible();
}

/// Returns the reply, which is valid until the next call. `start` returns the id of a new call.
template <class Start>
const PageServerClient::Reply& execute_call(const ForkId& fork, Start start) {
  CallId id = 0;
  do {
    get_pageserver_client().erase_call(single_call_id);
    id = single_call_id = start(get_pageserver_client());
  } while (!await_call(id, fork));
  return get_pageserver_client().get_reply(id);
}

template <class Message>
Message parse_reply(const PageServerClient::Reply& reply) {
  Message message;
  message.ParseFromString(reply.message);
  return message;
}

/// The compute has written nothing below this LSN.
Lsn get_start_lsn() { return Lsn(get_spec().start_lsn()); }

CallId start_size_call(const SizeCall& call) {
  proto::GetRelationSizeRequest request;
  fill_fork(*request.mutable_fork(), call.fork);
  fill_position(*request.mutable_position(), call.position);
  return get_pageserver_client().start_call(0, std::move(request));
}

/// `blocks` belong to one shard.
CallId start_pages_call(const ForkId& fork, BlockRange blocks, ReadPosition position,
                        bool accepts_compression) {
  PageServerClient& client = get_pageserver_client();
  proto::GetPagesRequest request;
  fill_fork(*request.mutable_fork(), fork);
  fill_position(*request.mutable_position(), position);
  for (uint32_t index = 0; index < blocks.count; ++index) request.add_blocks(blocks.first + index);
  request.set_accepts_compression(accepts_compression);
  const uint32_t shard_index = get_shard_index(fork.get_page_key(blocks.first), client.get_shard_count());
  return client.start_call(shard_index, std::move(request));
}

/// The result is valid until the next call.
std::string_view fetch_pages(const ForkId& fork, BlockRange blocks, ReadPosition position,
                             bool accepts_compression) {
  const auto& reply = execute_call(
      fork, [&](PageServerClient&) { return start_pages_call(fork, blocks, position, accepts_compression); });
  ++storage.shared->counters.round_trips;
  return reply.payload;
}

}  // namespace

Lsn get_read_lsn() {
  return std::max(get_start_lsn(),
                  Lsn(storage.is_replica ? GetXLogReplayRecPtr(nullptr) : GetFlushRecPtr(nullptr)));
}

ReadPosition make_read_position(Lsn read_lsn, Lsn last_written_lsn) {
  if (last_written_lsn <= read_lsn) return {read_lsn, std::max(last_written_lsn, get_start_lsn())};
  // Bulk writes and extensions precede their WAL flush. A replica's record in replay is committed.
  if (!storage.is_replica) XLogFlush(last_written_lsn.value);
  return {last_written_lsn, last_written_lsn};
}

PageServerClient& get_pageserver_client() {
  // Never destroyed, because exit callbacks read pages.
  static auto* client = new PageServerClient(storage.shared->route_preferences);
  static uint64_t spec_version = 0;
  if (const uint64_t version = get_spec_version(); version != spec_version) {
    spec_version = version;
    client->configure(get_spec());
  }
  return *client;
}

void fill_fork(proto::RelationFork& message, const ForkId& fork) {
  message.set_tablespace(fork.tablespace);
  message.set_database(fork.database);
  message.set_relation(fork.relation);
  message.set_fork(fork.fork);
}

void fill_position(proto::ReadPosition& message, ReadPosition position) {
  report_page_request();
  message.set_request_lsn(position.request_lsn.value);
  message.set_not_modified_since(position.not_modified_since.value);
}

bool await_call(CallId id, const ForkId& fork, bool repeats_refusal) {
  const auto start_time = Clock::now();
  auto step_time = start_time;
  Clock::duration elapsed{};
  while (true) {
    pgstat_report_wait_start(WAIT_EVENT_DATA_FILE_READ);
    const CallState state = get_pageserver_client().advance_call(id);
    pgstat_report_wait_end();
    if (state == CallState::kFailed && !repeats_refusal)
      raise_call_error(id, fork, "every page server returned an error");
    if (state == CallState::kSucceeded) record_page_wait(Clock::now() - start_time);
    if (state != CallState::kPending) return state == CallState::kSucceeded;
    // The other servers may be down.
    if (repeats_refusal && get_pageserver_client().is_history_expired(id)) return false;

    const auto now = Clock::now();
    elapsed += std::min<Clock::duration>(now - std::exchange(step_time, now), kMaxStepDuration);
    if (elapsed >= kSlowCallDuration) {
      if (has_timed_out(elapsed)) {
        raise_call_error(id, fork, "no page server answered within baton.pageserver_timeout");
      }
      if (IsUnderPostmaster && !PostmasterIsAlive()) _exit(2);
      reload_spec();
      CHECK_FOR_INTERRUPTS();
    }
  }
}

void set_optional_read_timeout(std::optional<Duration> timeout) { optional_read_timeout = timeout; }

void fetch_fork_sizes(std::span<SizeCall> calls) {
  if (calls.empty()) return;
  while (first_size_call_id < end_size_call_id) get_pageserver_client().erase_call(first_size_call_id++);
  for (SizeCall& call : calls) call.id = start_size_call(call);
  first_size_call_id = calls.front().id;
  end_size_call_id = calls.back().id + 1;
  for (SizeCall& call : calls) {
    const auto& reply =
        await_call(call.id, call.fork)
            ? get_pageserver_client().get_reply(call.id)
            : execute_call(call.fork, [&](PageServerClient&) { return start_size_call(call); });
    const auto size = parse_reply<proto::RelationSize>(reply);
    call.size = {size.exists(), size.block_count()};
  }
  storage.shared->counters.sizes_fetched += calls.size();
  ++storage.shared->counters.round_trips;
}

StorageUsage fetch_storage_usage(uint32_t database, uint32_t tablespace) {
  const Lsn read_lsn = get_read_lsn();
  const ReadPosition position =
      make_read_position(read_lsn, storage.is_replica ? read_lsn : Lsn(GetXLogInsertEndRecPtr()));
  const auto& reply = execute_call(ForkId(), [&](PageServerClient& client) {
    proto::GetDatabaseSizeRequest request;
    request.set_database(database);
    request.set_tablespace(tablespace);
    fill_position(*request.mutable_position(), position);
    return client.start_call(0, std::move(request));
  });
  const auto size = parse_reply<proto::DatabaseSize>(reply);
  return {size.block_count(), size.fork_count()};
}

bool fetch_page_version(const ForkId& fork, uint32_t block, Lsn lsn, char* page) {
  const ReadPosition position = make_read_position(get_start_lsn(), lsn);
  while (true) {
    PageServerClient& client = get_pageserver_client();
    client.erase_call(single_call_id);
    const CallId id = single_call_id = start_pages_call(fork, {block, 1}, position, false);
    if (await_call(id, fork, /*repeats_refusal=*/true)) {
      ++storage.shared->counters.round_trips;
      client.get_reply(id).payload.copy(page, kPageSize);
      return true;
    }
    if (client.is_history_expired(id)) return false;
    // This raises any other refusal, and returns if a change of the routes has dropped the call.
    await_call(id, fork);
  }
}

std::string_view fetch_unmodified_pages(const ForkId& fork, BlockRange blocks) {
  // The history at the start LSN may have expired by now.
  return fetch_pages(fork, blocks, make_read_position(get_read_lsn(), Lsn()), true);
}

}  // namespace baton::compute
