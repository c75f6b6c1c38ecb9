"""Runs the parcel workload of bench/workload."""

import json

from support.cluster import REPOSITORY, run_program

WORKLOAD_DIRECTORY = REPOSITORY / "bench/workload"


def run_parcel_workload(url, parcel_count, seconds, load=False, rate=0, client_count=8):
    """Returns the workload's report; the workload itself fails on a wrong answer."""
    result = run_program(
        "/usr/bin/python3",
        "-mbench",
        "workload.run",
        url,
        *(["--load"] if load else []),
        f"--parcels={parcel_count}",
        f"--seconds={seconds}",
        f"--rate={rate}",
        f"--clients={client_count}",
        "--warmup=0",
        cwd=REPOSITORY,
    )
    return json.loads(result.stdout.splitlines()[-1])
