"""Writes to every listed tenant while the caller disconnects or powers off one zone, and reports the outages.

Prints "loaded" once all tenants have a primary; cause the fault afterwards. Clients use the other zones' proxies.
"""

import json
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

from bench.fleet.commands import Fleet, Report, make_parser, summarize_values, write_url_file
from bench.support.commands import run_command

WARMUP_SECONDS = 8
SETUP_OPTIONS = ("--warmup=0", "--setup-concurrency=64")


def select_proxy(url: str, index: int, lost_hosts: set[str]) -> str:
    """Returns url with one surviving proxy, which index selects."""
    parts = urlsplit(url)
    credentials, _, addresses = parts.netloc.rpartition("@")
    survivors = [address for address in addresses.split(",") if address.rpartition(":")[0] not in lost_hosts]
    return parts._replace(netloc=f"{credentials}@{survivors[index % len(survivors)]}").geturl()


def compare_tenants(before: Report, after: Report, lost_ids: set[str], outages: dict[str, float]) -> Report:
    old, new = ({tenant["name"]: tenant for tenant in status["tenants"]} for status in (before, after))
    lost_names = {name for name in outages if old[name]["primary"]["agent"] in lost_ids}
    other_names = outages.keys() - lost_names
    new_agents = Counter((new[name]["primary"] or {}).get("agent") for name in lost_names)
    return {
        "lost_compute_count": len(lost_names),
        "lost_outage_s": summarize_values([outages[name] for name in lost_names]),
        "terms_per_lost_compute": summarize_values([new[name]["term"] - old[name]["term"] for name in lost_names]),
        "new_computes_per_agent": summarize_values(list(new_agents.values())),
        "other_tenant_count": len(other_names),
        "other_outage_s": summarize_values([outages[name] for name in other_names]),
        "other_swapped_count": sum(new[name]["term"] != old[name]["term"] for name in other_names),
    }


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("url_file", type=Path, help="from create_tenants.py")
    parser.add_argument("--zone", required=True, help="the zone that will be lost")
    parser.add_argument("--seconds", type=int, default=40)
    parser.add_argument("--tenant-rate", type=int, default=10)
    parser.add_argument("--zipf-rate", type=int, default=2000)
    arguments = parser.parse_args()
    fleet = Fleet(arguments.dir, arguments.bin_dir)
    lost_nodes = [node for node in fleet.get_status()["nodes"] if node["zone"] == arguments.zone]
    lost_hosts = {node["address"].rpartition(":")[0] for node in lost_nodes if node["role"] == "proxy"}
    urls = [select_proxy(url, index, lost_hosts) for index, url in enumerate(arguments.url_file.read_text().split())]
    fleet.run_load(urls, "--create-tables", "--seconds=0", *SETUP_OPTIONS)
    options = [
        f"--{name.replace('_', '-')}={vars(arguments)[name]}" for name in ("seconds", "tenant_rate", "zipf_rate")
    ]

    with write_url_file(urls) as path, ThreadPoolExecutor(1) as pool:
        load = pool.submit(run_command, fleet.bin_directory / "fleet_load", path, *SETUP_OPTIONS, *options)
        time.sleep(WARMUP_SECONDS)
        before = fleet.get_status()
        print("loaded", flush=True)
        report = json.loads(load.result())
    outages = {urlsplit(url).path[1:]: outage["seconds"] for url, outage in zip(urls, report.pop("outages"))}
    report.update(compare_tenants(before, fleet.get_status(), {node["id"] for node in lost_nodes}, outages))
    print(json.dumps(report))


if __name__ == "__main__":
    main()
