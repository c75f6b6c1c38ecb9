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

`docs/security.md` has the table. A first measurement at a load average of 110 gave +7% server CPU for client TLS and
+17% for TLS everywhere. On an idle 8-core machine it is 0% and +10% at a fixed rate, and -21% of the saturated
throughput (three earlier runs: -21%, -19%, -10%).

Looking for something to cut:

| Guess | Result |
| --- | --- |
| Extra system calls | One more `recv` per query in PostgreSQL, which reads a record's header and body separately. The proxy and the keepers make none |
| A hot spot | None. OpenSSL has 8% of all samples, a sixth of them in the client, and its largest named function (`ERR_clear_error`) has 0.3%. Records are tens of bytes, so this is OpenSSL 3.0's overhead per record rather than AES |
| Some role slows down more than the others | No: every process keeps its share of the profile. The part of the loss outside OpenSSL is unexplained; instruction cache misses would fit, but were not measured |

Nothing was changed. What remains is a record layer of our own, which is not worth its risk, and kernel TLS, which was
not tried.

## HTTP listeners and the blob service

At first neither had TLS, so the monitoring token and, with the blob role, all WAL crossed the network in the clear.
Both now share one server, whose certificate derives from the secret like etcd's.

| Choice | Reason |
| --- | --- |
| P-256 instead of Ed25519 | Chromium and Firefox refuse Ed25519 certificates |
| One port; the first byte selects TLS | One Prometheus configuration fits a local cluster and a fleet, `baton up`'s console opens without a certificate warning, and plain HTTP off loopback gets a 400 that says why |
| Nodes trust this authority beside the system's, unless `object_store.ca_file` is set | No setting has to say whether the endpoint is the blob role. Only holders of the secret can use the authority |
| `allow_unencrypted` remains, on both ends | For a store without TLS on a trusted network. TLS costs the blob role its `sendfile` |

## What encryption cost in 0.1.0

The parcel workload with clients and all nodes on one otherwise idle 8-core virtual machine (AMD EPYC), over TCP. Each
figure is the median and range of five alternating runs of
`bench/security/run --parcels 200000 --rate RATE --seconds 15 --clients 32 --rounds 5`.

| Variant | Server CPU per transaction at 10,000/s, µs | Write p99 at 10,000/s, ms | Saturated, thousands/s |
| --- | --- | --- | --- |
| No TLS | 421 (416 to 427) | 9.3 (7.1 to 13.5) | 22.0 (21.3 to 23.6) |
| Client TLS only | 419 (412 to 436) | 11.2 (8.2 to 15.8) | 20.8 (19.6 to 23.8) |
| TLS on every connection | 461 (452 to 467) | 16.3 (12.1 to 203) | 17.3 (15.3 to 21.2) |
| No TLS, computes unconfined | 417 (399 to 430) | 8.0 (7.4 to 12.6) | 24.0 (20.1 to 24.8) |

TLS on every connection thus costs 10% more CPU time, and 21% of the throughput when every node shares these 8 cores.

