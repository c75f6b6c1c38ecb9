# Comparing schemas at a cutover

## Problem

A subscription copies no DDL. The cutover looked in one direction for a list of object kinds, and that list had been extended in four bug fixes.
A tester then [dropped a policy, a grant and a column](bugs/cutover-restores-revoked-access.md) in the source, and the tenant kept all three.

## Options

| Option | Result |
| --- | --- |
| Extend the list, and run it in both directions | Rejected: the next omission is again a silent difference |
| Compare two outputs of `pg_dump` | Not built. Deparsed expressions differ between versions, and change when they are parsed again, so text alone refuses correct copies. It also locks every table |
| Import the schema again into a scratch tenant, and compare the two tenants | Not built. It has no dependence on versions, but takes a whole restore, and cannot be repeated in the write pause |
| **Compare every column of every catalog, except a list of irrelevant ones** | Chosen. An omission in the list is a visible false difference |

The query is generated from the two servers' own catalogs. `pg_get_catalog_foreign_keys()` says which columns are OIDs or column numbers, and those are
compared by name. Expressions keep the earlier method, in which the tenant parses the source's text. Roles, the database and settings have a query of their own,
because the import changes them deliberately.

## False differences

The schemas that PostgreSQL's regression scripts leave behind were imported from versions 13 (882 relations), 15 (641) and 17 (1,427), and compared. With the test schema, that found:

- `pg_attver`, which the bundled PostgreSQL stores in `attoptions`.
- From version 15: the name of the type `json`, the identity of a transform, `attidentity` of partitions, and the privileges of multiranges.
- From version 13: the argument types of `array_append`.

One true difference remained: `pg_dump` omits operators that were added to a built-in operator family.

The locale of an ICU collation from before version 17, the expressions of statistics objects, and the privileges in `information_schema` are not compared.

## Cost

The write pause with a source of version 15, in three runs each. The machine's load average was over 100 on 32 cores, so only the rough ratio is meaningful.

| Relations (tables, indexes and views in equal parts) | Before | After |
| --- | --- | --- |
| 6 | 1.9, 2.0 and 2.1 s | 2.2, 2.2 and 2.6 s |
| 3,000 | 7.4, 8.4 and 10.7 s | 5.4, 6.2 and 7.8 s |

Both databases are now read concurrently. Skipping the second comparison if no catalog row has changed was not built: a temporary table changes the same catalogs.
