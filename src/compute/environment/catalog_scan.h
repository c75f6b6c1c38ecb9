#pragma once

#include "environment/requirements.h"

// Finds the resources that the catalogs refer to. Call these functions in a transaction. They can raise an
// error, so their results must have static storage.

namespace baton::compute {

/// Adds the locales of all databases and the resources of the settings of roles and databases.
void scan_shared_catalogs(environment::Resources& resources, std::set<uint32_t>& databases);

/// Adds the current database's extensions, the files of its dictionaries, and the collations that pg_depend
/// refers to. The cost does not depend on the number of other objects.
void scan_dependencies(environment::Resources& resources);

/// Adds what scan_dependencies does not find for one object: the library of a function, what
/// definition_scan.h finds, and the collations of a relation, constraint or range type, because pg_depend
/// omits the built-in collation "unicode".
void scan_object(uint32_t class_id, uint32_t object_id, environment::Resources& resources);
void scan_all_objects(environment::Resources& resources);
/// Such a function can change what unmodified objects require. A volatile one does not count.
bool is_replaced_function(uint32_t class_id, uint32_t object_id);
/// Whether `resource` can be in use although scan_dependencies does not find it.
bool needs_object_scan(const environment::Resource& resource);

}  // namespace baton::compute
