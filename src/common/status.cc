#include "common/status.h"

#include <cstdio>
#include <cstdlib>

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
