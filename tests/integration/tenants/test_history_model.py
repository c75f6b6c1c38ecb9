"""Random tenant commands under bulk writes, through two controllers that are killed and paused, against a model.

Each command gives the model's rows and password, or fails. A command whose controller was interrupted may have an
unknown outcome, and then leaves one of those two states.
"""

import contextlib
import copy
import dataclasses
import json
import random
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.control_plane import list_etcd_keys
from support.items import create_item_tenant, insert_item, list_items, run_sql
from support.processes import freeze_tree, kill_tree, resume_processes
from support.waiting import wait_until

STEP_COUNT = 30
NAME = "depot"
COMMANDS = ["restore", "restore", "undo", "delete", "branch", "split", "retention", "password", "drain"]


@dataclasses.dataclass
class Model:
    items: list
    is_deleted: bool = False
    # The rows before the latest restore, if no undeletion has followed it.
    undo_items: list | None = None
    shard_count: int = 1


class Scenario:
    def __init__(self, cluster, seed):
        self.cluster = cluster
        self.random = random.Random(seed)
        self.url = create_item_tenant(cluster, NAME)
        run_sql(self.url, "CREATE TABLE filler (content text)")
        self.replaced_urls = []
        self.model = Model(items=[])
        self.items_by_time = {}

    def add_item(self, item):
        self.model.items.append(item)
        self.items_by_time[insert_item(self.url, item)] = list(self.model.items)

    def find_record(self, name=NAME):
        records = json.loads(self.cluster.run("tenant", "list", "--json").stdout)
        return next((record for record in records if record["name"] == name), None)

    @contextlib.contextmanager
    def write_in_bulk(self):
        is_finished = threading.Event()

        def insert_rows():
            with contextlib.suppress(psycopg.OperationalError), psycopg.connect(
                self.url, autocommit=True
            ) as connection:
                while not is_finished.wait(0.05):
                    connection.execute("INSERT INTO filler SELECT repeat('x', 1900) FROM generate_series(1, 200)")

        with ThreadPoolExecutor(1) as pool:
            writer = pool.submit(insert_rows)
            try:
                yield
            finally:
                is_finished.set()
            writer.result()

    def run_with_fault(self, *arguments):
        """Returns whether the command succeeded. Without a fault it must."""
        fault = self.random.choice([None, None, "kill", "pause"])
        delay_seconds = self.random.uniform(0, 0.3)
        controller = self.cluster.get_node(self.random.choice(["controller-1", "controller-2"]))
        (self.cluster.directory / "controller.address").write_text(controller["address"])
        with self.write_in_bulk(), ThreadPoolExecutor(1) as pool:
            command = pool.submit(self.cluster.run, "tenant", *arguments, check=False)
            time.sleep(delay_seconds)
            if fault == "kill":
                kill_tree(controller["pid"])
                self.cluster.start_node(controller["id"])
            elif fault == "pause":
                processes = freeze_tree(controller["pid"])
                time.sleep(3)
                resume_processes(processes)
            result = command.result()
        print(arguments, fault, result.returncode, result.stderr.strip())
        # The other controller may not have noticed yet that an earlier restore was interrupted.
        assert result.returncode == 0 or fault or "another request is restoring" in result.stderr, result.stderr
        if fault:
            # This write follows or defeats any that the interrupted controller had sent.
            self.cluster.run("tenant", "set", NAME, "--cpu=100", check=False)
        return result.returncode == 0

    def change_timeline(self, expected_model, *arguments):
        old_timeline = (self.find_record() or {}).get("timeline")
        has_succeeded = self.run_with_fault(*arguments)
        if has_succeeded or (self.find_record() or {}).get("timeline") != old_timeline:
            self.model = expected_model

    def run_step(self, command):
        model = copy.deepcopy(self.model)
        point, point_items = self.random.choice(list(self.items_by_time.items()))
        if model.is_deleted:
            flags = self.random.choice([[], ["--at", point]])
            expected_model = Model(list(point_items) if flags else model.items, shard_count=model.shard_count)
            wait_until(lambda: not list_etcd_keys(self.cluster, f"/baton/v1/catalog/tenants/{NAME}"), "the free name")
            self.change_timeline(expected_model, "undelete", NAME, *flags)
        elif command == "restore":
            expected_model = dataclasses.replace(model, items=list(point_items), undo_items=model.items)
            self.change_timeline(expected_model, "restore", NAME, "--at", point)
        elif command == "undo" and model.undo_items is None:
            assert "no restore" in self.cluster.run("tenant", "restore", NAME, "--undo", check=False).stderr
        elif command == "undo":
            expected_model = dataclasses.replace(model, items=model.undo_items, undo_items=model.items)
            self.change_timeline(expected_model, "restore", NAME, "--undo")
        elif command == "delete":
            self.change_timeline(dataclasses.replace(model, is_deleted=True), "delete", NAME)
        elif command == "branch":
            name = f"branch{len(self.items_by_time)}"
            if self.run_with_fault("branch", NAME, name, "--at", point) or self.find_record(name):
                assert list_items(self.cluster.get_url(name)) == point_items
            self.cluster.run("tenant", "delete", name, "--purge", "--if-exists")
        elif command == "split":
            self.run_with_fault("split", NAME, "--shards=2")
            self.cluster.run("tenant", "split", NAME, "--shards=2")
            self.model.shard_count = 2
        elif command == "retention":
            self.run_with_fault("set", NAME, f"--retention={self.random.randint(1, 9)}h")
        elif command == "password":
            password = f"password{len(self.replaced_urls)}"
            run_sql(self.url, f"ALTER ROLE app PASSWORD '{password}'")
            self.replaced_urls.append(self.url)
            self.url = re.sub(":[^:]*@", f":{password}@", self.url)
        elif command == "drain":
            keeper_id = f"keeper-{self.random.randint(1, 4)}"
            self.cluster.run("node", "drain", keeper_id)
            self.cluster.run("node", "drain", keeper_id, "--cancel")

    def check_state(self):
        record = self.find_record()
        assert (record is None) == self.model.is_deleted
        if self.model.is_deleted:
            return

        def read_items():
            # The proxy learns of a new timeline a moment after the catalog.
            with contextlib.suppress(psycopg.OperationalError):
                return list_items(self.url)

        assert record["shard_count"] == self.model.shard_count
        assert wait_until(read_items, "the tenant's rows") == self.model.items
        for url in self.replaced_urls[-1:]:
            with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
                list_items(url)


@pytest.mark.parametrize("seed", [1, 2])
def test_commands_give_the_rows_and_password_of_the_model(new_cluster, seed):
    cluster = new_cluster
    cluster.start("--controllers", "2", "--keepers", "4")
    cluster.run("tenant", "delete", "main", "--purge")
    scenario = Scenario(cluster, seed)
    for step in range(STEP_COUNT):
        if not scenario.model.is_deleted:
            scenario.add_item(step)
        scenario.run_step(scenario.random.choice(COMMANDS))
        scenario.check_state()

    cluster.run("tenant", "delete", NAME, "--purge")
    wait_until(lambda: not list_etcd_keys(cluster, "/baton/v1/deletions/"), "the end of every deletion")
    assert not list_etcd_keys(cluster, "/baton/v1/catalog/tenants/")
