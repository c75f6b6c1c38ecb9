#pragma once

#include <cstdint>
#include <optional>

#include "protocol/catalog.pb.h"

/// The CPU weight and the memory of a tenant's computes, which are the same on every agent.
namespace baton::catalog {

/// The scale of a control group's cpu.weight.
inline constexpr uint32_t kDefaultCpuWeight = 100;
inline constexpr uint32_t kMaxCpuWeight = 10'000;

uint32_t get_cpu_weight(const proto::TenantRecord& tenant);

/// Returns the default shared_buffers on an agent with `free_bytes` of unreserved compute_memory.
uint64_t choose_default_buffers_bytes(uint64_t free_bytes);

/// Returns the tenant's shared_buffers, or its default; nullopt for a record of release 0.1.0 with neither.
std::optional<uint64_t> find_buffers_bytes(const proto::TenantRecord& tenant);

/// The same, but with a memory range it returns the part that keeps its memory while it is unused.
std::optional<uint64_t> find_min_buffers_bytes(const proto::TenantRecord& tenant);

/// Returns what the tenant's memory limit leaves beside shared_buffers; nullopt without a limit.
std::optional<uint64_t> find_non_buffer_memory_bytes(const proto::TenantRecord& tenant);

}  // namespace baton::catalog
