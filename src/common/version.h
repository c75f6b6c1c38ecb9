#pragma once

#include <cstdint>
#include <string_view>

#include "common/status.h"

// A feature level is a set of stored formats and messages. The cluster's level never decreases, and never
// exceeds the level of a registered node.
//
// A change that earlier programs would misread raises BATON_FEATURE_LEVEL in CMakeLists.txt, and writes its
// format only while get_cluster_feature_level() is at least that level. It reads both formats at any level,
// because nodes learn of a new level at different times.

namespace baton {

/// The level of 0.2.0. The programs of 0.1.0 have 0 or 1, and cannot share a cluster with later ones.
inline constexpr uint32_t kMinFeatureLevel = 2;

std::string_view get_program_version();
uint32_t get_program_feature_level();

/// Returns a lower bound of the cluster's level. Thread-safe.
uint32_t get_cluster_feature_level();
/// Has no effect unless `level` is higher. A node stores `level` in its data directory first.
void advance_cluster_feature_level(uint32_t level);

/// Returns FailedPrecondition if `level`, which was read from `location`, exceeds this program's.
Status check_feature_level_is_known(uint32_t level, std::string_view location);

/// Part of the error of every connection that fails as one to a program of 0.1.0 would.
inline constexpr std::string_view kRequiredPeerVersion = "Baton 0.2.0 or later";
bool may_be_version_mismatch(const Status& error);

}  // namespace baton
