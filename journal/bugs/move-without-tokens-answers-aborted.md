# After a move without tokens, a committed token read as `aborted`

**Symptom.** A selective `pg_restore`, an unpatched `pg_dump` or a subscription delivered a transaction's rows, and
`baton.get_outcome` in the target answered `aborted`. So did a purged token with non-ASCII characters in a database of another encoding.

**Cause.** A missing token counted as aborted. A fingerprint hashes the token's bytes in the database's encoding.

**Fix.** The target records each source of such rows, and then raises `55000` for unknown tokens until it has the source's tokens or
its owner declares them unneeded. The fingerprint of an unknown non-ASCII token is looked up in every encoding, which also
covers the fingerprints that are already stored.

| How the target learns of the move | Verdict |
| --- | --- |
| Any session with the settings of a restore, and any subscription | A database that came from plain PostgreSQL would stop answering `aborted` |
| An object in the source that every `pg_dump` writes | `--table` omits it, and stock PostgreSQL could fail on it |
| The source answers `pg_dump`'s query for `current_schemas()` with a reserved name | Chosen: every restore sets that `search_path`, no such schema can exist, and other servers ignore it |
| The subscriber asks the publisher once | Misses a publisher that tags its first transaction later. Used for the initial copy |
| A logical message in the stream | Consumers that did not ask for messages can fail |
| A Type message for `baton.tokens` in each tagged transaction | Chosen: every consumer of `pgoutput` must accept those |

**Cost.** One index lookup for each unknown token, and 42 more for a non-ASCII one. Not measured.

**What remains.** A client that copies rows itself, or a move through plain PostgreSQL, cannot be told from new writes.

**Test.** `tests/integration/log/test_dumped_tokens.py`.
