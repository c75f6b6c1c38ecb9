"""One statement per access path that reads scattered pages, for tests and benchmarks."""

from dataclasses import dataclass

ROW_COUNT = 40_000
KEY_COUNT = 1000
KEYS = [step * 997 % ROW_COUNT for step in range(KEY_COUNT)]
SELECT_KEYS = f"SELECT step * 997 % {ROW_COUNT} AS id FROM generate_series(0, {KEY_COUNT - 1}) step"
ID_SUM = sum(range(ROW_COUNT))
DISABLED_PLANS = "SET enable_hashjoin = off; SET enable_mergejoin = off; SET enable_seqscan = off; SET jit = off"


def make_item_table(name, index_definition=None):
    """Rows arrive in random order, so neither the table nor its 1,500 leaves are in key order."""
    return [
        f"CREATE TABLE {name} (id int, value int, location point, note text, PRIMARY KEY (id) INCLUDE (note))",
        *([f"CREATE INDEX ON {name} {index_definition}"] if index_definition else []),
        f"""INSERT INTO {name} SELECT id, id, point(id / 200, id % 200), repeat('x', 200)
            FROM generate_series(0, {ROW_COUNT - 1}) id ORDER BY hashint4(id)""",
    ]


SCHEMA = [
    *make_item_table("item", "USING gist (location) INCLUDE (note)"),
    *make_item_table("inserted", "(value) INCLUDE (note)"),
    f"CREATE TABLE reference AS {SELECT_KEYS}",
    f"CREATE TABLE new_item AS SELECT {ROW_COUNT} + id AS id, id AS value FROM reference",
    "CREATE TABLE child (id bigint REFERENCES item)",
    "CREATE TABLE document (id int PRIMARY KEY, body text STORAGE EXTERNAL)",
    f"INSERT INTO document SELECT id, repeat('x', 6000) FROM generate_series(0, {2 * KEY_COUNT - 1}) id",
    # The new row versions keep their TOAST values, in another order.
    """DO $$ DECLARE row_id int; BEGIN FOR row_id IN SELECT id FROM document ORDER BY hashint4(id) LOOP
         UPDATE document SET id = -1 - id WHERE id = row_id; END LOOP; END $$""",
    "CREATE TABLE vacuumed (id int PRIMARY KEY, note text) WITH (fillfactor = 10)",
    "INSERT INTO vacuumed SELECT generate_series(0, 11999), repeat('x', 500)",
    "VACUUM ANALYZE",
]


@dataclass
class AccessPath:
    statement: str
    # The statement's only value, or its row count if it has no result.
    expected_value: int
    settings: str = "SET enable_bitmapscan = off"
    # Runs before the caches are emptied, and lets the statement be repeated.
    preparation: tuple[str, ...] = ()

    def prepare_data(self, connection):
        for statement in self.preparation:
            connection.execute(statement)

    def run_statement(self, connection):
        connection.execute(f"RESET ALL; {DISABLED_PLANS}; SET max_parallel_workers_per_gather = 0; {self.settings}")
        cursor = connection.cursor()
        if self.statement.startswith("COPY"):
            with cursor.copy(self.statement) as copy:
                copy.write("".join(f"{ROW_COUNT + index}\t{key}\n" for index, key in enumerate(KEYS)))
        else:
            cursor.execute(self.statement)
        assert (cursor.fetchone()[0] if cursor.description else cursor.rowcount) == self.expected_value


REMOVE_INSERTED_ROWS = (f"DELETE FROM inserted WHERE id >= {ROW_COUNT}", "VACUUM (INDEX_CLEANUP on) inserted")
ONLY_BITMAP_SCANS = "SET enable_indexscan = off"
SELECT_BOX = "SELECT sum(value) FROM item WHERE location <@ box '((0, 0), (99, 199))'"
ACCESS_PATHS = {
    "index_only_scan": AccessPath("SELECT sum(id) FROM item WHERE id >= 0", ID_SUM),
    "backward_scan": AccessPath("SELECT sum(id) FROM (SELECT id FROM item ORDER BY id DESC OFFSET 0)", ID_SUM),
    "bitmap_scan": AccessPath("SELECT sum(value) FROM item WHERE id >= 0", ID_SUM, ONLY_BITMAP_SCANS),
    "array_keys": AccessPath(f"SELECT sum(value) FROM item WHERE id = ANY (ARRAY({SELECT_KEYS})::bigint[])", sum(KEYS)),
    "nested_loop": AccessPath("SELECT sum(value) FROM reference LEFT JOIN item USING (id)", sum(KEYS)),
    "gist_scan": AccessPath(SELECT_BOX, sum(range(20_000))),
    "gist_bitmap_scan": AccessPath(SELECT_BOX, sum(range(20_000)), ONLY_BITMAP_SCANS),
    "toast": AccessPath("SELECT sum(length(body)) FROM document", 2 * KEY_COUNT * 6000),
    "foreign_keys": AccessPath(f"INSERT INTO child {SELECT_KEYS}", KEY_COUNT),
    "insert": AccessPath(
        "INSERT INTO inserted (id, value) SELECT id, value FROM new_item",
        KEY_COUNT,
        preparation=REMOVE_INSERTED_ROWS,
    ),
    "copy": AccessPath("COPY inserted (id, value) FROM STDIN", KEY_COUNT, preparation=REMOVE_INSERTED_ROWS),
    "vacuum": AccessPath(
        "VACUUM (INDEX_CLEANUP on, BUFFER_USAGE_LIMIT '128kB') vacuumed",
        -1,
        preparation=("UPDATE vacuumed SET id = -id WHERE id % 40 = 0",),
    ),
}
