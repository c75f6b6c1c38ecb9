# A repeated cutover ignored `--reverse`

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After a plain cutover, `tenant cutover --reverse` succeeded. The source got none of the tenant's commits, and `--back` was refused.

**Cause.** The code that finishes a killed cutover never read the option.

**Fix.** It refuses `--reverse` before any change, unless the earlier cutover prepared that stream. The tenant may have commits by then, which a new slot would miss.

Another independent tester (a model) then showed that a cutover after `--back` pointed the clients at the closed tenant. A third showed the same after a killed `--back`.
A tenant that `--back` has closed is now refused. The first version also refused one that its operator had closed, and advised the use of the outdated source. A fourth tester showed that,
and `test_repeated_cutover_accepts_a_tenant_that_its_operator_has_closed` failed on it.

**Cost.** None.

**Test.** `test_repeated_cutover_refuses_a_reverse_stream_that_the_first_has_omitted` and both `test_repeated_cutover_does_not_name_a_tenant_*`
in `tests/integration/tenants/test_cutover_write_block.py`. Each failed without its fix.
