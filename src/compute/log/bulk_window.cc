#include "compute/log/bulk_window.h"

#include <atomic>

#include "compute/log/batch_pacer.h"
#include "compute/log/quorum_flush.h"
#include "compute/shared_memory.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/xact.h"
}

namespace baton::compute {
namespace {

/// A transaction with less WAL than this never waits for the window.
constexpr uint64_t kBulkTransactionBytes = 256 * kKiB;

struct WindowState {
  std::atomic<uint64_t> window_bytes = BatchPacer::kMinBulkWindowBytes;
  std::atomic<bool> has_small_transaction;
};

/// A step is half a window: one is flushed while the transaction writes the next.
struct TransactionProgress {
  uint64_t total_bytes = 0;
  uint64_t step_bytes = 0;
  Lsn end_lsn;
  Lsn previous_step_lsn;
};

WindowState* state = nullptr;
TransactionProgress progress;
xlog_page_filled_hook_type previous_page_hook = nullptr;
process_interrupts_hook_type previous_interrupt_hook = nullptr;

bool is_step_complete() { return is_bulk_transaction() && progress.step_bytes >= state->window_bytes / 2; }

void count_filled_pages(XLogRecPtr start_lsn, XLogRecPtr end_lsn, uint8 resource_manager, uint8 info) {
  previous_page_hook(start_lsn, end_lsn, resource_manager, info);
  const uint64_t size_bytes = (end_lsn / XLOG_BLCKSZ - start_lsn / XLOG_BLCKSZ) * XLOG_BLCKSZ;
  progress.total_bytes += size_bytes;
  progress.step_bytes += size_bytes;
  progress.end_lsn = Lsn(end_lsn);
  if (is_step_complete()) InterruptPending = true;
}

void wait_for_window() {
  previous_interrupt_hook();
  if (!is_step_complete()) return;
  progress.step_bytes = 0;
  request_flush(progress.end_lsn);
  wait_for_flush(std::exchange(progress.previous_step_lsn, progress.end_lsn));
}

void handle_transaction_event(XactEvent event, void* /*argument*/) {
  if (event == XACT_EVENT_PRE_COMMIT) return;
  if (event == XACT_EVENT_COMMIT && !is_bulk_transaction() &&
      TransactionIdIsValid(GetTopTransactionIdIfAny()) && !state->has_small_transaction) {
    state->has_small_transaction = true;
  }
  progress = {};
}

}  // namespace

void init_bulk_window() {
  register_shared_state("baton bulk window", &state);
  previous_page_hook = std::exchange(xlog_page_filled_hook, count_filled_pages);
  previous_interrupt_hook = std::exchange(process_interrupts_hook, wait_for_window);
  RegisterXactCallback(handle_transaction_event, nullptr);
}

bool is_bulk_transaction() { return progress.total_bytes >= kBulkTransactionBytes; }

void set_bulk_window(uint64_t size_bytes) {
  if (state->window_bytes != size_bytes) state->window_bytes = size_bytes;
}

bool take_small_transaction_flag() { return state->has_small_transaction.exchange(false); }

}  // namespace baton::compute
