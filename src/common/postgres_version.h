#pragma once

#include <cstdint>

namespace baton {

/// Of the bundled PostgreSQL, and so of the pages and WAL records that this build reads and writes.
inline constexpr uint32_t kPostgresMajorVersion = 17;
/// Of stored data that names no version.
inline constexpr uint32_t kUnrecordedPostgresMajorVersion = 17;

}  // namespace baton
