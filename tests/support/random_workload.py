"""Seeded random DML and DDL on a table with every index type."""

import random

import psycopg

ROW_COLUMNS = """n % 500, ARRAY[n % 97, n % 1013], point(n % 211, n % 199), md5(n::text),
                 CASE WHEN n % 200 = 0 THEN (SELECT string_agg(md5((n + i)::text), '') FROM generate_series(1, 200) i)
                      ELSE repeat('x', n % 100) END"""

# Maps each index to its definition and to a condition that it serves.
INDEXES = {
    "by_btree": ("btree (category)", "category BETWEEN 100 AND 140"),
    "by_hash": ("hash (label)", "label = md5('4242')"),
    "by_gin": ("gin (tags)", "tags @> ARRAY[13]"),
    "by_gin_direct": ("gin (label gin_trgm_ops) WITH (fastupdate = off)", "label LIKE '%abc%'"),
    "by_gist": ("gist (location)", "location <@ box '(20,20),(90,90)'"),
    "by_spgist": ("spgist (label)", "label ^@ 'a'"),
    "by_brin": ("brin ((id + 0)) WITH (pages_per_range = 2)", "id + 0 BETWEEN 2000 AND 6000"),
    "by_bloom": ("bloom ((category + 0))", "category + 0 = 17"),
}

KEYS = "id BETWEEN {low} AND {high}"
NEW_ROWS = f"SELECT n, {ROW_COLUMNS} FROM generate_series({{low}}, {{high}}) n"
# (weight, statement) pairs.
DML = [
    (8, f"INSERT INTO items {NEW_ROWS} ON CONFLICT (id) DO NOTHING"),
    (4, f"INSERT INTO items {NEW_ROWS} ON CONFLICT (id) DO UPDATE SET payload = excluded.payload || 'u'"),
    (4, f"UPDATE items SET payload = left(payload, {{small}}) WHERE {KEYS}"),
    (4, f"UPDATE items SET category = (category + {{small}}) % 500, tags = tags[2:] || {{small}} WHERE {KEYS}"),
    (2, f"UPDATE items SET location = location + point(1, 1), label = md5(label) WHERE {KEYS}"),
    (6, f"DELETE FROM items WHERE {KEYS}"),
    (2, f"SELECT FROM items WHERE {KEYS} FOR KEY SHARE"),
    (1, f"SELECT FROM items WHERE {KEYS} FOR UPDATE SKIP LOCKED"),
    (1, "SAVEPOINT point"),
    (1, f"SAVEPOINT point; DELETE FROM items WHERE {KEYS}; ROLLBACK TO point"),
]
MAINTENANCE = [
    (12, "VACUUM items"),
    (3, "VACUUM (FREEZE, ANALYZE) items"),
    (2, "SELECT gin_clean_pending_list('by_gin'), brin_summarize_new_values('by_brin')"),
    (1, "SELECT brin_desummarize_range('by_brin', {small})"),
    (2, "DELETE FROM items WHERE id > {low}"),
    (4, "REINDEX INDEX {index}"),
    (1, "CLUSTER items USING items_pkey"),
    (1, "VACUUM FULL pg_class"),
    (1, "ALTER TABLE items SET (fillfactor = {fillfactor})"),
    (2, "DROP TABLE IF EXISTS copy_{small}; CREATE TABLE copy_{small} AS SELECT * FROM items WHERE id < {small} * 20"),
    (1, "BEGIN; TRUNCATE items; INSERT INTO items " + NEW_ROWS + "; ROLLBACK"),
    (1, "CHECKPOINT"),
]


def create_schema(connection):
    connection.execute("CREATE EXTENSION pg_trgm; CREATE EXTENSION bloom")
    connection.execute(
        "CREATE TABLE items (id int PRIMARY KEY, category int, tags int[], location point, label text, payload text)"
    )
    for name, (definition, _) in INDEXES.items():
        connection.execute(f"CREATE INDEX {name} ON items USING {definition}")
    connection.execute("INSERT INTO items " + NEW_ROWS.format(low=1, high=10000))


def choose_statement(generator, choices):
    weights, statements = zip(*choices)
    low = generator.randrange(20000)
    return generator.choices(statements, weights)[0].format(
        low=low,
        high=low + generator.choice([0, 10, 100, 600]),
        small=generator.randrange(50),
        index=generator.choice(list(INDEXES)),
        fillfactor=generator.randrange(50, 101),
    )


def run_random_steps(connection, seed, step_count):
    """Each step is a transaction or a maintenance command. Several connections may run steps at once."""
    generator = random.Random(seed)
    for _ in range(step_count):
        if generator.random() < 0.15:
            script = choose_statement(generator, MAINTENANCE)
        else:
            statements = [choose_statement(generator, DML) for _ in range(generator.randint(1, 4))]
            script = "; ".join(["BEGIN", *statements, "COMMIT" if generator.random() < 0.85 else "ROLLBACK"])
        try:
            connection.execute(script)
        except (psycopg.errors.DeadlockDetected, psycopg.errors.UniqueViolation, psycopg.errors.DuplicateTable):
            connection.execute("ROLLBACK")


def summarize_items(connection):
    """Returns a hash of the table, after asserting that each index finds the rows that a table scan finds."""
    with connection.transaction():
        connection.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; LOCK items IN ACCESS SHARE MODE")
        for name, (_, condition) in INDEXES.items():
            statement = f"SELECT count(*), sum(id) FROM items WHERE {condition}"
            connection.execute("SET LOCAL enable_seqscan = off; SET LOCAL enable_bitmapscan = on")
            assert name in str(connection.execute(f"EXPLAIN {statement}").fetchall())
            actual = connection.execute(statement).fetchall()
            connection.execute("SET LOCAL enable_seqscan = on; SET LOCAL enable_bitmapscan = off")
            connection.execute("SET LOCAL enable_indexscan = off")
            assert actual == connection.execute(statement).fetchall(), name
        return connection.execute("SELECT count(*), md5(string_agg(items::text, '' ORDER BY id)) FROM items").fetchone()
