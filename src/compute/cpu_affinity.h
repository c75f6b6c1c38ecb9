#pragma once

namespace baton::compute {

/// Defines baton.reserved_cpu_percent. Call it from _PG_init.
void init_cpu_affinity();

/// Keeps this backend off the reserved CPUs for as long as it runs only in short bursts. Call it in a backend
/// whose proxy is on the same machine.
///
/// Such backends spend much of their time waiting for a few threads: the proxy's, the proposer and the
/// keepers'. Those wait in turn if any CPU may have a queue of backends. See journal/main-job-speed.md.
void start_adapting_cpu_affinity();

/// Restricts this process to the reserved CPUs, if the machine has any.
void move_to_reserved_cpus();

}  // namespace baton::compute
