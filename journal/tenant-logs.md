# Tenant logs

Computes inherited the agent's standard error. Reading one tenant's log meant searching every agent's file, and a
tenant's superuser could write to that file or truncate it.

| Option | Result |
| --- | --- |
| PostgreSQL's logging collector | Rejected: one more process per compute, and its files are removed with the data directory at each swap |
| A file descriptor per tenant | Rejected: the compute could truncate the file, and the agent could not rotate it |
| A blocking pipe | Rejected: a frozen agent would stop every backend that logs |
| A non-blocking pipe, read by a separate thread of the agent | Chosen. Messages are lost while the pipe is full |

The rejected options were not built. The agent adds its own time to each line, because a tenant can change
`log_line_prefix` and the CLI must merge several agents' files. The files are local, so a lost machine loses its part of the log.
