# A wrong clock counted as soon as other nodes were silent

## Found by

An independent tester (a model) of the core, in three scripts.

## Symptom

- A primary on a machine that was an hour ahead dated one commit by that clock while another machine was frozen for 5 s. For the next hour,
  `--at TIME` gave 0 of 101 rows.
- A controller with a correct clock dated a restore by 5 of 11 wrong clocks while two other nodes were down. Later times selected the discarded history.
- A page server whose clock was ahead overstated the time up to which a continuous backup has all commits.

## Cause

A failed probe discarded the node's reading. Agents and page servers then counted the node as agreeing with the local clock, and the controller
took the median of the nodes that still answered. The [earlier fix](agent-clock-makes-restore-drop-later-commits.md) had changed only the former.

## Fix

A reading is relative to the monotonic clock, so `NodeClock` keeps it during an outage. A step of the local clock by more than 100 ms discards it,
because the monotonic clock may have been suspended, or all clocks corrected.

## Failed attempts

Another independent tester (a model) found two regressions in the first version. Each has a test that failed on it.

- The controller too overrode its clock only with a majority of all nodes. With half of the nodes down, its wrong clock then dated a restore against six correct ones.
- Only a step of 5 s discarded a reading. After a smaller one, a stopped majority outvoted the running nodes, and a valid restore point was refused.

## Remainder

If an agent or page server with a wrong clock starts, or its clock steps, while so many nodes are down that the rest are no majority, its clock counts. A controller
that starts then follows the majority of the nodes that answer. With three machines that is one wrong clock against one right one, so only a witness outside the nodes, such as the object store's clock, could decide. That was not tried.

## Cost

None.

## Test

`test_wrong_clock_dates_no_commit_after_another_machine_has_failed` and `test_minority_of_the_nodes_dates_no_restore_while_others_are_down` in
`tests/integration/tenants/test_clock_offsets.py`. Both failed without the fix. `tests/known_issues/test_open_clock_bugs.py` shows the remainder.
