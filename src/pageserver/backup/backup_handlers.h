#pragma once

#include "node/node.h"

namespace baton::pageserver {

/// Handles the page server's requests of backup.proto. They use only the buckets and the keepers, so any page
/// server can serve any timeline. No thread starts before the first request.
void add_backup_handlers(node::Node& node);

}  // namespace baton::pageserver
