"""Data with a known digest, and views of what page servers store."""

import contextlib
import threading
from pathlib import Path
from urllib.parse import unquote

from support.waiting import wait_until

MIB = 2**20
# Nearly every page access of a table scan is a read from a page server.
SMALL_CACHE_SETTINGS = {"shared_buffers": "4MB", "baton.file_cache_size": "0"}
# A few megabytes of WAL then exercise sealing, merges, base runs and deletions.
SMALL_LAYER_OPTIONS = {"pageserver.memtable_size": "1MB", "pageserver.deletion_delay": "1s"}
# A page server then also evicts ranges, downloads them again, and reads indexes in segments.
MINIMAL_PAGESERVER_OPTIONS = {
    **SMALL_LAYER_OPTIONS,
    "pageserver.cache_size": "8MB",
    "pageserver.index_cache_size": "64kB",
    "pageserver.page_cache_size": "1MB",
}
# About 1 kB that LZ4 cannot compress.
RANDOM_PAYLOAD = "(SELECT string_agg(sha512((random() + id + part)::text::bytea), '') FROM generate_series(1, 16) part)"


def create_items(cluster, name, row_count):
    with cluster.connect(name) as connection:
        connection.execute("CREATE TABLE item (id int PRIMARY KEY, version int NOT NULL, payload bytea NOT NULL)")
        connection.execute(f"INSERT INTO item SELECT id, 0, {RANDOM_PAYLOAD} FROM generate_series(1, {row_count}) id")


def update_items(cluster, name, condition="true"):
    cluster.query(f"UPDATE item SET version = version + 1, payload = {RANDOM_PAYLOAD} WHERE {condition}", name=name)


def compute_digest(connection):
    """Returns the row count and a hash of the table, after checking that its index agrees."""
    statement = "SELECT count(*), sum(hashtextextended(id || ':' || version || md5(payload), 0)) FROM item WHERE id > 0"
    digests = []
    for disabled_scan in ("enable_indexscan", "enable_seqscan"):
        connection.execute(f"RESET ALL; SET enable_bitmapscan = off; SET {disabled_scan} = off")
        digests.append(connection.execute(statement).fetchone())
    assert digests[0] == digests[1]
    return digests[0]


def get_digest(cluster, name, **options):
    with cluster.connect(name, **options) as connection:
        return compute_digest(connection)


@contextlib.contextmanager
def repeat_in_background(action):
    """Calls action repeatedly during the `with` block, and raises its first exception at the end."""
    should_stop = threading.Event()
    errors = []

    def repeat_action():
        try:
            while not should_stop.is_set():
                action()
        except Exception as error:
            errors.append(error)

    thread = threading.Thread(target=repeat_action, daemon=True)
    thread.start()
    try:
        yield
    finally:
        should_stop.set()
        thread.join(timeout=120)
    assert not thread.is_alive(), "the background action did not finish"
    if errors:
        raise errors[0]


def list_objects(cluster, substring=""):
    """Maps the keys that contain substring to their files in the blob service's directory."""
    paths = (cluster.directory / "data/blob-1/objects").glob("*.object")
    return {key: path for path in paths if substring in (key := unquote(path.stem))}


def get_disk_bytes(paths):
    total_bytes = 0
    for path in paths:
        with contextlib.suppress(FileNotFoundError):
            total_bytes += path.stat().st_blocks * 512
    return total_bytes


def list_cached_layers(cluster, node_id):
    return list((cluster.directory / "data" / node_id / "layers").iterdir())


def list_local_timelines(cluster, node_id):
    return [path.name for path in (cluster.directory / "data" / node_id / "timelines").iterdir()]


def get_timeline(cluster, name):
    return cluster.get_tenant(name)["timeline"]


def damage_file(path: Path, end_margin_bytes=0):
    """Inverts one byte in every 4 kB."""
    with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
        content = bytearray(file.read())
        for offset in range(100, len(content) - end_margin_bytes, 4096):
            content[offset] ^= 0xFF
        file.seek(0)
        file.write(content)


def wait_for_log_line(cluster, node_id, text, count=1, timeout=60):
    wait_until(lambda: cluster.read_log(node_id).count(text) >= count, f"{node_id} to log {text!r}", timeout)
