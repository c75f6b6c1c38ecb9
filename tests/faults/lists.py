"""The list workload: transactions of several statements that read lists and append unique items to them.

Every result is a whole list, so it names all the commits that it depends on, in their order. The statements call no
user-defined or volatile function, so that the compute treats them like an application's simplest statements.
"""

ISOLATION_LEVELS = READ_COMMITTED, REPEATABLE_READ, SERIALIZABLE = "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"
STATEMENT_KINDS = {"list_read", "list_append"}
KEYS_PER_LEVEL = 10**12
ACTIVE_KEY_COUNT = 6
NEW_KEYS_PER_SECOND = 3
SECONDS_PER_LEVEL = 3

# The fillfactor gives each new list its own page, so that a read of one list touches no other list's commits.
CREATE_OBJECTS = """
CREATE TABLE list (key bigint PRIMARY KEY, padding text DEFAULT repeat('p', 450), items text, indexed_item text)
  WITH (fillfactor = 10);
CREATE INDEX ON list (indexed_item);
"""
READ_ONE = "SELECT key, items FROM list WHERE key = $1"
READ_RANGE = "SELECT key, items FROM list WHERE key BETWEEN $1 AND $2"
APPENDS = [
    "INSERT INTO list (key, items) VALUES ($1, $2) ON CONFLICT (key) DO UPDATE SET items = list.items || ' ' || $2"
    " RETURNING key, items",
    "UPDATE list SET items = items || ' ' || $2 WHERE key = $1 RETURNING key, items",
    "UPDATE list SET items = items || ' ' || $2, indexed_item = $2 WHERE key = $1 RETURNING key, items",
]
STATEMENTS = [READ_ONE, READ_RANGE, *APPENDS]
SELECT_ALL = "SELECT key, items FROM list"


def list_active_keys(time):
    """Returns the keys that all clients use at `time`. They change, which keeps the lists short."""
    level_index = int(time / SECONDS_PER_LEVEL) % len(ISOLATION_LEVELS)
    first_key = level_index * KEYS_PER_LEVEL + int(time * NEW_KEYS_PER_SECOND)
    return list(range(first_key, first_key + ACTIVE_KEY_COUNT))


def get_isolation_level(key):
    """Returns the level of every transaction block on the primary that uses `key`."""
    return ISOLATION_LEVELS[key // KEYS_PER_LEVEL]
