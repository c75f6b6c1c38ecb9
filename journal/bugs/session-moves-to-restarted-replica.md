# A session could move to a restarted replica and read older data

**Found by** a developer (a model), from the code. The stale read itself was not reproduced.

**Symptom.** A replica restarts on the same port while the proxy moves one of its sessions to another thread. The session then reads data that is
older than what it has already seen.

**Cause.** The other thread opened a link to the same address, and the move assumed the same process, so it asked for no replay position. All replicas of a
timeline had one token.

**Fix.** The agent draws a nonce for each replica process, and the token derives from it. The nonce is part of the proxy's `ComputeAddress`, so the
handshake of the second link fails, and the session reconnects as after any crash, with the current commit position.

**Cost.** A proxy cannot use a restarted replica before its agent has reported the nonce. It asks at most every 100 ms.

**Test.** `test_restarted_replica_refuses_the_links_of_its_predecessor` in `tests/integration/security/test_local_peers.py`.
