"""A reference deployment with several tenants, control groups, and keepers that can lose their disks."""

import contextlib
import json
import os
import signal
import time
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from bench.comparison.systems import BatonSystem
from support.control_groups import create_child_group, find_delegating_group, make_group_command_prefix


class NeighborCluster(BatonSystem):
    keeper_command: list[object] | None = None

    def start_server(self, role: str, command: list[object]) -> None:
        if role == "agent" and (parent := find_delegating_group()):
            group = self.deployment.cleanup.enter_context(create_child_group(parent))
            command = [*make_group_command_prefix(group), *command]
        if role == "keeper":
            self.keeper_command = command
        super().start_server(role, command)

    def create_tenant(self, name: str, flags: tuple[str, ...], cleanup: contextlib.ExitStack) -> str:
        """Every machine calls it. Returns the URL for this machine's clients."""
        url = ""
        if self.machines.is_primary:
            self.run_cli("tenant", "create", name, *flags)
            cleanup.callback(self.run_cli, "tenant", "delete", name)
            url = self.run_cli("tenant", "url", name)
        url = self.machines.exchange_values(url)[self.machines.primary_host]
        return self.deployment.make_url(urlsplit(url).netloc.split("@")[0], name)

    def get_keeper(self, index: int) -> Any:
        keepers = [node for node in json.loads(self.run_cli("status", "--json"))["nodes"] if node["role"] == "keeper"]
        return sorted(keepers, key=lambda node: (node["zone"] or "", node["id"]))[index]

    def replace_keeper_disk(self, index: int) -> None:
        """Call it on that keeper's machine."""
        keeper = self.get_keeper(index)
        os.kill(keeper["pid"], signal.SIGKILL)
        time.sleep(0.2)
        # Deleting the journal now would stall the disk.
        Path(keeper["data_dir"]).rename(self.directory / f"lost-{time.monotonic_ns()}")
        if self.keeper_command:
            self.start_server("keeper", self.keeper_command)
        else:
            self.run_cli("node", "start", keeper["id"])
