#pragma once

#include "cli/import_stream.h"

namespace baton::cli {

/// These affect how names and constants are deparsed and parsed. Which names are keywords depends on the
/// version.
inline constexpr std::string_view kDeparseSettings =
    "SET DateStyle = ISO; SET IntervalStyle = postgres; SET TimeZone = UTC; SET extra_float_digits = 3; "
    "SET bytea_output = hex; SET standard_conforming_strings = on; SET check_function_bodies = off; "
    "SET quote_all_identifiers = on;";

/// The definitions that check_schema last accepted. While they are unchanged, it does not parse them again.
struct EquivalentDefinitions {
  std::string source_texts;
  std::string tenant_texts;

  bool operator==(const EquivalentDefinitions&) const = default;
};

/// Fails, naming the objects, if the source's schema has changed in a way that the tenant's has not. Logical
/// replication omits schema changes.
Status check_schema(const ImportStream& stream, EquivalentDefinitions& equivalent_definitions);

}  // namespace baton::cli
