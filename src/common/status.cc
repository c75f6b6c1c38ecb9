#include "common/status.h"

#include <cstdio>
#include <cstdlib>

#if __has_feature(thread_sanitizer)
/// Replaces the definition in Debian's uninstrumented Abseil, whose atomic decrement ThreadSanitizer cannot
/// see. It would report a race between the deallocation and every other thread that has read the Status.
void absl::Status::UnrefNonInlined(uintptr_t rep) {
  status_internal::StatusRep* const shared_state = RepToPointer(rep);
  if (shared_state->ref.fetch_sub(1, std::memory_order_acq_rel) == 1) delete shared_state;
}
#endif

namespace baton {

Status make_errno_error(int error_number, std::string_view operation) {
  return absl::ErrnoToStatus(error_number, {operation.data(), operation.size()});
}

Status add_context(const Status& status, std::string_view context) {
  return status.ok() ? status : make_error(status.code(), "{}: {}", context, status);
}

bool is_retryable(const Status& status) {
  return absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status) || absl::IsResourceExhausted(status);
}

void abort_on_failed_check(const char* condition, const char* file, int line, const std::string& message) {
  fmt::print(stderr, "{}:{}: check failed: {}. {}\n", file, line, condition, message);
  std::abort();
}

}  // namespace baton
