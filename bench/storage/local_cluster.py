"""A local cluster of one installation, and its resource usage."""

import contextlib
import json
import os
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psutil

TENANT = "endurance"


def get_directory_usage(directory: Path, excluded_names: frozenset[str] = frozenset()) -> tuple[int, int]:
    """Returns the allocated bytes and the number of the files below directory."""
    size_bytes = file_count = 0
    for parent, _, names in os.walk(directory):
        for name in set(names) - excluded_names:
            with contextlib.suppress(FileNotFoundError):
                size_bytes += os.lstat(os.path.join(parent, name)).st_blocks * 512
                file_count += 1
    return size_bytes, file_count


@dataclass
class LocalCluster:
    baton: Path
    directory: Path

    def run(self, *arguments: object) -> str:
        command = [str(argument) for argument in (self.baton, "--dir", self.directory, *arguments)]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()

    def get_status(self) -> Any:
        return json.loads(self.run("status", "--json"))

    def get_node(self, node_id: str) -> Any:
        return next(node for node in self.get_status()["nodes"] if node["id"] == node_id)

    def get_tenant(self) -> Any:
        return next(tenant for tenant in self.get_status()["tenants"] if tenant["name"] == TENANT)

    def get_url(self) -> str:
        return self.run("tenant", "url", TENANT)

    def get_data_directory(self, node_id: str) -> Path:
        return self.directory / "data" / node_id

    def get_node_usage(self, node: Any) -> dict[str, int]:
        disk_bytes, file_count = get_directory_usage(self.get_data_directory(node["id"]))
        memory_bytes = 0
        if node["pid"]:
            with contextlib.suppress(psutil.NoSuchProcess):
                memory_bytes = psutil.Process(node["pid"]).memory_info().rss
        return {"disk_bytes": disk_bytes, "file_count": file_count, "memory_bytes": memory_bytes}
