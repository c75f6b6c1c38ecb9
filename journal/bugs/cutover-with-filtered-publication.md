# A cutover lost the changes that its publication omitted

**Found by** an independent tester (a model).

**Symptom.** After somebody had given the import's publication a row filter or removed a kind of change from it, a cutover of a source above 32 MB
succeeded without the last changes.

**Cause.** Above that size the checksums precede the end of the source's writes, and only the publication's list of tables was checked.

**Fix.** A cutover refuses a publication that omits anything. It also refuses one whose catalog rows have changed between the check before the
checksums and that in the write block, which covers a filter that was added and removed again.

**Test.** `test_cutover_loses_no_change_that_the_publication_omits` in `tests/integration/tenants/test_managed_import.py`.
