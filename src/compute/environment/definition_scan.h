#pragma once

#include "environment/requirements.h"

// Adds the character classes of C.UTF-8 and the rules of time zones that a stored definition can depend on.
// A definition depends on all of them unless it is proven not to. The rules of catalog_scan.h apply.

namespace baton::compute {

/// `expression` is the text of a pg_node_tree, or empty.
void scan_expression(const char* expression, environment::Resources& resources);
void scan_operator_class(uint32_t operator_class, environment::Resources& resources);
void scan_column_type(uint32_t type, environment::Resources& resources);

}  // namespace baton::compute
