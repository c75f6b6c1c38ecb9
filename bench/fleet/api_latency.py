"""Times the HTTP API and the CLI as a cluster fills with tenants. Prints the median milliseconds per tenant count."""

import itertools
import json
import ssl
import statistics
import time
import urllib.request
from collections.abc import Callable

from bench.fleet.commands import Fleet, make_parser

REPETITION_COUNT = 5
MONTH_SECONDS = 31 * 86400
# NEW stands for an unused name. Each entry has the CLI's arguments, and the method, path and body of the request.
REQUESTS = {
    "list": ("tenant list", "GET", "tenants?limit=1000", ""),
    "show": ("tenant show main", "GET", "tenants/main", ""),
    "url": ("tenant url main", "GET", "tenants/main/url", ""),
    "usage_day": ("usage", "GET", "usage?limit=1000", ""),
    "usage_month": ("usage --since=31d", "GET", f"usage?limit=1000&since_seconds={MONTH_SECONDS}", ""),
    "audit": ("audit", "GET", "audit?limit=1000", ""),
    "audit_tenant": ("audit --tenant=main", "GET", "audit?limit=1000&tenant=main", ""),
    "create": ("tenant create NEW --no-start", "PUT", "tenants/NEW?wait=60", "{}"),
    "branch": ("tenant branch main NEW --no-start", "POST", "tenants/main/branches?wait=60", '{"name": "NEW"}'),
}


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--counts", type=int, nargs="+", default=[10, 1000, 3000])
    arguments = parser.parse_args()
    fleet = Fleet(arguments.dir, arguments.bin_dir)
    names = (f"latency_{time.time_ns():x}_{index}" for index in itertools.count())
    token_name = next(names)
    headers = {"Authorization": "Bearer " + fleet.run_cli("token", "create", token_name, "--allow=admin")}
    base_url = fleet.run_cli("api", "url")
    context = ssl.create_default_context(cadata=fleet.run_cli("monitoring", "authority"))
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))

    def send_request(method: str, path: str, body: str) -> None:
        """A list's time is that of its first page, whereas the CLI reads all pages."""
        request = urllib.request.Request(f"{base_url}/v1/{path}", body.encode() or None, headers, method=method)
        with opener.open(request) as response:
            response.read()

    def measure_median_ms(action: Callable[..., object], words: list[str]) -> float:
        durations_ms = []
        for name in itertools.islice(names, REPETITION_COUNT):
            start_time = time.monotonic()
            action(*(word.replace("NEW", name) for word in words))
            durations_ms.append((time.monotonic() - start_time) * 1000)
        return round(statistics.median(durations_ms), 1)

    for count in arguments.counts:
        missing_count = count - len(json.loads(fleet.run_cli("tenant", "list", "--json")))
        fleet.create_tenants(list(itertools.islice(names, max(missing_count, 0))), [], concurrency=4)
        for name, (command, *request) in REQUESTS.items():
            api_ms, cli_ms = measure_median_ms(send_request, request), measure_median_ms(fleet.run_cli, command.split())
            print(f"tenants={count} request={name} api_ms={api_ms} cli_ms={cli_ms}", flush=True)
    fleet.run_cli("token", "revoke", token_name)


if __name__ == "__main__":
    main()
