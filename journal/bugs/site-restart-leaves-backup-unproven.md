# A restart of the site leaves a copy that can no longer be proven (open)

## Found by

An independent tester (a model) of [the fix](live-snapshot-hides-streamed-commits.md) that caused it. 0.2.0 passes both scripts.

## Symptom

- A tenant writes under a continuous backup, the site runs `down` and `up`, and the tenant is purged at once. The copy keeps it as active, no command says so, and a site recovery serves its rows.
- The site loses power, two keepers return empty, and `tenant recover` keeps every acknowledged commit. The backup refuses that tenant from then on.

## Cause

A restart of all page servers and the controller looks like a return to a snapshot, so the copy gets a divergence marker. Only a comparison with the cluster's
WAL removes it. A purged timeline has no WAL, and a recovered one is accepted only if it ends exactly with the copy.

## Fix

None. These were considered, and not built:

| Idea | Objection |
| --- | --- |
| Mark no purged timeline | After a real return to a snapshot, an operator purges the outdated tenant in order to restore it. The backup would then drop the only copy of the later commits |
| Accept a recovered history that is longer than the copy | It can have other commits at the same positions |
| Undo the fix | That loses commits, which is worse than a retained copy or a refusal |

A record of a clean stop in the second bucket could cover `down`, but not a power loss.

## Test

`purge-after-site-restart-stays-in-backup` and `recovery-after-power-loss-blocks-backup` in `tests/known_issues`, both expected failures.
