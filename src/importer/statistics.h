#pragma once

#include <string>

#include "importer/settings.h"

namespace baton::importer {

/// Collects the planner's statistics with the source's settings, without contacting a foreign server. No
/// result depends on them, so a table's SQL error is only printed.
Status analyze_tables(const std::string& tenant_url, const SourceSettings& settings);

}  // namespace baton::importer
