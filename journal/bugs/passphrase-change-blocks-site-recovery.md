# One copy with an earlier passphrase blocked a site recovery

**Found by** an independent tester (a model), on the operator's tools. The fix that keeps a moved tenant's copy had introduced it.

**Symptom.** After a tenant's move and purge and a change of the passphrase, `backup restore` refused all tenants with either passphrase.

**Cause.** The index keeps the ciphertext of a tenant that the cluster no longer has, and a restoration failed on the first entry that it could not decrypt.

**Fix.** If the passphrase decrypts any selected entry, a tenant that stays deleted gets new passwords instead, and the command names it. A tenant that
would become active is still refused before any change. The first site cannot encrypt such an entry again, because it has neither the record nor the passphrase.

**Cost.** That deleted tenant has another URL after an undeletion, unless it is restored first with its own passphrase.

**Test.** `tests/integration/operations/test_changed_passphrase.py`. It failed without the fix.
