# `REVOKE` of an imported grant left the access in place

## Found by

An independent tester (a model) of the operator's tools.

## Symptom

In the tenant, a role's `REVOKE` of a membership or of a privilege on the database that it had granted succeeded without an effect.

## Cause

The tenant's superuser repeated each grant in its own name, and `REVOKE` removes only the grants of the role that runs it.

## Fix

Memberships and privileges on the database and on parameters keep their grantors, and are granted in the order of their chains. A membership
whose grantor has no `ADMIN` option, which versions before 16 allow, belongs to the superuser. The cutover does not compare grantors.

## Cost

None.

## Test

`test_grantors_can_revoke_their_grants` and `test_customer_of_a_managed_service_can_revoke_its_memberships` in
`tests/integration/tenants/test_import_privileges.py` failed with 0.2.0.
