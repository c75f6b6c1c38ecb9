# Literal records have values instead of inputs

## Problem

A [literal record](bugs/literals-change-on-another-backend.md) had the time and eight settings, with which another backend repeated
each conversion. Every other input of a conversion was a bug: an enum's labels, the name in a `regproc`, an extension's settings.
Separately, a swap reset the counters that choose a generic plan, and each custom plan converts an inlined `'now'` again.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| What is recorded? | More inputs, such as the oids of labels | The list has no end, and arrays and composite types nest them |
| | The values as text | Failed earlier: text must be converted again |
| | Each conversion's datum, by location, type, type modifier and text | **Chosen.** It needs no subtransaction and no change of settings, because a recorded value cannot fail |
| Which statements report counters? | All named statements | Not built. Each custom plan would add an entry to its reply, and the unnamed statement and PL/pgSQL would still be wrong |
| | Those whose planning has converted a literal, of every kind | **Chosen.** Others pay nothing, and still restart at custom plans after a swap |
| May sessions share a plan with a record? | No, as before for PL/pgSQL | Every function with an enum literal would now be analyzed at each change of session |
| | If their records are equal | **Chosen** |

A stored datum has two hazards that a repeated conversion had not. `ALTER TYPE` can change a composite type's layout, so the key includes
that layout. And a recorded oid outlived the exchange of two schemas, after which PostgreSQL looks every name up again. The first
attempt checked only that the object still existed, and an independent tester (a model) got the replaced schema's text search
configuration. The fingerprint now includes the five catalogs whose changes invalidate all plans; a backend scans them once per change.
A rebuilt generic plan also keeps the recorded cost, or a later `SET` could turn the statement back to custom plans.

## Cost

Thousands of point selects a second from 16 clients, in three alternating runs of 2 s on four cores of a busy machine. The new program
also has the other changes of 0.2.0, such as TLS on loopback. Their share was not separated, so compare each row with the first.

| Statement | 4c35059 | Now |
| --- | --- | --- |
| Parsed each time, without a literal | 16.9, 14.8, 15.7 | 13.7, 11.9, 11.3 |
| Parsed each time, with an enum literal | 16.1, 11.6, 14.2 | 9.7, 9.4, 8.0 |
| Prepared, with an enum literal | 23.8, 18.3, 19.7 | 17.4, 15.9, 16.3 |
| PL/pgSQL, with an enum literal | 19.8, 19.8, 19.0 | 13.6, 15.6, 14.1 |
| PL/pgSQL, with a date literal | 9.7, 6.9, 4.8 | 17.8, 15.7, 9.6 |

An enum literal now costs each Parse a fingerprint, as a date did already: about 15% of such a select. Shared plans double the last row.

A record has 8 bytes, and 28 for each literal of a date, a time or an enum, instead of about 80 in all.

## A dropped and recreated enum

PostgreSQL's plans do not depend on an enum type, so `SELECT state 'sent' < 'lost'` keeps its folded result after the type is dropped and created
with another order. Any invalidation ends that, even a `CREATE SCHEMA` in another session, so a program cannot rely on it. After a swap, Baton gives the
result of the current type, as PostgreSQL does after an invalidation. A literal's key has its type's OID, so old and new values never mix.
Keeping the old result would mean executing a serialized plan with the OIDs of dropped objects, and was rejected.
