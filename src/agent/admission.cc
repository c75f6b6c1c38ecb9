#include "agent/admission.h"

#include <algorithm>
#include <charconv>

#include "agent/health/memory_status.h"
#include "catalog/tenant_size.h"
#include "common/address.h"
#include "rpc/server.h"

namespace baton::agent {
namespace {

/// What a compute touches before it serves a query.
constexpr uint64_t kMinAvailableMemoryBytes = 128 * kMiB;
constexpr Duration kShortageLifetime = 10min;

bool parse_port(std::string_view text, uint16_t& port) {
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), port);
  return error == std::errc() && end == text.data() + text.size() && port != 0;
}

Status make_port_error(PortRange ports) {
  return make_error(StatusCode::kResourceExhausted, "no port of compute_ports={}-{} is free", ports.first,
                    ports.last);
}

}  // namespace

StatusOr<PortRange> parse_port_range(std::string_view text) {
  const size_t separator = text.find('-');
  PortRange range;
  if (separator == std::string_view::npos || !parse_port(text.substr(0, separator), range.first) ||
      !parse_port(text.substr(separator + 1), range.last) || range.first >= range.last) {
    return absl::InvalidArgumentError("expected a range of at least two ports, such as 6532-6981");
  }
  return range;
}

ResourcePool::ResourcePool(std::string listen_host, PortRange ports, uint64_t memory_budget_bytes,
                           size_t max_compute_count, uint64_t min_free_memory_bytes)
    : listen_host_(std::move(listen_host)),
      ports_(ports),
      next_port_(ports.first),
      memory_budget_bytes_(memory_budget_bytes),
      max_compute_count_(max_compute_count),
      min_free_memory_bytes_(min_free_memory_bytes) {}

Status ResourcePool::check_capacity() const {
  if (used_ports_.size() >= max_compute_count_) {
    return make_error(StatusCode::kResourceExhausted, "the agent runs max_computes={} computes",
                      max_compute_count_);
  }
  if (std::cmp_greater(used_ports_.size(), ports_.last - ports_.first)) return make_port_error(ports_);
  if (const MemoryStatus memory = read_memory_status();
      memory.available_bytes < std::min(kMinAvailableMemoryBytes, memory.size_bytes / 16)) {
    return make_error(StatusCode::kResourceExhausted, "the agent has only {} MiB of available memory",
                      memory.available_bytes / kMiB);
  }
  return OkStatus();
}

uint64_t ResourcePool::measure_surplus_bytes() const {
  const uint64_t available_bytes = read_memory_status().available_bytes;
  return available_bytes - std::min(available_bytes, min_free_memory_bytes_);
}

bool ResourcePool::detect_memory_shortage() {
  if (measure_surplus_bytes() > 0) return false;
  shortage_end_time_ = Clock::now() + kShortageLifetime;
  return true;
}

uint64_t ResourcePool::measure_free_memory_bytes() const {
  return had_memory_shortage() ? 0 : measure_surplus_bytes();
}

StatusOr<std::shared_ptr<const ResourcePool::Reservation>> ResourcePool::reserve(
    std::optional<uint64_t> shared_buffers_bytes, std::optional<uint64_t> replaced_bytes) {
  if (!replaced_bytes) RETURN_IF_ERROR(check_capacity());
  ASSIGN_OR_RETURN(const uint16_t port, allocate_port());
  const uint64_t used_bytes = reserved_bytes_ - std::min(reserved_bytes_, replaced_bytes.value_or(0));
  const uint64_t free_bytes = memory_budget_bytes_ - std::min(memory_budget_bytes_, used_bytes);
  const uint64_t size_bytes =
      shared_buffers_bytes.value_or(catalog::choose_default_buffers_bytes(free_bytes));
  reserved_bytes_ += size_bytes;
  const bool is_within_budget = size_bytes <= std::min(free_bytes, measure_surplus_bytes());
  return std::shared_ptr<const Reservation>(new Reservation{port, size_bytes, is_within_budget},
                                            [this](const Reservation* reservation) {
                                              used_ports_.erase(reservation->port);
                                              reserved_bytes_ -= reservation->shared_buffers_bytes;
                                              delete reservation;
                                            });
}

StatusOr<uint16_t> ResourcePool::allocate_port() {
  asio::io_context context;
  for (int attempt = ports_.first; attempt <= ports_.last; ++attempt) {
    // Rotation keeps a port unused for as long as possible after its compute has ended.
    const uint16_t port =
        std::exchange(next_port_, next_port_ == ports_.last ? ports_.first : next_port_ + 1);
    if (used_ports_.contains(port)) continue;
    if (!rpc::open_listener(context.get_executor(), to_string(HostPort{listen_host_, port})).ok()) continue;
    used_ports_.insert(port);
    return port;
  }
  return make_port_error(ports_);
}

Task<StartQueue::Permit> StartQueue::acquire(double priority) {
  if (free_slot_count_ > 0) {
    --free_slot_count_;
  } else {
    AsyncCondition granted(executor_);
    waiters_.emplace(priority, &granted);
    co_await granted.wait();
  }
  // The handler runs exactly once: at the expiry, or when the timer is destroyed.
  auto timer = std::make_shared<asio::steady_timer>(executor_, max_hold_time_);
  timer->async_wait([this](const boost::system::error_code&) { release_slot(); });
  co_return timer;
}

void StartQueue::release_slot() {
  if (waiters_.empty()) {
    ++free_slot_count_;
    return;
  }
  waiters_.extract(waiters_.begin()).mapped()->notify_all();
}

}  // namespace baton::agent
