import asyncio
import itertools
import ssl
import sys

import asyncpg

url, certificate_file, table = sys.argv[1:]
row_ids = itertools.count()
CONNECTION_ERRORS = (
    asyncpg.PostgresConnectionError,
    asyncpg.OperatorInterventionError,
    asyncpg.InterfaceError,
    asyncpg.InternalClientError,
    ConnectionError,
)


async def insert_row(pool, row_id):
    async with pool.acquire() as connection:
        try:
            return await connection.fetchval(
                f"INSERT INTO {table} VALUES ($1, baton.get_term()) RETURNING term", row_id
            )
        except asyncpg.InternalClientError:
            # asyncpg 0.27 raises this after a fatal error on an idle connection, and would leak its pool slot.
            connection.terminate()
            raise


async def insert_rows(pool, end_of_input):
    while not end_of_input.done():
        await asyncio.sleep(0.002)
        row_id = next(row_ids)
        try:
            term = await insert_row(pool, row_id)
        except CONNECTION_ERRORS:
            continue
        print(row_id, term, flush=True)


async def main():
    end_of_input = asyncio.ensure_future(asyncio.to_thread(sys.stdin.read))
    context = ssl.create_default_context(cafile=certificate_file)
    async with asyncpg.create_pool(url, ssl=context, min_size=4, max_size=4) as pool:
        await asyncio.gather(*(insert_rows(pool, end_of_input) for _ in range(4)))


asyncio.run(main())
