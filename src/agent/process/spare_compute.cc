#include "agent/process/spare_compute.h"

namespace baton::agent {

Status SpareCompute::renew(catalog::TenantPtr tenant, std::optional<uint64_t> default_buffers_bytes,
                           const proto::KeepSpareRequest& request) {
  if (context_.resources.had_memory_shortage())
    return absl::ResourceExhaustedError("the agent is short of memory");
  if (compute_ && !compute_->can_serve(*tenant)) stop();
  if (compute_) {
    compute_->update_tenant(std::move(tenant));
    compute_->resize_reservation(request.buffers_bytes());
    compute_->update_spare(request.warm_cache_plan());
    return OkStatus();
  }
  const std::optional<uint64_t> buffers_bytes = find_initial_buffers_bytes(*tenant);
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
