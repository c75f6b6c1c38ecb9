# The RPC layer

**Problem.** Nodes exchange small messages at high rates (appends, pings) and bulk bytes (WAL, pages).
PostgreSQL backends are clients too, and can run neither threads nor an event loop. None of the options below
was benchmarked; they were decided on those constraints.

- **gRPC** starts threads, which rules out backends, and gives no order between a stream's state changes and
  other replies, which the term check relies on.
- **Bulk bytes inside protobuf fields** cost a copy and an allocation on each side. Frames carry a separate
  payload instead.
- **A central table of method numbers** couples every role to one file. The type is the CRC-32C of the message
  name; the price is that a message cannot be renamed.

## Reading WAL: long polls instead of a pushed stream

A pushed stream needs a window, resumption and a subscription per reader. With `ReadWalRequest` the reader's
position is the only state, failing over is sending the same request elsewhere, and a busy reader batches by
itself. It costs half a round trip per batch while the reader is behind.

## Encryption: pre-shared keys instead of certificates

Mutual TLS with certificates needs an authority, host names that match, renewal, and an issuer on every agent,
because each compute needs a credential limited to its timeline. TLS 1.3 with a pre-shared key derived from
the cluster secret and the scope authenticates both ends with the one secret that nodes already have, and
keeps forward secrecy. The limit: all nodes of a cluster trust each other fully.

Wrong guess: `SSL_VERIFY_PEER` on the shared context. The server then fails with "session id context
uninitialized"; only the client needs it, to refuse a server that falls back to a certificate.

## Archived WAL keys

With keys ordered by start LSN, finding the object that contains an LSN means listing from the beginning,
because S3 lists only forward: 600,000 keys for a week at one object per second. Ordered by end LSN, it is
the first key after that LSN.
