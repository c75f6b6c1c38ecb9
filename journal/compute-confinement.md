# Confining computes

**Problem.** All computes of an agent run as one user, which under systemd is the agent's own. With `pg_read_file`, one
tenant's superuser could read other tenants' `baton.spec` and the cluster secret.

| Option | Verdict |
| --- | --- |
| No superuser for tenants | Extensions, `pg_restore` and PostgreSQL's own test suites need one |
| Patch out file access and programs | Incomplete: a superuser reaches any C function through `LANGUAGE internal` or the catalogs |
| A user per tenant | Needs a root agent; `baton up` and the systemd unit run unprivileged |
| User, mount and PID namespaces | Often disabled in containers, and process ids would differ from those that `status` reports |
| **Landlock, plus seccomp for what it omits** | Chosen. Needs no privilege; its cost is below the noise (395 µs of CPU per transaction with it, 415 without) |

The extension applies it while the postmaster loads it, so the agent's `vfork` path is unchanged, and a spare postmaster
has done so before a swap needs it.

What Landlock alone would have left open, found by reading its rules rather than by a test:

- It does not govern `chmod`, so a superuser could have published the secret to other local users.
- Its port rule covers TCP only. A Multipath TCP socket can bind any port and accepts plain TCP, and a listener on a
  stopped keeper's loopback port receives the cluster token.
- It does not govern connections to Unix sockets by path, such as the user's service manager, which runs programs
  outside the sandbox.
- A root agent changes owners inside the compute's directory and reads `postmaster.pid`, so symbolic links and named
  pipes are refused there.
- Granting `/usr` would expose a cluster directory under `/usr/local` or `/usr/src`.

Wrong guess: that PostgreSQL never calls `chmod` in a compute. It does so to find out that a tablespace location is
missing, and the regression test `tablespace` failed on `EPERM`. That call now fails with `ENOENT`.

## From refused calls to allowed calls

**Problem.** The filter refused `chmod`, but `setxattr` of `system.posix_acl_access` changes a mode too. A superuser made the
cluster secret world-readable that way. The wrong guess was that a list of refused calls could be complete: `chown`,
`utimensat`, `flock`, leases, file-flag ioctls, `prlimit`, `setpriority`, System V IPC and inotify were open as well, and
Linux 6.13 added `setxattrat`.

| Option | Verdict |
| --- | --- |
| Extend the list of refused calls | Each new kernel can reopen it |
| **List the allowed calls, with libseccomp** | Chosen. Unknown calls fail. `fcntl`, `ioctl`, `socket`, `clone` and the calls that name a process are limited by argument |
| Filter `kill` by process id, for kernels before 6.12 | A filter cannot know which processes the compute has forked |
| Let the agent approve each signal through a seccomp listener | PostgreSQL wakes backends with signals, so every lock handover would pass through the agent. Not built |
| **Require Linux 6.12 off loopback** | Chosen. It costs users of older kernels an upgrade |

The postmaster creates one System V segment after the first filter is installed, so a second filter closes those calls
from the shared memory hook.
