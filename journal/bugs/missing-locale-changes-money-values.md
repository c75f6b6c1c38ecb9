# A machine without the tenant's locale stored 500 yen as 50,000

## Found by

An independent tester (a model), with a script against 4c35059.

## Symptom

After a crash on a machine without `ja_JP.UTF-8`, a tenant with that `lc_monetary` ran with `C`, and its health was `ok`.

## Cause

The failed start fell back to the default settings. The following reload skipped the invalid value, and nothing checked it.

## Fix

A fallback replaces only listed capacities. An agent checks the locales and files of the settings before its election; see
[machine-requirements.md](../machine-requirements.md).

## Cost

A tenant whose preloaded library is on no machine now waits. It used to start without the library.

## Test

`test_tenant_waits_for_the_locale_of_its_setting` in `tests/integration/swaps/test_machine_requirements.py`.
