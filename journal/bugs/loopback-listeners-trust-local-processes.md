# A local cluster trusts the processes of its machine

**Found by** the project's own review of `docs/security.md`, and then reproduced.

**Symptom.** There are three cases, all on loopback, which is where `baton up` listens:

1. A process that listens on a stopped node's port receives the cluster's token from that node's peers.
2. A tenant's superuser can read the metrics and the console, which name other tenants.
3. Before Linux 6.12, the agent only warns that it cannot confine its computes fully. This case was not reproduced, for lack of such a kernel.

**Cause.** Connections on loopback are not encrypted, so the client sends its token before the server has proved anything. `baton up` turns
`http_requires_token` off. Older kernels lack Landlock's rules for ports and signals.

**Verdict.** No promise covers these cases. The guarantees assume failing nodes, not hostile local processes, and `docs/security.md` promises TLS, the
monitoring token and a refusal on old kernels only off loopback. A deployment by `docs/deployment.md` has none of the three. The first two stay in the README's known issues.

**Fixes that were considered, and not tried.**

- TLS on loopback. Both releases expect plain frames from a loopback peer, so a new node could not reach an old one during an upgrade. A fallback to plain frames would leak the token as before.
- A check of the listener's user before the token is sent. Agents and other roles run as different users, and a confined compute cannot open the socket that tells the user.
- A token for the local console. That breaks the documented commands and scrape configuration of both releases. Landlock cannot deny single ports to a compute, only allow them.

**Test.** Two expected failures in `tests/known_issues/test_open_bugs.py`.
