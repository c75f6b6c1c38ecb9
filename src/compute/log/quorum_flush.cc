#include "compute/log/quorum_flush.h"

#include <sys/eventfd.h>
#include <unistd.h>

#include "common/atomic.h"
#include "compute/log/lsn_wait_queue.h"
#include "compute/shared_memory.h"
#include "compute/spec.h"
#include "compute/statistics.h"

#include "compute/postgres_api.h"

extern "C" {
#include "replication/walsender.h"
#include "storage/pmsignal.h"
}

namespace baton::compute {
namespace {

constexpr Duration kPostmasterCheckInterval = 1s;

struct FlushState {
  FlushState() { commits.advance(Lsn(get_spec().start_lsn())); }

  LsnWaitQueue commits;
  alignas(PG_CACHE_LINE_SIZE) std::atomic<uint64_t> batch_end_lsn;
  std::atomic<uint64_t> requested_ack_lsn;
  std::atomic<uint64_t> awaited_lsn;
  std::atomic<uint32_t> batch_count;
  std::atomic<bool> is_proposer_sleeping;
  alignas(PG_CACHE_LINE_SIZE) std::atomic<bool> has_page_request;
  std::atomic<bool> are_keepers_crowded;
};

FlushState* state = nullptr;
int wake_descriptor = -1;

void wake_sleeping_proposer() {
  if (state->is_proposer_sleeping && state->is_proposer_sleeping.exchange(false)) wake_proposer();
}

}  // namespace

void init_quorum_flush() {
  wake_descriptor = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  if (wake_descriptor < 0) ereport(FATAL, errmsg("cannot create an eventfd: %m"));
  register_shared_state("baton quorum flush", &state);
  // The hook runs in a critical section, so neither a cancel nor SIGTERM ends its wait.
  xlog_flush_hook = [](XLogRecPtr lsn) { wait_for_flush(Lsn(lsn)); };
}

Lsn get_published_commit_lsn() { return state->commits.get_lsn(); }

void request_flush(Lsn lsn) {
  XLogWaitForInsertions(lsn.value);
  if (lsn.value > state->batch_end_lsn) wake_sleeping_proposer();
}

void request_flush_ack(Lsn lsn) {
  if (state == nullptr || lsn.value <= state->requested_ack_lsn) return;
  raise_atomic(state->awaited_lsn, lsn.value);
  wake_sleeping_proposer();
}

void wait_for_flush(Lsn lsn) {
  const bool is_unsent = lsn.value > state->batch_end_lsn;
  // The waiters of one batch are acknowledged together, so they share a group.
  const uint32_t group = state->batch_count + (is_unsent ? 1 : 0);
  request_flush_ack(lsn);

  pgstat_report_wait_start(WAIT_EVENT_WAL_SYNC);
  while (!state->commits.wait(lsn, group, kPostmasterCheckInterval)) {
    if (!PostmasterIsAlive()) _exit(2);
    CHECK_FOR_INTERRUPTS();
  }
  pgstat_report_wait_end();
}

bool are_keepers_crowded() { return state != nullptr && state->are_keepers_crowded; }

void set_keepers_crowded(bool is_crowded) { state->are_keepers_crowded = is_crowded; }

int get_proposer_wake_descriptor() { return wake_descriptor; }

void wake_proposer() { eventfd_write(wake_descriptor, 1); }

void report_page_request() {
  if (state != nullptr && !state->has_page_request && !state->has_page_request.exchange(true))
    wake_proposer();
}

bool has_page_request() { return state->has_page_request; }

bool clear_page_request() { return state->has_page_request.exchange(false); }

void set_proposer_sleeping(bool is_sleeping) { state->is_proposer_sleeping = is_sleeping; }

void publish_batch(Lsn end_lsn) {
  ++state->batch_count;
  state->batch_end_lsn = end_lsn.value;
}

Lsn get_awaited_flush_lsn() { return Lsn(state->awaited_lsn); }

void publish_requested_ack_lsn(Lsn lsn) { state->requested_ack_lsn = lsn.value; }

void publish_commit_lsn(Lsn lsn) {
  XLogSetFlushResult(lsn.value);
  state->commits.advance(lsn);
  if (max_wal_senders > 0) WalSndWakeup(/*physical=*/false, /*logical=*/true);
  record_quorum_flush(lsn);
}

}  // namespace baton::compute
