#!/usr/bin/python3
"""Connects asyncpg to the first live proxy. The argument is the output of `baton tenant url NAME --format list`."""

import asyncio
import itertools
import sys
import time

import asyncpg

ATTEMPT_TIMEOUT_SECONDS = 2
TOTAL_TIMEOUT_SECONDS = 12


async def connect_to_live_proxy(urls: list[str]) -> asyncpg.Connection:
    deadline, url_cycle = time.monotonic() + TOTAL_TIMEOUT_SECONDS, itertools.cycle(urls)
    while True:
        try:
            return await asyncpg.connect(next(url_cycle), timeout=ATTEMPT_TIMEOUT_SECONDS)
        except (OSError, asyncio.TimeoutError, asyncpg.CannotConnectNowError):
            if time.monotonic() > deadline:
                raise
            await asyncio.sleep(0.05)


async def main() -> None:
    start_time = time.monotonic()
    connection = await connect_to_live_proxy(sys.argv[1].split())
    print(await connection.fetchval("SELECT current_database()"), time.monotonic() - start_time)
    await connection.close()


if __name__ == "__main__":
    asyncio.run(main())
