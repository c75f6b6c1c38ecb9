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
