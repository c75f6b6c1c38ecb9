#pragma once

#include "pageserver/registry.h"
#include "pageserver/remote/template.h"

namespace baton::pageserver {

/// Adds the handlers that need a timeline's ingest state: start-up archives, database sizes, status
/// and flushes.
void add_state_handlers(rpc::Router& router, Context& context, Registry& registry);

/// Readers can use runs that ingest has not reached; this waits for the ingester itself. Runs on the
/// timeline's event loop.
Task<Status> wait_for_ingester(TimelinePtr timeline, Lsn lsn);

/// Adds the handlers of roles.proto.
void add_role_handlers(node::Node& node, Context& context, Registry& registry);

/// Adds the controller's handlers that create, split and delete timelines in object storage.
void add_lifecycle_handlers(node::Node& node, Context& context, Registry& registry,
                            TenantTemplate& tenant_template);

}  // namespace baton::pageserver
