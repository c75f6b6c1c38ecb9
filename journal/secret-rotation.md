# Replacing the cluster secret

**Problem.** Every internal key derives from one secret (`internal-encryption.md`), and nothing could replace it. A
leaked secret or a departed operator meant a new cluster and a dump of every tenant.

| Option | Verdict |
| --- | --- |
| Stop everything, replace the file, start | An outage of every tenant, and the catalog's backup and each data directory's identity would still need the old secret |
| Distribute the new secret through etcd | Whoever has the leaked one reads the new one |
| Reload the file on a signal | etcd reads its trusted roots only at start, computes hold derived tokens, and connections opened with the old secret would stay open |
| **Two secrets in the file, three rolling restarts** | Chosen. No new state in the nodes; a restart closes every connection of the old secret |

A node presents one secret and accepts two, so adjacent stages interoperate: (old), (old, next), (new, previous),
(new). Two restarts are not enough: a node that presents the new secret must never meet one that lacks it. The command
therefore refuses until each node reports the fingerprint of the current file. etcd cannot report one, so each member
is probed with the identity of the next stage.

What needed more than accepting two tokens:

- **RPC over TLS.** The server must choose the pre-shared key before it can verify anything, so the key's identity now
  has a hash of the token.
- **Data directories** were marked with a hash of the secret. Rewriting the mark at each stage would refuse a disk
  restored from before the rotation, so the first step stores the mark in the secret file.
- **The catalog's backup** is rewritten only when the catalog changes. Step 3 would have left it unreadable, and the
  controller never overwrites a backup that it cannot read. Step 3 now has it encrypted again first.
- **The local blob key** derived from the secret, so a node added after a rotation had the wrong one. It is random now.
- **Two self-signed proxy certificates** in one `sslrootcert` need different names, as OpenSSL looks a root up by name.
