# After a move with `pg_dump`, a committed token read as `aborted`

**Symptom.** The restored database had the transaction's row, and a retry applied it again.

**Cause.** Dumps omitted `baton.tokens`, so that stock PostgreSQL could restore them.

**Fix.** The bundled `pg_dump` writes the rows before all other data, as values of a custom parameter. A compute merges them into its table, and any other server ignores them.

| Option | Verdict |
| --- | --- |
| `pg_extension_config_dump` | Works with every `pg_dump`, but its `COPY` fails on stock PostgreSQL |
| New SQL functions | Every database of every stored tenant would need an update of the extension |
| `get_outcome` refuses unknown tokens after a restore | A restore is not recognizable, and the database could never again answer `aborted` |

**Cost.** The database's owner can now read its tokens. Each restored batch of 64 kB blocks tagged transactions until it commits.
500,000 tokens took 0.6 s to dump and 9.6 s to restore, in one run on a busy machine.

**Later fix.** [Moves that carry no tokens](move-without-tokens-answers-aborted.md) are recognizable after all.

**No bug.** A publication `FOR ALL TABLES` in a database from `template0` neither lists nor sends the table, thanks to patch 94.

**Test.** `tests/integration/log/test_dumped_tokens.py`.
