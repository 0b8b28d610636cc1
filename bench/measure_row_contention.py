#!/usr/bin/env python3
"""Measures autocommit increments of random keys, in no order, from many connections.

Each case is CONNECTIONS:ROWS:KEYS. Two statements conflict with a probability of about 1 - exp(-ROWS^2 / KEYS).
Needs psycopg, and a running cluster without a table "contention". Fails if an increment is lost.
"""

import argparse
import collections
import random
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

UPSERT = ("INSERT INTO contention AS t SELECT id, 1 FROM unnest(%s::integer[]) id "
          "ON CONFLICT (id) DO UPDATE SET n = t.n + excluded.n")


def connect(address):
    host, port = address.split(":")
    return psycopg.connect(host=host, port=port, user="convoy", dbname="convoy", autocommit=True)


def run_writer(connection, seed, row_count, key_count, deadline):
    """Returns the end time, the duration and the SQLSTATE of each statement."""
    generator = random.Random(seed)
    results = []
    with connection:
        connection.execute("SET statement_timeout = '30s'")
        while time.monotonic() < deadline:
            keys = "{" + ",".join(map(str, generator.sample(range(key_count), row_count))) + "}"
            start_time, state = time.monotonic(), None
            try:
                connection.execute(UPSERT, [keys])
            except psycopg.DatabaseError as error:
                state = error.sqlstate
            results.append((time.monotonic(), time.monotonic() - start_time, state))
    return results


def measure_case(addresses, case, duration_seconds):
    connection_count, row_count, key_count = map(int, case.split(":"))
    with connect(addresses[0]) as control:
        control.execute("CREATE TABLE contention (id integer PRIMARY KEY, n bigint)")
        control.execute(f"INSERT INTO contention SELECT id, 0 FROM generate_series(0, {key_count - 1}) id")
        connections = [connect(addresses[index % len(addresses)]) for index in range(connection_count)]
        deadline = time.monotonic() + duration_seconds
        with ThreadPoolExecutor(connection_count) as pool:
            futures = [pool.submit(run_writer, connection, seed, row_count, key_count, deadline)
                       for seed, connection in enumerate(connections)]
        results = [result for future in futures for result in future.result()]
        total = control.execute("SELECT sum(n) FROM contention").fetchone()[0]
        control.execute("DROP TABLE contention")
    durations = sorted(duration for _, duration, state in results if state is None)
    if total != len(durations) * row_count:
        raise SystemExit(f"{case}: the sum is {total}, expected {len(durations) * row_count}")
    # The first quarter fills the queues.
    measured_seconds = 0.75 * duration_seconds
    commit_count = sum(state is None and 0 <= deadline - end_time <= measured_seconds for end_time, _, state in results)
    errors = dict(collections.Counter(state for _, _, state in results if state))
    print(f"{case}: {commit_count / measured_seconds:.1f} commits a second, "
          f"p99 {durations[len(durations) * 99 // 100] if durations else 0:.2f} s, errors {errors}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", default="127.0.0.1:5432", help="SQL addresses, separated by commas")
    parser.add_argument("--duration", type=float, default=12, help="seconds for each case")
    parser.add_argument("cases", nargs="*", default=["1:1:1", "150:1:1", "256:20:13000", "64:500:20000"])
    arguments = parser.parse_args()
    for case in arguments.cases:
        measure_case(arguments.hosts.split(","), case, arguments.duration)


if __name__ == "__main__":
    main()
