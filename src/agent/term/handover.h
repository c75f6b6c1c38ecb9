#pragma once

#include <memory>
#include <string>
#include <vector>

#include "agent/term/primary.h"

namespace baton::agent {

/// Returns the tenant's other candidates that are not draining, best first.
std::vector<proto::NodeAddress> list_successors(const node::Node& node, const proto::TenantRecord& tenant);

/// Asks the successors in turn to replace `primary`, until one has done so.
Task<> hand_over_primary(node::Node* node, std::shared_ptr<const Primary> primary, std::string reason,
                         consensus::DrainOptions drain);

/// Hands `primary` over, or without a successor stops it cleanly in place; the caller must then end it at
/// once. Takes as long as the stop makes progress. After an error, the next term starts as after a crash.
Task<Status> stop_primary_cleanly(node::Node* node, std::shared_ptr<const Primary> primary,
                                  std::string reason);

/// Runs until `primary` ends, and hands it over if this machine reaches no page server but a
/// successor does. An outage of the page servers themselves causes no swap.
Task<> watch_pageserver_access(node::Node* node, std::shared_ptr<const Primary> primary);

}  // namespace baton::agent
