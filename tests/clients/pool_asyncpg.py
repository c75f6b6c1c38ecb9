import asyncio
import itertools
import ssl
import sys

import asyncpg

url, certificate_file, table = sys.argv[1:]
row_ids = itertools.count()


async def insert_rows(pool, end_of_input):
    while not end_of_input.done():
        await asyncio.sleep(0.002)
        row_id = next(row_ids)
        term = await pool.fetchval(f"INSERT INTO {table} VALUES ($1, baton.get_term()) RETURNING term", row_id)
        print(row_id, term, flush=True)


async def main():
    end_of_input = asyncio.ensure_future(asyncio.to_thread(sys.stdin.read))
    context = ssl.create_default_context(cafile=certificate_file)
    async with asyncpg.create_pool(url, ssl=context, min_size=4, max_size=4) as pool:
        await asyncio.gather(*(insert_rows(pool, end_of_input) for _ in range(4)))


asyncio.run(main())
