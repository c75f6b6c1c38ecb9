# An imported serializable default made replicas refuse each query

**Found by** an independent tester (a model) of imports and cutovers.

**Symptom.** After an import from a server with `default_transaction_isolation=serializable`, each query on a replica failed with "cannot use serializable mode
in a hot standby".

**Cause.** The fix in `import-drops-server-settings-silently.md` made the value a setting of the tenant, which its replicas also get.

**Fix.** The import does not copy this value, and a note names it and the remedies. It still copies `repeatable read`.

**Failed attempts.** None.

**Cost.** This narrows the earlier fix: the tenant defaults to `READ COMMITTED`, as after an import of 0.2.0, until the user follows the note. A setting for
only the primary would avoid that.

**Test.** `test_import_names_a_serializable_default_and_keeps_replicas_usable` in `tests/integration/tenants/test_import_settings.py`.
