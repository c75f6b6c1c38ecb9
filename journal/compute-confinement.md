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
