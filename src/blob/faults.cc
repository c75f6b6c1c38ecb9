#include "blob/faults.h"

#include <random>

#include "common/crypto.h"

namespace baton::blob {
namespace {

constexpr uint32_t kMaxDelayMs = 60'000;

Status check_range(std::string_view name, double value, double maximum) {
  if (value >= 0 && value <= maximum) return OkStatus();
  return make_error(StatusCode::kInvalidArgument, "{}={} is not between 0 and {}", name, value, maximum);
}

}  // namespace

bool draw_outcome(double probability) {
  thread_local std::mt19937_64 generator(generate_random_id());
  return std::bernoulli_distribution(probability)(generator);
}

Status FaultSettings::update_faults(const proto::SetBlobFaultsRequest& request) {
  RETURN_IF_ERROR(check_range("latency_ms", request.latency_ms(), kMaxDelayMs));
  RETURN_IF_ERROR(check_range("late_write_ms", request.late_write_ms(), kMaxDelayMs));
  RETURN_IF_ERROR(check_range("error_rate", request.error_rate(), 1));
  RETURN_IF_ERROR(check_range("lost_response_rate", request.lost_response_rate(), 1));
  RETURN_IF_ERROR(check_range("straggler_rate", request.straggler_rate(), 1));
  const std::lock_guard lock(mutex_);
  if (request.clear()) faults_.Clear();
  faults_.MergeFrom(request);
  return OkStatus();
}

Faults FaultSettings::get_faults() const {
  const std::lock_guard lock(mutex_);
  return faults_;
}

}  // namespace baton::blob
