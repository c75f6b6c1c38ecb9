# Running PostgreSQL from a root checkout

**Problem.** PostgreSQL refuses to run as root, and an unprivileged user cannot traverse `/root` (mode 0700),
where both the build and the cluster directory may be.

| Option | Verdict |
| --- | --- |
| Patch out the root check | A tenant's superuser would be root on the machine |
| Ambient `CAP_DAC_READ_SEARCH` | The compute could read every file |
| A mount namespace with bind mounts | Needs `CAP_SYS_ADMIN`, which containers lack |
| Data directories under `/var/tmp` | Leaves directories outside the cluster's own after a crash |
| Reach everything through `/proc/self/fd/N` | Not for programs: `find_my_exec` calls `realpath`, which resolves the link and then cannot traverse the result |
| **`-D /proc/self/cwd`, and a public copy of the programs** | Chosen |

The parent enters the data directory before it drops privileges, and PostgreSQL never resolves that path. The
programs are copied to `/var/cache/baton` only when the user cannot reach them.

The first version made the copy with `rsync`. A relocatable build cannot assume that program, and `cp -u`
would keep a newer file after a downgrade, so the copy compares modification times itself.
