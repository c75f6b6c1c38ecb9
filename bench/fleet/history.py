"""Records and checks the history of further tenants, on the first control machine, during a measurement."""

import json
import os
import subprocess
import sys

from bench.fleet.commands import Report
from bench.fleet.deployment import BatonFleet
from bench.support.commands import REPOSITORY, wait_until

THINK_MILLISECONDS = 100


class HistoryRecording:
    def __init__(self, system: BatonFleet, proxy_hosts: list[str]) -> None:
        self.directory = system.deployment.directory / "history"
        self.log_path = system.deployment.options.output / "history.log"
        self.recorder = None
        names = [f"checked{index}" for index in range(system.deployment.options.checked_tenants)]
        if not system.machines.is_primary or not names:
            return
        arguments = [f"--output={self.directory}", "--seconds=3600", f"--think-ms={THINK_MILLISECONDS}"]
        for index, url in enumerate(system.create_tenants(names, "--set=max_prepared_transactions=100")):
            hosts = [proxy_hosts[(index + offset) % len(proxy_hosts)] for offset in range(2)]
            arguments += ["--record", system.replace_hosts(url, hosts)]
        self.recorder = self.start_checker(*arguments)
        wait_until(lambda: len(list(self.directory.glob("*.requests.jsonl"))) == len(names), "the history recorder")

    def start_checker(self, *arguments: str) -> subprocess.Popen[str]:
        environment = {**os.environ, "PYTHONPATH": os.pathsep.join([str(REPOSITORY / "tests"), *sys.path])}
        command = [sys.executable, "-m", "faults", *arguments]
        return subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=environment)

    def list_violations(self, *faults: Report) -> list[str] | None:
        """Ends the recording and checks it. Returns None without a recording."""
        if self.recorder is None:
            return None
        self.recorder.terminate()
        output = self.recorder.communicate()[0]
        if self.recorder.returncode != 0:
            return [f"the recorder exited with status {self.recorder.returncode}"]
        (self.directory / "faults.jsonl").write_text("".join(json.dumps(fault) + "\n" for fault in faults))
        checker = self.start_checker(f"--check={self.directory}")
        output += checker.communicate()[0]
        with self.log_path.open("a") as log:
            log.write(output)
        violations = [line for line in output.splitlines() if line.startswith("VIOLATION")]
        if checker.returncode != 0 and not violations:
            return [f"the checker exited with status {checker.returncode}"]
        # The checker also reports a run that injects no fault.
        return [line for line in violations if faults or "run.no_effect" not in line]
