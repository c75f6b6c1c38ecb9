#include "agent/process/spare_compute.h"

namespace baton::agent {

Status SpareCompute::renew(catalog::TenantPtr tenant, std::optional<uint64_t> default_buffers_bytes,
                           const std::string& warm_cache_plan) {
  if (context_.resources.had_memory_shortage())
    return absl::ResourceExhaustedError("the agent is short of memory");
  if (compute_ && !compute_->can_serve(*tenant)) stop();
  if (compute_) {
    compute_->update_tenant(std::move(tenant));
    return compute_->update_spare(warm_cache_plan);
  }
  const std::optional<uint64_t> buffers_bytes = find_shared_buffers_bytes(*tenant);
  ASSIGN_OR_RETURN(auto reservation,
                   context_.resources.reserve(buffers_bytes ? buffers_bytes : default_buffers_bytes));
  compute_ = std::make_shared<Compute>(context_, std::move(tenant), std::move(reservation), false);
  compute_->prestart_as_spare();
  return OkStatus();
}

void SpareCompute::stop() {
  if (compute_) take()->kill(absl::CancelledError("the spare is no longer needed"));
}

}  // namespace baton::agent
