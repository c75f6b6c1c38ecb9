# A page server that was replaced before the keepers started was not awaited

**Symptom.** After a restore of all machines but one page server, which was down, the log became warm without that server's later commits.

**Cause.** Only running keepers remembered the servers that the controller replaced.

**Fix.** Unless the log is proven to be current, a move lists the leaving server in `replaced_pageservers`, and cold logs await it. The
leader clears the list once the log is warm. Refusing the move instead would block the recovery of a tenant that lost its page servers too.

**Test.** `test_restored_machines_await_a_down_page_server_that_the_controller_has_replaced`.
