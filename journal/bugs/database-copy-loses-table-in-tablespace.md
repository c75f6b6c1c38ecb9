# A database copy lost a table in a tablespace

**Found by** an independent tester (a model), in the page store.

**Symptom.** `CREATE DATABASE ... TABLESPACE` accepted a tablespace in which the template has a table, which PostgreSQL refuses. In a copy of that copy, the table was unreadable. `pg_tablespace_databases` omitted the template.

**Cause.** Both test for an empty directory, and permanent relations have no files.

**Fix.** Patch 11 also asks the storage manager. The remaining caller of `directory_is_empty` in `dbcommands.c` belongs to `FILE_COPY`, which is never used.

**Cost.** One request to a page server per tested directory; not measured.

**Test.** `test_tablespace_with_a_table_of_the_template_is_not_empty` fails on 0.2.0.
