# Commands during an upgrade lost data or kept passwords

**Found by** an independent tester (a model).

**Symptom.** With 0.1.0 keepers, a deleted tenant could not be undeleted. A 0.1.0 leader deleted the history that a restore had
replaced. A 0.1.0 agent left the source's passwords in a branch.

**Cause.** Those programs do not know retained histories or the removal of passwords, and no node knew another's release.

**Fix.** Each node registers a `feature_level`. Controllers refuse these commands while a registered controller, keeper, page
server or agent has an earlier one, and name it. The CLI checks the controllers itself, since an earlier controller would ignore
the new fields.

**Cost.** No branch, restore, undeletion or retaining deletion during an upgrade from either release; their nodes cannot be told
apart.

**Test.** `test_commands_that_need_upgraded_nodes_are_refused_until_the_last_one` in
`tests/integration/operations/test_upgrade.py`. It failed without the fix.

This fix and its test were removed in 0.2.0, which [cannot run beside 0.1.0](../../docs/upgrades.md#from-010).
