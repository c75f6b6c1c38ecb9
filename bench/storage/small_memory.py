"""Runs the parcel workload on each system, on initial data four times its shared_buffers."""

from bench.support.cluster import load_parcels, make_parser, run_parcel_workload
from bench.storage.systems import start_system

# A parcel's row and index entry.
PARCEL_BYTES = 190


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("systems", nargs="+", choices=["baton", "peer", "ceiling"], help="run in this order")
    parser.add_argument("--parcels", type=int, default=5_000_000)
    parser.add_argument("--seconds", type=int, default=15)
    parser.add_argument("--warmup", type=int, default=10, help="seconds")
    parser.add_argument("--clients", type=int, default=128)
    parser.add_argument("--rate", type=int, default=0, help="transactions/s; 0 saturates")
    parser.add_argument("--data-ratio", type=float, default=4, help="initial data divided by shared_buffers")
    arguments = parser.parse_args()
    settings = [f"shared_buffers={arguments.parcels * PARCEL_BYTES / arguments.data_ratio / 2**20:.0f}MB"]
    flags = [f"--{name}={getattr(arguments, name)}" for name in ("parcels", "seconds", "warmup", "clients", "rate")]
    for name in arguments.systems:
        with start_system(name, arguments, settings) as system:
            load_parcels(system.url, arguments.parcels)
            result = run_parcel_workload(system.url, *flags)
        write, read = result["write"], result["read"]
        print(
            f"{name}: {write['per_s'] + read['per_s']} transactions/s,"
            f" write p99 {write['p99_ms']} ms, read p99 {read['p99_ms']} ms"
        )


if __name__ == "__main__":
    main()
