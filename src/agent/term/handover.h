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
/// once. Takes as long as the stop makes progress, and waits up to `process_timeout` for a process that keeps
/// it from saving unlogged relations. After an error, the next term starts as after a crash.
Task<Status> stop_primary_cleanly(node::Node* node, std::shared_ptr<const Primary> primary,
                                  std::string reason, Duration process_timeout);

/// Stops a primary cleanly whose timeline has left the catalog. One that is starting first becomes ready.
Task<Status> stop_primary_of_ended_timeline(std::shared_ptr<const Primary> primary);

/// Runs until `primary` ends, and hands it over if this machine reaches no page server but a
/// successor does. An outage of the page servers themselves causes no swap. `report_access` gets OK after
/// each successful check, and the error of a lasting failure that no handover has ended.
Task<> watch_pageserver_access(node::Node* node, std::shared_ptr<const Primary> primary,
                               std::function<void(Term, Status)> report_access);

/// Hands `primary` to a successor that has memory for its shared buffers. Returns whether one took it over.
Task<bool> move_primary_to_free_memory(node::Node* node, std::shared_ptr<const Primary> primary,
                                       std::string reason);

/// Asks a successor with `buffers_bytes` of free memory to replace `term`. Returns within 1.5 s.
Task<> move_crashed_primary(node::Node* node, catalog::TenantPtr tenant, Term term, uint64_t buffers_bytes,
                            std::string reason);

}  // namespace baton::agent
