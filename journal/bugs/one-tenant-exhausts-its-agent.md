# Tenants exhausted their agent's memory or disk

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
| --- | --- | --- |
| An agent restarted its tenants 254 times in 40 s beside an idle one | It ignored its control group's usage, and always elected itself after a crash | It measures the available memory of every enclosing group, stops spares, and then moves primaries to candidates with room |
| One sort swapped another tenant 17 times | Its temporary files took the disk below `min_free_disk` | Temporary files fail at three times that value |
| Short sessions were terminated at the memory limit, without a cause | A pooled backend's catalog caches only grow | A backend above its share exits between transactions. A termination records an event |

Refusing every start beyond `compute_memory` was rejected: untouched buffers use no memory, and hundreds of small tenants rely on that. `temp_file_limit` was rejected because
it applies to one process and to no temporary table.

**Tests.** `test_tenant_resources.py` and `test_full_disks.py`. They simulate a shortage with `min_free_memory`; none runs into a real control group's limit.
