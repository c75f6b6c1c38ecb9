# The package under systemd

**Problem.** The unit and `docs/deployment.md` had been written but never run.

**Method.** Three 2-core machines, each a minimal Debian 12 root with systemd as process 1, all roles on each, and the
blob role over HTTPS. The page was followed literally. The load was 500 parcel transactions/s on `verify-full` sessions
of 2 s.

| Found | Change |
| --- | --- |
| The example's keeper could not create `/mnt/journal/keeper` as the user `baton` | The page creates it |
| systemd stops restarting a unit after five exits in 10 s | `StartLimitIntervalSec=0` |
| `site.toml`, with the object storage key, was readable by all users | `/etc/baton` and the directory that `credentials` makes have mode 0700 |
| "Copy `site` to `/etc/baton`" could mean `/etc/baton/site`; `configure` as root writes files that the nodes cannot read | The page gives the commands, and runs `configure` as `baton` |
| No dependency on `ca-certificates`, which S3 needs | Added |
| Removing the package did not stop the nodes | `prerm` stops them, except in an upgrade |
| The page referred to `etcdctl`, which the package lacks, and the launcher could only bootstrap a cluster | See below |

| Run | Result |
| --- | --- |
| Rolling restart of all 19 nodes | 10 to 12 s per machine. Sessions failed only in the two planned swaps; 8,616 writes acknowledged and found |
| Reinstalling the package, swaps and a rolling restart; an emptied etcd member; powering off the primary's machine | The agent handed its primary over during the shutdown, and every node came up at boot; 11,536 writes acknowledged and found |

## An etcd member with an empty disk

| Option | Verdict |
| --- | --- |
| Ship `etcdctl`, and a setting for `--initial-cluster-state` | Four manual steps with member identifiers, for a weekly failure |
| A `baton` command | One more step than every other role needs |
| **The launcher asks the peers when it has no log** | Chosen. If they know it as a member that has run, it removes that member and adds a new one, so it cannot vote twice in a term |

The first version bootstrapped when no peer answered. A review showed that an emptied member would then run under its
former identifier, and could vote for a peer that lacks committed entries. Now it waits, and meanwhile answers on its
peer port with an empty member list, so that the members of a new cluster recognize that none has a log.

## A port conflict in the tests

One `up` in a test failed because etcd's port on its random loopback address was in use. That was the process's first
`bind`, in a new directory, so neither an exiting etcd nor a port of its own explains it. The port is below the ephemeral
range, and no test binds it on the wildcard address. 373,000 rounds of bind, connect, reset and close on one port with
distinct addresses gave no false conflict from the kernel. What remains is a second cluster on the same address, about
one start in a million, which is unproven. Addresses are now reserved, and a conflict prints the socket's owner.

Running the manual's examples produced the same message from a real bug: `up` through a symbolic link or `./DIR` did not
recognize the running nodes, whose pid files have the canonical path.
