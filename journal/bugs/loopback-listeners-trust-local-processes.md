# A local cluster trusted the processes of its machine

**Found by** the project's own review of `docs/security.md`, and then reproduced.

**Symptom.** There are three cases, all on loopback, which is where `baton up` listens:

1. Another user's listener on a stopped node's port received the cluster's token from that node's peers.
2. A tenant's superuser could read the metrics and the console, which name other tenants.
3. Before Linux 6.12, the agent only warns that it cannot confine its computes fully. This case was not reproduced, for lack of such a kernel.

**Cause.** Connections on loopback were not encrypted, so the client sent its token before the server had proved anything. `baton up` turns
`http_requires_token` off. Older kernels lack Landlock's rules for ports and signals.

**Fix.** Nodes look up the other end's socket with `NETLINK_SOCK_DIAG` (`local_peers.cc`).

1. A client with the cluster's token uses TLS unless root, its own user or a user of the package owns the server. Those can read the secret
   anyway, and a confined compute cannot bind a node's port. A server recognizes a ClientHello on loopback.
2. A compute sets its hard `RLIMIT_LOCKS` to 0, which Linux does not enforce and its descendants cannot undo. A request from a user that may run
   computes needs the monitoring token, unless a process without that limit has the client's socket open.

**Second fix, of case 1.** Such a listener still received the tokens of single timelines, because a confined compute cannot open the socket that
tells the user, and a listener of the cluster's own user received the cluster's token. Now [every connection uses TLS](../authenticated-loopback.md), and
the lookup of the server's owner is deleted. Case 3 is unchanged, and so is case 2 on a kernel without socket diagnostics.

**Rejected at first, without an attempt.** TLS for every connection on loopback, which neither release accepts during an upgrade. A token for every client of
the local console, which breaks the documented commands and scrape configuration.

**Cost.** One lookup for each connection on loopback, and a scan of `/proc` for an HTTP request without a token from a user other than root, which
takes about 25 ms instead of 1 ms. A client with another primary group, or bound to an interface, now needs the token. On loopback, a node of a release is unreachable for upgraded programs unless it runs as their user, as root or as a user of the package.

**Test.** `tests/integration/security/test_local_peers.py`, whose tests of cases 1 and 2 failed without the fix.
