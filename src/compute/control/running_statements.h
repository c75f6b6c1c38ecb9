#pragma once

#include "protocol/compute_control.pb.h"

namespace baton::compute {

/// Adds the statement of each backend and parallel worker that is running one for a client. Takes no lock.
void list_running_statements(proto::ControlStatus& status);

}  // namespace baton::compute
