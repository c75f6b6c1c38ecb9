# Open: readers of one page add up their timeouts

**Found by** an independent tester (a model) of the core.

**Symptom.** Without a page server, sessions that read the same uncached page got `58030` after 20, 40, 60 and 80 s.

**Cause.** Only the backend that reads the buffer runs `baton.pageserver_timeout`. The others wait in PostgreSQL's `WaitIO` without a deadline, and each then starts its own.

**Fix.** None was tried. The timeout would have to include the wait for the buffer.

**Test.** `tests/known_issues/readers-of-one-page-add-up-timeouts`, an expected failure.
