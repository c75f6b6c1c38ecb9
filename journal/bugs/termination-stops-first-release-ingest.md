# `pg_terminate_backend` stops the ingest of a 0.1.0 page server

**Found by** a developer (a model), from the code, and then reproduced.

**Symptom.** During an upgrade, an upgraded primary executes `pg_terminate_backend`. A page server of 0.1.0 logs `ingest failed` for that tenant.

**Cause.** The [termination's record](termination-is-lost-with-its-link.md) is an `XLOG_NOOP`, and 0.1.0 rejects each one that is no transaction id
reservation. By the code, the same holds for the record of an outside effect, and for the [table of terminated sessions](idle-session-outlives-termination.md).

**Fix.** Programs of 0.1.0 no longer run beside later ones. From 0.2.0 on, each of Baton's records says whether a page server may
ignore it ([feature levels](../feature-levels.md)).
