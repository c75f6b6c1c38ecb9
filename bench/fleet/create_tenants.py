"""Creates tenants PREFIX0, PREFIX1, ... and prints one URL per line. Further options go to `tenant create`."""

import json
import sys

from bench.fleet.commands import Fleet, make_parser, summarize_values


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--count", type=int, required=True)
    parser.add_argument("--prefix", default="tenant")
    parser.add_argument("--concurrency", type=int, default=4)
    arguments, create_options = parser.parse_known_args()
    fleet = Fleet(arguments.dir, arguments.bin_dir)
    names = [f"{arguments.prefix}{index}" for index in range(arguments.count)]
    durations = fleet.create_tenants(names, create_options, arguments.concurrency)
    print(json.dumps({"create_s": summarize_values(durations)}), file=sys.stderr)
    print("\n".join(fleet.get_urls(names)))


if __name__ == "__main__":
    main()
