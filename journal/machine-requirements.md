# What a compute requires from its machine

## Problem

A compute moves between machines, and nothing compared them. Three scripts showed the results on 4c35059: 500 yen stored as 50,000,
an index that missed its keys, and a tenant that stayed down beside a machine that had its locale.

## Where the requirements are stored

These options were compared on paper.

| Option | Result |
| --- | --- |
| Require equal machines | Stops default tenants, which depend on nothing, during every upgrade of the operating system |
| Scan the catalogs at each start | Needs a running compute, so it comes after the fencing, and grows with the number of databases |
| The tenant's record in etcd | Not atomic with the commit of an index, and a restore would get the list of another time |
| A file of the start-up archive, changed through the WAL | Chosen. It precedes the commit, follows branches, and arrives in two replies that a start already waits for |

## What identifies a collation

PostgreSQL's version of a libc collation is the release of the C library. Both machines of the script have 2.36, so that detects
nothing. A hash of the locale's files would need a parser of `locale-archive` and the library's rules for names. The fingerprint is
therefore the release and a hash of the sort keys of 131,072 characters and of all pairs of ASCII letters.

The agent cannot compute it in its own process: the C library keeps a loaded locale, and also a failed lookup, until the process ends.
The agent runs a small program instead, and caches each result until the metadata of the source files changes.

A hash of an extension's library, or of the rules of a setting's time zone, was rejected. Each security update and each release of Baton
would stop the tenants that use them.

## Wrong guesses

- `pg_depend` seemed to list every collation in use. It omits pinned objects, and the ICU collation `unicode` is one.
- The first draft ran the scans in their own coroutine. A scan could then log a record after a suspension had fixed the end of the log.
- The first draft took every time zone with a slash for a file. PostgreSQL also accepts such a value as a POSIX rule if it has a digit.
- An upgrade's only state was a setting, which a restore does not take back. An independent tester (a model) restored to a point
  before the `REINDEX` and found 0 of 500 keys. The list now names the timeline of an unfinished upgrade.
- The same tester altered a built-in dictionary, whose files were not recorded.
- Only sessions were refused during an upgrade. A second tester ran SQL over a replication connection, and 1,500 unique keys became 2,996 rows.
- That tester also showed missed rows with other `C.UTF-8` character classes and other time zone rules. Requiring either from every tenant would stop default
  tenants at each upgrade, so they are [recorded per definition](bugs/index-depends-on-character-classes-and-time-zones.md).
- Two tests of the fallback removed a preloaded library and expected the tenant to start without it. A library can mask or audit
  data, so they now lower the stack limit below `max_stack_depth`.

## Cost

Measured on three cores of a machine that was busy with builds, so the figures are rough.

| Case | Result |
| --- | --- |
| Planned swap, median of 11: no requirements; a libc and an ICU collation and an extension; the same with 5,000 tables | 172 ms (142 to 203); 175 ms (144 to 214); 163 ms (104 to 202) |
| The list of the tenant with 5,000 tables | 174 bytes |
| The first `CREATE TABLE` with both collations, which computes their fingerprints | 22 and 32 ms |
| 2,000 transactions that create or drop a table, in alternating runs | 4c35059: 8.3, 7.3, 7.7 and 7.5 s. With this and the other changes of 0.2.0: 8.9, 8.8, 9.1 and 7.7 s |

A transaction without DDL only tests flags.
