# A planned swap disconnected a listener with unread notifications (partly open)

**Found by** an independent tester (a model) of the clients.

**Symptom.** A listener that had not read 28 MB of notifications got a part of them and then `57P01`.

**Cause.** The proxy returns no credit while its client does not read, so the backend could not empty the queue before the handover. The queue does not move.

**Fix.** During a drain the gateway grants such a listener one further window at a time, while its link keeps up, and the proxy buffers the output. Later credit
repays that if the swap is abandoned. Until its deadline, the drain does not pause meanwhile.

**Failed attempt.** At first the credit also went to a listener's running request. An independent tester (a model) showed that a drain then pushed a large result into
the proxy, which ended the session at its limit. `test_drain_does_not_make_the_proxy_buffer_a_listeners_result` failed on that version. The same tester showed that a credit
of 256 MiB exceeded that limit in an abandoned drain, and that counting a backlog for 500 ms after each grant kept a drain from pausing a sender of large batches. The backend now
reports the end of its backlog; `test_large_batches_of_notifications_do_not_delay_a_swap_until_its_timeout` failed before that. Denying credit to every running request
missed the notifications that follow a `COMMIT`, as another tester showed, so only the output of a portal gets none.

**Cost.** A proxy buffers up to 160 MiB more per tenant and swap. Such a swap takes up to its drain timeout longer if the proxy does not read.

**Still open.** Listeners are disconnected beyond those limits, which protect a shared proxy. They also are if their proxy is frozen while more notifications
are sent than the link's sockets hold: the rest and the `Handover` behind it end with the old primary. Six listeners survived freezes of 1 to 15 s with no or single
notifications, and not one with 1.4 MB each. Both cases need the queue to move to the successor, which was not attempted. A swap cannot wait for a frozen proxy.

**Test.** `test_listener_with_unread_notifications_survives_a_swap` in `tests/integration/swaps/test_listener_handover.py`, which failed without the fix.
`test_listeners_with_undelivered_notifications_survive_a_swap` in `tests/known_issues/test_open_session_bugs.py` shows what remains.
