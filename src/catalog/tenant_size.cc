#include "catalog/tenant_size.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "common/page_key.h"
#include "common/units.h"

namespace baton::catalog {
namespace {

constexpr uint64_t kMinDefaultBuffersBytes = 128 * kMiB;
constexpr uint64_t kMaxDefaultBuffersBytes = 4 * kGiB;
constexpr uint64_t kDefaultBuffersDivisor = 4;

}  // namespace

uint32_t get_cpu_weight(const proto::TenantRecord& tenant) {
  return tenant.cpu_weight() != 0 ? tenant.cpu_weight() : kDefaultCpuWeight;
}

uint64_t choose_default_buffers_bytes(uint64_t free_bytes) {
  return std::clamp(free_bytes / kDefaultBuffersDivisor / kMiB * kMiB, kMinDefaultBuffersBytes,
                    kMaxDefaultBuffersBytes);
}

std::optional<uint64_t> find_buffers_bytes(const proto::TenantRecord& tenant) {
  if (const auto setting = tenant.settings().find("shared_buffers"); setting != tenant.settings().end()) {
    if (uint64_t page_count = 0; absl::SimpleAtoi(setting->second, &page_count))
      return page_count * kPageSize;
    const StatusOr<uint64_t> size_bytes = parse_size(setting->second);
    return size_bytes.ok() ? std::optional(*size_bytes) : std::nullopt;
  }
  if (tenant.memory_limit_bytes() != 0) return tenant.memory_limit_bytes() / 2 / kMiB * kMiB;
  return tenant.default_buffers_bytes() != 0 ? std::optional(tenant.default_buffers_bytes()) : std::nullopt;
}

std::optional<uint64_t> find_min_buffers_bytes(const proto::TenantRecord& tenant) {
  const std::optional<uint64_t> max_bytes = find_buffers_bytes(tenant);
  if (tenant.min_memory_bytes() == 0) return max_bytes;
  return std::min(tenant.min_memory_bytes() / 2 / kMiB * kMiB, max_bytes.value_or(UINT64_MAX));
}

std::optional<uint64_t> find_non_buffer_memory_bytes(const proto::TenantRecord& tenant) {
  const uint64_t buffers_bytes = find_buffers_bytes(tenant).value_or(0);
  if (tenant.memory_limit_bytes() <= buffers_bytes) return std::nullopt;
  return tenant.memory_limit_bytes() - buffers_bytes;
}

}  // namespace baton::catalog
