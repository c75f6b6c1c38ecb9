"""The faults of each scenario. Each takes the duration of its main phase."""

import os
import time

import psutil
import psycopg

from bench.support.cluster import TENANT, get_directory_usage
from bench.storage.recording import Recording

SWAP_COUNT = 6
DOWNLOAD_PAUSE_SECONDS = 0.25
# The phases before and after the fault, as a fraction of its duration.
MARGIN_FRACTION = 0.025


def run_pageserver_stop(recording: Recording, seconds: float) -> None:
    """Stops the owner. After its catch-up it is the only page server, and so serves the final verification."""
    cluster = recording.cluster
    recording.sleep(seconds * MARGIN_FRACTION)
    owner, follower = cluster.get_tenant()["pageservers"]
    recording.start_phase("fault")
    with recording.record_fault(f"stop {owner}", "the process exited"):
        cluster.run("node", "stop", owner)
        recording.sleep(seconds)
        recording.start_phase("recovery")
        layer_directory = cluster.get_data_directory(owner) / "layers"
        old_layers = frozenset(os.listdir(layer_directory))
        start_time = time.monotonic()
        cluster.run("node", "start", owner)
        recording.wait_until(lambda: cluster.is_up(owner), f"{owner} to be up")
        recording.record_figure("up_seconds", time.monotonic() - start_time)
        # A follower downloads continuously until it has every current layer, and then only after an upload.
        cached_bytes = 0
        while (new_bytes := get_directory_usage(layer_directory, old_layers)[0]) > cached_bytes or (
            new_bytes < recording.load.get_data_bytes()
        ):
            cached_bytes = new_bytes
            recording.sleep(DOWNLOAD_PAUSE_SECONDS)
        recording.record_figure("downloaded_mb", cached_bytes / 1e6)
    recording.record_figure("recovery_seconds", time.monotonic() - start_time)
    recording.start_phase("after")
    recording.sleep(seconds * MARGIN_FRACTION)
    recording.start_phase("alone")
    with recording.record_fault(f"stop {follower}", "the process exited"):
        cluster.run("node", "stop", follower)
        recording.sleep(seconds * MARGIN_FRACTION / 2)


def replace_primary(recording: Recording, is_planned: bool) -> None:
    cluster = recording.cluster
    tenant, url = cluster.get_tenant(), cluster.get_url()

    def has_committed_in_new_term() -> bool:
        try:
            with psycopg.connect(url, autocommit=True) as connection:
                rows = connection.execute("SELECT baton.get_term(), pg_current_xact_id()").fetchall()
                return bool(rows[0][0] > tenant["term"])
        except psycopg.OperationalError:
            return False

    recording.start_phase("swap")
    with recording.record_fault("swap" if is_planned else "kill primary", "the term increased"):
        start_time = time.monotonic()
        if is_planned:
            cluster.run("tenant", "swap", TENANT)
        else:
            psutil.Process(tenant["primary"]["pid"]).kill()
        recording.wait_until(has_committed_in_new_term, f"a commit above term={tenant['term']}")
        recording.record_figure("swap_seconds", time.monotonic() - start_time)
    recording.sleep(5)
    recording.start_phase("fault")


def run_object_storage_outage(recording: Recording, seconds: float) -> None:
    cluster = recording.cluster
    recording.sleep(seconds * MARGIN_FRACTION)
    recording.start_phase("fault")
    with recording.record_fault("object storage outage", "the blob service confirmed the fault"):
        cluster.run("blob", "fault", "--outage")
        start_time = time.monotonic()
        for index in range(SWAP_COUNT):
            recording.sleep(start_time + seconds * (index + 1) / SWAP_COUNT - time.monotonic())
            replace_primary(recording, is_planned=index % 2 == 0)
        recording.start_phase("recovery")
        cluster.run("blob", "fault", "--clear")
    start_time = time.monotonic()
    cluster.run("tenant", "flush", TENANT)
    recording.record_figure("recovery_seconds", time.monotonic() - start_time)
    recording.start_phase("after")
    recording.sleep(seconds * MARGIN_FRACTION)


def run_small_cache(recording: Recording, seconds: float) -> None:
    recording.start_phase("fault")
    with recording.record_fault("data ten times the disk cache", "pageserver.cache_size is set"):
        recording.sleep(seconds)
