#pragma once

// Linux often queues a woken process on its waker's CPU, where a backend would delay the gateway and so every
// session. Backends therefore avoid the CPU of a gateway that polls. No process is bound to one CPU.

namespace baton::compute::gateway {

/// The gateway calls this before it waits for events.
void publish_gateway_cpu(bool is_polling);
/// A backend calls this before it sleeps. It makes a system call only if the gateway's CPU has changed.
void avoid_gateway_cpu();

}  // namespace baton::compute::gateway
