#include "common/version.h"

#include <atomic>

namespace baton {
namespace {

std::atomic<uint32_t> cluster_feature_level = kMinFeatureLevel;

}  // namespace

uint32_t get_cluster_feature_level() { return cluster_feature_level; }

void advance_cluster_feature_level(uint32_t level) {
  uint32_t known_level = cluster_feature_level;
  while (known_level < level && !cluster_feature_level.compare_exchange_weak(known_level, level)) {
  }
}

Status check_feature_level_is_known(uint32_t level, std::string_view location) {
  if (level <= get_program_feature_level()) return OkStatus();
  return make_error(StatusCode::kFailedPrecondition,
                    "{} has cluster_feature_level={}, but Baton {} knows only the levels up to {}: install "
                    "the version that the other nodes run",
                    location, level, get_program_version(), get_program_feature_level());
}

bool may_be_version_mismatch(const Status& error) {
  return error.ToString().find(kRequiredPeerVersion) != std::string::npos;
}

}  // namespace baton
