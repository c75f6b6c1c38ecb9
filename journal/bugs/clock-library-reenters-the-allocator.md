# The tests' clock library aborted programs under ASan

**Found by** [a run of the cluster tests under sanitizers](../sanitized-cluster-tests.md). The product was not affected.

**Symptom.** With `BATON_PRESET=asan`, `baton node start` with a clock offset aborted before `main` with "attempting double-free".

**Cause.** The `clock_gettime` of `tests/support/clock_offset.c` called `dlsym` on its first use. ASan's allocator made that first call. `dlsym` freed its previous
error message, and ASan's `free` called `clock_gettime` again, so the nested `dlsym` freed the same message.

**Fix.** A constructor calls `dlsym`. Until it has run, `clock_gettime` uses the system call.

**Cost.** None.

**Test.** Under ASan, `test_copy_of_a_moved_tenant_outlasts_a_run_whose_clock_is_ahead` and `test_nodes_clock_does_not_change_complete_until[controller-1-3600]`
failed without the fix and pass with it.
