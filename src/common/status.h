#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>
#include <fmt/format.h>

#include <string>
#include <string_view>
#include <utility>

namespace baton {

using absl::OkStatus;
using absl::Status;
using absl::StatusCode;
using absl::StatusOr;

template <class... Arguments>
Status make_error(StatusCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

/// Returns "`operation`: <description of error_number>" with the matching status code.
Status make_errno_error(int error_number, std::string_view operation);

/// Returns `status` with "`context`: " before its message. An OK status is unchanged.
Status add_context(const Status& status, std::string_view context);

/// Returns whether repeating the failed operation, possibly on another node, can succeed.
bool is_retryable(const Status& status);

[[noreturn]] void abort_on_failed_check(const char* condition, const char* file, int line,
                                        const std::string& message = {});

}  // namespace baton

template <>
struct fmt::formatter<absl::string_view> : fmt::formatter<std::string_view> {
  auto format(absl::string_view text, format_context& context) const {
    return fmt::formatter<std::string_view>::format({text.data(), text.size()}, context);
  }
};

/// Formats the message of a status, without its code.
template <>
struct fmt::formatter<absl::Status> : fmt::formatter<absl::string_view> {
  auto format(const absl::Status& status, format_context& context) const {
    return fmt::formatter<absl::string_view>::format(status.ok() ? "OK" : status.message(), context);
  }
};

/// Aborts on a programmer error, in release builds too. Takes an optional format and its arguments.
#define BATON_CHECK(condition, ...)                                                                          \
  do {                                                                                                       \
    if (!(condition)) [[unlikely]] {                                                                         \
      ::baton::abort_on_failed_check(#condition, __FILE__, __LINE__ __VA_OPT__(, fmt::format(__VA_ARGS__))); \
    }                                                                                                        \
  } while (false)

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are keywords and declarations.
#define BATON_CONCATENATE_TOKENS(left, right) left##right
#define BATON_CONCATENATE(left, right) BATON_CONCATENATE_TOKENS(left, right)
#define BATON_PROPAGATE(return_keyword, ...)                                            \
  do {                                                                                  \
    if (::absl::Status baton_status = (__VA_ARGS__); !baton_status.ok()) [[unlikely]] { \
      return_keyword baton_status;                                                      \
    }                                                                                   \
  } while (false)
#define BATON_ASSIGN_OR_PROPAGATE(return_keyword, result, target, ...) \
  auto result = (__VA_ARGS__);                                         \
  if (!result.ok()) [[unlikely]] {                                     \
    return_keyword result.status();                                    \
  }                                                                    \
  target = *std::move(result)
// NOLINTEND(bugprone-macro-parentheses)

#define RETURN_IF_ERROR(...) BATON_PROPAGATE(return, __VA_ARGS__)
#define CO_RETURN_IF_ERROR(...) BATON_PROPAGATE(co_return, __VA_ARGS__)
#define ASSIGN_OR_RETURN(target, ...) \
  BATON_ASSIGN_OR_PROPAGATE(return, BATON_CONCATENATE(baton_result_, __COUNTER__), target, __VA_ARGS__)
#define CO_ASSIGN_OR_RETURN(target, ...) \
  BATON_ASSIGN_OR_PROPAGATE(co_return, BATON_CONCATENATE(baton_result_, __COUNTER__), target, __VA_ARGS__)
