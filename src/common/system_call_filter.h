#pragma once

#include <seccomp.h>

#include <cerrno>
#include <initializer_list>
#include <memory>
#include <sstream>
#include <string>

namespace baton {

/// A seccomp filter for this process and its descendants. Calls through another architecture's interface end
/// the thread. It is header-only, so that the redo module needs no other library of this project.
class SystemCallFilter {
 public:
  static constexpr uint32_t kAllow = SCMP_ACT_ALLOW;
  static constexpr uint32_t kRefuse = SCMP_ACT_ERRNO(EPERM);

  /// Compares the bits of `mask`, by default those of an int.
  static scmp_arg_cmp match_argument(unsigned index, uint64_t value, uint64_t mask = UINT32_MAX) {
    return {index, SCMP_CMP_MASKED_EQ, mask, value};
  }

  explicit SystemCallFilter(uint32_t default_action)
      : context_(seccomp_init(default_action), seccomp_release) {}

  /// Applies `action` to each of the space-separated `call_names` whose arguments meet all `conditions`.
  void add_rules(uint32_t action, const char* call_names,
                 std::initializer_list<scmp_arg_cmp> conditions = {}) {
    std::istringstream names(call_names);
    for (std::string name; error_number_ == 0 && names >> name;) {
      error_number_ =
          -seccomp_rule_add_array(context_.get(), action, seccomp_syscall_resolve_name(name.c_str()),
                                  conditions.size(), conditions.begin());
    }
  }

  /// Returns 0, or the errno value of the first failure since construction.
  [[nodiscard]] int install_rules() {
    return error_number_ != 0 ? error_number_ : -seccomp_load(context_.get());
  }

 private:
  std::unique_ptr<void, decltype(&seccomp_release)> context_;
  int error_number_ = 0;
};

}  // namespace baton
