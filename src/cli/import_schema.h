#pragma once

#include "cli/import_stream.h"

namespace baton::cli {

/// Fails, naming the objects, if the source's schema has changed in a way that the tenant's has not. Logical
/// replication omits schema changes.
Status check_schema(const ImportStream& stream);

}  // namespace baton::cli
