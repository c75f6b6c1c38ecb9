# A restoration kept a damaged history object after its repair

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After the repair that the error had asked for, `backup restore` exited with 0, but earlier restore points failed.

**Cause.** History objects were copied unverified with the manifest, and the later copy of layers skipped every key that the cluster had.

**Fix.** The copy of layers verifies each history object in both buckets, and replaces a damaged one. A damaged one in the backup no longer keeps it from
copying the other layers. Refusing the object at first would keep the tenant from starting. The tail of a sealed log, also copied unverified, is now verified.

**Cost.** Two more reads of each history object per request of a restoration. The time was not measured.

**Test.** `test_restoration_takes_the_repaired_history_object` in `tests/integration/operations/test_incomplete_copies.py`. It fails on 0.2.0.
