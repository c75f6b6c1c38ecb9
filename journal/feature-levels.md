# Feature levels, and the end of mixed clusters with 0.1.0

**Problem.** Three builds called themselves 0.1.0 and could run side by side. Each new field needed a gate at its call site, each forgotten gate became
a bug (`bugs/upgrade-*.md`), and CI built two releases from the history. The fixes of 0.2.0 change the catalog and the keepers' protocol.

**Decision.** The upgrade to 0.2.0 is one coordinated restart, and the gates are deleted. Later upgrades are online, with one stored number.

## Keeping 0.1.0 out

Its programs cannot be changed, and they ignore unknown fields. An old controller could thus act on a timeline whose state it does not know.
So each shared resource has a check that 0.1.0 already makes:

| Resource | Check |
| --- | --- |
| RPC | `Hello` lacks the token that 0.1.0 requires, and has a level that 0.1.0 omits |
| etcd | Its authority derives from the secret under another label, so neither version can connect to the other's etcd |
| Manifests, the catalog's backup and records | Stored messages have format version 2 |
| A data directory | `node.identity` has a second line |

An old node that keeps running is then a partitioned node with a cached catalog and access to the bucket, which the design already tolerates.

| Rejected for etcd | Reason |
| --- | --- |
| Only the format version | Its message is clearer, but an old controller still writes the leader key and an old keeper its marker. One new node's record would also make the catalog unreadable for a running old cluster |
| A new key prefix | It needs a copy of the catalog, and old nodes would go on acting on the abandoned one |

The price is a misleading message from old programs: "its certificate belongs to another cluster".

Two mistakes of the first version:

- A node with a directory of 0.1.0 waited until etcd answered, so that a premature start would change nothing. Then `node start` hung for any node
  that was started before etcd. It now waits only while etcd presents a foreign certificate.
- The new `baton up` on a running old cluster, which is the likeliest mistake, waited without a message. It now probes the running nodes.

## The level

A node reads the level after it has registered, and a controller raises it under a guard on the catalog's last change. So each node either holds
the level down or sees it. Each data directory has a copy, which holds while etcd is down and restores the level after etcd has lost it.

The key is outside the watched catalog. Nodes poll it once a second only while some node knows a higher level, so it costs nothing between upgrades.
It rises without a command: an operator who wants a way back leaves one node unchanged.

There is only one level so far, so nothing is gated yet, and computes are not told the level. The test links the same objects with a higher version
and level as `baton_next`. That costs one link instead of a release build, and the product needs no switch for it.

Three of Baton's four WAL records already began with a 4-byte magic and a 4-byte version. Splitting the version into version and flags gave them
a common header without changing a byte. A request record outside a commit grows by 8 bytes.

## Checks with the real 4c35059

Three clusters were upgraded except for two to four nodes, among them a controller, keepers, a shard's owner, its follower and the primary's agent.
The new nodes accepted and flushed 100,000 rows beside them. After the full upgrade, and again after deleting the page servers' disks, all 201,000
rows were there.

The outage of `baton down` and `baton up`, under a write load on three cores of a busy machine (load average 73 to 86). No acknowledged row was missing.

| Tenants | Longest pause of the loaded tenant, s | Until every tenant had written, s |
| --- | --- | --- |
| 1 | 3.1, 3.0, 3.1 | 3.3, 3.1, 3.3 |
| 20 | 5.0, 5.1, 5.3 | 7.3, 7.4, 8.1 |
