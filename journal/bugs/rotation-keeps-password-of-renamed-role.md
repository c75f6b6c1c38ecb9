# A rotation left the old password of a role whose name was taken

**Found by** an independent tester (a model), in the area of management.

**Symptom.** After `ALTER ROLE app RENAME TO legacy; CREATE ROLE app`, a rotation succeeded, and the former password still logged in as `legacy`.

**Cause.** The new password belongs to the new `app`, and a password that SQL has set must stay. Nothing told that one from the generated password.

**Fix.** The record keeps the passwords that its last eight rotations have replaced. A role of the template whose verifier matches one loses its password.

**What remains.** A password that release 0.2.0 has rotated away is unknown, and stays until `ALTER ROLE`.

**Cost.** Up to 0.5 KiB per record, and up to 16 key derivations per such role and rotation. Not measured.

**Test.** `test_rotation_removes_the_generated_password_of_a_role_whose_name_is_taken` in `tests/integration/tenants/test_provisioning_marker.py`. It failed without the fix.
