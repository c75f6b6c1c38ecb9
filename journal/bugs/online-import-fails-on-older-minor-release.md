# `import --follow` from PostgreSQL 11.5 failed with a syntax error

**Found by** an independent tester (a model), on imports.

**Symptom.** The creation of the slot failed. With that fixed, `--back` reported different rows in a table with floats.

**Cause.** The WAL sender of that release refuses several statements in one message. The checksums chose their format of floats,
which PostgreSQL 12 has changed, by the publisher's version.

**Fix.** Each statement is sent alone, and the older server decides the format.

**Cost.** None.

**Test.** The suite has no such server. An import, `cutover --reverse` and `--back` were run against conda-forge's 11.5.
