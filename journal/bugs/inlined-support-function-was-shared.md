# A support function's result reached other sessions

**Found by** an independent tester (a model), in the area of sessions.

**Symptom.** A library's support function folded a setting into a constant. Behind an SQL function, that constant reached sessions with another value.

**Cause.** The check for support functions ran on the statement before the planner had inlined anything.

**Fix.** The planner makes a plan private whenever it simplifies a call of a function whose support function is not built in.

**Failed attempts.** None.

**Cost.** Plans with inlined calls of PostGIS's predicates are not shared, as already held for direct calls. Not measured.

**Test.** `test_plan_with_an_inlined_call_of_a_support_function_is_not_shared` in `tests/integration/sessions/test_plan_inputs.py`. It failed without the fix.
