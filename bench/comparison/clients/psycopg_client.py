"""One driver's side of comparison.drivers, which describes the arguments and the output."""

import sys
import time

import psycopg

url, operation, statement, repetition_count, copy_path = sys.argv[1:]
with psycopg.connect(url, autocommit=True) as connection, open(copy_path, "rb") as file:
    for _ in range(int(repetition_count)):
        start_time = time.perf_counter()
        if operation == "connect":
            with psycopg.connect(url, autocommit=True) as new_connection:
                size = len(new_connection.execute(statement).fetchall())
        elif operation == "query":
            size = len(connection.execute(statement).fetchall())
        else:
            cursor = connection.cursor()
            with cursor.copy(statement) as copy:
                file.seek(0)
                while block := (file.read(65536) if operation == "copy-in" else copy.read()):
                    if operation == "copy-in":
                        copy.write(block)
            size = cursor.rowcount
        print(time.perf_counter() - start_time, size)
