# Cluster tests under sanitizers

A sample of the 2,238 tests in `tests/integration` ran on commit aa8b4f13. **No report showed a defect of the product.**
[The list](sanitized-cluster-tests.tsv) has each test and its result.

| Build | Tests | From files | Passed | Exceeded 100 s | Set-up failed |
| --- | --- | --- | --- | --- | --- |
| ASan and UBSan | 166 | 125 | 163 | 1 | 2 |
| TSan | 205 | 145 | 202 | 1 | 2 |

## Method

Each test ran once, in its own network and PID namespace, on a shared and overloaded machine. The sample took one random test per file, beginning with the files
about faults, and then second tests of those files until the time ran out. Reports were collected through `log_path`, and from the nodes' logs and pytest's output.
Only the program `baton` was built. To shorten the build, both presets used a precompiled header, and ASan used `-O0`.

The set-ups failed because `keeper_bench` was not built, and because the Node.js driver could not be downloaded in the namespace.

## Reports

| Report | Count | Cause | Action |
| --- | --- | --- | --- |
| ASan: double free in `dlsym` | 2 | [The tests' clock library](bugs/clock-library-reenters-the-allocator.md) | Fixed; both tests then passed |
| TSan: race on the mutex of protobuf's generated `DescriptorPool`, at a node's start | 3 | A function-local static in `libprotobuf` | None |
| TSan: race on the string table of Abseil's `StrError`, in a page server | 1 | A function-local static in `libabsl_strerror` | None |

The TSan reports were judged false from their stacks. In each, one thread initializes the library's object and another then uses it. Debian's libraries are not instrumented,
so TSan misses the acquiring load of the static's guard variable, but it intercepts `operator new`, `memcpy` and `pthread_mutex_lock`.
Nothing suppresses these reports, so they can fail a test under `BATON_PRESET=tsan`.

## Not covered

- PostgreSQL and its modules, and so all of `src/compute`, are not instrumented.
- Nodes end with `_exit`, so LeakSanitizer did not check them.
- The sample left out the longest files and those that need further programs: among others PostgreSQL's suites, extensions, packages, fleets, upgrades, drivers and the main job.
