// Only this file depends on the version, so a test can link the same program with another one.
#include "common/version.h"

namespace baton {

std::string_view get_program_version() { return BATON_VERSION; }

uint32_t get_program_feature_level() { return BATON_FEATURE_LEVEL; }

}  // namespace baton
