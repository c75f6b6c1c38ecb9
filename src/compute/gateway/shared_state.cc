#include "compute/gateway/shared_state.h"

#include <linux/futex.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "compute/postgres_api.h"

extern "C" {
#include "storage/pmsignal.h"
#include "storage/proc.h"
}

namespace baton::compute::gateway {
namespace {

constexpr int kWakeFanOut = 2;

template <class Slot>
std::span<Slot> map_slots(size_t count) {
  void* memory = mmap(nullptr, count * sizeof(Slot), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) {
    ereport(FATAL, errmsg("cannot reserve %zu bytes for the gateway: %m", count * sizeof(Slot)));
  }
  madvise(memory, count * sizeof(Slot), MADV_DONTDUMP);
  return {static_cast<Slot*>(memory), count};
}

void wait_on_futex(const volatile void* word, uint32_t expected_value, Duration timeout) {
  const timespec time = {.tv_sec = timeout / 1s, .tv_nsec = timeout % 1s / 1ns};
  syscall(SYS_futex, word, FUTEX_WAIT, expected_value, &time);
}

void wake_futex(const volatile void* word) { syscall(SYS_futex, word, FUTEX_WAKE, 1); }

}  // namespace

void init_shared_state(size_t session_count, size_t backend_count) {
  shared_state = {
      .gateway = map_slots<GatewaySlot>(1).data(),
      .sessions = map_slots<SessionSlot>(session_count),
      // A pool exists while it has a session or a backend. A session can be queued in a second pool.
      .pools = map_slots<PoolSlot>(2 * session_count + backend_count),
      .backends = map_slots<BackendSlot>(backend_count),
      .wake_descriptor = eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)};
  if (shared_state.wake_descriptor < 0) ereport(FATAL, errmsg("cannot create an eventfd: %m"));
}

void wake_gateway(Urgency urgency) {
  if (urgency == Urgency::kNone) return;
  std::atomic<GatewayMode>& mode = shared_state.gateway->mode;
  const GatewayMode observed_mode = mode.load();
  if (observed_mode == GatewayMode::kRunning ||
      (observed_mode == GatewayMode::kPolling && urgency != Urgency::kImmediate)) {
    return;
  }
  const GatewayMode previous_mode = mode.exchange(GatewayMode::kRunning);
  if (previous_mode == GatewayMode::kPolling) wake_futex(&mode);
  if (previous_mode == GatewayMode::kSleeping) eventfd_write(shared_state.wake_descriptor, 1);
}

void wait_for_poll_interval(Duration timeout) {
  wait_on_futex(&shared_state.gateway->mode, static_cast<uint32_t>(GatewayMode::kPolling), timeout);
}

// The futex is the latch's own flag. Signal handlers set that too, so no interrupt is missed, and a wake-up
// takes two system calls instead of the latch's signal, epoll_wait and read.

void wake_queued_backends() {
  for (int woken_count = 0; woken_count < kWakeFanOut;) {
    const std::optional<uint32_t> index = shared_state.gateway->wake_queue.pop_index();
    if (!index) return;
    BackendSlot& backend = shared_state.backends[*index];
    if (!backend.is_sleeping.exchange(false)) continue;
    Latch* latch = &GetPGProcByNumber(backend.process_number)->procLatch;
    SetLatch(latch);
    wake_futex(&latch->is_set);
    ++woken_count;
  }
}

void wait_for_wakeup() {
  // With a timeout, the kernel does not restart the call after the signal of the postmaster's death.
  wait_on_futex(&MyLatch->is_set, 0, 3600s);
  wake_queued_backends();
  if (!PostmasterIsAlive()) proc_exit(1);
}

}  // namespace baton::compute::gateway
