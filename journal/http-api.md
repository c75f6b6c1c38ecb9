# The HTTP API

**Problem.** Every command needed the secret that can purge all tenants, and nothing recorded who had used it.

| Question | Option | Verdict |
| --- | --- | --- |
| How does the CLI reach the API? | Always over HTTP | `http_listen` is optional, and its certificate may be of another authority |
| | The same request as an RPC if it has the secret | Chosen. `url`, `list`, `logs`, `events` and `swap` must work without a controller, so they call the library that the handlers use |
| Parsing and OpenAPI | Per route | Three places would have to agree |
| | One route table and protobuf's JSON mapping | Chosen. The table names the action and the arguments, and the description is generated from it |
| Tokens | Signed, without a record | A revocation needs a record anyway |
| | In the catalog's backup | A backup is up to a second old, or an outage old, so it can revive a token |
| | A hash in etcd, bound to the restore count, whose writes advance the lineage | Chosen. An older etcd is rejected, and a restoration revokes all. Operators must then issue new tokens |
| The audit log | Only in etcd | Its 2 GiB quota also holds the catalog |
| | In the operation's last transaction, then moved to the bucket | Chosen. A lost etcd loses up to 10 minutes |

A tenant's log needs `url`, not `read`, because a failed statement is logged with its literals. A branch stays in its source's project, so its
token could already read that data.

## Latency

Medians of five requests in milliseconds, from one run of `./baton bench fleet.api_latency` on three cores of a busy machine whose load
fell during the run. Each cell has the API's first page, then the CLI with all pages. The cluster had no history, and few usage records.

| Request | 10 tenants | 1,000 | 3,000 |
| --- | --- | --- | --- |
| List | 3, 45 | 33, 79 | 22, 155 |
| Show | 5, 34 | 4, 27 | 3, 23 |
| Usage | 17, 36 | 16, 41 | 15, 38 |
| Audit log | 8, 43 | 138, 252 | 128, 596 |
| Create | 62, 93 | 73, 96 | 29, 60 |
| Branch | 78, 96 | 102, 119 | 51, 84 |

The gaps appeared only with history: in [usage](usage.md), and in `audit --tenant`, which reads every object of its period. With a month's
4,500 objects and 20 ms per request it took 94 s, so a year would exceed the client's timeout. Reading 16 at once takes 7.4 s (without that
latency 1.7 s instead of 1.3 s), and a page now ends after 2,000 objects. Merging old objects would save more, but would delete parts of an
audit log; it was not built.

## Commands without the API

A command with the cluster's directory must work without a controller, so it writes its audit entry to etcd itself, and only warns if that
fails. Such entries record honest use: the cluster secret can also delete them.
