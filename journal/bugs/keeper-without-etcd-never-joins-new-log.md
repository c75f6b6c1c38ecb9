# A keeper without etcd did not join a log whose creation it had missed

**Found by** an independent tester (a model).

**Symptom.** A keeper was frozen while a tenant was created, and could not reach etcd afterwards. When another keeper failed, the tenant refused writes although a majority was reachable.

**Cause.** Since [an earlier fix](former-keepers-revive-first-configuration.md), only its own catalog makes a keeper a founding member, and only etcd updated that catalog.

**Fix.** A keeper without etcd adopts later copies of the catalog from controllers and keepers. Its own copy postdates the loss of any disk, so a later one does too, and the earlier bug stays fixed.
A node no longer sends its copy in the middle of an update.

**Rejected.** Creating a log that must recover, at a peer's message. Recovery needs both peers, and the first such message often follows the failure of one.

**Cost.** While it lacks etcd, each keeper sends up to 20 small requests a second, and fetches the whole catalog after a change. Nodes of 0.1.0 are not asked.

**Test.** `tests/integration/log/test_keeper_without_etcd.py`, which failed without the fix.
