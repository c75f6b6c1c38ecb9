# Nodes stayed connected to the wrong machine after an address change

**Found by** an independent tester (a model), on deployments and the operator's tools.

**Symptom.** Two machines exchanged their IP addresses, and their names followed 8 s later. Writes stopped for good while `status` showed
`ok`. A lost machine whose address another had taken was shown `up`.

**Cause.** A role has the same port on every machine, and the handshake did not say which node the client meant. Clients ignored the wrong
node's replies, but kept the connection. `status` did not compare the id in the reply.

**Fix.** `Hello` has the dialed address. A node refuses one that the catalog has for another node, and checks any other foreign address
again every second, because its catalog may be behind. `status` compares the id. Both ends need 0.2.1 for the refusal.

**Cost.** A further field in `Hello`; time not measured.

**Test.** `test_no_connection_stays_with_the_node_that_an_outdated_name_has_reached` and
`test_status_shows_a_lost_node_down_although_another_has_its_address` in `tests/integration/operations/test_host_names.py`.
Seen to fail without the fix.
