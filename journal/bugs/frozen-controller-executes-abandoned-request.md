# A frozen controller executed a request whose client had left

**Found by** a developer (a model), by reading the code of management.

**Symptom.** A deletion waited unread in a frozen controller's socket. It took effect when the controller continued, however long after its client had given up.

**Cause.** The limit on interruptions began at a request's acceptance.

**Fix.** For 5 s after a stall of at least 1 s, the API refuses a change whose connection is closed. After a stall of over 10 minutes, it refuses every change for that time.

**Cost.** 0.1 s for each change in those 5 s.

**Test.** `test_request_in_the_socket_of_a_frozen_controller_ends_with_its_connection` in `tests/integration/operations/test_late_requests.py`. It failed without the fix.
