# An upgraded proxy had healthy primaries of 0.1.0 replaced

**Found by** an independent tester (a model).

**Symptom.** In an upgrade by machine, an upgraded proxy served no client of a primary on a 0.1.0 agent, and had that primary
fenced every 4 s.

**Cause.** Proxies speak only the link protocol, which 0.1.0 lacks, and took the mismatch for an unreachable compute. The manual
restarted each proxy with its machine.

**Fix.** The manual restarts the proxies last. A proxy that is upgraded earlier requests no swap, and refuses at once with `57P03`
and the name of the agent, so that a driver tries the next proxy.

**Cost.** An upgrade has a second pass. No proxy got a second protocol.

**Test.** `test_upgrade_by_the_manual_keeps_every_proxy_writing`, from both releases, and
`test_upgrade_in_the_wrong_order_names_the_old_nodes_and_loses_nothing` in `tests/integration/operations/test_upgrade.py`. The
second failed without the fix.
The first also limits the interval between two commits through each proxy to 10 s.

This fix and its test were removed in 0.2.0, which [cannot run beside 0.1.0](../../docs/upgrades.md#from-010).
