# The memory limit ends backends, or the compute, for memory that they share

## Found by

A model's code review. The fix comes from the unreleased commit d5b524a.

## Symptom

Without control groups, the agent could terminate backends of a tenant that was within its memory limit. It could also signal a process whose exit ends the compute.

## Cause

It added up `RssAnon` of all the postmaster's children, which counts the postmaster's copy-on-write pages once per child.

## Fix

When that sum exceeds the limit, the agent measures `Pss_Anon` instead. It neither counts nor signals the processes that serve no session.

## Cost

Reading `Pss_Anon` walks each process's page tables, twice a second while the first sum exceeds the limit. That was not measured.

## Test

`MemoryLimitTest.CountsInheritedPagesOnceAndSparesSystemProcesses`. It uses the new parameter, so it was not run against 57b6eab.
