# Full keepers with gaps uploaded slowly after an outage

**Found by** the simulator's schedules with full disks, at seed 2984.

**Symptom.** Writes had not resumed 10 s after an object storage outage that had filled all three keepers.

**Cause.** Each keeper had skipped different ranges, and had no space to copy them. An upload that ends at a gap waited 6 s for a peer with all the WAL, once per gap.

**Fix.** A keeper with a gap and no space uploads whatever it has at once.

**Cost.** Such keepers can upload the same WAL twice.

**Test.** `simulate --seed 2984 --seconds 3` failed without the fix, and 12,000 seeds passed with it. It was not reproduced on a running cluster.
