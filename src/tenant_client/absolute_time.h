#pragma once

#include "common/status.h"

namespace baton::tenant_client {

/// Parses ISO 8601 with a UTC offset, whose meaning depends on no setting, and returns its Unix time.
StatusOr<int64_t> parse_absolute_time_us(const std::string& text);

}  // namespace baton::tenant_client
