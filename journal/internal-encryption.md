# Encrypting etcd and the connections to computes

**Problem.** RPC was authenticated and encrypted, but etcd, which holds tenant passwords, answered any local user, and
proxies relayed queries and SCRAM exchanges to computes in the clear. Neither etcd nor PostgreSQL accepts the
pre-shared keys that RPC uses (`rpc.md`).

## Where certificates come from

| Option | Verdict |
| --- | --- |
| An authority on disk and a certificate per node | Three more files per machine, host names known in advance, and expiry as a new outage |
| etcd's passwords | Needs a bootstrap sequence and token renewal, and leaves peers and the wire unprotected |
| Pre-shared keys inside PostgreSQL | A larger patch, and libpq, which the agent uses, has no interface for them |
| **Ed25519 keys derived from the cluster secret** | Chosen. Each process computes the certificate that it needs |

etcd and each timeline have separate authorities: a tenant's superuser can read its compute's key, which must open
nothing else. The proxy compares the compute's public key instead of building a chain, and starts TLS without the
`SSLRequest` round trip. Host names are not checked, since only nodes hold etcd certificates and they trust each other
anyway. `secret-rotation.md` has how they are replaced.

Wrong guess: one authority name for all clusters. A wrong secret then failed with "asn1 encoding routines::EVP lib",
because OpenSSL found the issuer by name and its signature did not match. The name now derives from the secret.

## SCRAM through two TLS connections

With `ssl=on`, PostgreSQL offers channel binding to its own certificate, which the client never sees, so libpq's default
fails. Removing the offer in the proxy fails too: libpq then sends the flag `y`, which PostgreSQL refuses as a downgrade.

| Option | Verdict |
| --- | --- |
| Give computes the proxy's certificate and key | Every superuser could impersonate the proxies |
| Terminate SCRAM at the proxy | Needs every role's current verifier there |
| A patch that never offers binding | `channel_binding=require` stays broken |
| **The proxy passes its certificate's hash, and patch 30 binds to that** | Chosen. The compute believes it after checking the proxy token |

## Cost

`docs/security.md` has the table: +7% server CPU for client TLS and +17% for TLS everywhere, measured at a load average
of 110, with ranges of up to 18%. Of the 68 µs, about 23 are in the proxy, 32 in the compute and 24 in three keepers
(medians per role, so they do not add up exactly). At 1,000 transactions/s one run gave +15% and +54%: nothing is
batched there, so every message is a TLS record of its own. Kernel TLS was not tried.

## HTTP listeners and the blob service

At first neither had TLS, so the monitoring token and, with the blob role, all WAL crossed the network in the clear.
Both now share one server, whose certificate derives from the secret like etcd's.

| Choice | Reason |
| --- | --- |
| P-256 instead of Ed25519 | Chromium and Firefox refuse Ed25519 certificates |
| One port; the first byte selects TLS | One Prometheus configuration fits a local cluster and a fleet, `baton up`'s console opens without a certificate warning, and plain HTTP off loopback gets a 400 that says why |
| Nodes trust this authority beside the system's, unless `object_store.ca_file` is set | No setting has to say whether the endpoint is the blob role. Only holders of the secret can use the authority |
| `allow_unencrypted` remains, on both ends | For a store without TLS on a trusted network. TLS costs the blob role its `sendfile` |
