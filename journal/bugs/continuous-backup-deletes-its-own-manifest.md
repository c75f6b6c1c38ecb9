# A continuous backup deleted a manifest that it was about to list

**Found by** an independent tester (a model), on backup and restore.

**Symptom.** `backup status` showed no error, but a former timeline could not be restored.

**Cause.** The index omits a former timeline until the tenant's last one has a copy, and only the index protected manifests.

**Fix.** The collection of garbage also spares the run's finished copies.

**Cost.** Not measured.

**Test.** `test_continuous_backup_keeps_the_copy_of_a_former_timeline_until_the_index_has_it` in
`tests/integration/operations/test_replaced_copies.py`. It fails on 0.2.0.
