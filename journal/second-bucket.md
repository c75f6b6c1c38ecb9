# A copy in a second bucket

**Problem.** The bucket was the only copy of all history. Rebuilding a site from a generic copy lost 64 s of commits and every restore
point. Such a copy can also have a manifest without the layers that it lists.

A first version, commit d5b524a, copied everything through the `baton` command, once per run, and copied it all again before a
restored tenant could start. That cannot work for 200 TB. The other rejected options were not built.

| Question | Option | Verdict |
| --- | --- | --- |
| The last seconds | Keepers upload to both buckets every second | 1,000 PUTs a second for 1,000 tenants, and an outage of the second site fills the keepers |
| | Page servers read committed WAL, and write one batch a second | Chosen. After an outage they catch up from the first bucket |
| Deletions during the copy | Join each family as a member that pins its layers | An abandoned backup would pin them, also after a purge |
| | Read the manifest again after a missing object | Chosen. It converges if the copy is faster than compaction |
| Deletions from the copy | Put a run's id into each key, as d5b524a did | A page server could not find a layer without a list of all keys |
| | Delete only what the first bucket has deleted | Chosen. Names are never reused, so no later run needs such an object |
| The settings | etcd | A lost etcd would lose the only way to the layers of an unfinished restoration |
| | The cluster's own bucket | Chosen |
| Passwords | Encrypt them with the cluster secret, as d5b524a did | The secret is lost with the site, and changes at each rotation |
| | A passphrase in the bucket's file | Chosen |
| Lost transaction ids | Skip a fixed number, and mark them aborted | "Aborted" is false for a lost commit, and a day-old copy has no bound |
| | Skip epochs, [at first two](bugs/restore-assigns-transaction-ids-again.md) | Chosen. It costs no commit log. The price: surviving ids also read as unknown |

A tenant with a retention of 0 would expire between being stored as a history and being undeleted. Its history therefore ends a week
in the future until then.

## Measurements

One run of `./baton bench fleet.site_loss --seconds 10` with 100 tenants, on three cores of a machine with a load average of 85, so
the latencies are rough. The second bucket was on MinIO (2025-01-20) with versioning and a compliance-mode Object Lock.

| Figure | Result |
| --- | --- |
| Commits lost with the site | Median 1.4 s, maximum 1.6 s. Every tenant had a prefix of its rows |
| From the command to its return; to a write in all 100 tenants | 4.5 s; 26 s |
| Write p50 in alternating periods without and with the copy | 6.6 and 6.8 ms; 8.1 and 8.5 ms; 6.3 and 6.7 ms |
| Write p99 | 27 and 27 ms; 34 and 33 ms; 24 and 54 ms |
| `backup roll-back` after deleting all 683 objects; `backup verify` then passed | 9.3 s |

The third pair misses the goal of 1.1 times. The load of the machine may explain it, but no run on a quiet one has shown that.
Nothing was measured over a network, or with a tenant above 100 MB. `roll-back` copies one object at a time through the command.
