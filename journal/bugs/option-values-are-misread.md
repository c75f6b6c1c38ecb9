# Option values were misread

**Found by** an independent tester (a model), in the area of management.

**Symptom.** `--cpu 050` set 40, `--memory 256MB...6GB` set 0.6 GB, `--reset a,b` reset nothing, and `--undo=false` undid a restore.
`tenant branch '' copy` created an empty tenant, and `--dir ''` aborted the command.

**Cause.** CLI11 reads integers with base 0, accepts empty values, and reads `--flag=` as `--flag`. Commands derived their meaning from the absence of
a value, and the names to reset were not checked.

**Fix.** `cli/argument_checks.cc` makes every option of every command read decimal integers and refuse empty values. `--reset` takes a list.
Conflicting values are refused, in the API too. A well-formed name that is not set can still be reset, so that the command is repeatable.

**Cost.** None.

**Test.** `test_every_option_refuses_an_empty_or_nondecimal_value`, `test_ambiguous_arguments_change_nothing`, `test_values_are_read_as_typed` and
`test_api_refuses_conflicting_arguments` in `tests/integration/operations/test_arguments.py`. They failed without the fix.
