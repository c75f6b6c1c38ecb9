#pragma once

#include <set>

#include "importer/catalogs.h"

namespace baton::importer {

/// Compares the texts of kDefinitionProperty across versions of PostgreSQL.
class DefinitionComparison {
 public:
  /// Returns whether the texts are equal after the tenant has parsed the source's, as it did during the
  /// import. `tenant` has kDeparseSettings, and is in a transaction that must not commit. Texts that
  /// were equivalent before are not parsed again.
  StatusOr<bool> is_equivalent(PGconn* tenant, const std::string& source_text,
                               const SchemaObject& tenant_object);

 private:
  /// Of the source and of the tenant.
  std::set<std::pair<std::string, std::string>> equivalent_texts_;
};

}  // namespace baton::importer
