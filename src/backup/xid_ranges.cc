#include "backup/xid_ranges.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "common/crypto.h"
#include "common/lost_data.h"

namespace baton::backup {
namespace {

/// Each restore of a recovered tenant uses the next range, so claims keep this distance while they can.
constexpr uint64_t kPreferredDistance = 64;

/// Returns the ranges with the greatest distance to `claimed_ranges`, up to kPreferredDistance.
std::vector<uint64_t> list_best_ranges(const std::vector<uint64_t>& claimed_ranges) {
  std::vector<uint64_t> best_ranges;
  uint64_t best_distance = 0;
  for (uint64_t range = 0; range < kXidRangesPerCycle; ++range) {
    uint64_t distance = kPreferredDistance;
    for (const uint64_t claimed : claimed_ranges)
      distance = std::min(
          {distance, (range - claimed) % kXidRangesPerCycle, (claimed - range) % kXidRangesPerCycle});
    if (distance > best_distance) best_ranges.clear();
    best_distance = std::max(best_distance, distance);
    if (distance == best_distance) best_ranges.push_back(range);
  }
  return best_ranges;
}

}  // namespace

std::string get_claim_prefix(TenantId tenant_id) {
  return fmt::format("{}{:016x}/", kClaimPrefix, tenant_id.value);
}

StatusOr<uint64_t> claim_xid_range(const Bucket& bucket, TenantId tenant_id) {
  const std::string prefix = get_claim_prefix(tenant_id);
  ASSIGN_OR_RETURN(const auto claims, bucket.root->list(prefix));
  std::vector<uint64_t> claimed_ranges;
  for (const object_store::ObjectInfo& claim : claims) {
    if (uint64_t range = 0; absl::SimpleAtoi(claim.key.substr(prefix.size()), &range))
      claimed_ranges.push_back(range);
  }
  while (true) {
    const std::vector<uint64_t> ranges = list_best_ranges(claimed_ranges);
    const uint64_t range = ranges[generate_random_id() % ranges.size()];
    if (std::ranges::count(claimed_ranges, range) > 0) return range;
    Status status = bucket.root
                        ->put_conditionally(fmt::format("{}{}", prefix, range),
                                            fmt::format("{:016x}", generate_random_id()), std::nullopt)
                        .status();
    if (status.ok()) return range;
    if (!absl::IsFailedPrecondition(status)) return status;
    claimed_ranges.push_back(range);
  }
}

}  // namespace baton::backup
