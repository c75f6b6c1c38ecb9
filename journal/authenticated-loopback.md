# TLS on loopback

**Problem.** On loopback a client sent its token in the first frame, so whoever listened on a stopped node's port received it. The
[first fix](bugs/loopback-listeners-trust-local-processes.md) asked the kernel who owns the server's socket. It left two expected failures: a
confined compute cannot ask, and a tenant's process can have the cluster's user.

| Option | Verdict |
| --- | --- |
| A better test of the socket's owner | A user is not an identity, and the answer can be outdated when the bytes leave |
| Challenge and response, then plaintext | Not built. A listener can relay the challenge to a live node and then own the stream, and it would be a second protocol |
| Unix sockets | Not built. Computes may not connect to them, and a node would have two addresses |
| **The TLS with pre-shared keys that other addresses already use** | Chosen. It deletes a path, and the tests now run the code of deployments |

`Hello` no longer has a token: the server takes the scope from the key's identity. It hands OpenSSL at most one key per connection, because a
client may offer several identities and the callback does not learn which one was verified. The agent's and the proxy's PostgreSQL connections
verify the compute's certificate on loopback too, and `baton up` configures its blob service with `https://`. etcd always used TLS.

The console and metrics of `baton up` still answer local processes without a token, because documented commands rely on that. The test that
keeps tenants out of them therefore stays.

## What needed care

- `Channel::flush` read from the socket until the handshake was complete. On a server, that could consume the client's first message without an
  event for it. This was found in the code and not observed. Only clients read there now.
- A refusal before the handshake had no text. The server now sends one unencrypted error frame, which the client shows as a retryable error
  whatever its code, since anybody can have sent it.
- Python 3.11 has no pre-shared keys, so the tests set OpenSSL's callbacks with `ctypes`. The first attempt failed with "attempt to reuse session
  in different context", because Python sets a session id context that such a key lacks.

## Cost

Deployments pay nothing new. A local cluster now pays what they do. These are alternating runs on three cores of a busy machine
(load average 130 to 145), before the change below, with pgbench at scale 5 and 8 clients for 3 s. They show only the order of magnitude.

| | 4c35059 | With TLS |
| --- | --- | --- |
| Reads/s | 12,502, 13,415, 11,016 | 10,648, 9,280, 11,321 |
| Updates/s | 695, 776, 740 | 561, 512, 889 |
| `tenant swap`, s | 0.27, 0.30, 0.25 | 0.31, 0.39, 0.32 |
| First scan of 500,000 rows after it, s | 0.10, 0.09, 0.11 | 0.15, 0.18, 0.14 |

`TlsSession` passed its bytes through two memory BIOs. A BIO of its own saves a copy in each direction. The table has the CPU time of both ends
for one frame, without sockets, on the same machine. AES-GCM alone, at the 3.9 GB/s of `openssl speed`, needs 4.2 µs for 8 KiB.

| Payload | Memory BIOs, µs | Own BIO, µs |
| --- | --- | --- |
| 100 bytes | 2.9, 2.2, 2.8 | 2.1, 2.0, 1.8 |
| 8 KiB | 9.1, 9.2, 9.4 | 6.1, 7.0, 6.1 |
| 256 KiB | 249, 209, 241 | 176, 235, 194 |

A handshake costs both ends 0.3 to 0.6 ms together, and the first one of a process 3 to 5 ms.
