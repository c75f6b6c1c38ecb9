# An index missed rows on a machine with other character classes or time zone rules

## Found by

An independent tester (a model), with agents in separate mount namespaces.

## Symptom

After a swap, an index on `to_tsvector` or on `AT TIME ZONE 'Asia/Almaty'` found 0 of 1 rows.

## Cause

`C.UTF-8` and the zone files counted as equal everywhere. The text search parser takes its letters from the C library whatever the
locale provider is, and PostgreSQL declares a conversion with a named zone immutable.

## Fix

A commit with DDL follows the calls of each index, partition key, generated column and constraint, and records the character classes
and the zones that they can reach. A function that it cannot analyze requires the classes and all zones.

| Rejected option | Reason |
| --- | --- |
| One fingerprint of all zones for every tenant | Each tzdata release would stop every tenant |
| The dependencies in `pg_depend` | It omits built-in functions, and has no arguments |
| Storing the zone's file in the tenant | It would keep obsolete rules forever, and show wrong local times |
| Parsing function bodies that are strings | Their names are resolved at run time, and a parse error would fail the commit |

## Cost

A transaction that replaces a stable or immutable function scans all definitions of its database once. An index on a function such as
`SELECT $1::timestamptz` requires all zones, so its tenant needs the upgrade steps after any change of tzdata.

## Test

`test_text_search_index_requires_its_character_classes`, `test_expression_index_requires_the_rules_of_its_time_zone` and
`test_definitions_require_only_the_character_classes_and_zones_that_they_can_use` in `tests/integration/swaps/test_machine_requirements.py`.
