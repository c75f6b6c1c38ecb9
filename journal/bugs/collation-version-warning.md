# The warnings about a collation's version reached no client, or only one

## Found by

An independent tester (a model), with a script against 4c35059.

## Symptom

Five connections got fewer warnings than the five for the database and the five for the collation that PostgreSQL sends.

## Cause

PostgreSQL warns once in each backend. A pooled backend has no session when it starts, and serves many afterwards.

## Fix

A session's login repeats the database's check. Patch 36 reports each use of a mismatched collation, and the session remembers its warnings.

## Cost

One test of a flag in each lookup of a collation. A session gets a collation's warning again after a swap.

## Test

`test_each_session_gets_the_warnings_about_collation_versions_once` in `tests/integration/swaps/test_machine_requirements.py`.
